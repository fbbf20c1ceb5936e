package recording

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
)

// Release 0.4.0 wrote the documents for a deletion of the series of host b after step 2.
func TestDeletionOfTheEarlierReleaseGivesTheSameAnswers(t *testing.T) {
	const prefix = `[{"epoch":1,"selectors":["{__name__=~\"load|r\",instance=\"b\"}"],"minTime":-1152921504606846976,`
	for name, encoded := range map[string]string{
		"retained": prefix + `"inputs":"AgIIX19uYW1lX18EbG9hZAhpbnN0YW5jZQFiAYCRsP75YgAAAAAAACRAAAIIX19uYW1lX18BcghpbnN0YW5jZQFiA4CRsP75YrDqAbDqAQAAAAAAACRAAAAAAAAAJEAAAAAAAAAkQAA=",
			"rules":{"3map0k1g57t4v@1700000040000":{"after":0,"through":0,"retainedThrough":1700000070000},
			"7zcfirvm1ims@1700000040000":{"after":0,"through":0,"deletedThrough":1700000070000,"visibleThrough":1700000070000,"retainedThrough":1700000070000},
			"i6swg2tslh0l@1700000040000":{"after":0,"through":0,"retainedThrough":1700000070000}}}]`,
		"frozen": prefix + `"pairs":"kEZoxwIAAAABAAAAQMyk5gYAAAABAAAAF0I8UwQAAAABAAAA","rules":{"3map0k1g57t4v@1700000040000":{"after":1699999440000,"through":1700000070000},
			"7zcfirvm1ims@1700000040000":{"after":1699999440000,"through":1700000070000,"deletedThrough":1700000070000,"visibleThrough":1700000070000},
			"i6swg2tslh0l@1700000040000":{"after":1699999440000,"through":1700000070000}}}]`,
	} {
		t.Run(name, func(t *testing.T) {
			f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: load}, {record: total, expr: sum(r)}, {record: top, expr: 'topk(1, load) + on () group_left () vector(0)'}]}]`)
			node := startNode(f)
			node.Write("load", "b", startTime, 10)
			node.WriteSteps(0, 2)
			for step := int64(0); name == "frozen" && step <= 2; step++ {
				f.Cluster.Append(labels.FromStrings("__name__", "total"), startTime+step*pane, 11)
				f.Write("top", "b", startTime+step*pane, 10)
			}
			require.NoError(t, f.PutDocument(t.Context(), ruleset.DeletionsDocumentKey, []byte(encoded)))
			f.DeleteSeries(`{__name__=~"load|r",instance="b"}`)
			for step := int64(3); step < 120; step += 10 {
				node.WriteSteps(step, step+9)
				for text, expected := range map[string][]float64{"sum(r)": {1, 1}, "total": {11, 1}, "sum(top)": {10, 1}} {
					require.Equal(t, expected, append(node.QueryAt(text, startTime+2*pane), node.QueryAt(text, startTime+3*pane)...), "%s at step %d", text, step)
				}
				_, state, err := node.OpenBackup(t.Context())
				require.NoError(t, err)
				require.True(t, step > 40 || len(state.Definitions) == 0, "no other cluster can compute these points")
			}
			require.False(t, node.GetRuleSet().HasDeletionRecords, "the document expires")
		})
	}
}
