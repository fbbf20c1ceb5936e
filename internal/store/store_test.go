package store

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"panedb/internal/serieskey"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// testStore drives a Store as a replica does.
type testStore struct {
	*Store
	t        testing.TB
	epoch    topology.Epoch
	manifest []byte
	files    []string
}

func openTestStore(t testing.TB, options Options) *testStore {
	opened, err := Open(filepath.Join(t.TempDir(), "store"), nil, options)
	require.NoError(t, err)
	s := &testStore{Store: opened, t: t}
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

func newTestKey(instance string, index int) []byte {
	return serieskey.Append(nil, labels.FromStrings("__name__", fmt.Sprint("metric_", index%7), "index", fmt.Sprint(index), "instance", instance))
}

func (s *testStore) createHost(instance string, seriesCount int) []SeriesID {
	ids := make([]SeriesID, seriesCount)
	for index := range ids {
		ids[index] = s.CreateSeries(newTestKey(instance, index))
	}
	return ids
}

// computeValue is a noisy gauge that tests can recompute.
func computeValue(id SeriesID, timestamp int64) float64 {
	return float64((id + 1) * uint64(timestamp) * hashMultiplier >> 56)
}

func (s *testStore) appendScrape(timestamp int64, ids []SeriesID, expected Outcome) {
	s.t.Helper()
	values, outcomes := make([]float64, len(ids)), make([]Outcome, len(ids))
	for index, id := range ids {
		values[index] = computeValue(id, timestamp)
	}
	s.Append(timestamp, ids, values, outcomes, 0)
	require.Equal(s.t, []Outcome{expected}, slices.Compact(outcomes))
}

func (s *testStore) advance(watermark int64) {
	s.epoch = topology.Epoch{Number: s.epoch.Number + 1, Watermark: watermark}
	s.ApplyBarrier(s.epoch)
}

// checkpoint also deletes the files that are no longer listed.
func (s *testStore) checkpoint() {
	manifest, files, err := s.Checkpoint()()
	require.NoError(s.t, err)
	for _, name := range s.files {
		if !slices.Contains(files, name) {
			require.NoError(s.t, os.Remove(filepath.Join(s.directory, name)))
		}
	}
	s.manifest, s.files = manifest, files
}

func (s *testStore) checkpointIfNeeded() {
	if s.NeedsCheckpoint() {
		s.checkpoint()
		s.background.Wait()
	}
}

func (s *testStore) reopen() {
	require.NoError(s.t, s.Close())
	reopened, err := Open(s.directory, s.manifest, s.options)
	require.NoError(s.t, err)
	s.Store = reopened
}

// countSamples counts the samples of an epoch and checks them against computeValue.
func countSamples(source *Store, epoch topology.Epoch) (count int, err error) {
	reader, err := source.OpenReader(epoch, tenant.Anonymous)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	ids := reader.Select(nil, math.MinInt64, math.MaxInt64)
	var mismatch error
	err = reader.Scan(ids, math.MinInt64, math.MaxInt64, func(index int, samples *Samples) {
		for position, timestamp := range samples.Timestamps {
			if count++; samples.Values[position] != computeValue(ids[index], timestamp) {
				mismatch = fmt.Errorf("series %d has value %v at %d", ids[index], samples.Values[position], timestamp)
			}
		}
		if reader.LabelValue(ids[index], "instance") == "" {
			mismatch = fmt.Errorf("series %d has no instance label", ids[index])
		}
	})
	if err != nil {
		return 0, err
	}
	return count, mismatch
}

func (s *testStore) requireSampleCount(expected int) {
	s.t.Helper()
	count, err := countSamples(s.Store, s.epoch)
	require.NoError(s.t, err)
	require.Equal(s.t, expected, count)
}

func TestEmptyStoreHasNoFiles(t *testing.T) {
	s := openTestStore(t, Options{})
	s.requireSampleCount(0)
	s.advance(0)
	require.False(t, s.NeedsCheckpoint())
	s.checkpoint()
	require.Empty(t, s.files)
	s.reopen()
	s.requireSampleCount(0)
	require.Equal(t, Stats{}, s.Stats())
	require.Equal(t, NoSeries, s.CreateSeries([]byte("not a key")))
}

func TestUnavailableEpochsAreErrors(t *testing.T) {
	s := openTestStore(t, Options{})
	for number := range int64(maxBarrierCount + 1) {
		s.advance(number)
	}
	for _, epoch := range []topology.Epoch{{}, {Number: 1}, {Number: s.epoch.Number + 1}, {Number: 5, Watermark: 5}} {
		_, err := s.OpenReader(epoch, tenant.Anonymous)
		require.ErrorIs(t, err, ErrEpochUnavailable)
	}
	_, err := countSamples(s.Store, topology.Epoch{Number: 2, Watermark: 1})
	require.NoError(t, err)
}

func TestLatenessBoundaryAndOldDuplicates(t *testing.T) {
	s := openTestStore(t, Options{})
	ids := s.createHost("host", 3)
	s.appendScrape(testStartTime, ids, Saved)
	s.advance(testStartTime + 600*minute)
	s.checkpoint()
	s.reopen()
	s.appendScrape(s.epoch.Watermark-10*minute, ids, Saved)
	s.appendScrape(s.epoch.Watermark-10*minute-1, ids, TooLate)
	s.appendScrape(math.MinInt64, ids, TooLate)
	s.appendScrape(testStartTime, ids, Duplicate)
	outcomes := make([]Outcome, 1)
	s.Append(testStartTime, ids[:1], []float64{-1}, outcomes, 0)
	require.Equal(t, []Outcome{Conflict}, outcomes)
	s.requireSampleCount(3)
	s.advance(s.epoch.Watermark)
	s.requireSampleCount(6)
}

func TestResolveAndProducersInAnyOrder(t *testing.T) {
	s := openTestStore(t, Options{})
	var keys [][]byte
	for host, seriesCount := range []int{70_000, 3000, 200, 200} {
		s.background.Wait()
		s.checkpoint()
		s.createHost(fmt.Sprint(host), seriesCount)
		require.Equal(t, seriesCount >= maxMemtableSeries, s.NeedsCheckpoint())
		for index := range seriesCount {
			keys = append(keys, newTestKey(fmt.Sprint(host), index))
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for _, jumpPeriod := range []int{1, 5, 500} {
		var batch []serieskey.Hash
		var batchKeys [][]byte
		var expected []SeriesID
		for id := 0; len(batch) < 5000; id++ {
			if random.IntN(jumpPeriod) == 0 {
				id = 65_000 + random.IntN(9000)
			}
			if id < len(keys) {
				batch, batchKeys, expected = append(batch, serieskey.Sum(keys[id])), append(batchKeys, keys[id]), append(expected, SeriesID(id))
			} else {
				batch, batchKeys, expected = append(batch, serieskey.Hash{Lo: uint64(id)}), append(batchKeys, nil), append(expected, NoSeries)
			}
		}
		ids, producers := make([]SeriesID, len(batch)), make([]ProducerID, len(batch))
		s.Resolve(batch, batchKeys, ids)
		require.Equal(t, expected, ids)
		s.FindProducers(ids, producers)
		for index, id := range ids {
			require.Equal(t, s.ProducerOf(id), producers[index])
		}
	}
	require.Equal(t, s.ProducerOf(0), s.ProducerOf(69_999))
	require.NotEqual(t, s.ProducerOf(0), s.ProducerOf(70_000))
}

func TestReadersSeeTheirEpochWhileTheWriterRuns(t *testing.T) {
	type published struct {
		epoch       topology.Epoch
		sampleCount int
	}
	s := openTestStore(t, Options{MinHeadBytes: 1})
	var latest atomic.Pointer[published]
	latest.Store(&published{})
	ctx, stop := context.WithCancel(t.Context())
	var group errgroup.Group
	for range 3 {
		group.Go(func() error {
			hashes, ids := []serieskey.Hash{serieskey.Sum(newTestKey("0", 0))}, []SeriesID{0}
			for ctx.Err() == nil {
				expected := latest.Load()
				if count, err := countSamples(s.Store, expected.epoch); err != nil || count != expected.sampleCount {
					return fmt.Errorf("epoch %d has %d samples, expected %d, error %w", expected.epoch.Number, count, expected.sampleCount, err)
				}
				if s.Resolve(hashes, nil, ids); expected.sampleCount > 0 && (ids[0] != 0 || s.Stats().IndexedSeries == 0) {
					return fmt.Errorf("the first series resolves to %d", ids[0])
				}
			}
			return nil
		})
	}
	var checkpoints errgroup.Group
	checkpoints.SetLimit(1)
	sampleCount := 0
	for round := range int64(400) {
		ids, timestamp := s.createHost(fmt.Sprint(round/50+round%2), 100), testStartTime+round*1000
		s.appendScrape(timestamp, ids, Saved)
		s.appendScrape(timestamp-5500, ids[:round%100+1], Saved)
		sampleCount += 100 + int(round%100) + 1
		s.advance(timestamp)
		latest.Store(&published{s.epoch, sampleCount})
		if s.NeedsCheckpoint() {
			write := s.Checkpoint()
			checkpoints.Go(func() error { _, _, err := write(); return err })
		}
	}
	require.NoError(t, checkpoints.Wait())
	stop()
	require.NoError(t, group.Wait())
}

func TestReaderOutlivesTheStore(t *testing.T) {
	s := openTestStore(t, Options{})
	ids := s.createHost("host", 1)
	s.appendScrape(1, ids, Saved)
	s.checkpoint()
	s.appendScrape(2, ids, Saved)
	s.advance(2)
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	write := s.Checkpoint()
	require.NoError(t, s.Close())
	require.NoError(t, os.RemoveAll(s.directory))

	samples, err := scanSamples(reader, ids, 0, 2)
	require.NoError(t, err)
	require.Len(t, samples[0], 2)
	_, _, err = write()
	require.ErrorIs(t, err, ErrClosed)
	_, err = s.OpenReader(s.epoch, tenant.Anonymous)
	require.ErrorIs(t, err, ErrClosed)
}

func TestFailedCheckpointsCanBeRetried(t *testing.T) {
	s := openTestStore(t, Options{})
	require.NoError(t, os.WriteFile(s.directory, nil, 0o600))
	for round := range int64(4) {
		require.Equal(t, round == 3, s.Overloaded())
		s.appendScrape(round, s.createHost(fmt.Sprint(round), 10), Saved)
		s.advance(round)
		_, _, err := s.Checkpoint()()
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrCorrupt)
		s.appendScrape(0, s.createHost("0", 10), Duplicate)
		s.requireSampleCount(10 * int(round+1))
	}
	require.NoError(t, os.Remove(s.directory))
	s.checkpoint()
	require.False(t, s.Overloaded())
	s.reopen()
	s.requireSampleCount(40)
}

func TestOpenReportsCorruption(t *testing.T) {
	s := openTestStore(t, Options{})
	s.createHost("retired", 5)
	s.appendScrape(testStartTime, s.createHost("host", 50), Saved)
	for _, cutoff := range []int64{0, testStartTime} {
		s.SetRetentionCutoff(cutoff)
		s.advance(testStartTime)
	}
	s.checkpoint()
	require.NoError(t, s.Close())
	require.Len(t, s.files, 3)
	requireCorrupt := func(manifest []byte) {
		_, err := Open(s.directory, manifest, Options{})
		require.ErrorIs(t, err, ErrCorrupt)
	}
	for _, name := range s.files {
		path := filepath.Join(s.directory, name)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Remove(path))
		requireCorrupt(s.manifest)
		for _, changed := range [][]byte{content[:len(content)/2], slices.Concat(content[:9], []byte{^content[9]}, content[10:])} {
			require.NoError(t, os.WriteFile(path, changed, 0o600))
			requireCorrupt(s.manifest)
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	for index := range s.manifest {
		requireCorrupt(slices.Concat(s.manifest[:index], []byte{^s.manifest[index]}, s.manifest[index+1:]))
	}
	s.reopen()
	s.requireSampleCount(50)
}

func TestCorruptionOfAnOpenStoreIsReported(t *testing.T) {
	for name, access := range map[string]func(*testStore, []SeriesID){
		"scan": func(s *testStore, _ []SeriesID) {
			_, err := countSamples(s.Store, s.epoch)
			require.ErrorIs(t, err, ErrCorrupt)
		},
		"append": func(s *testStore, ids []SeriesID) {
			outcomes := make([]Outcome, len(ids))
			s.Append(5, ids, make([]float64, len(ids)), outcomes, 0)
			require.Contains(t, outcomes, Retry)
			require.NotContains(t, outcomes, Saved)
		},
	} {
		t.Run(name, func(t *testing.T) {
			var reported []error
			s := openTestStore(t, Options{OnCorruption: func(err error) { reported = append(reported, err) }})
			ids := s.createHost("host", 1000)
			for timestamp := range int64(400) {
				s.appendScrape(timestamp*timestamp+5, ids, Saved)
			}
			s.advance(1e6)
			s.checkpoint()
			s.background.Wait() // The compaction could find the damage first.
			file, err := os.OpenFile(filepath.Join(s.directory, s.files[0]), os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte("overwritten"), 100_000)
			require.NoError(t, err)
			require.NoError(t, file.Close())

			access(s, ids)
			require.Equal(t, []error{s.Err()}, reported)
			_, _, err = s.Checkpoint()()
			require.ErrorIs(t, err, ErrCorrupt)
		})
	}
}

func TestChurnKeepsSizesFlatForDays(t *testing.T) {
	const retention, hostCount, seriesPerHost = 6 * 60 * minute, 10, 100
	s := openTestStore(t, Options{EpochRetention: time.Nanosecond, MinHeadBytes: 1})
	var peakByDay [3]struct{ diskBytes, headBytes, fileCount, indexedSeries int64 }
	hosts := make([][]SeriesID, hostCount)
	for step := range int64(3 * 24 * 30) {
		now := testStartTime + 2*step*minute
		for host := range hosts {
			// Host 0 stays, and the others are replaced every 2 hours.
			if hosts[host] == nil || (host > 0 && step%60 == int64(6*host)) {
				hosts[host] = s.createHost(fmt.Sprint(host, "-", step), seriesPerHost)
			}
			s.appendScrape(now, hosts[host], Saved)
		}
		s.SetRetentionCutoff(now - retention)
		s.advance(now)
		s.checkpointIfNeeded()
		stats, peak := s.Stats(), &peakByDay[step/(24*30)]
		peak.diskBytes, peak.headBytes = max(peak.diskBytes, stats.BlockBytes+stats.IndexBytes), max(peak.headBytes, stats.HeadBytes)
		peak.fileCount, peak.indexedSeries = max(peak.fileCount, int64(len(s.files))), max(peak.indexedSeries, int64(stats.IndexedSeries))
	}
	s.requireSampleCount(hostCount * seriesPerHost * int(retention/(2*minute)+1))
	first, last := peakByDay[0], peakByDay[2]
	require.Less(t, last.diskBytes, first.diskBytes*5/4)
	require.Less(t, last.headBytes, first.headBytes*5/4)
	require.Less(t, last.fileCount, int64(24))
	require.Less(t, last.indexedSeries, int64(5*hostCount*seriesPerHost))
	require.Equal(t, hosts[0], s.createHost("0-0", seriesPerHost))

	// Without further writes, retention removes everything but the list of retired IDs.
	for range 5 {
		s.SetRetentionCutoff(s.epoch.Watermark + 1)
		s.advance(s.epoch.Watermark + retention)
		s.checkpointIfNeeded()
	}
	require.Len(t, s.files, 1)
	s.reopen()
	require.Equal(t, Stats{}, s.Stats())
	s.appendScrape(s.epoch.Watermark+1, hosts[0], Retry)
}

func TestRetentionBySize(t *testing.T) {
	const maxBytes = 1 << 20
	s := openTestStore(t, Options{EpochRetention: time.Nanosecond, MinHeadBytes: 1})
	ids := s.createHost("host", 2000)
	require.Equal(t, int64(math.MinInt64), CutoffForSize([]*Store{s.Store}, maxBytes))
	for step := range int64(1500) {
		s.appendScrape(testStartTime+step*minute, ids, Saved)
		s.SetRetentionCutoff(CutoffForSize([]*Store{s.Store}, maxBytes))
		s.advance(testStartTime + step*minute)
		s.checkpointIfNeeded()
		require.Less(t, s.Stats().BlockBytes+s.Stats().IndexBytes, int64(maxBytes*5/4))
	}
	require.Greater(t, s.Stats().BlockBytes, int64(maxBytes/4))
	s.checkpoint() // The newest block now reaches into the lateness window.
	require.Equal(t, s.epoch.Watermark-10*minute, CutoffForSize([]*Store{s.Store}, 0))
}

func TestLateSamplesCostAboutAsMuchDiskAsOthers(t *testing.T) {
	measureBlockBytes := func(watermark int64) int64 {
		s := openTestStore(t, Options{})
		s.advance(watermark)
		for host := range int64(20) {
			ids := s.createHost(fmt.Sprint(host), 500)
			for scrape := range int64(14) {
				s.appendScrape(testStartTime+scrape*20_000+host, ids, Saved)
			}
			s.advance(watermark)
		}
		s.checkpoint()
		return s.Stats().BlockBytes
	}
	require.Less(t, measureBlockBytes(testStartTime+9*minute), measureBlockBytes(0)*13/10)
}

func TestHeadStaysBoundedWithoutBarriers(t *testing.T) {
	s := openTestStore(t, Options{MinHeadBytes: 1})
	ids := s.createHost("host", 2000)
	for timestamp := range int64(300) {
		s.appendScrape(timestamp, ids, Saved)
		require.Less(t, s.Stats().HeadBytes, int64(210*len(ids)))
		require.False(t, s.Overloaded())
		s.checkpointIfNeeded()
	}
	for timestamp := int64(300); !s.Overloaded(); timestamp++ {
		require.Less(t, timestamp, int64(330))
		s.appendScrape(timestamp, ids, Saved)
	}
	s.checkpoint()
	require.False(t, s.Overloaded())
}

func TestDescendingTimestampsRequestACheckpoint(t *testing.T) {
	s := openTestStore(t, Options{MinHeadBytes: 1 << 30})
	ids, count := s.createHost("host", 1), 0
	for ; !s.NeedsCheckpoint(); count++ {
		require.Less(t, count, 10_000)
		s.appendScrape(testStartTime-int64(count), ids, Saved)
	}
	s.advance(testStartTime)
	s.requireSampleCount(count)
	s.checkpoint()
	s.requireSampleCount(count)
}

func FuzzDecodeManifest(f *testing.F) {
	s := openTestStore(f, Options{})
	s.appendScrape(1, s.createHost("host", 1), Saved)
	s.advance(1)
	s.checkpoint()
	f.Add(s.manifest[:len(s.manifest)-8])
	f.Fuzz(func(t *testing.T, content []byte) {
		state, names, err := decodeManifest(binary.LittleEndian.AppendUint64(slices.Clone(content), xxh3.Hash(content)))
		if err == nil {
			_, decodedNames, err := decodeManifest(encodeManifest(state, names))
			require.NoError(t, err)
			require.Equal(t, names, decodedNames)
		}
	})
}
