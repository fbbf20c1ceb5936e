package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/tenant"
)

// loadPods writes 200 pods of 100 series, of which 30% are replaced each hour at random. The last
// 3 hours are scraped every 30 s, and the days before them every 10 minutes.
func (s *testStore) loadPods(dayCount int64) {
	random, pods := rand.New(rand.NewPCG(1, 2)), make([][]SeriesID, 200)
	for now := testStartTime - dayCount*24*60*minute; now < testStartTime+180*minute; {
		interval := minute / 2
		if now < testStartTime {
			interval = 10 * minute
		}
		now += interval
		for slot := range pods {
			if pods[slot] == nil || random.Int64N(200*minute) < interval {
				name, keys := fmt.Sprintf("app%d-%010x", slot%20, random.Int64N(1<<40)), make([][]byte, 100)
				for index := range keys {
					keys[index] = serieskey.Append(nil, labels.FromStrings("__name__", fmt.Sprint("metric_", index/5), "code", fmt.Sprint(index%5),
						"id", "/kubepods.slice/kubepods-burstable.slice/kubepods-burstable-pod"+name+".slice", "instance", name+":8080",
						"job", "pods", "namespace", fmt.Sprint("team-", slot%7), "pod", name))
				}
				pods[slot] = make([]SeriesID, len(keys))
				s.CreateSeriesBatch(keys, pods[slot])
			}
		}
		s.appendScrape(now, slices.Concat(pods...), Saved)
		s.advance(now)
		s.checkpointIfNeeded()
	}
}

// BenchmarkChurn compares recent reads, and a restart, on a new index and on one with 15 days of pod churn.
func BenchmarkChurn(b *testing.B) {
	metric := labels.MustNewMatcher(labels.MatchEqual, "__name__", "metric_3")
	for _, dayCount := range []int64{0, 15} {
		s := openTestStore(b, Options{EpochRetention: time.Nanosecond})
		s.compactionPhase, s.writer.staggerSamples = 0xaaaa, 0
		s.loadPods(dayCount)
		measure := func(name string, read func(reader *Reader, minTime, maxTime int64) error) {
			for _, minutes := range []int64{5, 60} {
				b.Run(fmt.Sprintf("%s/%dm/%dd", name, minutes, dayCount), func(b *testing.B) {
					for b.Loop() {
						reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
						require.NoError(b, err)
						require.NoError(b, read(reader, s.epoch.Watermark-minutes*minute, s.epoch.Watermark))
						reader.Close()
					}
				})
			}
		}
		measure("names", func(reader *Reader, minTime, maxTime int64) error {
			_, err := reader.LabelNames(nil, minTime, maxTime, map[string]bool{})
			return err
		})
		measure("values", func(reader *Reader, minTime, maxTime int64) error {
			_, err := reader.LabelValues("pod", nil, minTime, maxTime, map[string]bool{})
			return err
		})
		for name, pod := range map[string]*labels.Matcher{
			"nonempty": labels.MustNewMatcher(labels.MatchNotEqual, "pod", ""), "regex": labels.MustNewMatcher(labels.MatchRegexp, "pod", "app1[0-3]-.*"),
		} {
			measure(name, func(reader *Reader, minTime, maxTime int64) error {
				return reader.ScanBatches(reader.Select([]*labels.Matcher{metric, pod}, minTime, maxTime), minTime, maxTime, func(int, *Samples) {})
			})
		}
		s.checkpoint()
		s.background.Wait()
		b.Run(fmt.Sprintf("open/%dd", dayCount), func(b *testing.B) {
			for b.Loop() {
				s.reopen()
			}
			b.ReportMetric(float64(s.Stats().IndexBytes)/float64(s.Stats().IndexedSeries), "index-B/series")
			b.ReportMetric(float64(len(s.files)), "files")
		})
	}
}
