package operator_test

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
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
)

const (
	// One partition of the Moraine workload, with 130 minutes of history.
	benchmarkHosts    = 940
	scrapeInterval    = 20_000
	benchmarkScrapes  = 390
	measuredPaneCount = 8
	// lateFraction of the samples of the last 10 minutes arrive in the last epochs.
	lateFraction = 0.001
)

// partitionBenchmark is one loaded partition, and its last epochs.
type partitionBenchmark struct {
	fleet  *fleet.Fleet
	store  *store.Store
	epochs []topology.Epoch
	// evicting is written before each measured call, to empty the CPU caches.
	evicting []byte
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
	p.epochs = append(p.epochs, topology.Epoch{Number: uint64(len(p.epochs) + 1), Watermark: watermark})
	p.store.ApplyBarrier(p.epochs[len(p.epochs)-1])
}

// generateScrapes returns count scrapes of every host, by scrape.
func (p *partitionBenchmark) generateScrapes(first int64, count int, isLate func(timestamp int64) bool, late *sampleBatch) []sampleBatch {
	batches, selector := make([]sampleBatch, count), p.fleet.NewSelector(nil)
	var timestamps []int64
	var values []float64
	for i := range p.fleet.Targets {
		target, scrapes := &p.fleet.Targets[i], make([]fleet.Scrape, count)
		for round := range scrapes {
			scrapes[round] = p.fleet.GetScrape(target, first+int64(round))
		}
		for _, series := range selector.AppendSeries(nil, scrapes) {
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
	p := &partitionBenchmark{fleet: source, evicting: make([]byte, 128<<20)}
	p.store, err = store.Open(b.TempDir(), nil, store.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, p.store.Close()) })
	const roundsPerCall, end = 30, start + benchmarkScrapes*scrapeInterval
	random := rand.New(rand.NewPCG(1, 1))
	// One epoch of 3 s receives 3/480 of the late samples of these 8 minutes.
	isLate := func(timestamp int64) bool {
		return timestamp > end-11*minute && timestamp <= end-3*minute && random.Float64() < lateFraction*3/480
	}
	var late sampleBatch
	for first := start / scrapeInterval; first < end/scrapeInterval; first += roundsPerCall {
		for round, batch := range p.generateScrapes(first, roundsPerCall, isLate, &late) {
			p.applyBatch(batch, min((first+int64(round)-1)*scrapeInterval, end-3*minute)/pane*pane)
			if p.store.NeedsCheckpoint() {
				_, _, err := p.store.Checkpoint()()
				require.NoError(b, err)
			}
		}
	}
	p.applyBatch(late, end-3*minute)
	for i := range int64(measuredPaneCount) + 1 {
		p.applyBatch(sampleBatch{}, end-3*minute+(i+1)*pane)
	}
	p.epochs = p.epochs[len(p.epochs)-measuredPaneCount-3:]
	time.Sleep(3 * time.Second) // Compaction must not be charged to the first stage.
	return p
}

// measureCall returns the CPU time of one call at epochs[index], with cold CPU
// caches, and the number of series that it read.
func (p *partitionBenchmark) measureCall(b *testing.B, evaluator *operator.Evaluator, index int, requests []operator.Request) (cpu time.Duration, seriesCount int) {
	reader, err := p.store.OpenReader(p.epochs[index])
	require.NoError(b, err)
	defer reader.Close()
	previous, err := p.store.OpenReader(p.epochs[index-1])
	require.NoError(b, err)
	defer previous.Close()
	for i := 0; i < len(p.evicting); i += 64 {
		p.evicting[i]++
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	var results []operator.Result
	pprof.Do(b.Context(), pprof.Labels("stage", b.Name()), func(ctx context.Context) {
		require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before))
		results = evaluator.Evaluate(ctx, operator.PriorityAdvance, []operator.Partition{{Reader: reader, Previous: previous}}, requests)
		require.NoError(b, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after))
	})
	for _, result := range results {
		require.NoError(b, result.Err)
		seriesCount += result.SeriesCount
	}
	return time.Duration(after.Nano() - before.Nano()), seriesCount
}

