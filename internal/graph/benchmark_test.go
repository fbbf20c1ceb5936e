package graph_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkChurn maintains a fleet panel and 20 panels of one node each, over one join of
// 60,000 pods of which 0.6% are replaced per pane. Its times include the fixture's reads.
func BenchmarkChurn(b *testing.B) {
	const join = `(usage * on (namespace, pod) group_left (node) topk by (namespace, pod) (1, +info))`
	texts := []string{`topk(10, sum by (namespace, pod) ` + join + `)`}
	for node := range 20 {
		texts = append(texts, fmt.Sprintf(`sum by (pod) (%s and on (node) label_replace(vector(1), "node", "node-%d", "", ""))`, join, node))
	}
	for b.Loop() {
		const paneCount = 20
		f := newFleet(rand.New(rand.NewPCG(1, 1)), 60_000, 61+paneCount)
		engine := f.newEngine(math.MaxInt64, 0)
		measureRefreshes := func(closedPaneCount int) float64 {
			f.publishEpoch(closedPaneCount, 30*min(int(f.epoch.Number), 1), 40)
			start := time.Now()
			engine.Advance(b.Context(), f.epoch)
			for _, text := range texts {
				refreshPanel(b, f, engine, text, 60)
			}
			return 1000 * time.Since(start).Seconds()
		}
		b.ReportMetric(measureRefreshes(60), "load-ms")
		var paneTime, correctionTime float64
		for range paneCount {
			paneTime, correctionTime = paneTime+measureRefreshes(1), correctionTime+measureRefreshes(0)
		}
		b.ReportMetric(paneTime/paneCount, "pane-ms")
		b.ReportMetric(correctionTime/paneCount, "correction-ms")
		b.ReportMetric(float64(engine.GetGraphSize().Bytes)/1e6, "graph-MB")
	}
}
