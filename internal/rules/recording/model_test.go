package recording

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"

	"panedb/internal/compiler"
	"panedb/internal/longtest"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
	"panedb/internal/topology"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"
)

// modelSample is a written sample or, with sequence 0, a recorded point.
type modelSample struct {
	labels   labels.Labels
	time     int64
	value    float64
	sequence int
}

// modelDeletion follows step, and removes the selected samples with a lower sequence.
type modelDeletion struct {
	step, minTime, maxTime int64
	matcherSets            [][]*labels.Matcher
	sequence               int
	// boundaries is set if the deletion has not waited. A point after them exists only because of a later write.
	boundaries map[string]int64
}

// historyModel is a Prometheus that has received every late sample in time, and has applied each deletion at once.
type historyModel struct {
	samples   []modelSample
	deletions []modelDeletion
	// expressions holds that of the name r at each step.
	expressions []string
	// results holds those of each name by step. The steps through importBoundaries were stored before the last import.
	results          map[string][]*promql.Result
	importBoundaries map[string]int64
}

var modelNames, modelExpressions = []string{"early", "r", "total", "running"}, []string{
	"sum(load)", "load", "topk(1, load)", "sum(load) < 12", `absent(load{instance="b"})`, `load{instance="a"} unless on () load > 7`,
	"load > 4", "max_over_time(load[20m])", "count_over_time(load[1m] offset 30s)", `max by (instance) (load{instance="a"} * on () (load > 6))`,
}

func listModelExpressions(expression string) []string {
	return []string{"(sum(count_over_time(r[1m])) or vector(0)) + 100 * count(r)", expression, "floor(max(r))", "(running + 1) % 7 and on (instance) r or group by (instance) (r)"}
}

func formatModelRules(expression string) string {
	text := "groups:\n- name: a\n  rules:\n"
	for i, member := range listModelExpressions(expression) {
		text += fmt.Sprintf("  - {record: %s, expr: '%s'}\n", modelNames[i], member)
	}
	return text
}

// evaluateSteps returns the samples and the points after lastStep, evaluating one rule at one step at a time.
func (m *historyModel) evaluateSteps(t testing.TB, lastStep int64) *querytest.Reference {
	samples, previous := slices.Clone(m.samples), map[string]map[string]labels.Labels{}
	results := map[string][]*promql.Result{}
	newReference := func(isVisible func(modelSample) bool) *querytest.Reference {
		reference := querytest.NewReference()
		for _, sample := range samples {
			if isVisible(sample) {
				reference.Add(sample.labels, sample.time, sample.value, nil)
			}
		}
		reference.Publish(startTime + lastStep*pane)
		return reference
	}
	for step := int64(0); step <= lastStep; step++ {
		time := startTime + step*pane
		for i, expression := range listModelExpressions(m.expressions[step]) {
			name, current := modelNames[i], map[string]labels.Labels{}
			result := newReference(func(sample modelSample) bool {
				isInput := name == "r" && sample.sequence > 0 || name != "r" && sample.sequence == 0 && sample.time > time-topology.LookbackDelta
				return isInput && sample.time <= time
			}).Evaluate(t.Context(), query.Request{Query: expression, Time: &time})
			if time <= m.importBoundaries[name] {
				result = m.results[name][step]
			}
			// The series of a replaced rule end even if its successor fails.
			if results[name] = append(results[name], result); result.Err != nil && m.expressions[step] == m.expressions[max(step-1, 0)] {
				continue
			}
			points, _ := result.Value.(promql.Vector)
			for _, point := range points {
				set := labels.NewBuilder(point.Metric).Set("__name__", name).Labels()
				current[set.String()], samples = set, append(samples, modelSample{labels: set, time: time, value: point.F})
			}
			for key, set := range previous[name] {
				if _, continues := current[key]; !continues {
					samples = append(samples, modelSample{labels: set, time: time, value: matrix.Absent})
				}
			}
			previous[name] = current
		}
		for _, d := range m.deletions {
			samples = slices.DeleteFunc(samples, func(sample modelSample) bool {
				if boundary, found := d.boundaries[sample.labels.Get("__name__")]; found && sample.time > boundary {
					return false
				}
				return d.step == step && sample.sequence < d.sequence && sample.time >= d.minTime && sample.time <= d.maxTime && ruleset.MatchesAny(d.matcherSets, sample.labels.Get)
			})
		}
	}
	m.results = results
	return newReference(func(modelSample) bool { return true })
}

