package operator_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/longtest"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/work"
)

// loadPods writes three days of pods that live from minutes to days, in blocks of random lengths.
func loadPods(t *testing.T, random *rand.Rand) *fixture {
	f := newFixture(t, 1, operator.Config{})
	var generations [6]int
	var counters [6]float64
	for now := start; now <= start+72*hour; now += 2 * pane {
		for slot := range generations {
			if counters[slot] += float64(random.IntN(90)) / 4; random.IntN(700) == 0 {
				counters[slot] = 0
			}
			values, hasEnded := []float64{counters[slot], float64(random.IntN(99) - 9)}, random.IntN(400<<slot) == 0
			if hasEnded || random.IntN(3000) == 0 {
				values = []float64{matrix.Absent, pick(random, matrix.Absent, matrix.Absent, math.NaN())}
			}
			for i, name := range []string{"requests_total", "load"} {
				f.Append(newLabels(name, "instance", fmt.Sprint(slot/2), "pod", fmt.Sprint(slot, "-", generations[slot]>>i)), now-int64(slot/2), values[i])
			}
			if hasEnded {
				generations[slot]++
			}
		}
		if random.IntN(1500) == 0 {
			f.Publish(now)
			f.Checkpoint()
		}
	}
	f.Publish(start + 72*hour)
	return f
}

// Cohorts, rollups, sparse scans and subqueries change no bit.
func TestLongRangesWithChurnEqualPrometheus(t *testing.T) {
	longtest.Skip(t)
	runSeeds(t, 2, func(t *testing.T, random *rand.Rand) {
		f := loadPods(t, random)
		daily := matrix.Steps{Start: (start/(24*hour) + 1) * 24 * hour, Interval: 24 * hour, Count: 3}
		countDecoded := func(local string) int64 {
			return f.evaluate(operator.Request{Summary: compiler.Summary{Local: local, Merge: cell.Rows}, Steps: daily}).Work[work.SamplesDecoded]
		}
		require.Eventually(t, func() bool {
			return 3*countDecoded("rate(requests_total[1d])") < 2*countDecoded("changes(requests_total[1d])")
		}, 5*time.Second, 20*time.Millisecond, "merges write rollups, and rates read them")
		for range 200 {
			window := "[" + pick(random, "5m", "1h", "2h", "6h15s", "1d", "3d") + "]" + pick(random, "", "", " offset 2h", " offset 1ms")
			local := strings.NewReplacer("[W]", window, "[S]", strings.Replace(window, "]", ":10m]", 1)).Replace(pick(random,
				"rate(requests_total[W])", "increase(requests_total[W])", "delta(load[W])", "resets(requests_total[W])", "irate(requests_total[W])",
				"sum_over_time(load[W])", "avg_over_time(load[W])", "count_over_time(load[W])", "min_over_time(load[W])", "max_over_time(load[W])",
				"first_over_time(load[W])", "last_over_time(load[W])", "load", "rate(requests_total[W]) / rate(requests_total[12h])",
				"max_over_time(load[W]) - min_over_time(load[W])", "rate(requests_total[W]) * load", "load unless requests_total offset 9h",
				"max_over_time(rate(requests_total[5m])[S])", "count_over_time((requests_total + load)[S])", "sum_over_time(max by (instance) (load > 0)[S])"))
			steps := matrix.Steps{Interval: pick(random, hour, 2*hour, 6*hour, 24*hour, 7*hour+1), Count: 100}
			steps.Start = (start/steps.Interval+random.Int64N(2))*steps.Interval + pick[int64](random, 0, 0, -1, 30*minute)
			if steps.Count = steps.CountThrough(f.Epoch().Watermark); random.IntN(4) == 0 {
				steps = steps.Slice(steps.Count-1, steps.Count)
			}
			f.requirePrometheusRows(operator.Request{Summary: compiler.Summary{Local: local, Merge: cell.Rows}, Steps: steps})
		}
	})
}
