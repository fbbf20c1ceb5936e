package operator_test

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/topology"
)

func runSeeds(t *testing.T, count uint64, test func(t *testing.T, random *rand.Rand)) {
	for seed := range count {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			test(t, rand.New(rand.NewPCG(seed, 1)))
		})
	}
}

// The rows of any local expression equal Prometheus's in every bit, and so does
// the decision to fail.
func TestRowsEqualPrometheus(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("Prometheus fuses multiply-adds on this architecture, and panedb keeps the bits of amd64")
	}
	runSeeds(t, 4, func(t *testing.T, random *rand.Rand) {
		f := newFixture(t, pick(random, 1, 3), operator.Config{})
		writes := f.Replay(querytest.GenerateHistory(random, 5, 20*minute), start+12*minute)
		f.Checkpoint()
		f.Replay(writes, start+20*minute)
		g := generator{Generator: querytest.Generator{Random: random}}
		summaries := make([]compiler.Summary, 400)
		for i := range summaries {
			summaries[i] = compiler.Summary{Local: g.generateLocal(random.IntN(4)), Merge: cell.Rows}
		}
		steps := matrix.Steps{Start: start + pick[int64](random, 0, 777), Interval: pick(random, 2*pane, 29_001), Count: 38}
		var nonEmptyCount, errorCount int
		for i, result := range f.evaluateAt(newRequests(summaries, operator.Request{Steps: steps}), f.Epoch()) {
			if errors.Is(result.Err, operator.ErrNeedsGather) {
				continue
			}
			require.NotErrorIs(t, result.Err, operator.ErrNotLocal)
			expected := f.Reference.Evaluate(t.Context(), query.Request{Query: summaries[i].Local, Start: steps.Start, End: steps.End(), Step: steps.Interval})
			actual, err := finalizeResult(result)
			require.NoError(t, querytest.CompareAnswer(expected, actual, err, 0), summaries[i].Local)
			if err != nil {
				errorCount++
			} else if actual.Matrix.RowCount() > 0 {
				nonEmptyCount++
			}
		}
		require.Greater(t, nonEmptyCount, 120)
		require.Greater(t, errorCount, 5)
	})
}

func (f *fixture) requirePrometheusRows(request operator.Request) {
	steps := request.Steps
	expected := f.Reference.Evaluate(f.t.Context(), query.Request{Query: request.Summary.Local, Start: steps.Start, End: steps.End(), Step: steps.Interval})
	actual, err := finalizeResult(f.evaluate(request))
	require.NoError(f.t, querytest.CompareAnswer(expected, actual, err, 0), request.Summary.Local)
}

func generateSummaries(random *rand.Rand, count int) []compiler.Summary {
	g := generator{querytest.Generator{Random: random}, true}
	summaries := make([]compiler.Summary, count)
	for i := range summaries {
		summaries[i] = g.generateSummary()
	}
	return summaries
}

func requireEqualResults(t *testing.T, summary compiler.Summary, expected, actual operator.Result) {
	t.Helper()
	if !errors.Is(expected.Err, operator.ErrNeedsGather) && !errors.Is(actual.Err, operator.ErrNeedsGather) {
		require.Equal(t, formatResult(expected), formatResult(actual), summary.String())
	}
}

// Cached, shared evaluation over many partitions gives the bytes of one summary
// evaluated alone over one partition, while series begin and end.
func TestRecurringCallsEqualSingleRebuilds(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, random *rand.Rand) {
		spread, single := newFixture(t, 2, operator.Config{}), newFixture(t, 1, operator.Config{Workers: 1})
		writes, summaries := querytest.GenerateHistory(random, 120, 9*minute), generateSummaries(random, 40)
		for now := start + pane; now < start+9*minute; now += pick(random, 3*pane, 5*pane) {
			single.Replay(writes, now)
			writes = spread.Replay(writes, now)
			if random.IntN(4) == 0 {
				spread.Checkpoint()
			}
			// Each call has another subset, so shapes are added to cached shards.
			subset := slices.DeleteFunc(slices.Clone(summaries), func(compiler.Summary) bool { return random.IntN(4) == 0 })
			steps := spread.listLastPanes(pick(random, 1, 1, 3))
			for i, result := range spread.evaluateAt(newRequests(subset, operator.Request{Steps: steps, Recurring: true}), spread.Epoch()) {
				requireEqualResults(t, subset[i], single.evaluate(operator.Request{Summary: subset[i], Steps: steps}), result)
			}
		}
	})
}

// A step has the same cells whichever other steps are requested with it.
func TestStepsAreIndependent(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, random *rand.Rand) {
		f := newFixture(t, 2, operator.Config{})
		f.Replay(querytest.GenerateHistory(random, 6, 15*minute), start+15*minute)
		summaries, steps := generateSummaries(random, 150), f.listLastPanes(50)
		parts := make([]operator.Result, len(summaries))
		for from := 0; from < steps.Count; {
			to := min(from+pick(random, 1, 1, 2, 9, 17), steps.Count)
			for i, result := range f.evaluateAt(newRequests(summaries, operator.Request{Steps: steps.Slice(from, to)}), f.Epoch()) {
				parts[i] = operator.Result{Table: cell.MergeTables(parts[i].Table, result.Table), Err: errors.Join(parts[i].Err, result.Err)}
			}
			from = to
		}
		for i, whole := range f.evaluateAt(newRequests(summaries, operator.Request{Steps: steps}), f.Epoch()) {
			requireEqualResults(t, summaries[i], whole, parts[i])
		}
	})
}

