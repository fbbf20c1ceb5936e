package window

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"panedb/internal/exactsum"
	"panedb/internal/matrix"
)

// Package operator compares every function with Prometheus's engine. These tests
// cover what it cannot: exactness, extreme values, and the agreement of code paths.

type testCase struct {
	spec       Spec
	steps      matrix.Steps
	timestamps []int64
	values     []float64
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func generateCase(random *rand.Rand, functions ...Function) testCase {
	c := testCase{
		spec:  Spec{pick(random, functions...), pick[int64](random, 1, 1500, 4000, 30_000, 200_000), pick[int64](random, 0, 777), random.Float64()},
		steps: matrix.Steps{Start: random.Int64N(90_000) - 30_000, Interval: pick[int64](random, 1, 750, 1000, 2100, 9000), Count: pick(random, 1, 1+random.IntN(70))},
	}
	scale, specialRarity := pick(random, 1, 1, 0.01, 1e300, 5e-324, 1e-310), pick(random, 8, 100, 1<<30, 1<<30)
	isCounter, spread := random.IntN(2) == 0, pick(random, 1, 30, 60, 900)
	timestamp, count := random.Int64N(1000), float64(random.IntN(3)*random.IntN(50))
	for range random.IntN(150) {
		timestamp += pick(random, 1000, 1000, 1000, 990+random.Int64N(20), 1+random.Int64N(5000))
		if count += float64(random.IntN(3) * random.IntN(9)); random.IntN(60) == 0 {
			count = 0
		}
		value := count * scale
		if random.IntN(specialRarity) == 0 {
			value = pick(random, math.NaN(), matrix.Absent, math.Inf(1), math.Inf(-1), math.Copysign(0, -1), 0, math.MaxFloat64)
		} else if !isCounter {
			value = math.Ldexp(random.NormFloat64(), -random.IntN(spread)) * scale
		}
		c.timestamps, c.values = append(c.timestamps, timestamp), append(c.values, value)
	}
	return c
}

func (c testCase) prepare(steps matrix.Steps) (*Kernel, *Series) {
	kernel, series := new(Kernel), new(Series)
	kernel.Reset(c.spec, steps)
	series.Reset(c.timestamps, c.values, 0, true)
	return kernel, series
}

func (c testCase) evaluate() []float64 {
	kernel, series := c.prepare(c.steps)
	output := make([]float64, c.steps.Count)
	kernel.Evaluate(series, output)
	return output
}

func requireEqualPoints(t *testing.T, c testCase, expected, actual []float64) {
	t.Helper()
	for step, point := range expected {
		isNaN := func(x float64) bool { return math.IsNaN(x) && !matrix.IsAbsent(x) }
		if math.Float64bits(point) != math.Float64bits(actual[step]) && (!isNaN(point) || !isNaN(actual[step])) {
			t.Fatalf("step %d: expected %v, actual %v in %+v", step, point, actual[step], c)
		}
	}
}

func TestSlidingEqualsSingleSteps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10000 {
		c := generateCase(random, Function(random.IntN(int(StandardVariance)+1)), Rate)
		expected := make([]float64, c.steps.Count)
		for step := range expected {
			kernel, series := c.prepare(c.steps.Slice(step, step+1))
			expected[step] = kernel.EvaluateStep(series)
		}
		requireEqualPoints(t, c, expected, c.evaluate())
	}
}

// The test for "near zero" is only a shortcut: skipping it changes no bit.
func TestZeroShortcutIsExact(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 4))
	for range 10000 {
		c := generateCase(random, Rate, Increase)
		kernel, series := c.prepare(c.steps)
		kernel.locateWindows(&series.live)
		expected := make([]float64, c.steps.Count)
		matrix.FillAbsent(expected)
		for step := range kernel.from {
			if kernel.to[step]-kernel.from[step] > 1 {
				expected[kernel.firstStep+step] = kernel.evaluateWithResets(series.live.values, series.getResets(), step)
			}
		}
		requireEqualPoints(t, c, expected, c.evaluate())
	}
}

func computeExactMean(values []float64, divisor int) float64 {
	sum, nonFinite := new(big.Float).SetPrec(4400), 0.0
	for _, value := range values {
		if math.IsNaN(value) || math.IsInf(value, 0) {
			nonFinite += value
		} else {
			sum.Add(sum, big.NewFloat(value))
		}
	}
	if nonFinite != 0 {
		return nonFinite
	}
	result, _ := sum.Quo(sum, big.NewFloat(float64(divisor))).Float64()
	return result
}

