package store

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"panedb/internal/loadgen/fleet"
	"panedb/internal/serieskey"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

var benchmarkHosts = flag.Int("hosts", 940, "size of the benchmarks' fleets; the default is one partition at full size")
var benchmarkIDGap = flag.Uint64("id-gap", 0, "IDs to skip after every 500 series, as if those were the survivors of churn")

const (
	// The stores hold equal data and are used in turn, so that none stays in the CPU cache.
	benchmarkStores = 2
	// The history is generated in benchmarkPartCount parts of benchmarkPartWidth.
	benchmarkPartWidth = 8 * minute
	benchmarkPartCount = 11
	// prometheusQueues is the number of queues over which a sender hashes the series of a scrape.
	prometheusQueues = 8
	// flushInterval is the time, in milliseconds, that a queue collects scrapes.
	flushInterval = 2000
	// minEntryLength is the least number of samples in a log entry.
	minEntryLength = 32
)

// benchmarkBatch is one log entry.
type benchmarkBatch struct {
	timestamps []int64
	keys       [][]byte
	hashes     []serieskey.Hash
	ids        []SeriesID
	values     []float64
}

// benchmarkFleet loads stores and adds up the CPU time of each stage.
type benchmarkFleet struct {
	b           *testing.B
	fleet       *fleet.Fleet
	stores      []*Store
	epoch       topology.Epoch
	sampleCount int
	seriesCount int
	elapsed     map[string]time.Duration
}

// measureCPU returns the CPU time of run, kernel time included, and labels it for profiles.
func measureCPU(stage string, run func()) time.Duration {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Timespec
	pprof.Do(context.Background(), pprof.Labels("stage", stage), func(context.Context) {
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &before)
		run()
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &after)
	})
	return time.Duration(after.Nano() - before.Nano())
}

// generateBatches returns the log entries of the scrapes from startTime on. 2% of them are delayed by about a scrape.
func (f *benchmarkFleet) generateBatches(startTime int64, queueCount int) (batches []*benchmarkBatch) {
	var parts []*benchmarkBatch
	selector := f.fleet.NewSelector(nil)
	var timestamps []int64
	var values []float64
	for index := range f.fleet.Targets {
		target := &f.fleet.Targets[index]
		var scrapes []fleet.Scrape
		for offset := int64(0); offset < benchmarkPartWidth; offset += target.Interval {
			scrapes = append(scrapes, f.fleet.GetScrape(target, (startTime+offset)/target.Interval))
		}
		targetParts := make([]benchmarkBatch, len(scrapes)*queueCount)
		for _, series := range selector.AppendSeries(nil, scrapes) {
			key := serieskey.Append(nil, series.Labels)
			hash := serieskey.Sum(key)
			timestamps, values = series.AppendSamples(timestamps[:0], values[:0])
			for position, timestamp := range timestamps {
				scrape := int((timestamp - scrapes[0].Timestamp + fleet.MaxJitter) / target.Interval)
				part := &targetParts[scrape*queueCount+int(hash.Hi>>32)%queueCount]
				if len(part.keys) == 0 {
					parts = append(parts, part)
				}
				part.extend(&benchmarkBatch{[]int64{timestamp}, [][]byte{key}, []serieskey.Hash{hash}, []SeriesID{NoSeries}, values[position : position+1]})
			}
			f.sampleCount += len(timestamps) * len(f.stores)
		}
	}
	getQueue := func(part *benchmarkBatch) int { return int(part.hashes[0].Hi>>32) % queueCount }
	slices.SortStableFunc(parts, func(a, b *benchmarkBatch) int {
		return cmp.Or(cmp.Compare(a.timestamps[0]/flushInterval, b.timestamps[0]/flushInterval), getQueue(a)-getQueue(b), cmp.Compare(a.timestamps[0], b.timestamps[0]))
	})
	queues := make([]*benchmarkBatch, queueCount)
	for _, part := range parts {
		if queue := &queues[getQueue(part)]; *queue != nil && len((*queue).ids) < minEntryLength {
			(*queue).extend(part)
		} else {
			*queue, batches = part, append(batches, part)
		}
	}
	random, distance := rand.New(rand.NewPCG(uint64(startTime), 0)), len(batches)/int(benchmarkPartWidth/f.fleet.Interval)*9/8
	for range len(batches) / 50 {
		delayed := batches[random.IntN(len(batches)-distance):][:distance]
		first := delayed[0]
		delayed[copy(delayed, delayed[1:])] = first
	}
	return batches
}

func (b *benchmarkBatch) extend(other *benchmarkBatch) {
	b.timestamps, b.values = append(b.timestamps, other.timestamps...), append(b.values, other.values...)
	b.keys, b.hashes, b.ids = append(b.keys, other.keys...), append(b.hashes, other.hashes...), append(b.ids, other.ids...)
}