func finalizePoints(t *testing.T, table *cell.Table) map[string]uint64 {
	return finalizePointsThrough(t, table, math.MaxInt64)
}

// finalizePointsThrough returns the bits of the points up to maxTime. All NaNs are equal.
func finalizePointsThrough(t *testing.T, table *cell.Table, maxTime int64) map[string]uint64 {
	points, err := table.Finalize(cell.Output{})
	require.NoError(t, err)
	result := map[string]uint64{}
	for i, point := range points.Values {
		if !matrix.IsAbsent(point) && points.Steps.Time(i%points.Steps.Count) <= maxTime {
			if math.IsNaN(point) {
				point = math.NaN()
			}
			result[fmt.Sprint(points.Labels[i/points.Steps.Count], points.Steps.Time(i%points.Steps.Count))] = math.Float64bits(point)
		}
	}
	return result
}

// requireCorrection checks that before - Removed + Added = after.
func requireCorrection(t *testing.T, summary compiler.Summary, before, after *cell.Table, result operator.Result) {
	var correction cell.Correction
	for _, part := range result.Corrections {
		correction = cell.Correction{Removed: cell.MergeTables(correction.Removed, part.Removed), Added: cell.MergeTables(correction.Added, part.Added)}
	}
	if summary.Merge != cell.Rows || correction.Added == nil {
		left, right := cell.MergeTables(before, correction.Added), cell.MergeTables(after, correction.Removed)
		requireEqualResults(t, summary, operator.Result{Table: right}, operator.Result{Table: left})
		return
	}
	points := finalizePoints(t, before)
	for key, bits := range finalizePoints(t, correction.Removed) {
		require.Equal(t, points[key], bits, summary.String())
		delete(points, key)
	}
	for key, bits := range finalizePoints(t, correction.Added) {
		require.NotContains(t, points, key, summary.String())
		points[key] = bits
	}
	require.Equal(t, finalizePoints(t, after), points, summary.String())
}

func TestCorrectionsEqualTheDifferenceOfRebuilds(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, random *rand.Rand) {
		f := newFixture(t, pick(random, 1, 3), operator.Config{})
		writes := f.Replay(querytest.GenerateHistory(random, pick(random, 4, 4, 45), 14*minute), start+9*minute)
		summaries := slices.DeleteFunc(generateSummaries(random, 200), func(summary compiler.Summary) bool { return summary.Merge == cell.TopK })
		correctedCount := 0
		for now := start + 10*minute; now < start+20*minute; now += pick(random, 2*minute, 5*minute) {
			previous, held, corrections := f.Epoch(), make([]operator.Request, len(summaries)), make([]operator.Request, len(summaries))
			for i, summary := range summaries {
				steps := f.listLastPanes(pick(random, 1, 7, 30))
				held[i], corrections[i] = operator.Request{Summary: summary, Steps: steps}, operator.Request{Summary: summary, CorrectionSteps: steps}
			}
			// Calls between the epochs in between leave their lists of late changes in the cache.
			for _, delay := range pick(random, nil, []int64{minute, pane}) {
				from := f.Epoch()
				writes = f.Replay(writes, now-delay)
				f.evaluateAt(corrections[:1], f.Epoch(), from)
			}
			writes = f.Replay(writes, now)
			before, after := f.evaluateAt(held, previous), f.evaluateAt(held, f.Epoch())
			for i, correction := range f.evaluateAt(corrections, f.Epoch(), previous) {
				if before[i].Err != nil || errors.Is(correction.Err, operator.ErrNeedsGather) {
					continue
				}
				require.Equal(t, after[i].Err != nil, correction.Err != nil, "%s: %v", summaries[i], correction.Err)
				if correction.Corrections != (cell.Corrections{}) {
					correctedCount++
				}
				if correction.Err == nil {
					requireCorrection(t, summaries[i], before[i].Table, after[i].Table, correction)
				}
			}
		}
		require.Greater(t, correctedCount, 20)
	})
}

func TestGroupsRestrictTheResult(t *testing.T) {
	runSeeds(t, 1, func(t *testing.T, random *rand.Rand) {
		f := newFixture(t, 2, operator.Config{})
		f.Replay(querytest.GenerateHistory(random, 6, 8*minute), start+8*minute)
		for _, summary := range generateSummaries(random, 200) {
			request := operator.Request{Summary: summary, Steps: f.listLastPanes(5), Partitions: []topology.PartitionID{1}}
			all := f.evaluate(request)
			if all.Err != nil || all.Table.GroupCount() < 2 || summary.Merge == cell.TopK || summary.Merge == cell.Sketch {
				continue
			}
			expected, err := all.Table.Finalize(cell.Output{})
			require.NoError(t, err)
			if expected.RowCount() > 1 {
				expected = expected.SelectRows([]int{0, expected.RowCount() - 1})
				request.Groups = expected.Labels
				actual, err := finalizeResult(f.evaluate(request))
				require.Equal(t, querytest.FormatData(&query.Result{Type: "matrix", Matrix: expected}, nil), querytest.FormatData(actual, err), summary.String())
			}
		}
	})
}
