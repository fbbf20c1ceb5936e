package alerting

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
)

const aggregateRules = `{alert: Max, expr: max(load) > 8, for: 30s}, {alert: Count, expr: count(load > 4) > 20, for: 15s},
	{alert: Few, expr: 'count(last_over_time(load[15s]) > 4) < 12'}, {alert: Min, expr: min(load) < 1, for: 30s, keep_firing_for: 30s},
	{alert: Share, expr: count(load > 4) / count(load) > 0.4}, {alert: Median, expr: 'quantile(0.5, load) > 4', for: 15s},
	{alert: Sum, expr: 'sum(sum_over_time(load[45s])) < 500'}, {record: fleet:load, expr: max(load)}, {alert: Recorded, expr: fleet:load > 8}`

// runLargeFleet returns the firings of a fleet in which at most one host, which has the most extreme values, is behind at a time.
func runLargeFleet(t *testing.T, seed uint64, isDisturbed bool) map[string][][2]int64 {
	const hostCount, stepCount = 50, 50
	s, values, disturbances := &scenario{Fixture: rulestest.NewFixture(t, ""), step: -1}, rand.New(rand.NewPCG(seed, 0)), rand.New(rand.NewPCG(seed, 1))
	s.runCommand("rules", aggregateRules, "")
	levels := make([]int, stepCount)
	for step := 3; step < stepCount; step++ {
		levels[step] = []int{levels[step-1], values.IntN(4)}[values.IntN(3)/2]
	}
	for host := range hostCount {
		var texts []string
		for _, level := range levels {
			value := level + values.IntN(7)*values.IntN(5)/4
			if host == 0 {
				value = []int{-100, 0, 5, 100}[values.IntN(4)]
			}
			texts = append(texts, fmt.Sprint(value))
		}
		s.addSeries(fmt.Sprintf(`load{instance="%d"} %s 0x20`, host, strings.Join(texts, " ")))
	}
	reordered := map[int64]func(){}
	for step := range int64(stepCount + 15) {
		if release := reordered[step]; release != nil {
			release()
			delete(reordered, step)
		}
		if slow := s.series[0]; isDisturbed && step > 2 && step < stepCount {
			if step%4 > 0 && len(reordered) == 0 { // So the host is never silent for the timeout.
				slow.lagSteps = max(0, min(slow.lagSteps+[]int64{1, 1, 0, 0, -2}[disturbances.IntN(5)], 9))
			}
			switch disturbances.IntN(16) {
			case 0, 1:
				s.restartNode()
			case 2:
				s.runCommand("fault", "", "")
			case 3: // The next sample arrives two steps after the later ones.
				index := step - slow.lagSteps + 1
				if delayed := slow.values[index]; !delayed.Omitted && len(reordered) == 0 {
					slow.values[index].Omitted, reordered[step+3] = true, func() { slow.values[index] = delayed }
				}
			}
		} else {
			slow.lagSteps = 0
		}
		s.runStep(step)
	}
	firings := map[string][][2]int64{}
	for _, line := range s.sent {
		var name string
		times := [2]int64{0, stepCount + 15}
		if count, _ := fmt.Sscanf(line, "%s from %d to %d", &name, &times[0], &times[1]); count == 3 {
			firings[name] = slices.DeleteFunc(firings[name], func(other [2]int64) bool { return other[0] < times[1] && other[1] == stepCount+15 })
		}
		firings[name] = append(firings[name], times)
	}
	return firings
}

func TestOneSlowHostOfALargeGroupAddsAndHidesNoFiring(t *testing.T) {
	for seed := range uint64(*historySeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sampleSubtest(t)
			expected, actual := runLargeFleet(t, seed, false), runLargeFleet(t, seed, true)
			require.Greater(t, len(expected), 2)
			for _, sides := range [][2]map[string][][2]int64{{expected, actual}, {actual, expected}} {
				for name, firings := range sides[0] {
					for _, firing := range firings {
						overlaps := func(other [2]int64) bool { return other[0] < firing[1] && firing[0] < other[1] }
						require.True(t, slices.ContainsFunc(sides[1][name], overlaps), "%s %v: expected %v, got %v", name, firing, expected[name], actual[name])
					}
				}
			}
		})
	}
}
