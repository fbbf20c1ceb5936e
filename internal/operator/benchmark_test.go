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
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/work"
)

const (
	// One partition of the Moraine workload, with 130 minutes of history.
	benchmarkHosts     = 940
	scrapeInterval     = 20_000
	recentStart        = start + 130*minute
	recentScrapes      = 13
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
	// cyclePaneCount is the number of panes that one recording serves, if that is not lookaheadPaneCount.
	cyclePaneCount int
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

// measurement is the process's CPU time for some calls, and what they have counted.
type measurement struct {
	cpu         time.Duration
	work        work.Counts
	seriesCount int
}

func (m *measurement) add(other measurement) {
	m.cpu, m.seriesCount = m.cpu+other.cpu, m.seriesCount+other.seriesCount
	m.work.Add(other.work)
}

// reportCost compares the cost of the counted work with the CPU time. -v prints the counts.
func (m measurement) reportCost(b *testing.B) {
	b.ReportMetric(float64(m.work.GetCost())/float64(m.cpu), "cost/CPU")
	if testing.Verbose() {
		b.Log(b.Name(), m.cpu.Nanoseconds(), m.work)
	}
}

func measureCalls(b *testing.B, evaluator *operator.Evaluator, partition operator.Partition, calls ...[]operator.Request) (m measurement) {
	var before, after unix.Timespec
	require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &before))
	for _, requests := range calls {
		for _, result := range evaluator.EvaluateRequests(b.Context(), []operator.Partition{partition}, requests) {
			require.NoError(b, result.Err)
			m.add(measurement{work: result.Work, seriesCount: result.SeriesCount})
			m.work.Add(result.CorrectionWork)
		}
	}
	require.NoError(b, unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &after))
	m.cpu = time.Duration(after.Nano() - before.Nano())
	return m
}

// measureColdCalls measures calls at the last epoch, after it has emptied the CPU caches.
func (p *partitionBenchmark) measureColdCalls(b *testing.B, evaluator *operator.Evaluator, calls ...[]operator.Request) measurement {
	reader, err := p.store.OpenReader(p.epochs[len(p.epochs)-1], tenant.Anonymous)
	require.NoError(b, err)
	defer reader.Close()
	previous, err := p.store.OpenReader(p.epochs[len(p.epochs)-2], tenant.Anonymous)
	require.NoError(b, err)
	defer previous.Close()
	for i := 0; i < len(p.evicting); i += 64 {
		p.evicting[i]++
	}
	return measureCalls(b, evaluator, operator.Partition{Reader: reader, Previous: previous}, calls...)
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
		plan, err := compiler.Compile(panel.Text, compiler.Options{Tenant: tenant.Anonymous})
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
	return matrix.Steps{Start: p.epochs[len(p.epochs)-1].Watermark - int64(age+count-1)*pane, Interval: pane, Count: count}
}

// runPanes makes the calls that listCalls returns for each pane in turn.
func (p *partitionBenchmark) runPanes(b *testing.B, listCalls func(pane matrix.Steps) [][]operator.Request) {
	evaluator := operator.New(operator.Config{Workers: 1})
	defer evaluator.Close()
	// The last panes are one cycle of the lookaheads, after the allocation of their memory.
	var steady measurement
	cyclePaneCount := cmp.Or(p.cyclePaneCount, lookaheadPaneCount)
	for age := 2 * cyclePaneCount; age >= 0; age-- {
		measured := p.measureColdCalls(b, evaluator, listCalls(p.listPanes(age, 1))...)
		if age == 2*cyclePaneCount {
			b.ReportMetric(float64(measured.cpu)/1e6, "first-ms")
		} else if age < cyclePaneCount {
			steady.add(measured)
		}
	}
	_, cacheBytes := evaluator.SweepCache(0)
	b.ReportMetric(float64(steady.cpu)/float64(cyclePaneCount)/1e6, "ms/pane")
	b.ReportMetric(float64(steady.cpu)/float64(steady.seriesCount), "ns/series-evaluation")
	b.ReportMetric(float64(evaluator.GetLookaheadBytes())/1e6, "lookahead-MB")
	b.ReportMetric(float64(cacheBytes)/1e6, "cache-MB")
	steady.reportCost(b)
}

