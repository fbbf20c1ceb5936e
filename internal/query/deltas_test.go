package query_test

import (
	"errors"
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
	// These need a lookup of their own.
	for index := range 300 {
		cluster.Append(topology.NewDeltaMarker("orders", fmt.Sprint(index)), watermark, 1)
	}
	cluster.Append(topology.NewDeltaMarker("orders", "delta"), watermark-60_000, 1)
	cluster.Append(topology.NewDeltaMarker("orders", "deleted"), watermark-60_000, 1)
	cluster.Publish(watermark - 15_000)
	for _, partition := range cluster.Stores {
		partition.DeleteSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "deleted")}}, 0, watermark)
	}
	cluster.Publish(watermark)
	engine := newEngine(cluster, func(config *query.Config) {
		config.GetDeltaIndex, config.Limits.MaxMemoryBytes = func() topology.DeltaIndex { return topology.DeltaIndex{HasMarkers: true} }, 1<<20
	})
	requireData(t, engine, query.Request{Query: `round(sum(rate(orders{job!="delta"}[1m])))`}, `{} => 2 @[600000]`)
	requireData(t, engine, query.Request{Query: `round(sum(rate(orders{instance="cumulative"}[1m])))`}, `{} => 2 @[600000]`)
	_, err := engine.Instant(t.Context(), query.Request{Query: `rate(orders{instance="delta"}[1m])`})
	require.ErrorIs(t, err, query.ErrDeltaCounter)
	_, err = engine.Instant(t.Context(), query.Request{Query: `sum(rate(orders[1m]))`})
	require.ErrorIs(t, err, query.ErrDeltaCounter)
	require.ErrorContains(t, err, `job "delta"`)
}

func TestRateIsRefusedExactlyIfItReadsADelta(t *testing.T) {
	cluster := querytest.NewCluster(t, querytest.Options{NodeCount: 3})
	for age := int64(4); age >= 0; age-- {
		cluster.Append(labels.FromStrings("__name__", "orders", "instance", "a", "job", "shop"), watermark-15_000*age, float64(30*(10-age)))
	}
	cluster.Append(labels.FromStrings("__name__", "orders", "instance", "b", "job", "shop", "otel_temporality", "delta"), watermark-120_000, 1)
	cluster.Publish(watermark)
	engine := newEngine(cluster, func(config *query.Config) {
		config.GetDeltaIndex = func() topology.DeltaIndex {
			return topology.DeltaIndex{Names: topology.DeltaNames{}.WithNames("orders")}
		}
	})
	for text, isRefused := range map[string]bool{
		`rate(orders[121s])`: true, `rate(orders[120s])`: false, `rate(orders[5m] offset 120s)`: true, `rate(orders[5m] offset 121s)`: false,
		`rate(orders{instance="a"}[5m])`: false, `rate(orders{otel_temporality=""}[5m])`: false, `sum_over_time(orders[5m])`: false,
		`increase({job="shop"}[5m])`: true, `irate({__name__=~"a|orders"}[5m])`: true, `resets({__name__=~"ord.+"}[5m])`: true,
		`rate({__name__=~"(?i)ORDERS"}[5m])`: true, `rate(sum(orders)[5m:])`: true, `rate(orders[1m:15s])`: true,
		`rate(orders[1m] anchored)`: true, `rate(orders[1m] smoothed)`: true, `rate(orders[1m] anchored offset 3m)`: false,
		`rate(orders[1m] smoothed offset 3m)`: true, `rate(orders[1m] smoothed offset 8m)`: false, `rate((orders smoothed)[1m:15s] offset 3m)`: true,
		`rate(abs(last_over_time(orders[2m]))[1m:15s])`: true, `rate(last_over_time(orders[30s])[1m:15s])`: false, `rate(sum_over_time(orders[1h])[1m:15s])`: false,
		`rate((orders{instance="a"} and on (job) max_over_time(orders[5m]) > 0)[2m:20s])`: false, `rate((1 < orders)[2m:20s])`: true,
		`rate(count(last_over_time(orders[5m]))[2m:20s])`: false, `rate(timestamp(orders)[2m:20s])`: false, `count(rate(orders[5m]) > bool 0)`: true,
		`max_over_time(rate(orders[5m] @ start())[1m:10s] offset 1h)`: true, `max_over_time(rate(orders[5m:15s] @ end())[1m:10s] offset 1h)`: true,
	} {
		if _, err := engine.Instant(t.Context(), query.Request{Query: text}); isRefused {
			require.ErrorIs(t, err, query.ErrDeltaCounter, text)
			require.ErrorContains(t, err, `instance="b"`, text)
		} else {
			require.NoError(t, err, text)
		}
	}
	cluster.Publish(watermark + 600_000)
	for text, isRefused := range map[string]bool{`rate(orders[1m:15s])`: true, `rate(orders[1m])`: false} {
		_, err := engine.Instant(t.Context(), query.Request{Query: text, LookbackDelta: 900_000})
		require.Equal(t, isRefused, errors.Is(err, query.ErrDeltaCounter), "%s: %v", text, err)
	}
}
