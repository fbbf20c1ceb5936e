package budget

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadsLeaveMemoryToWrites(t *testing.T) {
	memory := New(1000)
	reads, writes := memory.NewAccount("queries", ClassRead), memory.NewAccount("writes", ClassWrite)
	require.NoError(t, reads.Reserve(900))
	require.ErrorIs(t, reads.Reserve(1), ErrExhausted)
	require.NoError(t, writes.Reserve(100))
	require.ErrorContains(t, writes.Reserve(1), "--memory-limit")
	reads.Release(900)
	require.EqualValues(t, 900, writes.GetFreeBytes())
	require.EqualValues(t, 1000, memory.TakePeakBytes())
	require.EqualValues(t, 100, memory.TakePeakBytes())
}

func TestLargeRequestsDoNotExcludeSmallOnes(t *testing.T) {
	writes := New(1000).NewAccount("writes", ClassWrite)
	grantedCount := 0
	for writes.NewReservation().Grow(200) == nil {
		grantedCount++
	}
	require.Equal(t, 4, grantedCount)
	small := writes.NewReservation()
	require.NoError(t, small.Grow(100))
	require.ErrorIs(t, small.Grow(1), ErrExhausted)
	small.Close()
	small.Close()
	require.EqualValues(t, 800, writes.GetUsedBytes())
}

func TestCachesGiveWayLeastRecentlyUsedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := New(10_000)
		cache := NewCache[int, int](memory, "squares", 1<<20)
		for key := range 9 {
			require.True(t, cache.Put(key, key*key, 1000-entryOverheadBytes))
		}
		require.False(t, cache.Put(9, 81, 9000))
		value, _ := cache.Get(2)
		require.Equal(t, 4, value)
		require.Equal(t, []int{1, 3, 4, 5, 6, 7, 8, 2}, cache.entries.Keys())

		require.NoError(t, memory.NewAccount("queries", ClassRead).Reserve(6000))
		synctest.Wait()
		require.Equal(t, []int{8, 2}, cache.entries.Keys())
	})
}

func TestOverheadEvictsCachesAndRefusesNoRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := New(10_000)
		cache := NewCache[int, int](memory, "squares", 1<<20)
		for key := range 8 {
			require.True(t, cache.Put(key, key*key, 1000-entryOverheadBytes))
		}
		memory.SetOverheadBytes(6000)
		synctest.Wait()
		require.Equal(t, []int{6, 7}, cache.entries.Keys())
		require.EqualValues(t, 9000, memory.GetFreeBytes(ClassRead))
		require.EqualValues(t, 10_000, memory.GetFreeBytes(ClassWrite))
	})
}

func TestNilBudgetHasNoLimit(t *testing.T) {
	var memory *Budget
	require.NoError(t, memory.NewAccount("queries", ClassRead).NewReservation().Grow(1<<50))
}

func TestMaxQueryBytesBoundsOnlyRunningReads(t *testing.T) {
	memory := New(1000)
	memory.MaxQueryBytes = 100
	reads := memory.NewAccount("queries", ClassRead)
	first, second := reads.NewReservation(), reads.NewReservation()
	require.NoError(t, first.Grow(60))
	require.ErrorContains(t, second.Grow(60), "--rebuild-memory")
	require.NoError(t, memory.NewAccount("writes", ClassWrite).NewReservation().Grow(200))
	first.Close()
	require.NoError(t, second.Grow(100))
}

func TestLargeCacheGivesWayBeforeSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		memory := New(1000)
		var large, small *Account
		large = memory.NewCacheAccount("large", func(bytes int64) { large.Release(bytes) })
		small = memory.NewCacheAccount("small", func(bytes int64) { small.Release(bytes) })
		large.Add(700)
		small.Add(50)
		memory.NewAccount("writes", ClassWrite).Add(500)
		synctest.Wait()
		require.Equal(t, []int64{250, 50}, []int64{large.GetUsedBytes(), small.GetUsedBytes()})
	})
}

func TestHeapGuardRefusesOnlyReadsUntilGarbageIsCollected(t *testing.T) {
	memory, measuredBytes := New(100_000), int64(256_000)
	memory.HeapGuard = &HeapGuard{MaxBytes: 256_000, MeasureBytes: func() int64 { return measuredBytes }, Collect: func() {}}
	read, write := memory.NewAccount("queries", ClassRead).NewReservation(), memory.NewAccount("writes", ClassWrite).NewReservation()
	require.NoError(t, read.Grow(999), "too small to cause a measurement")
	require.ErrorIs(t, read.Grow(1), ErrExhausted)
	require.ErrorIs(t, read.Grow(1), ErrExhausted)
	require.NoError(t, write.Grow(5000))
	measuredBytes--
	require.NoError(t, read.Grow(1))
	require.EqualValues(t, 1000, read.GetBytes())
}

// Each read allocates before it reserves, and nothing else collects.
func TestHeapGuardStopsReadsThatOutrunTheCollector(t *testing.T) {
	const maxBytes, readBytes, readerCount = 256_000, 10_000, 4
	var heapBytes atomic.Int64
	memory := New(1 << 20)
	memory.HeapGuard = &HeapGuard{MaxBytes: maxBytes, MeasureBytes: heapBytes.Load, Collect: func() { heapBytes.Store(0) }}
	account := memory.NewAccount("queries", ClassRead)
	var readers sync.WaitGroup
	for range readerCount {
		readers.Go(func() {
			for i := 0; i < 1000 && !t.Failed(); i++ {
				assert.LessOrEqual(t, heapBytes.Add(readBytes), int64(maxBytes+2*readerCount*readBytes))
				reservation := account.NewReservation()
				_ = reservation.Grow(readBytes) // A refused read is followed by the next.
				reservation.Close()
			}
		})
	}
	readers.Wait()
}
