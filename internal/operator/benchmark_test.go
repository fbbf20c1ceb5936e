package operator_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/loadgen/fleet"
	"panedb/internal/loadgen/querymix"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// One partition of the Moraine workload, with 130 minutes of history.
	benchmarkHosts     = 940
	scrapeInterval     = 20_000
	recentStart        = start + 130*minute
	recentScrapes      = 13
	measuredPaneCount  = 17
	lookaheadPaneCount = 8
	lateFraction       = 0.001
	// The series of this many hosts are created in interleaved parts, one per queue.
	interleavedHostCount, sendQueueCount = 6, 8
)

// partitionBenchmark is one loaded partition, and its last epochs.
type partitionBenchmark struct {
	fleet    *fleet.Fleet
	selector *fleet.Selector
	store    *store.Store
	epochs   []topology.Epoch
	// evicting is written before each measured call, to empty the CPU caches.
	evicting []byte
	// lastWork is the counted work of the last measured call.
	lastWork work.Counts
}

type sampleBatch struct {
	timestamps []int64
	ids        []store.SeriesID
	values     []float64
}

func (s *sampleBatch) add(timestamp int64, id store.SeriesID, value float64) {
	s.timestamps, s.ids, s.values = append(s.timestamps, timestamp), append(s.ids, id), append(s.values, value)
}

func (p *partitionBenchmark) applyBatch(batch sampleBatch, watermark int64) {
	for from := 0; from < len(batch.ids); from += 500 {
		to := min(from+500, len(batch.ids))
		p.store.AppendBatch(batch.timestamps[from:to], batch.ids[from:to], batch.values[from:to], make([]store.Outcome, to-from), 0)
	}
	p.epochs = append(p.epochs, topology.Epoch{Number: p.store.LastBarrier().Number + 1, Watermark: watermark})
	p.store.ApplyBarrier(p.epochs[len(p.epochs)-1])
}

type hostSeries struct {
	fleet.Series
	target *fleet.Target
	queue  uint64
}

// listSeries returns the series of targets in order of arrival. Every second host has a
// sender that, like Prometheus, hashes series over queues.
func (p *partitionBenchmark) listSeries(targets []fleet.Target, first int64, count int) (list []hostSeries) {
	for i := range targets {
		target, scrapes := &targets[i], make([]fleet.Scrape, count)
		for round := range scrapes {
			scrapes[round] = p.fleet.GetScrape(target, first+int64(round))
		}
		for _, series := range p.selector.AppendSeries(nil, scrapes) {
			list = append(list, hostSeries{series, target, uint64(i%2) * (series.Labels.Hash() % sendQueueCount)})
		}
	}
	slices.SortStableFunc(list, func(a, b hostSeries) int { return cmp.Compare(a.queue, b.queue) })
	return list
}

// generateScrapes returns count scrapes of every host, by scrape.
func (p *partitionBenchmark) generateScrapes(first int64, count int, isLate func(timestamp int64) bool, late *sampleBatch) []sampleBatch {
	batches := make([]sampleBatch, count)
	var timestamps []int64
	var values []float64
	for targets := range slices.Chunk(p.fleet.Targets, interleavedHostCount) {
		for _, series := range p.listSeries(targets, first, count) {
			target := series.target
			id := p.store.CreateSeries(serieskey.Append(nil, series.Labels))
			timestamps, values = series.AppendSamples(timestamps[:0], values[:0])
			for index, timestamp := range timestamps {
				if isLate(timestamp) {
					late.add(timestamp, id, values[index])
				} else {
					batches[(timestamp-target.Phase+scrapeInterval/2)/scrapeInterval-first].add(timestamp, id, values[index])
				}
			}
		}
	}
	return batches
}

func loadPartition(b *testing.B) *partitionBenchmark {
	source, err := fleet.New(fleet.Config{Seed: 1, Hosts: benchmarkHosts, SeriesPerHost: 500, Interval: scrapeInterval})
	require.NoError(b, err)
	p := &partitionBenchmark{fleet: source, selector: source.NewSelector(nil), evicting: make([]byte, 128<<20)}
	directory := cmp.Or(os.Getenv("PANEDB_BENCHMARK_DIRECTORY"), b.TempDir())
	manifestPath := filepath.Join(directory, "manifest")
	manifest, _ := os.ReadFile(manifestPath)
	p.store, err = store.Open(filepath.Join(directory, "store"), manifest, store.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, p.store.Close()) })
	if manifest == nil {
		require.NoError(b, os.WriteFile(manifestPath, p.loadHistory(b), 0o600))
	}
	p.loadRecentScrapes()
	time.Sleep(2 * time.Second) // Compaction must not be charged to the first stage.
	return p
}