func (p *partitionBenchmark) runPaneCloses(b *testing.B, summaries []compiler.Summary) {
	p.runPanes(b, func(pane matrix.Steps) [][]operator.Request {
		return [][]operator.Request{newRequests(summaries, operator.Request{Steps: pane, Recurring: true})}
	})
}

// runInstantQueries sends each alert as a query of its own, every second one a minute in the past.
func (p *partitionBenchmark) runInstantQueries(b *testing.B, isRecurring bool) {
	var queries [][]compiler.Summary
	for _, alert := range querymix.New(p.fleet, querymix.Config{Seed: 1, Alerts: 800}).Alerts {
		queries = append(queries, compileSummaries(b, alert.Text))
	}
	p.runPanes(b, func(newest matrix.Steps) (calls [][]operator.Request) {
		for index, summaries := range queries {
			steps := newest
			steps.Start -= int64(index%2) * (minute - pane*int64(index)/int64(len(queries)))
			calls = append(calls, newRequests(summaries, operator.Request{Steps: steps, Recurring: isRecurring}))
		}
		return calls
	})
}

func compileSummaries(b *testing.B, query string) []compiler.Summary {
	plan, err := compiler.Compile(query, compiler.Options{Tenant: tenant.Anonymous})
	require.NoError(b, err)
	return plan.ListSummaries()
}

// runRepeatedly reports the median of at least five calls.
func (p *partitionBenchmark) runRepeatedly(b *testing.B, requests []operator.Request) {
	evaluator := operator.New(operator.Config{Workers: 1})
	defer evaluator.Close()
	var measurements []measurement
	for begin := time.Now(); len(measurements) < 5 || time.Since(begin) < time.Second/2; {
		measurements = append(measurements, p.measureColdCalls(b, evaluator, requests))
	}
	slices.SortFunc(measurements, func(a, b measurement) int { return cmp.Compare(a.cpu, b.cpu) })
	median := measurements[len(measurements)/2]
	b.ReportMetric(float64(median.cpu)/1e3, "us/call")
	median.reportCost(b)
	if median.seriesCount > 0 {
		b.ReportMetric(float64(median.cpu)/float64(median.seriesCount*requests[0].Steps.Count), "ns/series-step")
	}
	if len(requests) == 1 {
		estimate, err := evaluator.EstimateWork(requests[0], median.seriesCount, start)
		require.NoError(b, err)
		b.ReportMetric(float64(estimate.GetCost())/float64(median.cpu), "estimate/CPU")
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
	b.Run("off-grid/first-seen", func(b *testing.B) { p.runInstantQueries(b, false) })
	b.Run("off-grid/recurring", func(b *testing.B) { p.runInstantQueries(b, true) })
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
		{"prediction", `max by (zone) (predict_linear(node_filesystem_avail_bytes[10m], 3600))`},
		{"deviation", `max by (zone) (stddev_over_time(node_filesystem_avail_bytes[10m]))`},
		{"quantile", `max by (zone) (quantile_over_time(0.9, rpc_latency_seconds[30m]))`},
		{"sketch", `quantile_over_time_by(0.9, rpc_latency_seconds[1m], "zone")`},
		{"extreme", `max by (service) (irate(http_requests_total[1m]))`},
		{"hosts", `sum by (instance, handler) (rate(http_requests_total[1h]))`},
		{"rows", `rate(http_requests_total[5m])`},
		{"pairs", `count(rate(http_requests_total[5m]) / http_requests_total > 0.001)`},
		{"host", fmt.Sprintf(`sum by (handler) (rate(http_requests_total{instance=%q}[5m]))`, host)},
	} {
		summaries := compileSummaries(b, rebuild[1])
		b.Run("rebuild/"+rebuild[0], func(b *testing.B) {
			p.runRepeatedly(b, newRequests(summaries, operator.Request{Steps: p.listPanes(0, 241)}))
		})
		b.Run("instant/"+rebuild[0], func(b *testing.B) {
			p.runRepeatedly(b, newRequests(summaries, operator.Request{Steps: p.listPanes(0, 1)}))
		})
	}
}
