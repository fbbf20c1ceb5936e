package recording

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/query/querytest"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
)

var equivalenceExpressions = []string{
	`load`, `load > 4`, `sum(load)`, `load * on (instance) info`, `label_replace(info, "version", "any", "", "")`, `load or info`,
	`max_over_time(load[2m])`, `sum(latency) - sum(latency offset 1m)`, `absent(load{instance="0"} > 4)`, `(second + 1) or load`,
}

// writeRandomStep writes inputs that sometimes end, or make a rule fail, and sometimes a client's sample under a recorded name.
func writeRandomStep(f *rulestest.Fixture, random *rand.Rand, time int64) {
	drawValue := func(staleOdds int) float64 {
		if random.IntN(staleOdds) == 0 {
			return matrix.Absent
		}
		return float64(random.IntN(10))
	}
	for host := range 3 {
		f.Write("load", strconv.Itoa(host), time, drawValue(4))
		f.Write("info", strconv.Itoa(host), time, 1)
	}
	if random.IntN(6) == 0 {
		f.Cluster.Append(labels.FromStrings("__name__", "info", "instance", "1", "version", "old"), time, drawValue(2))
	}
	count := float64(random.IntN(10))
	f.AppendHistogram(labels.FromStrings("__name__", "latency", "instance", "0"), time, &histogram.FloatHistogram{Count: count, ZeroCount: count, CounterResetHint: histogram.GaugeType})
	if random.IntN(40) == 0 {
		f.Write("first", strconv.Itoa(random.IntN(4)), time+int64(random.IntN(2)), drawValue(2))
	}
}

// Through failures, histograms, clients' samples, imports, reloads, deletions and restarts,
// a rewritten answer equals the computed one, and storing the points changes neither.
func TestComputedRewrittenAndStoredAnswersAreEqual(t *testing.T) {
	longtest.Skip(t)
	const lastStep = 59
	texts := []string{`first`, `second`, `sum(second)`, `first{instance="1"}`, `second{instance="0"}`, `count_over_time(second[3m])`, `count(count_over_time(first[5m]))`, `count({__name__=~"first|load"})`}
	for seed := range scaleSeedCount(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			drawRules := func() string {
				return fmt.Sprintf(`groups: [{name: a, interval: %ds, limit: %d, rules: [{record: first, expr: %q}, {record: second, expr: %q}]}]`, []int{15, 20, 60}[random.IntN(3)], 2*(random.IntN(4)/3),
					equivalenceExpressions[random.IntN(len(equivalenceExpressions))], []string{`first`, `count(first)`, `count_over_time(first[1m])`, `first and load > 2`}[random.IntN(4)])
			}
			events := []string{drawRules()}
			f := rulestest.NewFixture(t, events[0])
			f.Publish(startTime - pane)
			node := startNode(f)
			readAnswers := func(step int64) (answers []string) {
				config := f.NewConfig(0)
				config.Summaries, config.Views = node.GetCatalog(), unrewrittenViews{node.GetViews()}
				for _, text := range texts {
					request := query.Request{Query: text, Start: startTime, End: startTime + min(step, lastStep)*pane, Step: pane}
					computed := querytest.FormatData(querytest.Run(t.Context(), query.NewEngine(config), request))
					require.Equal(t, computed, querytest.FormatData(querytest.Run(t.Context(), node.Queries, request)), "%s at step %d after %s", text, step, events)
					answers = append(answers, computed)
				}
				return answers
			}
			var expected []string
			for step := range int64(130) {
				if step <= lastStep {
					writeRandomStep(f, random, startTime+step*pane)
				}
				node.Advance(startTime + step*pane)
				switch random.IntN(25) {
				case 0:
					node = startNode(f)
				case 1:
					content := drawRules()
					node.ReloadRules(content)
					events = append(events, fmt.Sprintf("step %d: %s", step, content))
				}
				if step == lastStep {
					if random.IntN(2) == 0 {
						selector := []string{`load`, `load{instance="1"}`, `info{version="old"}`}[random.IntN(3)]
						node.commitDeletion(selector)
						events = append(events, "deletion of "+selector)
					}
					expected = readAnswers(step)
				}
				if step%12 == 0 {
					answers := readAnswers(step)
					for i := range expected {
						require.Equal(t, expected[i], answers[i], "%s at step %d after %s", texts[i], step, events)
					}
				}
			}
			imported := labels.FromStrings("__name__", "first", "instance", "imported")
			f.AppendWithFlags(imported, startTime+random.Int64N(lastStep*pane), math.Pi, store.BypassLateness|store.Imported)
			f.Publish(f.Epoch().Watermark)
			require.NotEqual(t, expected[0], readAnswers(lastStep)[0])
		})
	}
}
