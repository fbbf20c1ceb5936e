package recording

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/rulestest"
)

func TestLabelAPIsListTheLabelsThatARuleTakesFromOlderSamples(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'max_over_time(memory[1h])'}, {record: s, expr: 'max_over_time(other[1m])'}]}]`))
	node.Cluster.Append(labels.FromStrings("__name__", "memory", "instance", "old", "team", "web"), startTime, 1)
	node.Cluster.Append(labels.FromStrings("__name__", "other", "instance", "ended", "zone", "east"), startTime, 1)
	node.WriteSteps(0, 30)
	request := query.MetadataRequest{Start: startTime + 20*pane, End: startTime + 30*pane}
	values, err := node.Queries.LabelValues(t.Context(), "instance", request)
	require.NoError(t, err)
	require.Equal(t, []string{"a", "old"}, values.Values)
	names, err := node.Queries.LabelNames(t.Context(), request)
	require.NoError(t, err)
	require.Contains(t, names.Values, "team")
	require.NotContains(t, names.Values, "zone")
}

func TestLongListOfLiteralsFiltersARecordedName(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'topk(1, load)'}]}]`))
	node.WriteSteps(0, 2)
	var pattern strings.Builder
	for index := range 5000 {
		fmt.Fprintf(&pattern, "host-%d.internal|", index)
	}
	require.Equal(t, map[string]float64{"{}": 1}, node.QueryInstant(`count(r{instance=~"(`+pattern.String()+`a)"})`))
	require.Empty(t, node.QueryInstant(`r{instance!~"(`+pattern.String()+`a)"}`))
}