// createMissingSeries creates the series that Resolve did not find, in every store.
func (f *benchmarkFleet) createMissingSeries(batch *benchmarkBatch) {
	var keys [][]byte
	for index, id := range batch.ids {
		if id == NoSeries {
			keys = append(keys, batch.keys[index])
		}
	}
	if len(keys) == 0 {
		return
	}
	ids := make([]SeriesID, len(keys))
	for _, store := range f.stores {
		store.CreateSeriesBatch(keys, ids)
		if *benchmarkIDGap > 0 && store.writer.nextID-store.writer.memtable.GetFirstID() >= 500 {
			store.SkipSeriesIDs(store.writer.nextID + *benchmarkIDGap)
		}
	}
	for index, id := range batch.ids {
		if id == NoSeries {
			batch.ids[index], ids = ids[0], ids[1:]
		}
	}
}

func (f *benchmarkFleet) applyBatches(batches []*benchmarkBatch, watermark int64) {
	outcomes, producers := make([]Outcome, fleet.MaxSeriesPerHost), make([]ProducerID, fleet.MaxSeriesPerHost)
	measure := func(stage string, stores []*Store, apply func(*Store, *benchmarkBatch)) {
		f.elapsed[stage] += measureCPU(stage, func() {
			for _, batch := range batches {
				for _, store := range stores {
					apply(store, batch)
				}
			}
		})
	}
	measure("resolve", f.stores, func(store *Store, batch *benchmarkBatch) { store.Resolve(batch.hashes, nil, batch.ids) })
	measure("create", f.stores[:1], func(_ *Store, batch *benchmarkBatch) { f.createMissingSeries(batch) })
	measure("producers", f.stores, func(store *Store, batch *benchmarkBatch) { store.FindProducers(batch.ids, producers) })
	measure("append", f.stores, func(store *Store, batch *benchmarkBatch) {
		store.AppendBatch(batch.timestamps, batch.ids, batch.values, outcomes, 0)
	})
	f.epoch = topology.Epoch{Number: f.epoch.Number + 1, Watermark: watermark}
	for _, store := range f.stores {
		store.ApplyBarrier(f.epoch)
		store.writer.staggerSamples = 0
		if store.NeedsCheckpoint() || len(store.writer.view.memtables) > maxUnsealedParts {
			// Compaction is held back until the seal has been measured.
			store.background.Wait()
			store.isCompacting = true
			f.elapsed["seal"] += measureCPU("seal", func() {
				_, _, err := store.Checkpoint()()
				require.NoError(f.b, err)
			})
			f.elapsed["compact"] += measureCPU("compact", func() {
				for store.compactOnce() {
				}
			})
		}
	}
}

func loadBenchmarkFleet(b *testing.B, isKubernetes bool, queueCount int) *benchmarkFleet {
	source, err := fleet.New(fleet.Config{Seed: 1, Hosts: *benchmarkHosts, SeriesPerHost: 500, Interval: 20_000, IsKubernetes: isKubernetes, PodChurn: 0.3})
	require.NoError(b, err)
	f := &benchmarkFleet{b: b, fleet: source, seriesCount: source.SeriesCount(), elapsed: map[string]time.Duration{}}
	for index := range benchmarkStores {
		store, err := Open(filepath.Join(b.TempDir(), fmt.Sprint(index)), nil, Options{})
		require.NoError(b, err)
		store.compactionPhase = 0xaaaa // Every merge takes 4 blocks.
		b.Cleanup(func() { require.NoError(b, store.Close()) })
		f.stores = append(f.stores, store)
	}
	for part := range int64(benchmarkPartCount) {
		batches := f.generateBatches((testStartTime/benchmarkPartWidth+part)*benchmarkPartWidth, queueCount)
		runtime.GC()
		for applied := range slices.Chunk(batches, len(batches)/192+1) {
			f.applyBatches(applied, max(applied[0].timestamps[0]-minute/4, f.epoch.Watermark))
		}
	}
	return f
}

// BenchmarkPartition reports the CPU time of each stage of the write path and of
// reads, for both sender styles and for Kubernetes. Run it with -benchtime 1x.
func BenchmarkPartition(b *testing.B) {
	for _, style := range []struct {
		name         string
		isKubernetes bool
		queueCount   int
	}{{"scrapes", false, 1}, {"prometheus", false, prometheusQueues}, {"kubernetes", true, prometheusQueues}} {
		b.Run(style.name, func(b *testing.B) {
			f := loadBenchmarkFleet(b, style.isKubernetes, style.queueCount)
			for stage, elapsed := range f.elapsed {
				b.ReportMetric(float64(elapsed)/float64(f.sampleCount), stage+"-ns/sample")
			}
			stats, oldest := f.stores[0].Stats(), f.stores[0].current.Load().blocks[0]
			b.ReportMetric(float64(stats.HeadBytes)/float64(f.seriesCount), "head-B/series")
			b.ReportMetric(float64(stats.IndexBytes)/float64(stats.IndexedSeries), "index-B/series")
			b.ReportMetric(float64(oldest.File.Size())/float64(oldest.SampleCount), "block-B/sample")
			b.ReportMetric(float64(stats.BlockBytes)/float64(stats.BlockSamples), "all-blocks-B/sample")
			f.measureReads()
			f.measureReturningSeries()
			f.measureOpen()
		})
	}
}

