package alerting

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/rulestest"
)

// repeatedText expands to 20 MB, which is over the size of a label.
const repeatedText = `'{{ range 200 }}{{ printf "%100000d" . }}{{ end }}'`

func TestLongAnnotationIsTruncated(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "annotations: {text: "+repeatedText+"}"))
	f.Write("load", "a", startTime, 2)
	node := startNode(f)
	node.Advance(startTime)
	for _, text := range []string{node.dispatch()[0].Annotations.Get("text"), node.listAlerts()[0].Annotations.Get("text")} {
		require.Equal(t, maxTemplateBytes+len(truncationMark), len(text))
		require.True(t, strings.HasSuffix(text, truncationMark))
	}
}

func TestLongLabelsFailTheirRule(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", `labels: {text: '{{ printf "%100000s" $labels.instance }}'}`))
	f.MemoryLimit = 16 << 20
	f.WriteHosts("load", 100, startTime, 2)
	node := startNode(f)
	node.Advance(startTime)
	require.Contains(t, node.getEvaluation("High").LastError, "the label templates of 11 alerts expand to over 1048576 bytes")
}

func TestListOfLargeAnnotationsIsRefused(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "annotations: {text: "+repeatedText+"}"))
	f.MemoryBudget = budget.New(64 << 20)
	f.WriteHosts("load", 1000, startTime, 2)
	node := startNode(f)
	node.Advance(startTime)
	for _, state := range *node.alertRules.Load() {
		evaluation := node.describeRule(state)
		require.True(t, evaluation.IsStateUnknown)
		require.Empty(t, evaluation.Alerts)
		require.Contains(t, evaluation.LastError, "its 1000 alerts are too large to list")
	}
}

func TestAnnotationQueriesRunAtTheLastActiveStep(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", `annotations: {load: '{{ query "load > 1" | first | value }}', time: '{{ now | toTime }}'}`))
	node := startNode(f)
	for step, load := range []float64{2, 3, 0} {
		f.Write("load", "a", startTime+int64(step)*pane, load)
		node.Advance(startTime + int64(step)*pane)
	}
	sent := node.dispatch()
	require.Equal(t, `{load="2", time="2023-11-14 22:14:00 +0000 UTC"}`, sent[0].Annotations.String())
	require.Equal(t, `{load="3", time="2023-11-14 22:14:15 +0000 UTC"}`, sent[1].Annotations.String())
}

func TestResendDuringAnOutageKeepsAnAnnotationThatCallsQuery(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", `annotations: {load: '{{ query "sum(load)" | first | value }} {{ $labels.instance }}', value: '{{ $value }}'}`))
	node := startNode(f)
	runStep := func(step int64, value float64) {
		f.WriteHosts("load", 2, startTime+step*pane, value)
		node.Advance(startTime + step*pane)
	}
	requireAnnotations := func(expectedFormat string) {
		t.Helper()
		f.AdvanceClock(2 * notifier.ResendInterval)
		sent := node.dispatch()
		require.Len(t, sent, 2)
		for host := range sent {
			require.Equal(t, fmt.Sprintf(expectedFormat, host), sent[host].Annotations.String())
		}
	}
	runStep(0, 2)
	requireAnnotations(`{load="4 %d", value="2"}`)
	runStep(1, 3)
	f.IsUnavailable.Store(true)
	requireAnnotations(`{load="4 %d", value="3"}`)
	f.IsUnavailable.Store(false)
	requireAnnotations(`{load="6 %d", value="3"}`)
}

func TestCachedAnnotationOutlastsOneLongInterval(t *testing.T) {
	const interval = 600_000
	f := rulestest.NewFixture(t, `groups: [{name: g, interval: 10m, rules: [{alert: High, expr: load > 1, annotations: {load: '{{ query "sum(load)" | first | value }}'}}]}]`)
	node := startNode(f)
	for step := range int64(2) {
		stepTime := (startTime/interval + 1 + step) * interval
		f.WriteHosts("load", 1, stepTime, 2)
		node.Advance(stepTime)
		f.IsUnavailable.Store(step == 1)
		f.AdvanceClock(2 * notifier.ResendInterval)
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
			node := startNode(rulestest.NewFixture(t, rulestest.FormatAlertRule("", `annotations: {load: '{{ query "sum(load) < 5" | first | value }}'}`)))
			node.RunLoads(0, 2)
			require.Equal(t, "2", node.dispatch()[0].Annotations.Get("load"))
			node.RunLoads(1, testCase.loads...)
			node.IsUnavailable.Store(testCase.isUnavailable)
			node.AdvanceClock(2 * notifier.ResendInterval)
			sent := node.dispatch()
			require.Contains(t, sent[len(sent)-1].Annotations.Get("load"), "<error expanding template: ")
		})
	}
}

func TestFailoverKeepsAnAnnotationThatCallsQuery(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", `annotations: {load: '{{ query "sum(load)" | first | value }}'}`))
	node := startNode(f)
	node.RunLoads(0, 2)
	require.Len(t, node.dispatch(), 1)
	node.RunLoads(1, 2)
	f.IsUnavailable.Store(true)
	sent := restoreNode(f).dispatch()
	require.Len(t, sent, 1)
	require.Equal(t, `{load="2"}`, sent[0].Annotations.String())
}
