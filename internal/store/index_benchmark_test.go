package store

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/fleet"
	"panedb/internal/serieskey"
	"panedb/internal/store/runs"
	"panedb/internal/tenant"
)

// BenchmarkKubernetesIndex reports the CPU time of index reads in one partition of the
// Kubernetes workload, with a cold CPU cache. Run it with -benchtime 1x.
func BenchmarkKubernetesIndex(b *testing.B) {
	source, err := fleet.New(fleet.Config{Seed: 1, Hosts: *benchmarkHosts, IsKubernetes: true})
	require.NoError(b, err)
	s, selector := openTestStore(b, Options{}), source.NewSelector(nil)
	var ids []SeriesID
	for index := range source.Targets {
		for _, series := range selector.AppendSeries(nil, []fleet.Scrape{source.GetScrape(&source.Targets[index], 1000)}) {
			ids = append(ids, s.CreateSeries(serieskey.Append(nil, series.Labels)))
		}
	}
	s.appendScrape(testStartTime, ids, Saved)
	s.advance(testStartTime)
	s.checkpoint()
	s.background.Wait()

	for name, rank := range map[string]int{"large-namespace": 0, "small-namespace": len(source.Services) / 2} {
		b.Run(name, func(b *testing.B) { measureIndexReads(b, s, source.Services[rank]) })
	}
}

func measureIndexReads(b *testing.B, s *testStore, namespace string) {
	var ids []SeriesID
	evicting := make([]byte, 128<<20)
	reportMedian := func(unit string, read func(reader *Reader) (count int)) {
		var results []float64
		for range 21 {
			for index := 0; index < len(evicting); index += 64 {
				evicting[index]++
			}
			reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
			require.NoError(b, err)
			var count int
			elapsed := measureCPU(unit, func() { count = read(reader) })
			results = append(results, float64(elapsed)/float64(count))
			reader.Close()
		}
		slices.Sort(results)
		b.ReportMetric(results[len(results)/2], unit)
	}
	var matchers []*labels.Matcher
	for pair := range slices.Chunk([]string{
		"__name__", "container_cpu_usage_seconds_total", "job", "kubelet", "metrics_path", "/metrics/cadvisor",
		"namespace", namespace, "pod", "in-another-partition",
	}, 2) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, pair[0], pair[1]))
	}
	selectSeries := func(matcherCount int) func(*Reader) int {
		return func(reader *Reader) int {
			ids = reader.Select(matchers[:matcherCount], 0, math.MaxInt64)
			return 1
		}
	}
	reportMedian("absent-pod-ns", selectSeries(5))
	reportMedian("namespace-ns", selectSeries(4))
	require.NotEmpty(b, ids)
	b.ReportMetric(float64(len(ids)), "series")
	var table LabelTable
	var column LabelColumn
	reportMedian("columns-ns/series", func(reader *Reader) int {
		table.Load(reader, ids)
		for _, name := range []string{"cluster", "container", "image", "namespace", "pod"} {
			table.ReadColumn(&column, name)
		}
		return len(ids)
	})
	var rows []labels.Label
	reportMedian("rows-ns/series", func(reader *Reader) int {
		table.Load(reader, ids)
		rows, _ = table.ReadRows(rows[:0], nil)
		return len(ids)
	})
	reportMedian("metric-ns", selectSeries(1))
	var selected runs.List
	for _, id := range ids {
		selected = selected.AppendID(id)
	}
	reportMedian("pod-column-ns/series", func(reader *Reader) int {
		table.Load(reader, ids)
		table.ReadColumn(&column, "pod")
		return len(ids)
	})
	stored := slices.DeleteFunc(slices.Clone(column.Values), func(pod string) bool { return pod == "" })
	for _, valueCount := range []int{10, 100, 1000} {
		// One of 64 pods is in this partition.
		pods := make([]string, valueCount)
		for index := range pods {
			pods[index] = stored[index*len(stored)/valueCount] + strings.Repeat("x", min(index%64, 1))
		}
		slices.Sort(pods)
		reportMedian(fmt.Sprint(valueCount, "-pods-ns/series"), func(reader *Reader) int {
			reader.MatchLabelValues("pod", pods, selected)
			return len(ids)
		})
	}
}
