package recording

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/query"
	"panedb/internal/rules/rulestest"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// modelRule records name from load or, if input is not empty, as that name plus 1.
type modelRule struct {
	name, input string
	// bound restricts load to greater values. factor multiplies it.
	bound, factor int
}

// modelGroup evaluates its rules as Prometheus does, with one series per name and instance.
type modelGroup struct {
	rules    []modelRule
	interval int64
	// values holds the series that are not stale, by name and instance.
	values map[string]map[string]float64
}

func (g *modelGroup) formatFile() string {
	var lines []string
	for _, member := range g.rules {
		expression := fmt.Sprintf("(load > %d) * %d", member.bound, member.factor)
		if member.input != "" {
			expression = fmt.Sprintf("(%s + 1) or %s", member.input, expression)
		}
		lines = append(lines, fmt.Sprintf("{record: %s, expr: %q}", member.name, expression))
	}
	return fmt.Sprintf("groups: [{name: a, interval: %dms, rules: [%s]}]", g.interval, strings.Join(lines, ", "))
}

func (g *modelGroup) evaluateStep(loads map[string]float64) {
	isWritten := map[string]bool{}
	for _, member := range g.rules {
		result := map[string]float64{}
		for instance, load := range loads {
			if value, found := g.values[member.input][instance]; found {
				result[instance] = value + 1
			} else if load > float64(member.bound) {
				result[instance] = load * float64(member.factor)
			}
		}
		for instance, value := range g.values[member.name] {
			if isWritten[member.name] {
				result[instance] = value
			}
		}
		g.values[member.name], isWritten[member.name] = result, true
	}
}

// editRandomly keeps the names. The rules of shared, which has two, read no name, and none reads it.
func (g *modelGroup) editRandomly(random *rand.Rand) {
	first, second := random.IntN(len(g.rules)), random.IntN(len(g.rules))
	switch edited := &g.rules[first]; random.IntN(4) {
	case 0:
		g.interval = []int64{pane, 2 * pane, 3 * pane, 4 * pane}[random.IntN(4)]
	case 1:
		g.rules[first], g.rules[second] = g.rules[second], g.rules[first]
	case 2:
		edited.bound, edited.factor = random.IntN(8), 1+random.IntN(1000)
	case 3:
		if edited.name != "shared" {
			edited.input = []string{"", "x", "y"}[random.IntN(3)]
		}
	}
}

// Through edits, swaps, changed intervals and restarts, each step has the model's
// value when it is new, while it is computed or rewritten, and once it is stored.
func TestReloadsFollowAStepwiseEvaluation(t *testing.T) {
	longtest.Skip(t)
	for seed := range scaleSeedCount(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			group := modelGroup{interval: pane, values: map[string]map[string]float64{}, rules: []modelRule{
				{"x", "", 3, 1}, {"shared", "", 5, 10}, {"y", "x", 2, 100}, {"shared", "", 2, 1000},
			}}
			f := rulestest.NewFixture(t, group.formatFile())
			f.Publish(startTime - pane)
			node, expected := startNode(f), map[string][]float64{}
			for step := range int64(100) {
				time, loads := startTime+step*pane, map[string]float64{"a": float64(random.IntN(10)), "b": float64(random.IntN(10))}
				for instance, load := range loads {
					f.Write("load", instance, time, load)
				}
				node.Advance(time)
				if time%group.interval == 0 {
					group.evaluateStep(loads)
				}
				if step < 45 && random.IntN(4) == 0 {
					for range 1 + random.IntN(2) {
						group.editRandomly(random)
						node.ReloadRules(group.formatFile())
					}
				} else if random.IntN(20) == 0 {
					node = startNode(f)
				}
				for _, name := range []string{"x", "y", "shared"} {
					value, found := group.values[name]["a"]
					if !found {
						value = -1
					}
					expected[name] = append(expected[name], value)
					if step%11 == 0 {
						result, err := node.Queries.Range(t.Context(), query.Request{Query: "sum(" + name + `{instance="a"}) or vector(-1)`, Start: startTime, End: time, Step: pane})
						require.NoError(t, err)
						require.Equal(t, expected[name], result.Matrix.Values, "%s at step %d", name, step)
					}
				}
			}
			require.Greater(t, node.getStoredTime("x"), startTime+10*pane)
		})
	}
}