// loadHistory loads the scrapes before recentStart and returns their manifest.
func (p *partitionBenchmark) loadHistory(b *testing.B) (manifest []byte) {
	const roundsPerCall = 30
	for first := start / scrapeInterval; first < recentStart/scrapeInterval; first += roundsPerCall {
		for round, batch := range p.generateScrapes(first, roundsPerCall, func(int64) bool { return false }, nil) {
			p.applyBatch(batch, (first+int64(round)-1)*scrapeInterval)
			if p.store.NeedsCheckpoint() || first+int64(round)+1 == recentStart/scrapeInterval {
				var err error
				manifest, _, err = p.store.Checkpoint()()
				require.NoError(b, err)
			}
		}
	}
	return manifest
}

// loadRecentScrapes fills the head and sets epochs: one before some late samples,
// and one after them.
func (p *partitionBenchmark) loadRecentScrapes() {
	const lateEnd = recentStart + 2*minute
	random := rand.New(rand.NewPCG(1, 1))
	// An epoch of 3 s receives as many late samples as 3 s of scrapes have.
	isLate := func(timestamp int64) bool { return timestamp <= lateEnd && random.Float64() < lateFraction*3/120 }
	var late sampleBatch
	for _, batch := range p.generateScrapes(recentStart/scrapeInterval, recentScrapes, isLate, &late) {
		p.applyBatch(batch, recentStart-scrapeInterval)
	}
	p.epochs = nil
	p.applyBatch(sampleBatch{}, recentStart+4*minute)
	p.applyBatch(late, recentStart+4*minute)
}

// measureCall returns the process's CPU time for one call at the last epoch, with cold CPU
// caches, and the number of series that it read.
func (p *partitionBenchmark) measureCall(b *testing.B, evaluator *operator.Evaluator, requests []operator.Request) (cpu time.Duration, seriesCount int) {
	reader, err := p.store.OpenReader(p.epochs[1])
	require.NoError(b, err)
	defer reader.Close()
	previous, err := p.store.OpenReader(p.epochs[0])
	require.NoError(b, err)
	defer previous.Close()
	for i := 0; i < len(p.evicting); i += 64 {
		p.evicting[i]++
	}
	var before, after unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &before))
	results := evaluator.EvaluateRequests(b.Context(), []operator.Partition{{Reader: reader, Previous: previous}}, requests)
	require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &after))
	p.lastWork = work.Counts{}
	for _, result := range results {
		p.lastWork.Add(result.Work)
		p.lastWork.Add(result.CorrectionWork)
		require.NoError(b, result.Err)
		seriesCount += result.SeriesCount
	}
	return time.Duration(after.Nano() - before.Nano()), seriesCount
}

// listSummaries returns the distinct summaries of the full-size mix's queries of
// some classes. With isShared, each is replaced by the most general one that can
// serve it, unless it is a per-host alert.
func (p *partitionBenchmark) listSummaries(b *testing.B, isShared bool, classes ...querymix.Class) []compiler.Summary {
	summaries := map[string]compiler.Summary{}
	for _, panel := range querymix.New(p.fleet, querymix.Config{Seed: 1, Panels: 4000, Alerts: 800, PooledQuantiles: true}).ListPanels() {
		if !slices.Contains(classes, panel.Class) {
			continue
		}
		plan, err := compiler.Compile(panel.Text, compiler.Options{})
		require.NoError(b, err)
		for _, summary := range plan.ListSummaries() {
			if candidates := compiler.Candidates(summary); isShared && summary.Merge != cell.Rows {
				summary = candidates[len(candidates)-1]
			}
			summaries[summary.String()] = summary
		}
	}
	return slices.SortedFunc(maps.Values(summaries), func(a, b compiler.Summary) int { return cmp.Compare(a.String(), b.String()) })
}

// listPanes returns count steps, the last of which is age panes before the watermark.
func (p *partitionBenchmark) listPanes(age, count int) matrix.Steps {
	return matrix.Steps{Start: p.epochs[1].Watermark - int64(age+count-1)*pane, Interval: pane, Count: count}
}

func getMean(durations []time.Duration) (mean float64) {
	for _, duration := range durations {
		mean += float64(duration) / float64(len(durations))
	}
	return mean
}

func getMedian(durations []time.Duration) float64 {
	slices.Sort(durations)
	return float64(durations[len(durations)/2])
}