// measureReturningSeries times the lookup that a leader makes for each series whose sender returns after an outage.
func (f *benchmarkFleet) measureReturningSeries() {
	const lookupCount = 20_000
	random, store := rand.New(rand.NewPCG(1, 0)), f.stores[0]
	f.b.ReportMetric(float64(measureCPU("returning", func() {
		for range lookupCount {
			store.FindEndedSeries(1+random.Uint64N(store.writer.nextID-1), f.epoch.Watermark-55*minute, f.epoch.Watermark+5*minute)
		}
	}))/lookupCount, "returning-ns/series")
}

func (f *benchmarkFleet) measureOpen() {
	manifest, _, err := f.stores[0].Checkpoint()()
	require.NoError(f.b, err)
	f.b.ReportMetric(float64(measureCPU("open", func() {
		reopened, err := Open(f.stores[0].directory, manifest, Options{})
		require.NoError(f.b, err)
		require.NoError(f.b, reopened.Close())
	}))/1e6, "open-ms")
}

func (f *benchmarkFleet) measureReads() {
	newMatchers := func(pairs ...string) (matchers []*labels.Matcher) {
		for pair := range slices.Chunk(pairs, 2) {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, pair[0], pair[1]))
		}
		return matchers
	}
	// A wide metric has many series in each scrape, and a narrow one has one.
	groupLabel, wideNames := "service", []string{"http_request_duration_seconds_bucket", "http_requests_total", "node_cpu_seconds_total"}
	if f.fleet.IsKubernetes {
		groupLabel, wideNames = "namespace", append(wideNames, "container_cpu_usage_seconds_total", "container_memory_working_set_bytes", "kube_pod_info")
	}
	selectors := map[string][][]*labels.Matcher{}
	for _, name := range wideNames {
		selectors["wide"] = append(selectors["wide"], newMatchers("__name__", name))
		for _, service := range f.fleet.Services[:min(4, len(f.fleet.Services))] {
			selectors["service"] = append(selectors["service"], newMatchers("__name__", name, groupLabel, service))
		}
	}
	for _, name := range []string{"node_load5", "go_goroutines", "process_cpu_seconds_total", "node_vmstat_pgfault", "up", "queue_depth"} {
		selectors["narrow"] = append(selectors["narrow"], newMatchers("__name__", name))
	}
	for _, minutes := range []int64{1, 5, 60} {
		for name := range selectors {
			stage := fmt.Sprintf("%s%dm", name, minutes)
			f.b.ReportMetric(f.measureScans(stage, selectors[name], minutes, false), stage+"-ns/series")
		}
	}
	var hosts [][]*labels.Matcher
	for host := 0; host < len(f.fleet.Targets); host += len(f.fleet.Targets)/100 + 1 {
		hosts = append(hosts, newMatchers("__name__", "http_requests_total", "instance", f.fleet.Targets[host].Label("instance")))
	}
	f.b.ReportMetric(f.measureScans("host60m", hosts, 60, true), "host60m-ns/query")
}

// measureScans returns the CPU time per series, or with includeSelect per query:
// the best of 10 runs, each with a cold CPU cache.
func (f *benchmarkFleet) measureScans(stage string, selectors [][]*labels.Matcher, minutes int64, includeSelect bool) float64 {
	minTime, count := f.epoch.Watermark-minutes*minute, 0
	selected := map[*labels.Matcher][]SeriesID{}
	run := func(store *Store) {
		reader, err := store.OpenReader(f.epoch, tenant.Anonymous)
		require.NoError(f.b, err)
		defer reader.Close()
		for _, matchers := range selectors {
			if selected[matchers[0]] == nil || includeSelect {
				selected[matchers[0]] = reader.GroupByProducer(reader.Select(matchers, minTime, f.epoch.Watermark))
			}
			_ = reader.ScanBatches(selected[matchers[0]], minTime, f.epoch.Watermark, func(int, *Samples) {})
			if count++; !includeSelect {
				count += len(selected[matchers[0]]) - 1
			}
		}
	}
	runAll := func() {
		for _, store := range f.stores {
			run(store)
		}
	}
	runAll()
	evicting, best := make([]byte, 128<<20), math.Inf(1)
	runtime.GC()
	for range 10 {
		for index := 0; index < len(evicting); index += 64 {
			evicting[index]++
		}
		count = 0
		best = min(best, float64(measureCPU(stage, runAll))/float64(count))
	}
	return best
}
