package recording

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
)

// These are expected failures. Each fails once its bug is fixed.

// Senders reach a replacement cluster over a lateness window of event time before its restore begins.
func TestPointThatIsStoredBeforeARestoreLacksItsBackup(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: g, rules: [{record: r, expr: 'sum(sum_over_time(load[1h]))'}]}]`))
	node.WriteSteps(0, 80)
	_, err := node.BeginRestore(t.Context(), Restore{ID: 1, NewestTime: startTime - pane})
	require.NoError(t, err)
	node.AppendWithFlags(labels.FromStrings("__name__", "load"), startTime-pane, 100, store.BypassLateness|store.Imported)
	require.NoError(t, node.FinishRestore(t.Context(), 1))
	node.WriteSteps(81, 90)
	require.Equal(t, []float64{1}, node.QueryAt("r", startTime), "the correct value is 101")
}

// The partition then refuses the sample, since a restore drops the markers that show whose the stored points are.
func TestImportDoesNotRecognizeRestoredPoints(t *testing.T) {
	source := startNode(rulestest.NewFixture(t, sumRule))
	source.WriteSteps(0, 100)
	target := source.restoreBackup(sumRule, startTime+100*pane)
	kept, _, err := target.OmitRecordedSamples(t.Context(), []ingest.Sample{{Labels: labels.FromStrings("__name__", "r"), Timestamp: startTime + 7000}}, ImportComparison{})
	require.NoError(t, err)
	require.Len(t, kept, 1, "the correct count is 0")
}
