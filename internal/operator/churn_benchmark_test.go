package operator_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/serieskey"
	"panedb/internal/store"
)

// BenchmarkChurn reports the CPU time of pane closes over one cluster state exporter with
// 20,000 pods, of which 250% are replaced per hour. Run it with -benchtime 1x.
func BenchmarkChurn(b *testing.B) {
	const podCount, paneCount, steadyPaneCount, podLifetimePanes = 20_000, 160, 64, 96
	queries := [][2]string{
		{"namespaces", `sum by (namespace) (rate(usage[5m]))`},
		{"pods", `sum by (namespace, pod) (rate(usage[5m]))`},
		{"rows", `rate(usage[5m])`},
		{"join", `count by (namespace) (usage / limit > 0.9)`},
	}
	opened, err := store.Open(b.TempDir(), nil, store.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, opened.Close()) })
	p, random := &partitionBenchmark{store: opened}, rand.New(rand.NewPCG(1, 1))
	createPod := func() (ids [2]store.SeriesID) {
		name := random.Uint64()
		for index, metric := range []string{"usage", "limit"} {
			set := newLabels(metric, "instance", "state", "job", "state", "namespace", fmt.Sprint(name%100), "pod", fmt.Sprint("pod-", name), "container", "server")
			ids[index] = opened.CreateSeries(serieskey.Append(nil, set))
		}
		return ids
	}
	pods, evaluators, totals := make([][2]store.SeriesID, podCount), make([]*operator.Evaluator, len(queries)), make([]measurement, len(queries))
	for index := range pods {
		pods[index] = createPod()
	}
	for index := range evaluators {
		evaluators[index] = operator.New(operator.Config{Workers: 1})
		defer evaluators[index].Close()
	}
	p.applyBatch(sampleBatch{}, start-pane)
	for number := range int64(paneCount) {
		var batch sampleBatch
		now := start + number*pane
		for index, ids := range pods {
			if random.IntN(podLifetimePanes) == 0 {
				batch.add(now, ids[0], matrix.Absent)
				batch.add(now, ids[1], matrix.Absent)
				pods[index] = createPod()
			}
			batch.add(now, pods[index][0], float64(number*int64(index)))
			batch.add(now, pods[index][1], 1e6)
		}
		p.applyBatch(batch, now)
		for index, query := range queries {
			requests := newRequests(compileSummaries(b, query[1]), operator.Request{Steps: p.listPanes(0, 1), Recurring: true})
			measured := p.measureColdCalls(b, evaluators[index], requests)
			if number >= paneCount-steadyPaneCount {
				totals[index].add(measured)
			}
		}
		if opened.NeedsCheckpoint() {
			_, _, err := opened.Checkpoint()()
			require.NoError(b, err)
		}
	}
	for index, query := range queries {
		_, cacheBytes := evaluators[index].SweepCache(0)
		b.ReportMetric(float64(totals[index].cpu)/steadyPaneCount/podCount, query[0]+"-ns/pod")
		b.ReportMetric(float64(totals[index].work.GetCost())/float64(totals[index].cpu), query[0]+"-cost/CPU")
		b.ReportMetric(float64(cacheBytes+evaluators[index].GetLookaheadBytes())/podCount, query[0]+"-B/pod")
	}
}
