package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/store/mapped"
	"panedb/internal/tenant"
)

// evictFiles makes the next call map every file that it reads, if the history has a cache without room.
func (h *history) evictFiles() { h.store.evictableFiles.Cache.EvictExcessFiles() }

const scrapesPerBlock = 100

// loadLongBlocks writes blocks that are too large and too long to merge.
func (s *testStore) loadLongBlocks(blockCount int) {
	const seriesCount = 200
	random, timestamp := rand.New(rand.NewPCG(1, 2)), testStartTime
	ids, values, outcomes := make([]SeriesID, seriesCount), make([]float64, seriesCount), make([]Outcome, seriesCount)
	for number := range ids {
		ids[number] = s.CreateSeries(getNumberedKey(number))
	}
	for range blockCount {
		for range scrapesPerBlock {
			for index := range values {
				values[index] = random.NormFloat64()
			}
			timestamp += maxBlockSpan / scrapesPerBlock
			s.Append(timestamp, ids, values, outcomes, 0)
		}
		s.advance(timestamp)
		s.checkpoint()
	}
}

func countSeriesSamples(t *testing.T, reader *Reader) (count int) {
	require.NoError(t, reader.Scan([]SeriesID{7}, 0, math.MaxInt64, func(_ int, samples *Samples) { count += len(samples.Values) }))
	return count
}

// The replicas share their files, which saves disk and no mappings.
func TestManyReplicasWithAYearOfHistoryStayWithinTheMappingLimit(t *testing.T) {
	longtest.Skip(t)
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc/self/maps")
	}
	const replicaCount, blockCount, defaultMaxMapCount = 300, 256, 65_530
	source, options := openTestStore(t, Options{}), Options{mappings: mapped.NewCache(defaultMaxMapCount / 4)}
	source.loadLongBlocks(blockCount)
	var readers []*Reader
	for range replicaCount {
		replica, err := Open(source.directory, source.manifest, options)
		require.NoError(t, err)
		reader, err := replica.OpenReader(source.epoch, tenant.Anonymous)
		require.NoError(t, err)
		defer reader.Close()
		readers = append(readers, reader)
	}
	for _, reader := range readers {
		require.Equal(t, blockCount*scrapesPerBlock, countSeriesSamples(t, reader))
	}
	require.Less(t, countMappings(t, "\n"), defaultMaxMapCount/2)
	for _, reader := range readers {
		require.NoError(t, reader.store.Close())
	}
	require.Less(t, countMappings(t, "\n"), defaultMaxMapCount/2)
}

// countMappings counts the occurrences of text in /proc/self/maps.
func countMappings(t *testing.T, text string) int {
	mappings, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	return strings.Count(string(mappings), text)
}

// openEvictedBlocks returns a store with a limit of two mappings, and a reader of its blockCount blocks.
func openEvictedBlocks(t *testing.T, blockCount int) (*testStore, *Reader) {
	s := openTestStore(t, Options{
		EpochRetention: time.Nanosecond, mappings: mapped.NewCache(2),
		OnCorruption: func(err error) { t.Errorf("OnCorruption was called with %v", err) },
	})
	s.loadLongBlocks(blockCount)
	s.background.Wait()
	s.evictableFiles.Cache.EvictExcessFiles()
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(t, err)
	t.Cleanup(reader.Close)
	return s, reader
}

func TestReaderOutlivesTheDeletionOfEvictedFiles(t *testing.T) {
	const blockCount = 6
	s, reader := openEvictedBlocks(t, blockCount)
	s.SetRetentionCutoff(s.epoch.Watermark + 1)
	for range 3 {
		s.advance(s.epoch.Watermark)
	}
	s.checkpoint()
	require.Equal(t, blockCount-3, s.Stats().BlockCount, "the pins of expired blocks are bounded")
	require.True(t, s.NeedsCheckpoint())
	s.evictableFiles.Cache.EvictExcessFiles()
	require.Equal(t, blockCount*scrapesPerBlock, countSeriesSamples(t, reader))
}

func TestReaderOfAClosedStoreStaysWithinTheMappingLimit(t *testing.T) {
	const blockCount = 6
	s, reader := openEvictedBlocks(t, blockCount)
	require.NoError(t, s.Close())
	require.Equal(t, blockCount*scrapesPerBlock, countSeriesSamples(t, reader))
	s.evictableFiles.Cache.EvictExcessFiles()
	if runtime.GOOS == "linux" {
		require.Equal(t, 3, countMappings(t, s.directory), "two blocks and the active segment")
	}

	require.NoError(t, os.RemoveAll(s.directory))
	_, err := scanSamples(reader, []SeriesID{7}, 0, math.MaxInt64)
	require.ErrorIs(t, err, ErrClosed)
	require.ErrorIs(t, reader.Err(), ErrClosed)
}

func TestMissingEvictedFileIsCorruption(t *testing.T) {
	s := openTestStore(t, Options{mappings: mapped.NewCache(0)})
	s.loadLongBlocks(1)
	s.background.Wait()
	s.evictableFiles.Cache.EvictExcessFiles()
	require.NoError(t, os.Remove(filepath.Join(s.directory, s.current.Load().blocks[0].GetName())))
	require.False(t, s.HasSample(7, 0, math.MaxInt64))
	require.ErrorIs(t, s.Err(), ErrCorrupt)
}

// BenchmarkYearOfBlocks reads one series from 256 blocks that are mapped, or evicted.
func BenchmarkYearOfBlocks(b *testing.B) {
	for _, maxCount := range []int{targetBlockCount, 0} {
		b.Run(fmt.Sprint("mappings=", maxCount), func(b *testing.B) {
			s := openTestStore(b, Options{mappings: mapped.NewCache(maxCount)})
			s.loadLongBlocks(targetBlockCount)
			reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
			require.NoError(b, err)
			defer reader.Close()
			for b.Loop() {
				s.evictableFiles.Cache.EvictExcessFiles()
				require.NoError(b, reader.Scan([]SeriesID{7}, 0, math.MaxInt64, func(int, *Samples) {}))
			}
		})
	}
}
