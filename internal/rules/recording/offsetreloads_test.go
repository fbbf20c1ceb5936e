package recording

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/query"
	"panedb/internal/rules/rulestest"
)

// offsetGroup models a group with one rule and a query offset, as Prometheus evaluates it. Its times are in panes after StartTime.
type offsetGroup struct {
	offset, interval int64
	// version is a label of the rule's series, which hasStaticLabel makes one of the rule rather than of its expression.
	version                   int
	hasStaticLabel, isRemoved bool
	// evaluatedThrough never decreases.
	evaluatedThrough int64
	// results holds the series of each evaluated step, by version. The others are stale at that step.
	results map[int64]map[int]float64
}

// evaluateSteps evaluates the steps that are due at a watermark. After its removal, the rule only ends its series.
func (g *offsetGroup) evaluateSteps(watermark int64, evaluate func(step int64) map[int]float64) {
	for g.evaluatedThrough < watermark-g.offset {
		if g.evaluatedThrough++; g.evaluatedThrough%g.interval != 0 {
			continue
		}
		if g.results[g.evaluatedThrough] = nil; !g.isRemoved {
			g.results[g.evaluatedThrough] = evaluate(g.evaluatedThrough)
		}
	}
}

// getResult returns the series of the last step through a time.
func (g *offsetGroup) getResult(time int64) map[int]float64 {
	return g.results[g.findLastStep(time)]
}

func (g *offsetGroup) findLastStep(time int64) int64 {
	for ; time >= 0; time-- {
		if _, isEvaluated := g.results[time]; isEvaluated {
			break
		}
	}
	return time
}

func (g *offsetGroup) formatGroup(name, rule string) string {
	if g.isRemoved {
		rule = ""
	}
	return fmt.Sprintf("\n- {name: %s, interval: %dms, query_offset: %dms, rules: [%s]}", name, g.interval*pane, g.offset*pane, rule)
}

func (g *offsetGroup) editRandomly(random *rand.Rand) {
	g.offset, g.isRemoved = []int64{0, 0, 2, 5}[random.IntN(4)], false
	if random.IntN(2) == 0 {
		g.version, g.hasStaticLabel = random.IntN(3), random.IntN(2) == 0
	}
	if random.IntN(4) == 0 {
		g.interval = []int64{1, 2, 4}[random.IntN(3)]
	}
}

func (g *offsetGroup) requirePoints(node *testNode, name, history string) {
	for version := range 3 {
		var expected []float64
		for step := range g.evaluatedThrough + 1 {
			value, found := g.getResult(step)[version]
			if !found {
				value = -1
			}
			expected = append(expected, value)
		}
		text := fmt.Sprintf(`sum(%s{version="%d"}) or vector(-1)`, name, version)
		result, err := node.Queries.Range(node.T.Context(), query.Request{Query: text, Start: startTime, End: startTime + g.evaluatedThrough*pane, Step: pane})
		require.NoError(node.T, err)
		require.Equal(node.T, expected, result.Matrix.Values, "%s after %s", text, history)
	}
}

// Through changed offsets, labels and intervals, removals and deletions, a name and its reader have
// the model's points when they are new, while they are computed, and once they are stored.
func TestReloadsOfQueryOffsetsFollowAStepwiseEvaluation(t *testing.T) {
	longtest.Skip(t)
	for seed := range scaleSeedCount(24) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			input := &offsetGroup{interval: 1, evaluatedThrough: -1, results: map[int64]map[int]float64{}}
			reader := &offsetGroup{interval: 1, evaluatedThrough: -1, results: map[int64]map[int]float64{}}
			readsOneVersion := seed%3 == 0
			formatRules := func() string {
				rule := fmt.Sprintf(`{record: r, expr: 'label_replace(sum(load), "version", "%d", "", "")'}`, input.version)
				if input.hasStaticLabel {
					rule = fmt.Sprintf(`{record: r, expr: sum(load), labels: {version: "%d"}}`, input.version)
				}
				copied := map[bool]string{false: "r", true: `r{version="0"}`}[readsOneVersion]
				return "groups:" + input.formatGroup("a", rule) + reader.formatGroup("b", "{record: copy, expr: '"+copied+"'}")
			}
			f := rulestest.NewFixture(t, formatRules())
			f.Publish(startTime - pane)
			node := startNode(f)
			// visibleTimes holds input.evaluatedThrough at each watermark, before the reloads at it.
			visibleTimes := map[int64]int64{}
			evaluateInput := func(step int64) map[int]float64 {
				return map[int]float64{input.version: float64(step + 1000)}
			}
			evaluateReader := func(step int64) map[int]float64 {
				result := maps.Clone(input.getResult(min(step, visibleTimes[step+reader.offset])))
				maps.DeleteFunc(result, func(version int, _ float64) bool { return readsOneVersion && version != 0 })
				return result
			}
			var events []string
			requireModel := func() {
				input.requirePoints(node, "r", strings.Join(events, ", "))
				reader.requirePoints(node, "copy", strings.Join(events, ", "))
			}
			for step := range int64(100) {
				f.Write("load", "a", startTime+step*pane, float64(step))
				f.Write("load", "b", startTime+step*pane, 1000)
				node.Advance(startTime + step*pane)
				input.evaluateSteps(step, evaluateInput)
				visibleTimes[step] = input.evaluatedThrough
				reader.evaluateSteps(step, evaluateReader)
				for count := 0; step >= 6 && step < 24 && random.IntN(5) < 2; count++ {
					switch choice := random.IntN(8); {
					case choice == 0:
						node.deleteTimeRange(`load{instance="b"}`, 0, startTime+step*pane)
						events = append(events, fmt.Sprintf("%d: deletion", step))
						requireModel()
						continue
					case choice == 1:
						reader.offset = []int64{0, 1, 3, 6}[random.IntN(4)]
					case choice == 2 && count == 0:
						input.isRemoved = true
					default:
						input.editRandomly(random)
					}
					node.ReloadRules(formatRules())
					events = append(events, fmt.Sprintf("%d: offsets %d/%d interval %d version %d static %t removed %t",
						step, input.offset, reader.offset, input.interval, input.version, input.hasStaticLabel, input.isRemoved))
					input.evaluateSteps(step, evaluateInput)
					reader.evaluateSteps(step, evaluateReader)
					requireModel()
				}
				if slices.Contains([]int64{25, 30, 60, 70, 80, 99}, step) {
					requireModel()
				}
			}
			require.Greater(t, node.getStoredTime("copy"), startTime+25*pane)
		})
	}
}
