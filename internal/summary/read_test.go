package summary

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

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/matrix"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The sums of the hosts' indexes by service.
var sumsByService = []float64{84, 92, 100}

func setShortTimeout(config *Config) { config.UnavailableTimeout = 50 * time.Millisecond }

func TestRebuildReadsEachPartitionOnce(t *testing.T) {
	c := newTestCluster(t, nil)
	c.disableHedges()
	for _, node := range c.nodes {
		requireConstant(t, node.readLast(compileSummary(t, `sum by (service) (load)`), 10), 10, sumsByService...)
	}
	c.countOpens()
	for _, node := range c.nodes {
		requireConstant(t, node.readLast(compileSummary(t, `load{instance="host-07"}`), 10), 10, 7)
	}
	require.EqualValues(t, len(c.nodes), c.countOpens(), "a pinned read opens one partition")
}

func TestRebuildSurvivesOneFaultyNode(t *testing.T) {
	c, summary := newTestCluster(t, nil), compileSummary(t, `sum by (service) (load)`)
	lagging := openHook(func(ctx context.Context, _ topology.PartitionID, _ topology.Epoch) error {
		<-ctx.Done()
		return ctx.Err()
	})
	c.nodes[1].beforeOpen.Store(&lagging)
	requireConstant(t, c.nodes[0].readLast(summary, 10), 10, sumsByService...)
	requireConstant(t, c.nodes[1].readLast(summary, 10), 10, sumsByService...)
	require.NoError(t, c.nodes[1].transport.Close())
	requireConstant(t, c.nodes[0].readLast(summary, 10), 10, sumsByService...)
}

func TestUnavailablePartitionRefusesOnlyTheReadsThatNeedIt(t *testing.T) {
	c := newTestCluster(t, setShortTimeout)
	lost := (c.layout.PartitionOfInstance([]byte("host-07")) + 1) % 8
	c.setHook(func(_ context.Context, partition topology.PartitionID, _ topology.Epoch) error {
		if partition == lost {
			return errReplicaDown
		}
		return nil
	})
	results := c.nodes[0].Read(t.Context(), c.epoch, []Read{
		{Summary: compileSummary(t, `sum(load)`), Steps: c.getLastSteps(3)},
		{Summary: compileSummary(t, `load{instance="host-07"}`), Steps: c.getLastSteps(3)},
	}, ReadOptions{})
	require.ErrorIs(t, results[0].Err, ErrIncomplete)
	require.ErrorContains(t, results[0].Err, "no replica can read partitions "+string(rune('0'+lost))+";")
	require.ErrorContains(t, results[0].Err, errReplicaDown.Error())
	requireConstant(t, results[1], 3, 7)
	_, err := c.nodes[0].ListLabelNames(t.Context(), c.epoch, Selection{MaxTime: math.MaxInt64})
	require.ErrorIs(t, err, ErrIncomplete)
}

func TestLargeReadsNameTheirLimit(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.Budget = budget.New(4 << 20) })
	read := Read{Summary: compileSummary(t, `load`), Steps: matrix.Steps{Start: c.epoch.Watermark - 499*1000, Interval: 1000, Count: 500}}
	for _, owners := range [][]topology.NodeID{nil, {2}} {
		c.setOwners(owners...)
		err := c.nodes[0].Read(t.Context(), c.epoch, []Read{read}, ReadOptions{MaxBytes: 100_000})[0].Err
		require.ErrorIs(t, err, ErrMemoryLimit)
		require.ErrorContains(t, err, "--query-max-memory=100000")
		require.Len(t, c.nodes[0].readAt(c.epoch, read).Matrix.Values, testHostCount*500)
	}
	read.Steps.Interval, read.Steps.Count = 10, 10_000
	require.ErrorIs(t, c.nodes[0].readAt(c.epoch, read).Err, budget.ErrExhausted)

	_, err := c.nodes[0].ReadSamples(t.Context(), c.epoch, Selection{MaxTime: math.MaxInt64, MaxBytes: 10_000})
	require.ErrorContains(t, err, "--query-max-memory=10000")
}

func TestSampleEstimatesTheSeriesCount(t *testing.T) {
	c := newSizedCluster(t, 4, 8, nil)
	// One instance, and so one partition, holds nearly all series.
	for pod := range 20_000 - testHostCount {
		c.append(withLabel(newHostSeries("load", 0), "pod", strconv.Itoa(pod)), c.epoch.Watermark+1, 1)
	}
	c.closePanes(1)
	selection := Selection{MinTime: c.epoch.Watermark - paneWidth, MaxTime: c.epoch.Watermark, Limit: 1000}
	sample, err := c.nodes[1].SampleSeries(t.Context(), c.epoch, selection)
	require.NoError(t, err)
	require.Len(t, sample.Series, 1000)
	require.InEpsilon(t, 20_000, sample.TotalCount, 0.1)

	selection.MatcherSets = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "zone", "1")}}
	sample, err = c.nodes[1].SampleSeries(t.Context(), c.epoch, selection)
	require.NoError(t, err)
	require.EqualValues(t, testHostCount/2, sample.TotalCount)
}

