package recording

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
)

// importSteps does what package backup does for one write, with a sample 7 s after every stride-th step from first to last.
func (n *testNode) importSteps(name, instance string, first, last, stride int64, value float64) {
	var samples []ingest.Sample
	for step := first; step <= last; step += stride {
		samples = append(samples, ingest.Sample{Labels: labels.FromStrings("__name__", name, "instance", instance), Timestamp: startTime + step*pane + 7000, Value: value})
	}
	kept, _, err := n.OmitRecordedSamples(n.T.Context(), samples, ImportComparison{})
	require.NoError(n.T, err)
	for _, sample := range kept {
		n.AppendWithFlags(sample.Labels, sample.Timestamp, sample.Value, store.BypassLateness|store.Imported)
	}
	n.Publish(n.Epoch().Watermark)
}

// The requests of /api/v1/import come in any order. The last rule reads its own output.
func TestImportedPointsDoubleNoStepInAnyOrder(t *testing.T) {
	const ruleFile = `groups: [{name: g, rules: [{record: r, expr: sum by (instance) (load)}, {record: reader, expr: r * 1},
		{record: latch, expr: max by (instance) (latch or reader)}]}]`
	names := []string{"r", "reader", "latch"}
	for _, order := range [][]string{{"latch", "reader", "r", "load"}, {"r", "load", "reader", "latch"}, {"reader", "r", "latch"}, {"load", "r", "reader", "latch"}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			t.Parallel()
			node := startNode(rulestest.NewFixture(t, ruleFile))
			node.WriteSteps(0, 24)
			for _, name := range append(order, order...) { // The second half is a resend.
				node.importSteps(name, "b", 2, 22, 1, 1)
			}
			requireCounts := func(node *testNode) {
				for _, name := range names {
					require.Equal(t, []float64{16, 16}, node.QueryAt("count_over_time("+name+"[4m])", startTime+21*pane), name)
					require.Equal(t, []float64{32}, node.QueryAt("sum(sum_over_time("+name+"[4m]))", startTime+21*pane), name)
				}
			}
			requireCounts(node)
			restored := node.restoreBackup(ruleFile, startTime+24*pane)
			requireCounts(restored)
			for _, each := range []*testNode{node, restored} {
				each.WriteSteps(25, 100)
				require.Greater(t, each.getStoredTime("latch"), startTime+24*pane)
				requireCounts(each)
			}
		})
	}
}

// The expression of the rule has a value at the replaced step, which is further from the imported sample than the lookback.
func TestImportedPointReplacesTheStepOfALongInterval(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: g, interval: 6m, rules: [{record: r, expr: sum by (instance) (load)}]}]`))
	first := (360_000 - startTime%360_000) / pane
	node.WriteSteps(0, first+26)
	node.importSteps("r", "b", first, first, 1, 5)
	node.importSteps("load", "b", first+20, first+25, 1, 1)
	require.Equal(t, []float64{5}, node.QueryAt(`sum(sum_over_time(r{instance="b"}[1h]))`, startTime+(first+26)*pane))
	require.Empty(t, node.QueryAt(`sum(r{instance="b"})`, startTime+(first+26)*pane))
}

func TestImportedSampleReplacesNoPointThatQueriesHaveReturned(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: g, rules: [{record: r, expr: sum by (instance) (load)}]}]`))
	node.Write("load", "b", startTime+4*pane, 1)
	node.WriteSteps(0, 8)
	node.importSteps("r", "b", 2, 3, 1, 5)
	require.Equal(t, []float64{1}, node.QueryAt(`r{instance="b"}`, startTime+4*pane))
}

