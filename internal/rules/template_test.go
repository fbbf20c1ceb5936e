package rules

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
)

// repeatedText expands to 20 MB, which is over the size of a label.
const repeatedText = `'{{ range 200 }}{{ printf "%100000d" . }}{{ end }}'`

func TestLongAnnotationIsTruncated(t *testing.T) {
	f := newFixture(t, formatAlertRule("", "annotations: {text: "+repeatedText+"}"))
	f.write("load", "a", startTime, 2)
	node := f.startNode()
	node.advance(startTime)
	for _, text := range []string{node.dispatch()[0].Annotations.Get("text"), node.listAlerts()[0].Annotations.Get("text")} {
		require.Equal(t, maxTemplateBytes+len(truncationMark), len(text))
		require.True(t, strings.HasSuffix(text, truncationMark))
	}
}

func TestLongLabelsFailTheirRule(t *testing.T) {
	f := newFixture(t, formatAlertRule("", `labels: {text: '{{ printf "%100000s" $labels.instance }}'}`))
	f.memoryLimit = 16 << 20
	f.writeHosts("load", 100, startTime, 2)
	node := f.startNode()
	node.advance(startTime)
	require.Contains(t, node.getEvaluation("High").LastError, "the label templates of 11 alerts expand to over 1048576 bytes")
}

func TestListOfLargeAnnotationsIsRefused(t *testing.T) {
	f := newFixture(t, formatAlertRule("", "annotations: {text: "+repeatedText+"}"))
	f.budget = budget.New(64 << 20)
	f.writeHosts("load", 1000, startTime, 2)
	node := f.startNode()
	node.advance(startTime)
	for _, state := range *node.alertRules.Load() {
		evaluation := node.describeRule(state)
		require.True(t, evaluation.IsStateUnknown)
		require.Empty(t, evaluation.Alerts)
		require.Contains(t, evaluation.LastError, "its 1000 alerts are too large to list")
	}
}

func TestAnnotationQueriesRunAtTheLastActiveStep(t *testing.T) {
	f := newFixture(t, formatAlertRule("", `annotations: {load: '{{ query "load > 1" | first | value }}', time: '{{ now | toTime }}'}`))
	node := f.startNode()
	for step, load := range []float64{2, 3, 0} {
		f.write("load", "a", startTime+int64(step)*pane, load)
		node.advance(startTime + int64(step)*pane)
	}
	sent := node.dispatch()
	require.Equal(t, `{load="2", time="2023-11-14 22:14:00 +0000 UTC"}`, sent[0].Annotations.String())
	require.Equal(t, `{load="3", time="2023-11-14 22:14:15 +0000 UTC"}`, sent[1].Annotations.String())
}

func TestResendDuringAnOutageKeepsAnAnnotationThatCallsQuery(t *testing.T) {
	f := newFixture(t, formatAlertRule("", `annotations: {load: '{{ query "sum(load)" | first | value }} {{ $labels.instance }}', value: '{{ $value }}'}`))
	node := f.startNode()
	runStep := func(step int64, value float64) {
		f.writeHosts("load", 2, startTime+step*pane, value)
		node.advance(startTime + step*pane)
	}
	requireAnnotations := func(expectedFormat string) {
		t.Helper()
		f.advanceClock(2 * resendInterval)
		sent := node.dispatch()
		require.Len(t, sent, 2)
		for host := range sent {
			require.Equal(t, fmt.Sprintf(expectedFormat, host), sent[host].Annotations.String())
		}
	}
	runStep(0, 2)
	requireAnnotations(`{load="4 %d", value="2"}`)
	runStep(1, 3)
	f.isUnavailable.Store(true)
	requireAnnotations(`{load="4 %d", value="3"}`)
	f.isUnavailable.Store(false)
	requireAnnotations(`{load="6 %d", value="3"}`)
}

func TestCachedAnnotationOutlastsOneLongInterval(t *testing.T) {
	const interval = 600_000
	f := newFixture(t, `groups: [{name: g, interval: 10m, rules: [{alert: High, expr: load > 1, annotations: {load: '{{ query "sum(load)" | first | value }}'}}]}]`)
	node := f.startNode()
	for step := range int64(2) {
		stepTime := (startTime/interval + 1 + step) * interval
		f.writeHosts("load", 1, stepTime, 2)
		node.advance(stepTime)
		f.isUnavailable.Store(step == 1)
		f.advanceClock(2 * resendInterval)
		require.Equal(t, "2", node.dispatch()[0].Annotations.Get("load"))
	}
}

func TestCachedAnnotationDoesNotHideOtherErrors(t *testing.T) {
	for name, testCase := range map[string]struct {
		loads         []float64
		isUnavailable bool
	}{
		"permanent error": {[]float64{9}, false},
		"later firing":    {[]float64{0, 2}, true},
		"expired text":    {slices.Repeat([]float64{2}, 21), true},
	} {
		t.Run(name, func(t *testing.T) {
			node := newFixture(t, formatAlertRule("", `annotations: {load: '{{ query "sum(load) < 5" | first | value }}'}`)).startNode()
			node.runLoads(0, 2)
			require.Equal(t, "2", node.dispatch()[0].Annotations.Get("load"))
			node.runLoads(1, testCase.loads...)
			node.isUnavailable.Store(testCase.isUnavailable)
			node.advanceClock(2 * resendInterval)
			sent := node.dispatch()
			require.Contains(t, sent[len(sent)-1].Annotations.Get("load"), "<error expanding template: ")
		})
	}
}
