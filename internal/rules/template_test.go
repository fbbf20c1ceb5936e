package rules

import (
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

// An expected failure: the resend should have the annotation of the start.
func TestResendDuringAnOutageReplacesAnAnnotationByItsQueryError(t *testing.T) {
	f := newFixture(t, formatAlertRule("", `annotations: {load: '{{ query "sum(load)" | first | value }}'}`))
	node := f.startNode()
	node.runLoads(0, 2)
	require.Equal(t, "2", node.dispatch()[0].Annotations.Get("load"))
	node.runLoads(1, 2)
	f.isUnavailable.Store(true)
	f.advanceClock(2 * resendInterval)
	require.Regexp(t, "^<error expanding template: .*partition 3 has no replica", node.dispatch()[0].Annotations.Get("load"))
}