func TestDeletedImportReplacesNoPoint(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: g, rules: [{record: r, expr: sum by (instance) (load)}]}]`))
	node.WriteSteps(0, 8)
	node.importSteps("r", "b", 2, 6, 1, 5)
	require.NoError(t, node.tryDeletion(`r{instance="b"}`, math.MinInt64, math.MaxInt64, true))
	node.importSteps("load", "b", 2, 6, 1, 1)
	require.Equal(t, []float64{6}, node.QueryAt(`sum_over_time(r{instance="b"}[5m])`, startTime+8*pane))
}

// Both imports end before the first watermark.
func TestImportOfOlderHistoryThatEndsLastLowersNoStart(t *testing.T) {
	f := rulestest.NewFixture(t, sumRule)
	node := startNode(f)
	f.Clock.Store(startTime + 30*pane)
	for _, end := range []int64{startTime + 10*pane, startTime + 2*pane} {
		require.NoError(t, node.SkipHistory(t.Context(), end, end))
	}
	node.WriteSteps(0, 14)
	require.Equal(t, map[string]float64{"{}": 4}, node.QueryInstant("sum(count_over_time(r[1h]))"))
}

// At step 200, the cached markers lack the rule's first boundary.
func TestImportJustAfterTheFirstWatermarkKeepsRecordedSamples(t *testing.T) {
	for _, lastStep := range []int64{200, 202} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: g, rules: [{record: r, expr: sum by (instance) (load)}]}]`))
		node.WriteSteps(200, lastStep)
		node.importSteps("load", "a", 0, 199, 1, 1)
		node.importSteps("r", "a", 10, 110, 1, 1)
		node.WriteSteps(lastStep+1, lastStep+4)
		require.Equal(t, []float64{101}, node.QueryAt("sum(count_over_time(r[1h])) or vector(0)", startTime+120*pane), "last step %d", lastStep)
	}
}

// countSamplesImportedAtStore imports 20 steps of load and r, and returns the number of samples of r that remain. The recorder stores
// those steps from an epoch that precedes the import: before the import, or after it if isStoreDelayed.
func countSamplesImportedAtStore(t *testing.T, isStoreDelayed bool) []float64 {
	const ruleFile = `groups: [{name: g, rules: [{record: r, expr: sum by (instance) (load)}]}]`
	reference, storeStep := startNode(rulestest.NewFixture(t, ruleFile)), int64(0)
	for ; reference.ownedRecordings["r"] == nil || reference.ownedRecordings["r"].boundary < startTime+40*pane; storeStep++ {
		reference.WriteSteps(storeStep, storeStep)
	}
	storeStep--
	lastStep := (reference.ownedRecordings["r"].boundary - startTime) / pane

	node := startNode(rulestest.NewFixture(t, ruleFile))
	node.WriteSteps(0, storeStep-1)
	node.Write("load", "a", startTime+storeStep*pane, 1)
	node.Publish(startTime + storeStep*pane)
	computedAt := node.GetPublished()
	if !isStoreDelayed {
		node.RecordEpoch(t.Context(), computedAt)
	}
	node.importSteps("load", "b", lastStep-20, lastStep-1, 1, 1)
	node.importSteps("r", "b", lastStep-20, lastStep-1, 1, 1)
	if isStoreDelayed {
		node.RecordEpoch(t.Context(), computedAt)
	}
	require.Equal(t, startTime+lastStep*pane, node.ownedRecordings["r"].boundary)
	node.WriteSteps(storeStep+1, storeStep+4)
	const countQuery = `sum(count_over_time(r{instance="b"}[5m])) or vector(0)`
	count := node.QueryAt(countQuery, startTime+lastStep*pane)
	node.importSteps("r", "b", lastStep-20, lastStep-1, 1, 1)
	require.Equal(t, []float64{20}, node.QueryAt(countQuery, startTime+lastStep*pane), "after a second import")
	return count
}

func TestImportJustAfterAStoreKeepsRecordedSamples(t *testing.T) {
	require.Equal(t, []float64{20}, countSamplesImportedAtStore(t, false))
}

// This is an expected failure. The import omits the samples of steps that the recorder is storing without the imported inputs.
func TestImportDuringAStoreLosesRecordedSamples(t *testing.T) {
	require.Equal(t, []float64{1}, countSamplesImportedAtStore(t, true)) // The correct count is 20.
}
