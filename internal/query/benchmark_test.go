package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/topology"
)

// BenchmarkPanel refreshes panels of one hour over 300 hosts in 50 services, on
// one node: rebuilt, from the most shared candidates, and at the later levels.
func BenchmarkPanel(b *testing.B) {
	cluster, random := querytest.NewCluster(b, querytest.Options{NodeCount: 1}), rand.New(rand.NewPCG(1, 2))
	const end = querytest.HistoryStart + 70*60_000
	for host := range 300 {
		for _, bound := range []string{"0.005", "0.01", "0.025", "0.05", "0.1", "0.25", "0.5", "1", "2.5", "5", "10", "+Inf"} {
			set := labels.FromStrings("__name__", "x_bucket", "instance", fmt.Sprint(host), "service", fmt.Sprint(host%50), "le", bound)
			count, speed := 0.0, random.IntN(10)
			for timestamp := querytest.HistoryStart + int64(host); timestamp < end; timestamp += 20_000 {
				count += float64(speed + random.IntN(3))
				cluster.Append(set, timestamp, count)
			}
		}
	}
	cluster.Publish(end)
	cluster.Checkpoint()
	for _, panel := range []struct{ name, text string }{
		{"service", `sum(rate(x_bucket{service="7", le="1"}[5m])) / sum(rate(x_bucket{service="7", le="+Inf"}[5m]))`},
		{"topk", `topk(5, sum by (service) (rate(x_bucket[5m])))`},
		{"join", `sum(rate(x_bucket{le="1"}[5m]) / ignoring (le) rate(x_bucket{le="+Inf"}[5m]))`},
	} {
		run := func(name string, engine *query.Engine) {
			b.Run(panel.name+"/"+name, func(b *testing.B) {
				for b.Loop() {
					_, err := engine.Range(b.Context(), query.Request{Query: panel.text, Start: end - 3_600_000, End: end, Step: topology.PaneWidth})
					require.NoError(b, err)
				}
			})
		}
		run("raw", cluster.NewEngineAtLevel(compiler.LevelRaw))
		run("per-series", cluster.NewEngineAtLevel(compiler.LevelSeries))
		run("rebuilt", cluster.Engines[0])
		plan, err := cluster.Engines[0].Compile(b.Context(), panel.text)
		require.NoError(b, err)
		var shared []compiler.Summary
		for _, needed := range plan.ListSummaries() {
			candidates := compiler.Candidates(needed)
			shared = append(shared, candidates[len(candidates)-1])
		}
		cluster.SetMaintained(250, shared...)
		cluster.WaitWarm()
		run("maintained", cluster.Engines[0])
		cluster.SetMaintained(0)
	}
}
