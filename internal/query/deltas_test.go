package query_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/topology"
)

func TestOnlyMarkersOfSelectedSeriesRefuseARate(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 1})
	for _, job := range []string{"cumulative", "delta", "deleted"} {
		for age := int64(4); age >= 0; age-- {
			cluster.Append(labels.FromStrings("__name__", "orders", "instance", job, "job", job), watermark-15_000*age, float64(30*(10-age)))
		}
	}
	// These markers exceed the memory of a query.
	for index := range 1000 {
		cluster.Append(topology.NewDeltaMarker("other", fmt.Sprint(index, strings.Repeat("x", 2000))), watermark, 1)
	}
	cluster.Append(topology.NewDeltaMarker("orders", "delta"), watermark-60_000, 1)
	cluster.Append(topology.NewDeltaMarker("orders", "deleted"), watermark-60_000, 1)
	cluster.Publish(watermark - 15_000)
	for _, partition := range cluster.Stores {
		partition.DeleteSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "deleted")}}, 0, watermark)
	}
	cluster.Publish(watermark)
	engine := newEngine(cluster, func(config *query.Config) {
		config.HasDeltas, config.Limits.MaxMemoryBytes = func() bool { return true }, 1<<20
	})
	requireData(t, engine, query.Request{Query: `round(sum(rate(orders{job!="delta"}[1m])))`}, `{} => 2 @[600000]`)
	requireData(t, engine, query.Request{Query: `round(sum(rate(orders{instance="cumulative"}[1m])))`}, `{} => 2 @[600000]`)
	_, err := engine.Instant(t.Context(), query.Request{Query: `rate(orders{instance="delta"}[1m])`})
	require.ErrorIs(t, err, query.ErrDeltaCounter)
	_, err = engine.Instant(t.Context(), query.Request{Query: `sum(rate(orders[1m]))`})
	require.ErrorIs(t, err, query.ErrDeltaCounter)
	require.ErrorContains(t, err, `job "delta"`)
}