func TestRecordingRuleMissesTheSameStepOfLaterAlerts(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: Earlier, expr: load > 5},
  {record: named, expr: 'count(ALERTS{alertname="Later"})'}, {record: all, expr: count(ALERTS)}, {alert: Later, expr: load > 5}]}]`))
	for step, value := range []float64{1, 9, 9, 1, 1} {
		node.Write("load", "a", startTime+int64(step)*pane, value)
		node.Advance(startTime + int64(step)*pane)
	}
	for name, expected := range map[string][]float64{"named": {0, 0, 1, 1, 0}, "all": {0, 1, 2, 1, 0}} {
		result, err := node.Queries.Range(t.Context(), query.Request{Query: "sum(" + name + ") or vector(0)", Start: startTime, End: startTime + 4*pane, Step: pane})
		require.NoError(t, err)
		require.Equal(t, expected, result.Matrix.Values, name)
	}
}

type otherMember struct{ *rulestest.Fixture }

func (otherMember) LocalNode() topology.NodeID { return 2 }

func TestOnlyItsSourceRemovesTheLastAlertmanager(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: []`))
	node.Member.Cluster, node.LoaderConfig.AlertmanagerURLs = otherMember{node.Fixture}, nil
	node.ReplaceLoader()
	node.ReloadRules(`groups: [{name: a, rules: [{alert: New, expr: up}]}]`)
	require.Equal(t, []string{node.AlertmanagerURL}, node.GetRuleSet().AlertmanagerURLs)
	node.Member.Cluster = node.Fixture
	require.NoError(t, node.Reload(t.Context()))
	require.Empty(t, node.GetRuleSet().AlertmanagerURLs)
}

// reloadingSummaries calls reload during the first read.
type reloadingSummaries struct {
	query.Summaries
	reload func()
}

func (s reloadingSummaries) Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result {
	s.reload()
	return s.Summaries.Read(ctx, epoch, reads, options)
}

func TestEachEpochHasOneRuleSet(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: []`))
	node.WriteSteps(0, 4)
	counts := map[uint64]int{}
	requireOneAnswer := func(engine *query.Engine) {
		result, err := engine.Instant(t.Context(), query.Request{Query: `count({__name__=~"load|first|second"})`})
		require.NoError(t, err)
		number, count := result.Coverage.Number, int(result.Matrix.Values[0])
		require.Equal(t, cmp.Or(counts[number], count), count, "epoch %d", number)
		counts[number] = count
	}
	// This query runs between the reload's own epoch and its commit.
	node.Member.Cluster = rulestest.ObservedMember{Fixture: node.Fixture, Observe: func() { requireOneAnswer(node.Queries) }}
	node.ReloadRules(`groups: [{name: a, rules: [{record: first, expr: load}]}]`)
	requireOneAnswer(node.Queries)

	config := node.NewConfig(0)
	config.Views, config.Summaries = node.GetViews(), reloadingSummaries{node.GetCatalog(), sync.OnceFunc(func() {
		node.ReloadRules(`groups: [{name: a, rules: [{record: first, expr: load}, {record: second, expr: load}]}]`)
	})}
	requireOneAnswer(query.NewEngine(config))
	require.Equal(t, 3, counts[node.Epoch().Number])
}

func TestLoadTimeIgnoresTheClockOfTheNode(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, `groups: []`))
	node.GetClusterTime = func() time.Time { return time.UnixMilli(startTime) }
	node.AdvanceClock(time.Hour)
	node.ReloadRules(rulestest.FormatAlertRule("", ""))
	require.Equal(t, startTime, node.GetRuleSet().CurrentRules[0].LoadedAt)
}
