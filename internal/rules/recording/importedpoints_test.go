package recording

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
)

func TestImportOmitsOnlyThePointsOfStepsThatTheRulesHaveRecorded(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: g, interval: 30s, rules: [{record: r, expr: sum by (instance) (load)}]}]`))
	own := labels.FromStrings("__name__", "r", "instance", "a")
	node.WriteSteps(0, 120)
	require.Greater(t, node.getStoredTime("r"), startTime+40*pane)
	node.AppendWithFlags(own, startTime-400*pane, 1, store.BypassLateness|store.Imported)
	node.WriteSteps(121, 121)
	listKeptSteps := func(series labels.Labels, comparison ImportComparison, steps ...int64) (kept []int64) {
		var samples []ingest.Sample
		for _, step := range steps {
			samples = append(samples, ingest.Sample{Labels: series, Timestamp: startTime + step*pane + 7000})
		}
		samples, _, err := node.OmitRecordedSamples(t.Context(), samples, comparison)
		require.NoError(t, err)
		for _, sample := range samples {
			kept = append(kept, (sample.Timestamp-7000-startTime)/pane)
		}
		return kept
	}
	steps := []int64{-400, -1, 0, 1, 39, 110, 121, 123}
	require.Equal(t, []int64{-400, -1}, listKeptSteps(own, ImportComparison{}, steps...), "the first follows an imported point")
	require.Empty(t, listKeptSteps(own, ImportComparison{}, 123))
	require.Equal(t, []int64{-400, -1, 110, 121, 123}, listKeptSteps(own, ImportComparison{SkipsHistory: true}, steps...))
	replica := labels.NewBuilder(own).Set("replica", "0").Labels()
	require.Equal(t, steps, listKeptSteps(replica, ImportComparison{}, steps...))
	require.Equal(t, []int64{-400, -1}, listKeptSteps(replica, ImportComparison{ReplicaLabels: []string{"replica"}}, steps...))
	require.Equal(t, steps, listKeptSteps(labels.FromStrings("__name__", "r", "instance", "b"), ImportComparison{}, steps...))
	require.Equal(t, steps, listKeptSteps(labels.FromStrings("__name__", "load", "instance", "a"), ImportComparison{}, steps...))
}

func TestImportOmitsTheAlertSamplesOfStepsThatTheRulesHaveWritten(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: g, rules: [{alert: High, expr: load > 1}]}]`))
	node.RunLoads(0, 1, 1, 2, 2, 2, 1, 1, 1, 1)
	var samples []ingest.Sample
	for step := range int64(7) {
		samples = append(samples, ingest.Sample{Labels: labels.FromStrings("__name__", "ALERTS", "alertname", "High", "alertstate", "firing", "instance", "a"), Timestamp: startTime + step*pane + 7000})
	}
	expected := []ingest.Sample{samples[0], samples[1], samples[5], samples[6]}
	kept, ruleOutputCount, err := node.OmitRecordedSamples(t.Context(), samples, ImportComparison{})
	require.NoError(t, err)
	require.Equal(t, []any{expected, len(expected)}, []any{kept, ruleOutputCount})
}

func TestImportOmitsThePointsOfStepsThatAreDaysOld(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	node.WriteSteps(0, 80)
	node.Publish(startTime + 2*ruleset.MaxBacklog)
	for timestamp, expectedCount := range map[int64]int{startTime - ruleset.MaxBacklog: 1, startTime + 7000: 0} {
		kept, _, err := node.OmitRecordedSamples(t.Context(), []ingest.Sample{{Labels: labels.FromStrings("__name__", "r"), Timestamp: timestamp}}, ImportComparison{})
		require.NoError(t, err)
		require.Len(t, kept, expectedCount)
	}
}

// The rule never records host b. Its first samples are at the steps of the rule, and the later ones between them.
func TestImportDoesNotTakeEarlierImportedSamplesForThoseOfTheRules(t *testing.T) {
	series := labels.FromStrings("__name__", "r", "instance", "b")
	for name, test := range map[string]struct {
		isFirstAnImport bool
		laterSteps      []int64
	}{"superset of an import": {true, []int64{8, 9, 10, 11, 12}}, "rest of an import": {true, []int64{9, 10, 13}}, "superset of a client's samples": {false, []int64{8, 9, 10, 11, 12}}} {
		node := startNode(rulestest.NewFixture(t, `groups: [{name: g, interval: 1m, rules: [{record: r, expr: sum by (instance) (load)}]}]`))
		node.WriteSteps(0, 100)
		require.Greater(t, node.getStoredTime("r"), startTime+16*pane)
		countKeptSamples := func(steps ...int64) int {
			var samples []ingest.Sample
			for _, step := range steps {
				samples = append(samples, ingest.Sample{Labels: series, Timestamp: startTime + step*pane, Value: 1})
			}
			kept, _, err := node.OmitRecordedSamples(t.Context(), samples, ImportComparison{})
			require.NoError(t, err)
			return len(kept)
		}
		if test.isFirstAnImport {
			require.Equal(t, 2, countKeptSamples(8, 12))
		}
		for _, step := range []int64{8, 12} {
			node.AppendWithFlags(series, startTime+step*pane, 1, store.BypassLateness|store.Imported)
		}
		node.WriteSteps(101, 101)
		require.Equal(t, len(test.laterSteps), countKeptSamples(test.laterSteps...), name)
	}
}

// The rule never records host b, whose samples an import has saved at its steps. The second restore is of a backup of the first.
func TestImportOmitsTheStepsOfRestoredPoints(t *testing.T) {
	const ruleFile = `groups: [{name: g, rules: [{record: r, expr: sum by (instance) (load)}]}]`
	for _, hasImport := range []bool{false, true} {
		node := startNode(rulestest.NewFixture(t, ruleFile))
		node.WriteSteps(0, 100)
		listKept := func(instance string, timestamp int64) []ingest.Sample {
			kept, _, err := node.OmitRecordedSamples(t.Context(), []ingest.Sample{{Labels: labels.FromStrings("__name__", "r", "instance", instance), Timestamp: timestamp}}, ImportComparison{})
			require.NoError(t, err)
			return kept
		}
		if hasImport {
			node.AppendWithFlags(listKept("b", startTime+4*pane)[0].Labels, startTime+4*pane, 1, store.BypassLateness|store.Imported)
		}
		for _, watermark := range []int64{startTime + 100*pane, startTime + 2*ruleset.MaxBacklog} {
			node = node.restoreBackup(ruleFile, startTime+100*pane)
			node.Publish(watermark)
			require.Empty(t, listKept("a", startTime+8*pane+7000))
			require.Len(t, listKept("a", startTime-pane+7000), 1)
			require.Len(t, listKept("b", startTime+4*pane+7000), 1)
		}
	}
}

// This is an expected failure. A backup of release 518354f states no steps, so the partition then refuses the sample.
func TestImportDoesNotRecognizeThePointsOfAnEarlierBackup(t *testing.T) {
	source := startNode(rulestest.NewFixture(t, sumRule))
	source.WriteSteps(0, 100)
	target := source.restoreBackup(sumRule, startTime+100*pane)
	require.NoError(t, target.Config.Cluster.PutDocument(t.Context(), restoredStepsKey, nil))
	kept, _, err := target.OmitRecordedSamples(t.Context(), []ingest.Sample{{Labels: labels.FromStrings("__name__", "r"), Timestamp: startTime + 7000}}, ImportComparison{})
	require.NoError(t, err)
	require.Len(t, kept, 1, "the correct count is 0")
}
