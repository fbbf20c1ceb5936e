package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/sliceutil"
	"panedb/internal/tenant"
)

const seriesPerPod, day = 60, 24 * 60 * minute

// listPodKeys returns the series of a new pod.
func listPodKeys(random *rand.Rand) [][]byte {
	name, keys := fmt.Sprintf("app%d-%010x", random.IntN(20), random.Int64N(1<<40)), make([][]byte, seriesPerPod)
	for index := range keys {
		keys[index] = serieskey.Append(nil, labels.FromStrings("__name__", fmt.Sprint("metric_", index/5), "code", fmt.Sprint(index%5), "instance", name+":8080", "job", name[:4], "pod", name))
	}
	return keys
}

// loadHistory scrapes podCount pods, of which two thirds are replaced after lifetime and the others restart
// weekly. It returns the bytes of all files that were written.
func (s *testStore) loadHistory(podCount int, duration, interval, lifetime int64) (writtenBytes int64) {
	random, pods, counters := rand.New(rand.NewPCG(1, 2)), make([][seriesPerPod]SeriesID, podCount), make([][seriesPerPod]float64, podCount)
	values, outcomes, before := make([]float64, seriesPerPod), make([]Outcome, seriesPerPod), readWrittenBytes(s.t)
	for age := int64(0); age < duration; age += interval {
		for slot := range pods {
			now, ids := testStartTime+age+int64(slot), pods[slot][:]
			isReplaced := slot%3 > 0 && age > 0 && (age+lifetime*int64(slot)/int64(podCount))%lifetime < interval
			if isReplaced {
				sliceutil.Fill(values, math.Float64frombits(value.StaleNaN))
				s.Append(now, ids, values, outcomes, 0)
			}
			if isReplaced || age == 0 {
				s.CreateSeriesBatch(listPodKeys(random), ids)
			}
			if isReplaced || random.Int64N(7*day) < interval {
				clear(counters[slot][:])
			}
			for index := range values {
				counters[slot][index] += float64(random.IntN(500))
				values[index] = [...]float64{counters[slot][index], counters[slot][index] / 100, float64(random.IntN(2000)), 1}[index/5%4]
			}
			s.Append(now, ids, values, outcomes, 0)
		}
		s.advance(testStartTime + age + int64(podCount))
		s.checkpointIfNeeded()
	}
	s.checkpoint()
	s.background.Wait()
	return readWrittenBytes(s.t) - before
}

func readWrittenBytes(t testing.TB) (count int64) {
	text, err := os.ReadFile("/proc/self/io")
	if err != nil {
		t.Skip(err)
	}
	_, err = fmt.Sscanf(string(text), "rchar: %d\nwchar: %d", new(int64), &count)
	require.NoError(t, err)
	return count
}

// measureRead runs read on the last width milliseconds of a metric.
func (s *testStore) measureRead(b *testing.B, name, metric string, width int64, read func(reader *Reader, matchers []*labels.Matcher, minTime, maxTime int64) error) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
			require.NoError(b, err)
			require.NoError(b, read(reader, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}, s.epoch.Watermark-width, s.epoch.Watermark))
			reader.Close()
		}
	})
}

func scanSelection(reader *Reader, matchers []*labels.Matcher, minTime, maxTime int64) error {
	return reader.ScanBatches(reader.Select(matchers, minTime, maxTime), minTime, maxTime, func(int, *Samples) {})
}

// BenchmarkMonth reads 30 days of 540 active series at 60 s, with daily churn.
func BenchmarkMonth(b *testing.B) {
	s, start := openTestStore(b, Options{EpochRetention: time.Nanosecond}), time.Now()
	writtenBytes := s.loadHistory(9, 30*day, minute, day)
	stats := s.Stats()
	b.Logf("load %s, %d files, %.3f block bytes and %.2f written bytes per sample", time.Since(start), len(s.files),
		float64(stats.BlockBytes)/float64(stats.BlockSamples), float64(writtenBytes)/float64(stats.BlockSamples))
	for index, kind := range []string{"counter", "decimal", "gauge", "constant"} {
		metric := fmt.Sprint("metric_", index)
		s.measureRead(b, "scan/"+kind, metric, 30*day, scanSelection)
		s.measureRead(b, "pieces/"+kind, metric, 30*day, func(reader *Reader, matchers []*labels.Matcher, minTime, maxTime int64) error {
			return reader.ScanPieces(reader.Select(matchers, minTime, maxTime), minTime, maxTime,
				func(_ int, header *RowHeader) bool { return header.IsNonDecreasing || kind == "gauge" }, func(int, *Samples) {})
		})
	}
	s.measureRead(b, "last-day", "metric_0", day, scanSelection)
	s.measureRead(b, "old-hour", "metric_0", 20*day, func(reader *Reader, matchers []*labels.Matcher, minTime, _ int64) error {
		minTime += rand.Int64N(10 * day)
		return scanSelection(reader, matchers, minTime, minTime+60*minute)
	})
	s.measureRead(b, "jobs", "metric_0", 30*day, func(reader *Reader, matchers []*labels.Matcher, minTime, maxTime int64) error {
		_, err := reader.LabelValues("job", matchers, minTime, maxTime, map[string]bool{})
		return err
	})
	s.measureRead(b, "series", "metric_0", 30*day, func(reader *Reader, matchers []*labels.Matcher, minTime, maxTime int64) error {
		_, err := reader.SelectExact(matchers, minTime, maxTime)
		return err
	})
}

// BenchmarkAge compares a store of 2 days with one of 13 months, in which 5,760 series end each day.
func BenchmarkAge(b *testing.B) {
	for _, dayCount := range []int64{2, 395} {
		b.Run(fmt.Sprint(dayCount, "d"), func(b *testing.B) {
			s, start := openTestStore(b, Options{EpochRetention: time.Nanosecond}), time.Now()
			s.loadHistory(6, dayCount*day, 20*minute, 60*minute)
			s.reopen()
			var memory runtime.MemStats
			runtime.GC()
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.Logf("load %s, %d files, %d archives, %d series, heap %d KiB", time.Since(start), len(s.files), len(s.current.Load().archives), s.Stats().IndexedSeries, memory.HeapAlloc>>10)
			s.measureRead(b, "recent", "metric_0", 60*minute, scanSelection)
			b.Run("open", func(b *testing.B) {
				for b.Loop() {
					s.reopen()
				}
			})
			b.Run("create-pod", s.measureCreation)
		})
	}
}

// measureCreation looks up the series of a pod once, and then creates them, as a write does.
func (s *testStore) measureCreation(b *testing.B) {
	random, ids, hashes := rand.New(rand.NewPCG(3, rand.Uint64())), make([]SeriesID, seriesPerPod), make([]serieskey.Hash, seriesPerPod)
	var lookupTime, creationTime time.Duration
	for b.Loop() {
		keys := listPodKeys(random)
		for index, key := range keys {
			hashes[index] = serieskey.Sum(key)
		}
		start := time.Now()
		s.Resolve(hashes, nil, ids)
		lookupEnd := time.Now()
		s.CreateSeriesBatch(keys, ids)
		lookupTime, creationTime = lookupTime+lookupEnd.Sub(start), creationTime+time.Since(lookupEnd)
	}
	b.ReportMetric(float64(lookupTime)/float64(b.N*seriesPerPod), "lookup-ns/series")
	b.ReportMetric(float64(creationTime)/float64(b.N*seriesPerPod), "create-ns/series")
	s.reopen()
}