func (p *partitionBenchmark) runPaneCloses(b *testing.B, summaries []compiler.Summary) {
	evaluator := operator.New(operator.Config{Workers: 1})
	defer evaluator.Close()
	var durations, costs []time.Duration
	var seriesCount int
	for age := measuredPaneCount - 1; age >= 0; age-- {
		var cpu time.Duration
		cpu, seriesCount = p.measureCall(b, evaluator, newRequests(summaries, operator.Request{Steps: p.listPanes(age, 1), Recurring: true}))
		durations, costs = append(durations, cpu), append(costs, p.lastWork.GetCost())
	}
	// The last panes are one cycle of the lookaheads, after the allocation of their memory.
	steady := getMean(durations[len(durations)-lookaheadPaneCount:])
	_, cacheBytes := evaluator.SweepCache(0)
	b.ReportMetric(float64(len(summaries)), "summaries")
	b.ReportMetric(float64(durations[0])/1e6, "first-ms")
	b.ReportMetric(steady/1e6, "ms/pane")
	b.ReportMetric(getMean(costs[len(costs)-lookaheadPaneCount:])/steady, "cost/CPU")
	b.ReportMetric(steady/float64(seriesCount), "ns/series-evaluation")
	b.ReportMetric(float64(evaluator.GetLookaheadBytes())/1e6, "lookahead-MB")
	b.ReportMetric(float64(cacheBytes)/1e6, "cache-MB")
}

func (p *partitionBenchmark) runRepeatedly(b *testing.B, requests []operator.Request) {
	evaluator := operator.New(operator.Config{Workers: 1})
	defer evaluator.Close()
	var durations []time.Duration
	var seriesCount int
	for begin := time.Now(); len(durations) < 5 || time.Since(begin) < 2*time.Second; {
		var cpu time.Duration
		cpu, seriesCount = p.measureCall(b, evaluator, requests)
		durations = append(durations, cpu)
	}
	b.ReportMetric(getMedian(durations)/1e3, "us/call")
	b.ReportMetric(float64(p.lastWork.GetCost())/getMedian(durations), "cost/CPU")
	if seriesCount > 0 {
		b.ReportMetric(getMedian(durations)/float64(seriesCount*requests[0].Steps.Count), "ns/series-step")
	}
}

// BenchmarkPartition reports the CPU time of pane closes, corrections and rebuilds
// in one of the 64 partitions of the Moraine workload. Run it with -benchtime 1x.
// PANEDB_BENCHMARK_DIRECTORY names a directory that keeps the history between runs.
func BenchmarkPartition(b *testing.B) {
	p := loadPartition(b)
	alerts, all := p.listSummaries(b, true, querymix.Alert), p.listSummaries(b, true, querymix.Alert, querymix.Service, querymix.Fleet)
	b.Run("pane/exact-rules", func(b *testing.B) { p.runPaneCloses(b, p.listSummaries(b, false, querymix.Alert)) })
	b.Run("pane/alerts", func(b *testing.B) { p.runPaneCloses(b, alerts) })
	b.Run("pane/mix", func(b *testing.B) { p.runPaneCloses(b, all) })
	b.Run("correction", func(b *testing.B) {
		panels := p.listSummaries(b, true, querymix.Service, querymix.Fleet)
		p.runRepeatedly(b, newRequests(panels, operator.Request{CorrectionSteps: p.listPanes(0, 241)}))
	})
	requests := slices.DeleteFunc(slices.Clone(all), func(summary compiler.Summary) bool {
		return summary.Merge != cell.Sum || !slices.Equal(summary.MetricNames(), []string{"http_requests_total"})
	})
	batch := newRequests(requests[len(requests)-24:], operator.Request{Steps: p.listPanes(0, 241)})
	b.Run("warm-up/one", func(b *testing.B) { p.runRepeatedly(b, batch[:1]) })
	b.Run("warm-up/batch", func(b *testing.B) { p.runRepeatedly(b, batch) })
	host := p.fleet.Targets[7].Label("instance")
	for _, rebuild := range [][2]string{
		{"buckets", `sum by (le) (rate(http_request_duration_seconds_bucket[5m]))`},
		{"groups", `sum by (handler, le, service) (rate(http_request_duration_seconds_bucket[80s]))`},
		{"requests", `sum by (service) (rate(http_requests_total[1m]))`},
		{"narrow", `sum by (service) (rate(process_cpu_seconds_total[5m]))`},
		{"selector", `sum by (zone) (node_filesystem_avail_bytes)`},
		{"sum", `sum by (zone) (sum_over_time(rpc_latency_seconds[30m]))`},
		{"average", `max by (zone) (avg_over_time(rpc_latency_seconds[30m]))`},
		{"maximum", `max by (zone) (max_over_time(rpc_latency_seconds[30m]))`},
		{"topk", `topk(5, rate(http_requests_total[5m]))`},
		{"join", `sum by (instance) (rate(http_requests_total{code=~"5.."}[5m])) / sum by (instance) (rate(http_requests_total[5m])) > 0.05`},
		{"host", fmt.Sprintf(`sum by (handler) (rate(http_requests_total{instance=%q}[5m]))`, host)},
	} {
		b.Run("rebuild/"+rebuild[0], func(b *testing.B) {
			plan, err := compiler.Compile(rebuild[1], compiler.Options{})
			require.NoError(b, err)
			p.runRepeatedly(b, newRequests(plan.ListSummaries(), operator.Request{Steps: p.listPanes(0, 241)}))
		})
	}
}