func TestSketchRebuildFromPanesEqualsSingleWindows(t *testing.T) {
	c := newTestCluster(t, nil)
	for host := range testHostCount {
		for i := range int64(90) {
			c.append(newHostSeries("latency", host), c.epoch.Watermark-i*4321, float64(host+1)*math.Exp(float64(i*i%17)))
		}
	}
	c.closePanes(1)
	read := Read{
		Summary: compileSummary(t, `quantile_over_time_by(0.9, latency[2m], "service")`), Steps: c.getLastSteps(20),
		Output: cell.Output{Function: cell.OutputQuantile, Quantile: 0.9},
	}
	require.NotNil(t, c.nodes[0].getDescriptor(read.Summary).getPaneForm(read.Steps))
	var parts []*matrix.Matrix
	for step := range read.Steps.Count {
		parts = append(parts, c.nodes[0].readAt(c.epoch, Read{Summary: read.Summary, Steps: read.Steps.Slice(step, step+1), Output: read.Output}).Matrix)
	}
	result := c.nodes[0].readAt(c.epoch, read)
	require.NoError(t, result.Err)
	require.Len(t, result.Matrix.Labels, 3)
	requireSameMatrix(t, matrix.Concatenate(read.Steps, parts), result.Matrix, "windows")
}

func TestRawReads(t *testing.T) {
	c := newTestCluster(t, nil)
	mixed, sample := newHostSeries("mixed", 5), tsdbutil.GenerateTestFloatHistogram(3)
	time := c.epoch.Watermark + 1
	c.append(mixed, time, math.Float64frombits(value.StaleNaN))
	partition := c.stores[c.layout.PartitionOfLabels(mixed)]
	require.Equal(t, store.Saved, partition.AppendHistogram(partition.CreateSeries(serieskey.Append(nil, mixed)), time+1, sample.Copy(), 0))
	c.closePanes(1)
	newSet := func(name, expression string) []*labels.Matcher {
		return []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, name, expression)}
	}
	for _, node := range c.nodes {
		selection := Selection{MatcherSets: [][]*labels.Matcher{newSet("instance", "host-05|host-06"), newSet("instance", "host-05")}, MinTime: time, MaxTime: math.MaxInt64}
		series, err := node.ReadSamples(t.Context(), c.epoch, selection)
		require.NoError(t, err)
		require.Len(t, series, 3)
		require.Equal(t, Series{Labels: newHostSeries("load", 6), Timestamps: []int64{c.epoch.Watermark - 5000}, Values: []float64{6}}, series[1])
		require.True(t, value.IsStaleNaN(series[2].Values[0]))
		require.Nil(t, series[2].Histograms[0])
		require.True(t, sample.Equals(series[2].Histograms[1]))

		selection = Selection{MatcherSets: [][]*labels.Matcher{newSet("service", "1"), newSet("zone", "1")}, MaxTime: math.MaxInt64, Limit: 3}
		sets, err := node.ListSeries(t.Context(), c.epoch, selection)
		require.NoError(t, err)
		require.Equal(t, []labels.Labels{newHostSeries("load", 1), newHostSeries("load", 3), newHostSeries("load", 4)}, sets)

		names, err := node.ListLabelNames(t.Context(), c.epoch, Selection{MaxTime: math.MaxInt64})
		require.NoError(t, err)
		require.Equal(t, []string{"__name__", "instance", "service", "zone"}, names)
		values, err := node.ListLabelValues(t.Context(), c.epoch, "__name__", Selection{MaxTime: time - 1})
		require.NoError(t, err)
		require.Equal(t, []string{"load"}, values)
	}
}

func TestGetPaneWidth(t *testing.T) {
	for steps, expected := range map[matrix.Steps]int64{
		{Start: 120_000, Interval: 60_000, Count: 5}: 60_000,
		{Start: 135_000, Interval: 60_000, Count: 5}: 15_000,
		{Start: 120_000, Interval: 20_000, Count: 5}: 20_000,
		{Start: 120_000, Interval: 1, Count: 1}:      15_000,
		{Start: 120_123, Interval: 15_000, Count: 5}: 0,
	} {
		require.Equal(t, expected, getPaneWidth(steps), "%+v", steps)
	}
}

func FuzzDecodeMessages(f *testing.F) {
	var encoder wire.Encoder
	encodeSeries(&encoder, Series{newHostSeries("a", 1), []int64{1}, []float64{0}, []*histogram.FloatHistogram{tsdbutil.GenerateTestFloatHistogram(1)}})
	f.Add(encoder.Bytes)
	f.Add([]byte{1, 0, 2, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(_ *testing.T, data []byte) {
		decodeSeries(wire.NewDecoder(data))
		DecodeMatrix(wire.NewDecoder(data))
		decodeEvaluation(wire.NewDecoder(data))
		decodeFailures(wire.NewDecoder(data))
		decodeRead(wire.NewDecoder(data))
		decodeRawRequest(wire.NewDecoder(data))
	})
}

func TestKnownOutageIsNamedAtTheDeadlineAndRefusedSooner(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.UnavailableTimeout = time.Hour })
	c.setHook(func(context.Context, topology.PartitionID, topology.Epoch) error { return errReplicaDown })
	node, partition := c.nodes[0], c.layout.PartitionOfInstance([]byte("host-07"))
	reads := []Read{{Summary: compileSummary(t, `load{instance="host-07"}`), Steps: c.getLastSteps(3)}}
	waitUntil(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		defer cancel()
		return errors.Is(node.Read(ctx, c.epoch, reads, ReadOptions{})[0].Err, ErrIncomplete)
	})
	node.outages.recordFailure(partition, time.Now().Add(-2*time.Hour), errReplicaDown)
	require.ErrorIs(t, node.readAt(c.epoch, reads[0]).Err, ErrIncomplete)
	c.setHook(nil)
	requireConstant(t, node.readAt(c.epoch, reads[0]), 3, 7)
	require.Equal(t, context.DeadlineExceeded, node.outages.explainDeadline(context.DeadlineExceeded, nil))
}
