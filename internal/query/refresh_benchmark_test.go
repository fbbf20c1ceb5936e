package query_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// podFleet writes two containers and one info series per pod, once a minute.
type podFleet struct {
	*querytest.Cluster
	random *rand.Rand
	// usage and info hold the series of each partition.
	usage, info map[*store.Store][]store.SeriesID
}

func newPodFleet(b *testing.B, podCount int) *podFleet {
	f := &podFleet{
		Cluster: querytest.NewCluster(b, querytest.Options{}), random: rand.New(rand.NewPCG(1, 1)),
		usage: map[*store.Store][]store.SeriesID{}, info: map[*store.Store][]store.SeriesID{},
	}
	for pod := range podCount {
		host := fmt.Sprint("host-", pod/30)
		createSeries := func(ids map[*store.Store][]store.SeriesID, pairs ...string) {
			set := labels.FromStrings(append(pairs, "pod", fmt.Sprint("pod-", pod), "namespace", fmt.Sprint("namespace-", pod%20))...)
			partition := f.Stores[f.Map.PartitionOfLabels(set)]
			ids[partition] = append(ids[partition], partition.CreateSeries(serieskey.Append(nil, set)))
		}
		createSeries(f.usage, "__name__", "usage", "instance", host, "container", "server")
		createSeries(f.usage, "__name__", "usage", "instance", host, "container", "proxy")
		createSeries(f.info, "__name__", "info", "instance", "state", "team", fmt.Sprint(pod%17))
		createSeries(f.info, "__name__", "local_info", "instance", host, "team", fmt.Sprint(pod%17))
	}
	return f
}

// writeScrape writes every series or, if isLate, two usage series of each partition.
func (f *podFleet) writeScrape(timestamp int64, isLate bool) {
	for _, partition := range f.Stores {
		ids := f.usage[partition]
		if isLate {
			ids = ids[f.random.IntN(len(ids)-1):][:2]
		}
		values := make([]float64, len(ids))
		for i, id := range ids {
			values[i] = float64(id) * (1 + f.random.Float64()/1000)
		}
		partition.Append(timestamp, ids, values, make([]store.Outcome, len(ids)), 0)
		if !isLate {
			ids = f.info[partition]
			partition.Append(timestamp, ids, slices.Repeat([]float64{1}, len(ids)), make([]store.Outcome, len(ids)), 0)
		}
	}
}

// BenchmarkRefresh refreshes one-hour panels over 20,000 pods on three nodes. Between two
// refreshes a pane closes, and then samples arrive up to 9 minutes late. "local-join" has its
// info series in the partitions of the pods, so the join runs there.
func BenchmarkRefresh(b *testing.B) {
	const minute, hour = 60_000, 3600_000
	for _, panel := range [][2]string{
		{"topk", `topk(10, sum by (pod) (usage))`},
		{"quantile", `quantile by (container) (0.9, usage)`},
		{"join", `sum by (team) (usage * on (namespace, pod) group_left (team) topk by (namespace, pod) (1, max by (namespace, pod, team) (info)))`},
		{"local-join", `sum by (team) (usage * on (instance, namespace, pod) group_left (team) local_info)`},
	} {
		b.Run(panel[0], func(b *testing.B) {
			f, now := newPodFleet(b, 20_000), querytest.HistoryStart+hour
			for timestamp := now - hour; timestamp <= now+5*minute; timestamp += minute {
				f.writeScrape(timestamp, false)
			}
			measure := func(run func()) float64 {
				start := time.Now()
				run()
				return time.Since(start).Seconds() * 1000
			}
			refresh := func() {
				_, err := f.Engines[f.random.IntN(3)].Range(b.Context(), query.Request{Query: panel[1], Start: now - hour, End: now, Step: topology.PaneWidth})
				require.NoError(b, err)
			}
			closePane := func() {
				now += topology.PaneWidth
				f.Publish(now)
			}
			f.Publish(now)
			heapBefore := measureHeap()
			first := measure(func() {
				f.SetMaintained(250, querytest.ListSummaries(panel[1])...)
				f.Publish(now)
				f.WaitWarm()
				refresh()
			})
			for range 3 {
				closePane()
				refresh()
			}
			var paneTime, refreshTime float64
			for b.Loop() {
				paneTime += measure(closePane)
				f.writeScrape(now-1-f.random.Int64N(9*minute), true)
				f.Publish(now)
				refreshTime += measure(refresh)
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(first, "first-ms")
			b.ReportMetric(paneTime/float64(b.N), "pane-ms")
			b.ReportMetric(refreshTime/float64(b.N), "refresh-ms")
			b.ReportMetric((measureHeap()-heapBefore)/1e6, "heap-MB")
		})
	}
}

func measureHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second empties the pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}