// modeledCluster applies each event to a cluster and to its model.
type modeledCluster struct {
	*testNode
	model historyModel
}

func (c *modeledCluster) getBoundaries() map[string]int64 {
	boundaries := map[string]int64{}
	for _, name := range modelNames {
		boundaries[name] = c.getStoredTime(name)
	}
	return boundaries
}

func (c *modeledCluster) saveSample(sample modelSample, isImported bool) {
	flags := store.Flags(0)
	if sample.sequence = len(c.model.samples) + 1; isImported {
		c.model.evaluateSteps(c.T, int64(len(c.model.expressions)-1))
		flags, c.model.importBoundaries = store.BypassLateness|store.Imported, c.getBoundaries()
	}
	require.Equal(c.T, store.Saved, c.AppendWithFlags(sample.labels, sample.time, sample.value, flags))
	c.model.samples = append(c.model.samples, sample)
}

func (c *modeledCluster) deleteSamples(selector string, deletion modelDeletion) {
	if c.deleteTimeRange(selector, deletion.minTime, deletion.maxTime) {
		deletion.boundaries = c.getBoundaries()
		if end := min(deletion.maxTime, c.Epoch().Watermark); end >= deletion.minTime {
			require.Empty(c.T, c.QueryAt(fmt.Sprintf("last_over_time(%s[%dms])", selector, min(end-deletion.minTime+1, 7200_000)), end))
		}
	}
	deletion.sequence = len(c.model.samples) + 1
	deletion.matcherSets, _ = compiler.Parser().ParseMetricSelectors([]string{selector})
	c.model.deletions = append(c.model.deletions, deletion)
}

var modelQueries = []string{`{__name__=~"load|early|r|total|running"}`, `r{instance="a"}`, "count(r)", "count_over_time(r[2m])"}

