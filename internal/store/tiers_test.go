package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/serieskey"
	"panedb/internal/store/runs"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

func TestRecentReadsSkipEndedSeriesAndFindReturnedOnes(t *testing.T) {
	s := openTestStore(t, Options{})
	selectRecent := func() (ids []SeriesID, searchedCount int) {
		reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
		require.NoError(t, err)
		defer reader.Close()
		for _, searched := range reader.listParts(s.epoch.Watermark-minute, math.MaxInt64) {
			searchedCount += searched.part.FilterSeries(searched.ids).Count()
		}
		return reader.Select(nil, s.epoch.Watermark-minute, math.MaxInt64), searchedCount
	}
	for host := range int64(100) {
		created := s.createHost(fmt.Sprint(host), 50)
		s.appendScrape(testStartTime+20*host*minute, created, Saved)
		s.advance(testStartTime + 20*host*minute)
		s.checkpoint()
		s.background.Wait()
		ids, searchedCount := selectRecent()
		require.Equal(t, created, ids)
		require.LessOrEqual(t, searchedCount, 150)
	}
	require.Less(t, len(s.current.Load().archives), 16)

	returned := s.createHost("3", 50)
	require.Equal(t, SeriesID(150), returned[0])
	s.appendScrape(s.epoch.Watermark+5*minute, returned, Saved)
	s.advance(s.epoch.Watermark + 5*minute)
	for _, change := range []func(){func() {}, s.checkpoint, s.reopen} {
		change()
		ids, searchedCount := selectRecent()
		require.Equal(t, returned, ids)
		require.LessOrEqual(t, searchedCount, 200)
	}
}

// testdata/version1 holds a checkpoint in version 1 of every format: four hosts of 40 series,
// of which the second has retired, with 150 samples each, one a minute.
func TestVersion1FilesOpenWhole(t *testing.T) {
	s := openTestData(t, "version1")
	require.Equal(t, topology.Epoch{Number: 150, Watermark: testStartTime + 149*minute}, s.epoch)
	require.True(t, s.NeedsCheckpoint())
	for range 2 {
		s.requireSampleCount(3 * 40 * 150)
		ids := s.createHost("host-3", 40)
		require.Equal(t, SeriesID(120), ids[0])
		s.appendScrape(testStartTime, ids, Duplicate)
		require.Equal(t, SeriesID(160), s.createHost("host-1", 1)[0])
		s.rewriteAllFiles()
		s.checkpoint()
		s.reopen()
	}
}

func TestDeletionFreesDiskAndKeepsLaterSamples(t *testing.T) {
	s := openTestStore(t, Options{EpochRetention: time.Nanosecond})
	kept, deleted := s.createHost("kept", 10), s.createHost("deleted", 1000)
	for step := range int64(50) {
		s.appendScrape(testStartTime+step, append(deleted, kept...), Saved)
	}
	s.advance(testStartTime + 50)
	s.checkpoint()
	sizeBefore := s.Stats().BlockBytes
	s.DeleteSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "deleted")}}, math.MinInt64, math.MaxInt64)
	s.appendScrape(testStartTime, deleted[:1], Saved)
	s.requireSampleCount(1010 * 50)
	for range 4 {
		s.advance(s.epoch.Watermark)
		s.requireSampleCount(10*50 + 1)
		s.checkpoint()
		s.background.Wait()
	}
	require.Less(t, s.Stats().BlockBytes, sizeBefore/10)
	require.Empty(t, s.current.Load().deletions)
}

func TestSettledChangesAreTrackedByMetric(t *testing.T) {
	s := openTestStore(t, Options{Lateness: time.Hour})
	ids := s.createHost("host", 2)
	s.advance(testStartTime)
	s.appendScrape(testStartTime-SettledAge, ids[:1], Saved)
	s.appendScrape(testStartTime-SettledAge-1, ids[1:], Saved)
	s.checkpoint()
	s.reopen()
	s.advance(testStartTime)
	s.advance(testStartTime)
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	for name, expected := range map[string]uint64{"metric_0": 0, "metric_1": 2, "": 2} {
		require.Equal(t, expected, reader.ListChanges(name).GetLastEpoch(), name)
	}
}

func TestLongLabelsStayWithinTheBudget(t *testing.T) {
	limit := budget.New(32 << 20)
	s := openTestStore(t, Options{Memory: NewMemory(limit)})
	for count := 0; !s.Overloaded(); count++ {
		require.Less(t, count, 8000)
		s.CreateSeries(newTestKey(fmt.Sprint(count, strings.Repeat("x", 1000)), 0))
	}
	require.True(t, s.NeedsCheckpoint())
	require.InDelta(t, 23<<20, limit.GetFreeBytes(budget.ClassWrite), 4<<20)
	s.checkpoint()
	s.advance(1)
	s.background.Wait()
	require.False(t, s.Overloaded())
	require.Equal(t, limit.GetLimit(), limit.GetFreeBytes(budget.ClassWrite))
}

func TestArchivedSeriesKeepTheirIDsAndNewOnesSkipTheArchives(t *testing.T) {
	s, random := openTestStore(t, Options{}), rand.New(rand.NewPCG(1, 2))
	pods, ids := [][][]byte{}, make([]SeriesID, seriesPerPod)
	for hour := range int64(24) {
		for range 30 {
			pods = append(pods, listPodKeys(random))
			// Each pod is proven absent from the archives before it enters one.
			s.CreateSeriesBatch(pods[len(pods)-1], ids)
			s.appendScrape(testStartTime+hour*60*minute, ids, Saved)
		}
		s.advance(testStartTime + hour*60*minute)
		s.checkpoint()
		s.background.Wait()
	}
	require.Greater(t, len(s.current.Load().archives), 2)
	for range 500 {
		require.False(t, slices.ContainsFunc(listPodKeys(random), s.current.Load().archiveFilter.MayHold))
	}
	for pod, keys := range pods {
		var hashes []serieskey.Hash
		for _, key := range keys {
			hashes = append(hashes, serieskey.Sum(key))
		}
		expected := runs.FromRange(SeriesID(pod*seriesPerPod), SeriesID((pod+1)*seriesPerPod)).Expand()
		for _, knownKeys := range [][][]byte{keys, nil} {
			s.Resolve(hashes, knownKeys, ids)
			require.Equal(t, expected, ids)
		}
		s.CreateSeriesBatch(keys, ids)
		require.Equal(t, expected, ids)
	}
}