func TestSumsAreExact(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	for range 2500 {
		c := generateCase(random, Sum, Average)
		kernel, series := c.prepare(c.steps)
		expected, errors := make([]float64, c.steps.Count), make([]float64, c.steps.Count)
		matrix.FillAbsent(expected)
		kernel.VisitWindows(series, func(step int, values []float64) {
			if expected[step] = computeExactMean(values, 1); c.spec.Function == Average {
				expected[step] = computeExactMean(values, len(values))
			}
			errors[step] = computeExactMean(append([]float64{-expected[step]}, values...), 1)
		})
		requireEqualPoints(t, c, expected, c.evaluate())
		if c.spec.Function == Average {
			continue
		}
		points, residuals := make([]float64, c.steps.Count), Residuals{Low: make([]float64, c.steps.Count)}
		kernel.EvaluateUnrounded(series, points, &residuals, 0)
		for step, point := range points {
			var sum exactsum.Sum
			if !matrix.IsAbsent(point) {
				residuals.AddExact(&sum, point, step)
				sum.Add(-point)
			}
			points[step] = sum.Round()
		}
		requireEqualPoints(t, c, errors, points)
	}
}

// BenchmarkKernel evaluates a 5-minute window at 241 steps over 20 s samples, with
// timestamps that are shared by all series or by none.
func BenchmarkKernel(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	timestamps, counter, gauge := make([]int64, 195), make([]float64, 195), make([]float64, 195)
	for i := range timestamps {
		timestamps[i], counter[i], gauge[i] = int64(i)*20_000+random.Int64N(200), 1e6+float64(100*i+random.IntN(90)), 1+random.Float64()
	}
	for _, name := range []string{"rate", "sum_over_time", "avg_over_time", "max_over_time", "quantile_over_time", "deriv"} {
		for token, sharing := range []string{"own", "shared"} {
			b.Run(fmt.Sprintf("%s/%s", name, sharing), func(b *testing.B) {
				c := testCase{Spec{functionsByName[name], 300_000, 0, 0.9}, matrix.Steps{Start: 300_000, Interval: 15_000, Count: 241}, timestamps, gauge}
				if name == "rate" {
					c.values = counter
				}
				kernel, series := c.prepare(c.steps)
				output := make([]float64, c.steps.Count)
				for b.Loop() {
					series.Reset(c.timestamps, c.values, uint64(token), false)
					kernel.Evaluate(series, output)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(output)), "ns/step")
			})
		}
	}
}

// BenchmarkLongWindows evaluates a week of 60 s samples at steps of 10 minutes.
func BenchmarkLongWindows(b *testing.B) {
	random, c := rand.New(rand.NewPCG(1, 1)), testCase{steps: matrix.Steps{Start: 24 * 3600_000, Interval: 600_000, Count: 1008}}
	for i := range int64(8 * 1440) {
		c.timestamps, c.values = append(c.timestamps, i*60_000+random.Int64N(200)), append(c.values, float64(random.IntN(2)*random.IntN(1e6)))
	}
	for _, name := range []string{"predict_linear", "stddev_over_time", "quantile_over_time", "changes"} {
		for _, minutes := range []int64{10, 60, 1440} {
			b.Run(fmt.Sprintf("%s/%dm", name, minutes), func(b *testing.B) {
				c.spec = Spec{Function: functionsByName[name], Width: minutes * 60_000, Parameter: 0.9}
				kernel, series := c.prepare(c.steps)
				output := make([]float64, c.steps.Count)
				for b.Loop() {
					kernel.Evaluate(series, output)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(output)), "ns/step")
			})
		}
	}
}

// One kernel serves all cases, so that none may depend on what an earlier one has left in its buffers.
func TestOrdinalsOfEverySampleChangeNothing(t *testing.T) {
	random, kernel := rand.New(rand.NewPCG(5, 5)), new(Kernel)
	for range 10000 {
		c := generateCase(random, Rate, Increase, Delta, Average, Count)
		_, series := c.prepare(c.steps)
		series.live.numberSamples(len(series.live.values))
		kernel.Reset(c.spec, c.steps)
		actual := make([]float64, c.steps.Count)
		kernel.Evaluate(series, actual)
		requireEqualPoints(t, c, c.evaluate(), actual)
	}
}
