package fanout

import (
	"context"
	"errors"
	"math"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"panedb/internal/fanout/fanouttest"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

func TestRebuildReadsEachPartitionOnce(t *testing.T) {
	c := newTestCluster(t, nil)
	c.disableHedges()
	for _, node := range c.nodes {
		requireConstant(t, node.readLast(fanouttest.CompileSummary(t, `sum by (service) (load)`), 10), 10, sumsByService...)
	}
	c.CountOpens()
	for _, node := range c.nodes {
		requireConstant(t, node.readLast(fanouttest.CompileSummary(t, `load{instance="host-07"}`), 10), 10, 7)
	}
	require.EqualValues(t, len(c.nodes), c.CountOpens(), "a pinned read opens one partition")
}

func TestSampleEstimatesTheSeriesCount(t *testing.T) {
	c := newSizedCluster(t, 4, 8, nil)
	// One instance, and so one partition, holds nearly all series.
	for pod := range 20_000 - fanouttest.HostCount {
		c.Append(fanouttest.WithLabel(fanouttest.NewHostSeries("load", 0), "pod", strconv.Itoa(pod)), c.Epoch.Watermark+1, 1)
	}
	c.ApplyBarrier(1)
	selection := Selection{Tenant: tenant.Anonymous, MinTime: c.Epoch.Watermark - paneWidth, MaxTime: c.Epoch.Watermark, Limit: 1000}
	sample, err := c.nodes[1].SampleSeries(t.Context(), c.Epoch, selection)
	require.NoError(t, err)
	require.Len(t, sample.Series, 1000)
	require.InEpsilon(t, 20_000, sample.TotalCount, 0.1)

	selection.MatcherSets = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "zone", "1")}}
	sample, err = c.nodes[1].SampleSeries(t.Context(), c.Epoch, selection)
	require.NoError(t, err)
	require.EqualValues(t, fanouttest.HostCount/2, sample.TotalCount)
}

func TestRawReads(t *testing.T) {
	c := newTestCluster(t, nil)
	mixed, sample := fanouttest.NewHostSeries("mixed", 5), tsdbutil.GenerateTestFloatHistogram(3)
	time := c.Epoch.Watermark + 1
	c.Append(mixed, time, math.Float64frombits(value.StaleNaN))
	partition := c.Stores[c.Layout.PartitionOfLabels(mixed)]
	require.Equal(t, store.Saved, partition.AppendHistogram(partition.CreateSeries(serieskey.Append(nil, mixed)), time+1, sample.Copy(), 0))
	c.ApplyBarrier(1)
	newSet := func(name, expression string) []*labels.Matcher {
		return []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, name, expression)}
	}
	for _, node := range c.nodes {
		selection := Selection{Tenant: tenant.Anonymous, MatcherSets: [][]*labels.Matcher{newSet("instance", "host-05|host-06"), newSet("instance", "host-05")}, MinTime: time, MaxTime: math.MaxInt64}
		series, err := node.ReadSamples(t.Context(), c.Epoch, selection)
		require.NoError(t, err)
		require.Len(t, series, 3)
		require.Equal(t, Series{Labels: fanouttest.NewHostSeries("load", 6), Timestamps: []int64{c.Epoch.Watermark - 5000}, Values: []float64{6}}, series[1])
		require.True(t, value.IsStaleNaN(series[2].Values[0]))
		require.Nil(t, series[2].Histograms[0])
		require.True(t, sample.Equals(series[2].Histograms[1]))

		selection = Selection{Tenant: tenant.Anonymous, MatcherSets: [][]*labels.Matcher{newSet("service", "1"), newSet("zone", "1")}, MaxTime: math.MaxInt64, Limit: 3}
		sets, err := node.ListSeries(t.Context(), c.Epoch, selection)
		require.NoError(t, err)
		require.Equal(t, []labels.Labels{fanouttest.NewHostSeries("load", 1), fanouttest.NewHostSeries("load", 3), fanouttest.NewHostSeries("load", 4)}, sets)

		names, err := node.ListLabelNames(t.Context(), c.Epoch, Selection{Tenant: tenant.Anonymous, MaxTime: math.MaxInt64})
		require.NoError(t, err)
		require.Equal(t, []string{"__name__", "instance", "service", "zone"}, names)
		values, err := node.ListLabelValues(t.Context(), c.Epoch, "__name__", Selection{Tenant: tenant.Anonymous, MaxTime: time - 1})
		require.NoError(t, err)
		require.Equal(t, []string{"load"}, values)
	}
}

func FuzzDecodeMessages(f *testing.F) {
	var encoder wire.Encoder
	encodeSeries(&encoder, Series{fanouttest.NewHostSeries("a", 1), []int64{1}, []float64{0}, []*histogram.FloatHistogram{tsdbutil.GenerateTestFloatHistogram(1)}})
	f.Add(encoder.Bytes)
	f.Add([]byte{1, 0, 2, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(_ *testing.T, data []byte) {
		decodeSeries(wire.NewDecoder(data))
		DecodeMatrix(wire.NewDecoder(data))
		decodeEvaluation(wire.NewDecoder(data))
		decodeFailures(wire.NewDecoder(data))
		decodeRawRequest(wire.NewDecoder(data))
	})
}

func TestKnownOutageIsNamedAtTheDeadlineAndRefusedSooner(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.UnavailableTimeout = time.Hour })
	c.SetHook(func(context.Context, topology.PartitionID, topology.Epoch) error { return fanouttest.ErrReplicaDown })
	node, partition := c.nodes[0], c.Layout.PartitionOfInstance([]byte("host-07"))
	batch := c.newEvaluation(fanouttest.CompileSummary(t, `load{instance="host-07"}`), c.GetLastSteps(3))
	fanouttest.WaitUntil(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		return errors.Is(node.Evaluate(ctx, batch).Results[0].Err, ErrIncomplete)
	})
	node.outages.recordFailure(partition, time.Now().Add(-2*time.Hour), fanouttest.ErrReplicaDown)
	require.ErrorIs(t, node.Evaluate(t.Context(), batch).Results[0].Err, ErrIncomplete)
	c.SetHook(nil)
	requireConstant(t, node.Evaluate(t.Context(), batch).Results[0], 3, 7)
	require.Equal(t, context.DeadlineExceeded, node.outages.explainDeadline(context.DeadlineExceeded, nil))
}
