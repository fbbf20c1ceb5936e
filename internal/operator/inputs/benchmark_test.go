package inputs

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"panedb/internal/matrix"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// BenchmarkTracker reports the CPU time of a Tracker per pane, for 10,000 pods in 100 namespaces of which 1%
// are replaced at each pane, with and without the sizes of the namespaces. Run it with -benchtime 1x.
func BenchmarkTracker(b *testing.B) {
	const podCount, paneCount, steadyPaneCount = 10_000, 100, 50
	partition, err := store.Open(b.TempDir(), nil, store.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, partition.Close()) })
	random := rand.New(rand.NewPCG(1, 1))
	createPod := func() store.SeriesID {
		name := random.Uint64()
		createSeries := func(metric string) store.SeriesID {
			return partition.CreateSeries(serieskey.Append(nil, labels.FromStrings("__name__", metric, "instance", "state", "namespace", fmt.Sprint(name%100), "pod", fmt.Sprint(name))))
		}
		createSeries("other")
		return createSeries("load")
	}
	pods, values, outcomes := make([]store.SeriesID, podCount), make([]float64, podCount), make([]store.Outcome, podCount)
	for index := range pods {
		pods[index] = createPod()
	}
	trackers, totals := [2]*Tracker{NewTracker(nil), NewTracker(nil)}, [2]int64{}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for number := range int64(paneCount) {
		epoch := topology.Epoch{Number: uint64(number + 1), Watermark: startTime + number*topology.PaneWidth}
		for index := range pods {
			if random.IntN(100) == 0 {
				partition.Append(epoch.Watermark, pods[index:index+1], []float64{matrix.Absent}, outcomes[:1], 0)
				pods[index] = createPod()
			}
		}
		partition.Append(epoch.Watermark, pods, values, outcomes, 0)
		partition.ApplyBarrier(epoch)
		reader, err := partition.OpenReader(epoch, tenant.Anonymous)
		require.NoError(b, err)
		reader.IncludeOpenPanes()
		for index, tracker := range trackers {
			request := newGapRequest(epoch.Watermark)
			request.Reports = []ReportRequest{{Projection: Projection{Names: []string{"namespace"}}, MinEndTime: epoch.Watermark - 60_000, CountsSeries: index == 1}}
			startCPUTime := getThreadCPUTime()
			_, err := tracker.AddPartition(make([]Report, 1), Reader{reader, reader.ListLateChanges}, request, b.Context().Err)
			require.NoError(b, err)
			if number >= paneCount-steadyPaneCount {
				totals[index] += getThreadCPUTime() - startCPUTime
			}
		}
		reader.Close()
	}
	b.ReportMetric(float64(totals[0])/steadyPaneCount/podCount, "gaps-ns/pod")
	b.ReportMetric(float64(totals[1])/steadyPaneCount/podCount, "sizes-ns/pod")
}

func getThreadCPUTime() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
	return now.Nano()
}