// Random writes, late samples, reloads, deletions, imports, restarts and restores give the points of the model whenever no deletion
// is pending. A restored cluster gets the same later events as its source, and also equals it while one is.
func TestRecordedPointsFollowAStepwiseEvaluation(t *testing.T) {
	longtest.Skip(t)
	seedCount, err := strconv.ParseUint(cmp.Or(os.Getenv("PANEDB_TEST_SEEDS"), "10"), 10, 64)
	require.NoError(t, err)
	seeds := map[uint64]bool{236: true, 344: true, 515: true} // Each has found a missing stale marker.
	for seed := range scaleSeedCount(seedCount) {
		seeds[seed] = true
	}
	for seed := range seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runRandomHistory(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func runRandomHistory(t *testing.T, random *rand.Rand) {
	const lastEventStep, lastStep = 130, 200
	pick := func(texts ...string) string { return texts[random.IntN(len(texts))] }
	expression, restoreStep := pick(modelExpressions...), 5+random.Int64N(lastEventStep)
	clusters := []*modeledCluster{{testNode: startNode(rulestest.NewFixture(t, formatModelRules(expression)))}}
	require.NoError(t, clusters[0].SkipHistory(t.Context(), startTime-pane, 0))
	// A source and its copy store their steps at different times, so an import can reach different steps in them.
	isCopyExact := true
	for step := int64(0); step <= lastStep; step++ {
		time := startTime + step*pane
		// The offset gives each sample its own timestamp, and no two hosts have equal values.
		saveSample := func(host int, time int64, isImported bool) {
			sample := modelSample{labels: labels.FromStrings("__name__", "load", "instance", "abcd"[host:host+1]), time: time, value: float64(random.IntN(10)) + float64(host)/4}
			if random.IntN(15) == 0 {
				sample.value = matrix.Absent
			}
			for _, c := range clusters {
				c.saveSample(sample, isImported)
			}
		}
		for host := range 3 {
			if random.IntN(4) > host {
				saveSample(host, time, false)
			}
		}
		if random.IntN(3) == 0 {
			saveSample(random.IntN(4), time-random.Int64N(39)*pane-step-1, false)
		}
		for _, c := range clusters {
			c.Advance(time)
			c.model.expressions = append(c.model.expressions, expression)
		}
		switch choice := random.IntN(40); {
		case step > lastEventStep:
		case choice == 0:
			expression = pick(modelExpressions...)
			t.Log(step, "reload", expression)
			for _, c := range clusters {
				c.ReloadRules(formatModelRules(expression))
			}
		case choice == 1:
			selector, deletion := pick(`load{instance="b"}`, `{instance="a"}`, "load", "r", `running{instance="b"}`, `{instance="d"}`), modelDeletion{step: step, minTime: step, maxTime: math.MaxInt64}
			if random.IntN(3) == 0 {
				deletion.minTime = time - random.Int64N(90)*pane - step
				deletion.maxTime = deletion.minTime + random.Int64N(60)*pane
			}
			t.Log(step, "deletion", selector, max(deletion.minTime-startTime, 0)/pane, min(deletion.maxTime-startTime, step*pane)/pane)
			for _, c := range clusters {
				c.deleteSamples(selector, deletion)
			}
		case choice == 2:
			t.Log(step, "import", clusters[0].getBoundaries())
			saveSample(random.IntN(4), time-(41+random.Int64N(30))*pane-step-1000, true)
			isCopyExact = len(clusters) == 1
		case choice == 3:
			last := clusters[len(clusters)-1]
			last.testNode = startNode(last.Fixture)
		}
		if step == restoreStep {
			source := clusters[0]
			expression = pick(expression, pick(modelExpressions...))
			t.Log(step, "restore", expression)
			model := historyModel{slices.Clone(source.model.samples), slices.Clone(source.model.deletions), slices.Clone(source.model.expressions), source.model.results, source.model.importBoundaries}
			clusters = append(clusters, &modeledCluster{source.restoreBackup(formatModelRules(expression), time), model})
			source.ReloadRules(formatModelRules(expression))
		}
		if step%25 == 0 || step == restoreStep {
			compareWithModels(t, clusters, step, isCopyExact && step < restoreStep+10)
		}
	}
	for _, c := range clusters {
		require.Empty(t, c.deletions.getValue().Pending)
		require.Greater(t, c.getStoredTime("running"), startTime+lastEventStep*pane)
	}
}

func compareWithModels(t *testing.T, clusters []*modeledCluster, step int64, comparesCopies bool) {
	isComparable := func(other *modeledCluster) bool {
		return comparesCopies && slices.EqualFunc(clusters[0].deletions.getValue().Pending, other.deletions.getValue().Pending, func(a, b Deletion) bool { return a.getKey() == b.getKey() })
	}
	for index, c := range clusters {
		c.Publish(c.Epoch().Watermark)
		var reference *querytest.Reference
		if len(c.deletions.getValue().Pending) == 0 {
			reference = c.model.evaluateSteps(t, step)
		}
		for _, text := range modelQueries {
			if reference != nil {
				request := query.Request{Query: text, Start: startTime, End: startTime + step*pane, Step: pane}
				actual, err := c.Queries.Range(t.Context(), request)
				require.NoError(t, querytest.CompareAnswer(reference.Evaluate(t.Context(), request), actual, err, 0), "%s in cluster %d at step %d", text, index, step)
			} else if isComparable(c) {
				require.Equal(t, clusters[0].QueryRange(text), c.QueryRange(text), "%s at step %d", text, step)
			}
		}
	}
}
