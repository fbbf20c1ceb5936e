package summary

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/fanout/fanouttest"
	"panedb/internal/matrix"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The sums of the hosts' indexes by service.
var sumsByService = []float64{84, 92, 100}

func setShortTimeout(config *Config) { config.UnavailableTimeout = 50 * time.Millisecond }

func TestRebuildSurvivesOneFaultyNode(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum by (service) (load)`)
	lagging := fanouttest.OpenHook(func(ctx context.Context, _ topology.PartitionID, _ topology.Epoch) error {
		<-ctx.Done()
		return ctx.Err()
	})
	c.nodes[1].BeforeOpen.Store(&lagging)
	requireConstant(t, c.nodes[0].readLast(summary, 10), 10, sumsByService...)
	requireConstant(t, c.nodes[1].readLast(summary, 10), 10, sumsByService...)
	require.NoError(t, c.nodes[1].Transport.Close())
	requireConstant(t, c.nodes[0].readLast(summary, 10), 10, sumsByService...)
}

func TestUnavailablePartitionRefusesOnlyTheReadsThatNeedIt(t *testing.T) {
	c := newTestCluster(t, setShortTimeout)
	lost := (c.Layout.PartitionOfInstance([]byte("host-07")) + 1) % 8
	c.SetHook(func(_ context.Context, partition topology.PartitionID, _ topology.Epoch) error {
		if partition == lost {
			return fanouttest.ErrReplicaDown
		}
		return nil
	})
	results := c.nodes[0].Read(t.Context(), c.Epoch, []Read{
		{Summary: fanouttest.CompileSummary(t, `sum(load)`), Steps: c.GetLastSteps(3)},
		{Summary: fanouttest.CompileSummary(t, `load{instance="host-07"}`), Steps: c.GetLastSteps(3)},
	}, ReadOptions{})
	require.ErrorIs(t, results[0].Err, ErrIncomplete)
	require.ErrorContains(t, results[0].Err, "no replica can read partitions "+string(rune('0'+lost))+";")
	require.ErrorContains(t, results[0].Err, fanouttest.ErrReplicaDown.Error())
	requireConstant(t, results[1], 3, 7)
	_, err := c.nodes[0].ListLabelNames(t.Context(), c.Epoch, Selection{Tenant: tenant.Anonymous, MaxTime: math.MaxInt64})
	require.ErrorIs(t, err, ErrIncomplete)
}

func TestLargeReadsNameTheirLimit(t *testing.T) {
	c := newTestCluster(t, func(config *Config) { config.Budget = budget.New(4 << 20) })
	read := Read{Summary: fanouttest.CompileSummary(t, `load`), Steps: matrix.Steps{Start: c.Epoch.Watermark - 499*1000, Interval: 1000, Count: 500}}
	for _, owners := range [][]topology.NodeID{nil, {2}} {
		c.setOwners(owners...)
		err := c.nodes[0].Read(t.Context(), c.Epoch, []Read{read}, ReadOptions{MaxBytes: 100_000})[0].Err
		require.ErrorIs(t, err, ErrMemoryLimit)
		require.ErrorContains(t, err, "--query-max-memory=100000")
		require.Len(t, c.nodes[0].readAt(c.Epoch, read).Matrix.Values, fanouttest.HostCount*500)
	}
	read.Steps.Interval, read.Steps.Count = 10, 10_000
	require.ErrorIs(t, c.nodes[0].readAt(c.Epoch, read).Err, budget.ErrExhausted)

	_, err := c.nodes[0].ReadSamples(t.Context(), c.Epoch, Selection{Tenant: tenant.Anonymous, MaxTime: math.MaxInt64, MaxBytes: 10_000})
	require.ErrorContains(t, err, "--query-max-memory=10000")
}

func TestSketchRebuildFromPanesEqualsSingleWindows(t *testing.T) {
	c := newTestCluster(t, nil)
	for host := range fanouttest.HostCount {
		for i := range int64(90) {
			c.Append(fanouttest.NewHostSeries("latency", host), c.Epoch.Watermark-i*4321, float64(host+1)*math.Exp(float64(i*i%17)))
		}
	}
	c.closePanes(1)
	read := Read{
		Summary: fanouttest.CompileSummary(t, `quantile_over_time_by(0.9, latency[2m], "service")`), Steps: c.GetLastSteps(20),
		Output: cell.Output{Function: cell.OutputQuantile, Quantile: 0.9},
	}
	require.NotNil(t, c.nodes[0].getDescriptor(read.Summary).getPaneForm(read.Steps))
	var parts []*matrix.Matrix
	for step := range read.Steps.Count {
		parts = append(parts, c.nodes[0].readAt(c.Epoch, Read{Summary: read.Summary, Steps: read.Steps.Slice(step, step+1), Output: read.Output}).Matrix)
	}
	result := c.nodes[0].readAt(c.Epoch, read)
	require.NoError(t, result.Err)
	require.Len(t, result.Matrix.Labels, 3)
	requireSameMatrix(t, matrix.Concatenate(read.Steps, parts), result.Matrix, "windows")
}

func TestChooseGrid(t *testing.T) {
	for steps, expected := range map[matrix.Steps]cell.Grid{
		{Start: 120_000, Interval: 60_000, Count: 5}:         {PaneWidth: 60_000},
		{Start: 135_000, Interval: 60_000, Count: 5}:         {PaneWidth: 15_000},
		{Start: 120_000, Interval: 20_000, Count: 5}:         {PaneWidth: 20_000},
		{Start: 120_000, Interval: 1, Count: 1}:              {PaneWidth: 15_000},
		{Start: -20_700_000, Interval: 86_400_000, Count: 5}: {PaneWidth: 86_400_000, Phase: 65_700_000},
		{Start: 120_123, Interval: 15_000, Count: 5}:         {},
	} {
		require.Equal(t, expected, chooseGrid(steps), "%+v", steps)
	}
}

func FuzzDecodeRead(f *testing.F) {
	f.Add([]byte{1, 0, 2, 1, 1, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(_ *testing.T, data []byte) { decodeRead(wire.NewDecoder(data)) })
}

func TestRemoteReadHasTheValidityOfALocalOne(t *testing.T) {
	c, summary := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(load)`)
	c.setOwners(2)
	c.closePanes(20)
	c.AppendWithFlags(fanouttest.NewHostSeries("load", 4), c.Epoch.Watermark-50*paneWidth, 1, store.BypassLateness|store.Imported)
	c.Stores[0].SetRetentionCutoff(fanouttest.StartTime)
	c.closePanes(1)
	local := c.nodes[1].readLast(summary, 5).Validity
	require.EqualValues(t, fanouttest.StartTime+topology.LookbackDelta, local.MinTime)
	require.Len(t, local.Changes, 1)
	require.Equal(t, local, c.nodes[0].readLast(summary, 5).Validity)
}

func TestReadFromPanesHasTheValidityOfARebuild(t *testing.T) {
	c, read := newTestCluster(t, nil), fanouttest.CompileSummary(t, `sum(sum_over_time(load[2m]))`)
	c.closePanes(20)
	c.AppendWithFlags(fanouttest.NewHostSeries("load", 4), c.Epoch.Watermark-50*paneWidth, 1, store.BypassLateness)
	c.closePanes(1)
	expected := c.nodes[0].readLast(read, 5).Validity
	require.Len(t, expected.Changes, 1)
	c.maintain(2, 20, fanouttest.CompileSummary(t, `sum(sum_over_time(load[15s]))`))
	actual := c.nodes[0].readLast(read, 5)
	require.Zero(t, actual.RebuiltSteps)
	require.Equal(t, expected, actual.Validity)
}
