package ui

import (
	"fmt"
	"strconv"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

const (
	graphLabel = `document.querySelector(".graph")?.ariaLabel`
	editorRoot = `document.querySelector(".editor").shadowRoot`
)

// waitForValue waits until a JavaScript expression has the expected value.
func (b *browser) waitForValue(expression, expected string) {
	b.t.Helper()
	harness.WaitUntil(b.t, func() error {
		if actual := b.evaluate(expression); actual != expected {
			return fmt.Errorf("%s is %q, expected %q; problems: %v", expression, actual, expected, b.problems)
		}
		return nil
	})
}

// requirePage waits for the expected texts, and requires a page without defects.
func (b *browser) requirePage(name string, expected ...string) {
	b.t.Helper()
	b.waitForText(expected...)
	b.saveScreenshot(name)
	require.Equal(b.t, "0", b.evaluate(`document.querySelectorAll("#markup").length`), name)
	require.NotRegexp(b.t, `undefined|NaN[^,]|\bnull\b|\[object|Invalid Date`, b.evaluate(`document.body.innerText`), name)
	require.Empty(b.t, b.problems, name)
}

func (b *browser) clickLink(name string) {
	b.evaluate(fmt.Sprintf(`document.querySelector("nav a[href='#%s']").click()`, name))
}

// clickText waits for a button or an expandable list with that text, and clicks it.
func (b *browser) clickText(text string) {
	b.t.Helper()
	b.waitForValue(fmt.Sprintf(`{ const target = [...document.querySelectorAll("button, summary")].find((element) => element.innerText === %q); target?.click(); Boolean(target) }`, text), "true")
}

// replaceText types into the field that a JavaScript expression gives.
func (b *browser) replaceText(field, text string) {
	b.evaluate(field + ".focus()")
	b.call("Input.dispatchKeyEvent", object{"type": "keyDown", "key": "a", "modifiers": 2, "commands": []string{"selectAll"}}, new(any))
	b.call("Input.insertText", object{"text": text}, new(any))
}

func (b *browser) typeQuery(query string) {
	b.replaceText(editorRoot+`.querySelector(".cm-content")`, query)
	b.waitForValue(editorRoot+`.querySelector(".cm-content").innerText`, query)
}

func (b *browser) submitQuery(query, timeRange string) {
	b.evaluate(fmt.Sprintf(`document.forms[0].range.value = %q`, timeRange))
	b.typeQuery(query)
	b.call("Input.dispatchKeyEvent", object{"type": "keyDown", "key": "Enter"}, new(any))
}

// clickWithMouse clicks the middle of the element that a JavaScript expression gives.
func (b *browser) clickWithMouse(element string) {
	b.t.Helper()
	b.pressMouse(element)()
}

// pressMouse is the first half of clickWithMouse.
func (b *browser) pressMouse(element string) (releaseMouse func()) {
	b.t.Helper()
	b.waitForValue(`Boolean(`+element+`)`, "true")
	var x, y float64
	_, err := fmt.Sscan(b.evaluate(`{ const box = `+element+`.getClientRects()[0]; (box.left + box.width / 2) + " " + (box.top + box.height / 2) }`), &x, &y)
	require.NoError(b.t, err)
	sendEvent := func(eventType string) {
		b.call("Input.dispatchMouseEvent", object{"type": eventType, "x": x, "y": y, "button": "left", "clickCount": 1}, new(any))
	}
	sendEvent("mousePressed")
	return func() { sendEvent("mouseReleased") }
}

// sendGraphMouseEvent acts at a fraction of the graph's width, near its bottom.
func (b *browser) sendGraphMouseEvent(eventType string, fraction float64) {
	getEdge := func(name string) float64 {
		edge, err := strconv.ParseFloat(b.evaluate(`document.querySelector(".u-over").getBoundingClientRect().`+name), 64)
		require.NoError(b.t, err)
		return edge
	}
	event := object{"type": eventType, "x": getEdge("left") + fraction*getEdge("width"), "y": getEdge("bottom") - 1, "button": "left", "clickCount": 1}
	b.call("Input.dispatchMouseEvent", event, new(any))
}
