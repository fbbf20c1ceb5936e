package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/store/blockfile"
	"panedb/internal/store/runs"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// loadRunsOfAllLengths writes hosts whose metrics have 1 to 70 consecutive series, in blocks with gaps
// and late samples. It returns the timestamps of each series.
func (s *testStore) loadRunsOfAllLengths(hostCount int, scrapeCount int64) (timestamps [][]int64) {
	random, hosts := rand.New(rand.NewPCG(3, 4)), make([][]SeriesID, hostCount)
	for host := range hosts {
		for metric, width := range []int{1, 2, 1, 3, 1, 1 + random.IntN(70)} {
			for index := range width {
				set := labels.FromStrings("__name__", fmt.Sprint("metric_", metric), "index", fmt.Sprint(index), "instance", fmt.Sprint(host))
				hosts[host], timestamps = append(hosts[host], s.CreateSeries(serieskey.Append(nil, set))), append(timestamps, nil)
			}
		}
	}
	for scrape := range scrapeCount {
		for host, ids := range hosts {
			timestamp := testStartTime + 1000*scrape + int64(host)
			if random.IntN(40) == 0 {
				timestamp, ids = timestamp-2500, ids[random.IntN(len(ids)):]
			}
			if host%5 == 4 && scrape > scrapeCount/2 {
				ids = ids[len(ids)/2:]
			}
			s.appendScrape(timestamp, ids, Saved)
			for _, id := range ids {
				timestamps[id] = append(timestamps[id], timestamp)
			}
		}
		s.advance(testStartTime + 1000*scrape + 999)
		if scrape == scrapeCount*3/4 || scrape == scrapeCount-4 || scrape == scrapeCount-1 {
			s.checkpoint()
		}
	}
	return timestamps
}

// requireRandomScans compares scans of random series, orders and ranges with timestamps.
func (s *testStore) requireRandomScans(timestamps [][]int64) {
	random := rand.New(rand.NewPCG(5, 6))
	reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
	require.NoError(s.t, err)
	defer reader.Close()
	for range 60 {
		pattern := fmt.Sprintf("metric_[%d]", random.IntN(1<<random.IntN(30)))
		ids := reader.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "__name__", pattern)}, 0, math.MaxInt64)
		keptPercent := 10 + random.IntN(140)
		ids = slices.DeleteFunc(ids, func(SeriesID) bool { return random.IntN(100) >= keptPercent })
		slices.Reverse(ids[random.IntN(len(ids)+1):])
		minTime := testStartTime + random.Int64N(s.epoch.Watermark-testStartTime)*random.Int64N(2)
		maxTime := minTime + random.Int64N(s.epoch.Watermark-testStartTime)
		actual, err := scanSamples(reader, ids, minTime, maxTime)
		require.NoError(s.t, err)
		for _, id := range ids {
			var expected []testSample
			for _, timestamp := range slices.Sorted(slices.Values(timestamps[id])) {
				if timestamp >= minTime && timestamp <= maxTime {
					expected = append(expected, testSample{timestamp, math.Float64bits(computeValue(id, timestamp)), false})
				}
			}
			require.True(s.t, slices.Equal(expected, actual[id]), "series %d from %d to %d", id, minTime, maxTime)
		}
	}
}

func TestRunsOfAllLengthsAreScannedAndMerged(t *testing.T) {
	s := openTestStore(t, Options{})
	timestamps := s.loadRunsOfAllLengths(70, 400)
	from := topology.Epoch{Number: 300, Watermark: testStartTime + 299_999}
	var expected []LateChange
	for id, series := range timestamps {
		// The late samples of the two scrapes after from are before its watermark.
		late := slices.DeleteFunc(slices.Clone(series), func(timestamp int64) bool {
			return (timestamp-testStartTime)%1000 < 500 || timestamp > from.Watermark || timestamp < from.Watermark-2500
		})
		if len(late) > 0 {
			expected = append(expected, LateChange{ID: SeriesID(id), MinTime: slices.Min(late), MaxTime: slices.Max(late)})
		}
	}
	require.NotEmpty(t, expected)
	for range 2 {
		s.requireRandomScans(timestamps)
		reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
		require.NoError(t, err)
		for _, b := range reader.view.blocks {
			var visited []runs.Run
			b.VisitRuns(0, b.RowCount, func(run blockfile.RowRun) {
				visited = append(visited, runs.Run{Start: run.ID, End: run.ID + SeriesID(run.RowCount)})
			})
			require.Equal(t, b.ListSeries(minTimestamp), runs.Normalize(visited))
		}
		changes, err := reader.ListLateChanges("", from, s.epoch)
		reader.Close()
		require.NoError(t, err)
		require.Equal(t, expected, changes)
		s.background.Wait()
		s.rewriteAllFiles()
	}
}

// openTestData opens a copy of the checkpoint in a directory of testdata.
func openTestData(t *testing.T, name string) *testStore {
	directory := filepath.Join(t.TempDir(), "store")
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join("testdata", name))))
	manifest, err := os.ReadFile(filepath.Join(directory, "manifest"))
	require.NoError(t, err)
	opened, err := Open(directory, manifest, Options{})
	require.NoError(t, err)
	s := &testStore{Store: opened, t: t, epoch: opened.LastBarrier()}
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	return s
}

// testdata/version2 holds loadRunsOfAllLengths(5, 30) in blocks of version 2.
func TestVersion2BlocksAreReadAndRewritten(t *testing.T) {
	s, timestamps := openTestData(t, "version2"), openTestStore(t, Options{}).loadRunsOfAllLengths(5, 30)
	for _, version := range []byte{2, blockfile.Format.Version} {
		for _, b := range s.current.Load().blocks {
			require.Equal(t, version, b.File.Version())
		}
		s.requireRandomScans(timestamps)
		s.checkpoint()
		s.background.Wait()
	}
}
