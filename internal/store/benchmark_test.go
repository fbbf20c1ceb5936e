package store

import (
	"cmp"
	"context"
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
	"panedb/internal/topology"
)

const (
	// One partition of the Moraine workload, with 87 minutes of history. The stores
	// hold equal data and are used in turn, so that none stays in the CPU cache.
	benchmarkHosts    = 940
	benchmarkStores   = 2
	benchmarkInterval = 20_000
	benchmarkScrapes  = 260
	// prometheusShards splits a scrape as Prometheus's queues do: about 10 series
	// of a host, and 3 hosts, reach a partition in one request.
	prometheusShards = 50
	hostsPerRequest  = 3
)

// benchmarkBatch is one log entry.
type benchmarkBatch struct {
	timestamps []int64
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

// generateRounds returns the batches of count scrapes of every host, by scrape.
// 2% of the batches are delayed by one scrape.
func (f *benchmarkFleet) generateRounds(firstScrape int64, count, shardCount int) [][]*benchmarkBatch {
	targets := slices.Clone(f.fleet.Targets)
	slices.SortFunc(targets, func(a, b fleet.Target) int { return cmp.Compare(a.Phase, b.Phase) })
	groupSize := min(shardCount, hostsPerRequest)
	rounds := make([][]*benchmarkBatch, count)
	for round := range rounds {
		for range (len(targets) + groupSize - 1) / groupSize * shardCount {
			rounds[round] = append(rounds[round], new(benchmarkBatch))
		}
	}
	selector := f.fleet.NewSelector(nil)
	var timestamps []int64
	var values []float64
	for host := range targets {
		var scrapes []fleet.Scrape
		for round := range count {
			scrapes = append(scrapes, f.fleet.GetScrape(&targets[host], firstScrape+int64(round)))
		}
		for _, series := range selector.AppendSeries(nil, scrapes) {
			key := serieskey.Append(nil, series.Labels)
			var id SeriesID
			for _, store := range f.stores {
				id = store.CreateSeries(key)
			}
			hash := serieskey.Sum(key)
			timestamps, values = series.AppendSamples(timestamps[:0], values[:0])
			for index, timestamp := range timestamps {
				round := (timestamp-targets[host].Phase)/benchmarkInterval - firstScrape
				batch := rounds[round][host/groupSize*shardCount+int(hash.Hi>>32)%shardCount]
				batch.timestamps, batch.hashes = append(batch.timestamps, timestamp), append(batch.hashes, hash)
				batch.ids, batch.values = append(batch.ids, id), append(batch.values, values[index])
			}
			f.sampleCount += len(timestamps) * len(f.stores)
		}
	}
	random := rand.New(rand.NewPCG(uint64(firstScrape), 0))
	for round := 1; round < count; round += 2 {
		for index := range rounds[round] {
			if random.IntN(25) == 0 {
				rounds[round][index], rounds[round-1][index] = rounds[round-1][index], rounds[round][index]
			}
		}
	}
	return rounds
}

func (f *benchmarkFleet) applyBatches(batches []*benchmarkBatch, watermark int64) {
	ids, outcomes, producers := make([]SeriesID, 4096), make([]Outcome, 4096), make([]ProducerID, 4096)
	for stage, apply := range map[string]func(*Store, *benchmarkBatch){
		"resolve": func(store *Store, batch *benchmarkBatch) { store.Resolve(batch.hashes, ids) },
		"append": func(store *Store, batch *benchmarkBatch) {
			store.AppendBatch(batch.timestamps, batch.ids, batch.values, outcomes, 0)
		},
		"producers": func(store *Store, batch *benchmarkBatch) { store.FindProducers(batch.ids, producers) },
	} {
		f.elapsed[stage] += measureCPU(stage, func() {
			for _, batch := range batches {
				for _, store := range f.stores {
					apply(store, batch)
				}
			}
		})
	}
	f.epoch = topology.Epoch{Number: f.epoch.Number + 1, Watermark: watermark}
	for _, store := range f.stores {
		store.ApplyBarrier(f.epoch)
		store.writer.staggerSamples = 0
		// Series are created ahead of their samples, and would be archived before the first scrape ends.
		if f.epoch.Number > 16 && store.NeedsCheckpoint() {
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

func loadBenchmarkFleet(b *testing.B, shardCount int) *benchmarkFleet {
	source, err := fleet.New(fleet.Config{Seed: 1, Hosts: benchmarkHosts, SeriesPerHost: 500, Interval: benchmarkInterval})
	require.NoError(b, err)
	f := &benchmarkFleet{b: b, fleet: source, seriesCount: source.SeriesCount(), elapsed: map[string]time.Duration{}}
	for index := range benchmarkStores {
		store, err := Open(filepath.Join(b.TempDir(), fmt.Sprint(index)), nil, Options{})
		require.NoError(b, err)
		store.compactionPhase = 0xaaaa // Every merge takes 4 blocks.
		b.Cleanup(func() { require.NoError(b, store.Close()) })
		f.stores = append(f.stores, store)
	}
	const roundsPerCall = 26
	for first := testStartTime / benchmarkInterval; first < testStartTime/benchmarkInterval+benchmarkScrapes; first += roundsPerCall {
		rounds := f.generateRounds(first, roundsPerCall, shardCount)
		runtime.GC()
		for round, batches := range rounds {
			for part := range slices.Chunk(batches, len(batches)/8+1) {
				f.applyBatches(part, (first+int64(round))*benchmarkInterval)
			}
		}
	}
	return f
}

// BenchmarkPartition reports the CPU time of each stage of the write path and of
// reads, for both sender styles. Run it with -benchtime 1x.
func BenchmarkPartition(b *testing.B) {
	for _, style := range []struct {
		name       string
		shardCount int
	}{{"scrapes", 1}, {"prometheus", prometheusShards}} {
		b.Run(style.name, func(b *testing.B) {
			f := loadBenchmarkFleet(b, style.shardCount)
			for stage, elapsed := range f.elapsed {
				b.ReportMetric(float64(elapsed)/float64(f.sampleCount), stage+"-ns/sample")
			}
			stats, oldest := f.stores[0].Stats(), f.stores[0].current.Load().blocks[0]
			b.ReportMetric(float64(stats.HeadBytes)/float64(f.seriesCount), "head-B/series")
			b.ReportMetric(float64(stats.IndexBytes)/float64(stats.IndexedSeries), "index-B/series")
			b.ReportMetric(float64(oldest.file.Size())/float64(oldest.sampleCount), "block-B/sample")
			b.ReportMetric(float64(stats.BlockBytes)/float64(stats.BlockSamples), "all-blocks-B/sample")
			f.measureReads()
			f.measureOpen()
		})
	}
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
	var wide, narrow, hosts [][]*labels.Matcher
	for _, name := range []string{"http_request_duration_seconds_bucket", "http_requests_total", "node_cpu_seconds_total"} {
		wide = append(wide, newMatchers("__name__", name))
	}
	for _, name := range []string{"node_load5", "go_goroutines", "process_cpu_seconds_total", "node_vmstat_pgfault", "up", "queue_depth"} {
		narrow = append(narrow, newMatchers("__name__", name))
	}
	for host := 0; host < benchmarkHosts; host += 7 {
		hosts = append(hosts, newMatchers("__name__", "http_requests_total", "instance", f.fleet.Targets[host].Label("instance")))
	}
	for _, minutes := range []int64{1, 5, 60} {
		for name, selectors := range map[string][][]*labels.Matcher{"wide": wide, "narrow": narrow} {
			stage := fmt.Sprintf("%s%dm", name, minutes)
			f.b.ReportMetric(f.measureScans(stage, selectors, minutes, false), stage+"-ns/series")
		}
	}
	f.b.ReportMetric(f.measureScans("host60m", hosts, 60, true), "host60m-ns/query")
}

// measureScans returns the CPU time per series, or with includeSelect per query:
// the best of 10 runs, each with a cold CPU cache.
func (f *benchmarkFleet) measureScans(stage string, selectors [][]*labels.Matcher, minutes int64, includeSelect bool) float64 {
	minTime, count := f.epoch.Watermark-minutes*minute, 0
	selected := map[*labels.Matcher][]SeriesID{}
	run := func(store *Store) {
		reader, err := store.OpenReader(f.epoch)
		require.NoError(f.b, err)
		defer reader.Close()
		for _, matchers := range selectors {
			if selected[matchers[0]] == nil || includeSelect {
				selected[matchers[0]] = reader.Select(matchers, minTime, f.epoch.Watermark)
			}
			_ = reader.Scan(selected[matchers[0]], minTime, f.epoch.Watermark, func(int, *Samples) {})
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
