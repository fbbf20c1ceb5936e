package ui

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// browser is one page of a headless Chromium. It speaks the DevTools protocol,
// as NUL-terminated JSON over the two pipes of --remote-debugging-pipe.
type browser struct {
	t         *testing.T
	requests  *os.File
	responses *os.File
	reader    *bufio.Reader
	sessionID string
	lastID    int
	// problems holds uncaught exceptions and violations of the content security policy.
	problems []string
}

type object = map[string]any

func startBrowser(t *testing.T) *browser {
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--remote-debugging-pipe", "--window-size=1280,900", "--user-data-dir=" + t.TempDir(),
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox") // Chromium does not start as root without it.
	}
	command := exec.Command(harness.FindProgram(t, "chromium"), arguments...)
	requestReader, requestWriter, err := os.Pipe()
	require.NoError(t, err)
	responseReader, responseWriter, err := os.Pipe()
	require.NoError(t, err)
	command.ExtraFiles = []*os.File{requestReader, responseWriter}
	// With an output pipe, Wait also waits for the child processes, which write to the profile.
	command.Stderr, command.WaitDelay = new(strings.Builder), harness.Timeout
	require.NoError(t, command.Start())
	requestReader.Close()
	responseWriter.Close()
	t.Cleanup(func() {
		requestWriter.Close() // Chromium exits at the end of its input.
		responseReader.Close()
		_ = command.Wait()
	})

	b := &browser{t: t, requests: requestWriter, responses: responseReader, reader: bufio.NewReader(responseReader)}
	var target struct{ TargetID, SessionID string }
	b.call("Target.createTarget", object{"url": "about:blank"}, &target)
	b.call("Target.attachToTarget", object{"targetId": target.TargetID, "flatten": true}, &target)
	b.sessionID = target.SessionID
	b.call("Runtime.enable", object{}, new(any))
	b.call("Log.enable", object{}, new(any))
	return b
}

func (b *browser) call(method string, parameters object, result any) {
	b.t.Helper()
	require.NoError(b.t, b.tryCall(method, parameters, result))
}

// tryCall returns the error of the browser.
func (b *browser) tryCall(method string, parameters object, result any) error {
	b.t.Helper()
	b.lastID++
	request := object{"id": b.lastID, "method": method, "params": parameters}
	if b.sessionID != "" {
		request["sessionId"] = b.sessionID
	}
	encoded, err := json.Marshal(request)
	require.NoError(b.t, err)
	_, err = b.requests.Write(append(encoded, 0))
	require.NoError(b.t, err)
	require.NoError(b.t, b.responses.SetReadDeadline(time.Now().Add(harness.Timeout)))
	for {
		text, err := b.reader.ReadString(0)
		require.NoError(b.t, err)
		var message struct {
			ID            int
			Method        string
			Result, Error json.RawMessage
		}
		require.NoError(b.t, json.Unmarshal([]byte(text[:len(text)-1]), &message))
		if message.Method == "Runtime.exceptionThrown" || message.Method == "Log.entryAdded" && strings.Contains(text, `"source":"security"`) {
			b.problems = append(b.problems, text)
		}
		if message.ID == b.lastID {
			if len(message.Error) > 0 {
				return fmt.Errorf("%s: %s", method, message.Error)
			}
			return json.Unmarshal(message.Result, result)
		}
	}
}

func (b *browser) navigate(address string) { b.call("Page.navigate", object{"url": address}, new(any)) }

// navigateByScript runs a script that leaves the page, and waits for the one with the query search. Calls can fail in between.
func (b *browser) navigateByScript(script, search string) {
	b.t.Helper()
	_ = b.tryCall("Runtime.evaluate", object{"expression": script}, new(any))
	harness.WaitUntil(b.t, func() error {
		var reply struct{ Result struct{ Value any } }
		err := b.tryCall("Runtime.evaluate", object{"expression": "location.search"}, &reply)
		if err == nil && reply.Result.Value != search {
			err = fmt.Errorf("the query is %v, expected %s", reply.Result.Value, search)
		}
		return err
	})
}

// evaluate returns the value of a JavaScript expression, as text.
func (b *browser) evaluate(expression string) string {
	b.t.Helper()
	var reply struct {
		Result           struct{ Value any }
		ExceptionDetails json.RawMessage
	}
	b.call("Runtime.evaluate", object{"expression": expression, "returnByValue": true}, &reply)
	require.Empty(b.t, string(reply.ExceptionDetails), expression)
	return fmt.Sprint(reply.Result.Value)
}

// waitForText waits until the page shows all the expected texts.
func (b *browser) waitForText(expected ...string) {
	b.t.Helper()
	harness.WaitUntil(b.t, func() error {
		text := b.evaluate(`document.body?.innerText`)
		for _, part := range expected {
			if !strings.Contains(text, part) {
				return fmt.Errorf("the page lacks %q:\n%s", part, text)
			}
		}
		return nil
	})
}

// saveScreenshot writes NAME.png if PANEDB_SCREENSHOTS names a directory.
func (b *browser) saveScreenshot(name string) {
	if directory := os.Getenv("PANEDB_SCREENSHOTS"); directory != "" {
		var screenshot struct{ Data []byte }
		b.call("Page.captureScreenshot", object{}, &screenshot)
		require.NoError(b.t, os.WriteFile(filepath.Join(directory, name+".png"), screenshot.Data, 0o644))
	}
}
