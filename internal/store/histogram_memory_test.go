package store

import (
	"context"
	"math"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/store/source"
	"panedb/internal/tenant"
)

// appendWideHistograms appends histograms of 8 KiB at the timestamps [start, end), and a float at every 700th.
func (s *testStore) appendWideHistograms(id SeriesID, start, end int64) {
	buckets := slices.Repeat([]float64{1}, 1024)
	for timestamp := start; timestamp < end; timestamp++ {
		if timestamp%700 == 0 {
			s.appendScrape(timestamp, []SeriesID{id}, Saved)
			continue
		}
		sample := &histogram.FloatHistogram{Count: 1024, Sum: float64(timestamp), PositiveSpans: []histogram.Span{{Length: 1024}}, PositiveBuckets: buckets}
		require.Equal(s.t, Saved, s.AppendHistogram(id, timestamp, sample, 0))
	}
}

// liveHeapProbe is a context whose Err measures the live heap. A merge calls Err after each batch of series.
type liveHeapProbe struct {
	context.Context
	maxBytes uint64
}

func (p *liveHeapProbe) Err() error {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	p.maxBytes = max(p.maxBytes, samples[0].Value.Uint64())
	return p.Context.Err()
}

func TestMergeStreamsLongRowsOfHistograms(t *testing.T) {
	// The probe sees the buffers of the last row.
	t.Run("last row", func(t *testing.T) { checkMergeOfHistograms(t, 14) })
	t.Run("between other rows", func(t *testing.T) { checkMergeOfHistograms(t, 7) })
}

func checkMergeOfHistograms(t *testing.T, wideIndex int) {
	const blockCount, blockLength = 4, 2_500 // 80 MiB decompressed
	s := openTestStore(t, Options{})
	s.isCompacting = true // The test runs the merge.
	ids := make([]SeriesID, 15)
	for index := range ids {
		ids[index] = s.CreateSeries(newTestKey("host", 7*index)) // of one metric, so the rows ascend by ID
	}
	for index := range int64(blockCount) {
		s.appendScrape(index, slices.Delete(slices.Clone(ids), wideIndex, wideIndex+1), Saved)
		s.appendWideHistograms(ids[wideIndex], index*blockLength, (index+1)*blockLength)
		s.checkpoint()
	}
	s.background.Wait()
	probe := &liveHeapProbe{Context: s.lifetime}
	require.NoError(t, probe.Err())
	baseBytes, current := probe.maxBytes, s.acquireView()
	defer current.Release()
	s.lifetime = probe
	require.NoError(t, s.mergeBlocks(current, current.blocks, s.horizon))
	s.lifetime = probe.Context
	require.Less(t, probe.maxBytes, baseBytes+20<<20)

	s.advance(blockCount * blockLength)
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	require.Equal(t, 1, s.Stats().BlockCount)
	counts := make([]int, len(ids))
	require.NoError(t, reader.Scan(ids, 0, math.MaxInt64, func(index int, samples *Samples) {
		counts[index] = len(samples.Timestamps)
		for position, timestamp := range samples.Timestamps {
			if index == wideIndex && timestamp%700 != 0 {
				require.EqualValues(t, timestamp, samples.Histograms[position].Sum)
			} else {
				require.Equal(t, computeValue(ids[index], timestamp), samples.Values[position])
			}
		}
	}))
	require.Equal(t, slices.Insert(slices.Repeat([]int{blockCount}, len(ids)-1), wideIndex, blockCount*blockLength), counts)
}

func TestReadReservesTheHistogramsOfASeries(t *testing.T) {
	const length = 4_000 // 64 MiB, encoded and decoded
	limit := budget.New(64 << 20)
	s := openTestStore(t, Options{Memory: NewMemory(limit)})
	ids := s.createHost("host", 1)
	s.appendWideHistograms(ids[0], 0, length)
	s.checkpoint()
	s.advance(length)
	s.background.Wait() // The sealed head is released after the writer's next call.
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	reads := s.options.Memory.reads
	require.NoError(t, reader.Scan(ids, 1, 1000, func(_ int, samples *Samples) {
		require.Len(t, samples.Histograms, 1000)
		require.Greater(t, reads.GetUsedBytes(), int64(15<<20))
	}))
	require.ErrorIs(t, reader.Scan(ids, 0, length, func(int, *Samples) { t.Error("the series was decoded") }), ErrMemoryLimit)
	require.Zero(t, reads.GetUsedBytes())
	require.NoError(t, s.Err())
}

func TestMergeOfHistogramsWaitsForTheCollector(t *testing.T) {
	for _, blockLength := range []int64{source.MaxMergedHistograms / 4, 2 * source.MaxMergedHistograms} {
		var collectionCount atomic.Int64
		limit := budget.New(1 << 30)
		limit.HeapGuard = &budget.HeapGuard{MaxBytes: 1, MeasureBytes: func() int64 { return 2 }, Collect: func() { collectionCount.Add(1) }}
		s := openTestStore(t, Options{Memory: NewMemory(limit)})
		s.isCompacting = true // The test runs the merge.
		id := s.CreateSeries(newTestKey("host", 0))
		for index := range int64(2) {
			s.appendWideHistograms(id, index*blockLength, (index+1)*blockLength)
			s.checkpoint()
		}
		s.background.Wait()
		require.Zero(t, collectionCount.Load(), "a checkpoint frees memory, and must not wait")
		current := s.acquireView()
		require.NoError(t, s.mergeBlocks(current, current.blocks, s.horizon))
		current.Release()
		require.GreaterOrEqual(t, collectionCount.Load(), max(2*blockLength/source.MaxMergedHistograms, 1))
	}
}
