package solver

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateProblem returns families in which each demand has its own candidate and
// some of the family's shared ones. The budget is a share of the own candidates' bytes.
func generateProblem(seed uint64, familyCount, demandCount, sharedCount int, budgetShare float64) Problem {
	random := rand.New(rand.NewPCG(seed, 0))
	draw := func() float64 { return math.Exp(random.NormFloat64()) }
	var problem Problem
	ownBytes := 0.0
	for range familyCount {
		first, scale := len(problem.Candidates), draw()
		for range sharedCount {
			problem.Candidates = append(problem.Candidates, Candidate{
				Cost: scale * float64(demandCount) * 0.005 * draw(), Bytes: int64(400*float64(demandCount)*draw()) + 1,
			})
		}
		for range demandCount {
			cost, bytes := scale*draw(), 1000*draw()+1
			demand := Demand{RebuildCost: cost, Options: []Option{{len(problem.Candidates), cost * 0.002}}}
			problem.Candidates = append(problem.Candidates, Candidate{Cost: cost * 0.02 * draw(), Bytes: int64(bytes)})
			for shared := range sharedCount {
				if random.IntN(2) == 0 {
					demand.Options = append(demand.Options, Option{first + shared, cost * 0.004 * draw()})
				}
			}
			problem.Demands, ownBytes = append(problem.Demands, demand), ownBytes+bytes
		}
	}
	problem.Budget = int64(budgetShare * ownBytes)
	return problem
}

// computeCost prices a choice without any of the solver's code.
func computeCost(problem Problem, isChosen func(index int) bool) (cost float64, bytes int64) {
	for index, candidate := range problem.Candidates {
		if isChosen(index) {
			cost, bytes = cost+candidate.Cost, bytes+candidate.Bytes
		}
	}
	for _, demand := range problem.Demands {
		cheapest := demand.RebuildCost
		for _, option := range demand.Options {
			if isChosen(option.Candidate) {
				cheapest = min(cheapest, option.Cost)
			}
		}
		cost += cheapest
	}
	return cost, bytes
}

func findOptimum(problem Problem) float64 {
	optimum := math.Inf(1)
	for set := range 1 << len(problem.Candidates) {
		if cost, bytes := computeCost(problem, func(index int) bool { return set>>index&1 == 1 }); bytes <= problem.Budget {
			optimum = min(optimum, cost)
		}
	}
	return optimum
}

func requireConsistent(t *testing.T, problem Problem, solution Solution) {
	t.Helper()
	cost, bytes := computeCost(problem, func(index int) bool { return solution.IsChosen[index] })
	require.InEpsilon(t, cost, solution.Cost, 1e-9)
	require.Equal(t, bytes, solution.Bytes)
	require.LessOrEqual(t, bytes, problem.Budget+problem.Slack)
}

func TestAgainstBruteForce(t *testing.T) {
	const caseCount = 600
	var excesses []float64
	for seed := range uint64(caseCount) {
		problem := generateProblem(seed, 2, 4, 2, []float64{0, 0.1, 0.25, 0.5, 1, 3}[seed%6])
		solution, optimum := Solve(problem), findOptimum(problem)
		requireConsistent(t, problem, solution)
		require.LessOrEqual(t, ComputeLowerBound(problem, solution), optimum*(1+1e-9), "seed %d", seed)
		excesses = append(excesses, solution.Cost/optimum-1)
	}
	slices.Sort(excesses)
	optimalCount, _ := slices.BinarySearch(excesses, 1e-9)
	t.Logf("optimal in %d of %d cases; excess p90 %.3f, p99 %.3f, worst %.3f",
		optimalCount, caseCount, excesses[caseCount*9/10], excesses[caseCount*99/100], excesses[caseCount-1])
	require.Less(t, excesses[caseCount*9/10], 0.05)
}

func TestLargeProblemsAreNearTheLowerBound(t *testing.T) {
	for _, share := range []float64{0.002, 0.01, 0.05, 0.1, 0.2} {
		worst := 0.0
		for seed := range uint64(3) {
			problem := generateProblem(seed, 200, 25, 4, share)
			solution := Solve(problem)
			bound := ComputeLowerBound(problem, solution)
			requireConsistent(t, problem, solution)
			require.GreaterOrEqual(t, solution.Cost, bound)
			worst = max(worst, solution.Cost/bound-1)
		}
		t.Logf("budget %.1f%%: %.2f%% over the bound", 100*share, 100*worst)
		require.Less(t, worst, 0.05)
	}
}

func TestSharedCandidateReplacesMembers(t *testing.T) {
	problem := Problem{Budget: 100, Candidates: []Candidate{{Cost: 3, Bytes: 60}}}
	for range 10 {
		problem.Demands = append(problem.Demands, Demand{RebuildCost: 50, Options: []Option{{0, 0.1}, {len(problem.Candidates), 0.1}}})
		problem.Candidates = append(problem.Candidates, Candidate{Cost: 1, Bytes: 10, IsCurrent: true})
	}
	solution := Solve(problem)
	require.Equal(t, make([]int, 10), solution.Sources)
	require.InDelta(t, 4, solution.Cost, 1e-9)

	problem.Candidates[0].EntryCost = 8
	require.False(t, Solve(problem).IsChosen[0], "the saving of 7 does not repay the warm-up")
}

func TestNoiseChangesFewMembers(t *testing.T) {
	original, random := generateProblem(1, 50, 25, 4, 0.1), rand.New(rand.NewPCG(1, 1))
	original.Margin, original.MinSaving = 0.1, 0.02
	current, memberCount, flipCount := make([]bool, len(original.Candidates)), 0, 0
	for round := range 60 {
		problem := original
		problem.Candidates, problem.Demands = slices.Clone(problem.Candidates), slices.Clone(problem.Demands)
		for index := range problem.Candidates {
			problem.Candidates[index].IsCurrent = current[index]
			problem.Candidates[index].Cost *= 0.9 + 0.2*random.Float64()
		}
		for index := range problem.Demands {
			problem.Demands[index].RebuildCost *= 0.9 + 0.2*random.Float64()
		}
		next := Solve(problem).IsChosen
		for index := range next {
			if round == 0 && next[index] {
				memberCount++
			} else if round > 0 && next[index] != current[index] {
				flipCount++
			}
		}
		current = next
	}
	require.LessOrEqual(t, flipCount, memberCount/100)
}

func BenchmarkSolve50000(b *testing.B) {
	problem := generateProblem(1, 500, 100, 8, 0.1)
	for b.Loop() {
		Solve(problem)
	}
}

func BenchmarkLowerBound50000(b *testing.B) {
	problem := generateProblem(1, 500, 100, 8, 0.1)
	solution := Solve(problem)
	for b.Loop() {
		ComputeLowerBound(problem, solution)
	}
}
