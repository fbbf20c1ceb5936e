package recording

import (
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/rules/rulestest"
	"panedb/internal/sketch"
	"panedb/internal/topology"
)

func TestStoredPointsOfASketchDeclareTheirErrorWithoutTheirRule(t *testing.T) {
	f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: 'quantile_over_time_by(0.5, load[1m], "instance")'}, {record: exact, expr: load}]}]`)
	node := startNode(f)
	node.WriteSteps(0, 90)
	f.Documents.Store(topology.DeltaNamesDocument, []byte(topology.DeltaNames{}.WithNames("panedb_sketch_of", "panedb_sketch_of=r", "panedb_sketch_of=exact")))
	config := f.NewConfig(0) // It has no rules.
	config.GetDeltaIndex = func() topology.DeltaIndex { return topology.ReadDeltaIndex(f) }
	engine := query.NewEngine(config)
	for text, expected := range map[string]float64{
		"r": sketch.RelativeError, `sum(max_over_time({instance="a", __name__=~"r.*"}[1m]))`: sketch.RelativeError, "exact": 0, "load": 0, "r offset 1d": 0,
	} {
		result, err := engine.Instant(t.Context(), query.Request{Query: text, Time: new(startTime + 10*pane)})
		require.NoError(t, err)
		require.Equal(t, expected, result.Coverage.QuantileError, text)
	}
	export, err := engine.OpenExport(t.Context(), query.ExportRequest{
		Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "a")}}, Start: math.MinInt64, End: math.MaxInt64,
	})
	require.NoError(t, err)
	require.Equal(t, sketch.RelativeError, export.Coverage.QuantileError)
}