// listSummaries returns the distinct summaries of the full-size mix's queries of
// some classes. Each is replaced by the most general one that can serve it, unless
// it is a per-host alert.
func (p *partitionBenchmark) listSummaries(b *testing.B, classes ...querymix.Class) []compiler.Summary {
	summaries := map[string]compiler.Summary{}
	for _, panel := range querymix.New(p.fleet, querymix.Config{Seed: 1, Panels: 4000, Alerts: 800, PooledQuantiles: true}).ListPanels() {
		if !slices.Contains(classes, panel.Class) {
			continue
		}
		plan, err := compiler.Compile(panel.Text, compiler.Options{})
		require.NoError(b, err)
		for _, summary := range plan.ListSummaries() {
			if candidates := compiler.Candidates(summary); summary.Merge != cell.Rows {
				summary = candidates[len(candidates)-1]
			}
			summaries[summary.String()] = summary
		}
	}
	return slices.SortedFunc(maps.Values(summaries), func(a, b compiler.Summary) int { return cmp.Compare(a.String(), b.String()) })
}

func (p *partitionBenchmark) listPanes(index, count int) matrix.Steps {
	return matrix.Steps{Start: p.epochs[index].Watermark - int64(count-1)*pane, Interval: pane, Count: count}
}

func getMedian(durations []time.Duration) float64 {
	slices.Sort(durations)
	return float64(durations[len(durations)/2])
}

func (p *partitionBenchmark) runPaneCloses(b *testing.B, summaries []compiler.Summary) {
	evaluator := operator.New(operator.Config{Workers: 1})
	defer evaluator.Close()
	var durations []time.Duration
	var seriesCount int
	for index := 2; index < len(p.epochs); index++ {
		var cpu time.Duration
		cpu, seriesCount = p.measureCall(b, evaluator, index, newRequests(summaries, operator.Request{Steps: p.listPanes(index, 1), Recurring: true}))
		durations = append(durations, cpu)
	}
	_, cacheBytes := evaluator.SweepCache(0)
	b.ReportMetric(float64(len(summaries)), "summaries")
	b.ReportMetric(float64(durations[0])/1e6, "first-ms")
	b.ReportMetric(getMedian(durations[1:])/1e6, "ms/pane")
	b.ReportMetric(getMedian(durations[1:])/float64(seriesCount), "ns/series-evaluation")
	b.ReportMetric(float64(cacheBytes)/1e6, "cache-MB")
}

func (p *partitionBenchmark) runRepeatedly(b *testing.B, index int, requests []operator.Request) {
	evaluator := operator.New(operator.Config{Workers: 1})
	defer evaluator.Close()
	durations := make([]time.Duration, 9)
	var seriesCount int
	for i := range durations {
		durations[i], seriesCount = p.measureCall(b, evaluator, index, requests)
	}
	b.ReportMetric(getMedian(durations)/1e3, "us/call")
	if seriesCount > 0 {
		b.ReportMetric(getMedian(durations)/float64(seriesCount*requests[0].Steps.Count), "ns/series-step")
	}
}

// BenchmarkPartition reports the CPU time of pane closes, corrections and rebuilds
// in one of the 64 partitions of the Moraine workload. Run it with -benchtime 1x.
func BenchmarkPartition(b *testing.B) {
	p := loadPartition(b)
	alerts, all := p.listSummaries(b, querymix.Alert), p.listSummaries(b, querymix.Alert, querymix.Service, querymix.Fleet)
	b.Run("pane/alerts", func(b *testing.B) { p.runPaneCloses(b, alerts) })
	b.Run("pane/all", func(b *testing.B) { p.runPaneCloses(b, all) })
	b.Run("correction", func(b *testing.B) {
		panels := p.listSummaries(b, querymix.Service, querymix.Fleet)
		p.runRepeatedly(b, 1, newRequests(panels, operator.Request{CorrectionSteps: p.listPanes(1, 241)}))
	})
	host := p.fleet.Targets[7].Label("instance")
	for _, rebuild := range [][2]string{
		{"buckets", `sum by (le) (rate(http_request_duration_seconds_bucket[5m]))`},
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
			last := len(p.epochs) - 1
			p.runRepeatedly(b, last, newRequests(plan.ListSummaries(), operator.Request{Steps: p.listPanes(last, 241)}))
		})
	}
}
