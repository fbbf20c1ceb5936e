package alerting

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

func (n *testNode) countAlertsByName() map[string]int {
	counts := map[string]int{}
	for _, listed := range n.listAlerts() {
		counts[listed.Labels.Get("alertname")]++
	}
	return counts
}

func (n *testNode) recordQueries() *stepCountingEngine {
	engine := &stepCountingEngine{Engine: n.Engine}
	n.Engine = engine
	return engine
}

func TestRulesThatDifferInTheirThresholdShareOneQuery(t *testing.T) {
	expressions := []string{
		"load > 3", "load >= 1 # loosest", "(load) > 1", "load > 2 * 2", "load < 2", "load <= 2", "load == 3", "load > NaN", "load > bool 3",
		"sum(load) > 30", "sum(load) > 0", "vector(2) > 1", "vector(2) > 3",
	}
	f, random := rulestest.NewFixture(t, rulestest.FormatAlertRules(expressions...)), rand.New(rand.NewPCG(1, 1))
	node := startNode(f)
	engine := node.recordQueries()
	for step := range int64(10) {
		for host := range 12 {
			f.Write("load", strconv.Itoa(host), startTime+step*pane, float64((host+random.IntN(2))%6))
		}
		engine.queries = nil
		node.Advance(startTime + step*pane)
		require.Subset(t, []string{"load >= 1", "load <= 2", "load == 3", "load > NaN", "load > bool 3", "sum(load) > 0", "vector(2) > 1"}, engine.queries)
		counts := node.countAlertsByName()
		for i, expression := range expressions {
			require.Equal(t, len(node.QueryInstant(expression)), counts[fmt.Sprint("R", i)], "%s at step %d", expression, step)
		}
	}
}

func TestAlertBudgetRefusesOnlyTheLargeRules(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 0", "load > 96", "load < 1000", "load < 6"))
	f.MemoryLimit = 40 * memoryPerAlert
	node := startNode(f)
	engine := node.recordQueries()
	writeLoads := func(step int64, getLoad func(host int) float64) {
		for host := 1; host <= 100; host++ {
			f.Write("load", strconv.Itoa(host), startTime+step*pane, getLoad(host))
		}
		node.Advance(startTime + step*pane)
	}
	writeLoads(0, func(host int) float64 { return float64(host) })
	require.Equal(t, map[string]int{"R1": 4, "R3": 5}, node.countAlertsByName())
	require.ElementsMatch(t, []string{"load > 96", "load < 6"}, engine.queries, "a result over the budget is counted, not gathered")
	require.Contains(t, node.describeIncompleteness(node.GetClock().Add(maxFailureDuration)), "2 rules are failing")
	require.Contains(t, node.describeIncompleteness(node.GetClock().Add(maxFailureDuration)), "the rule has 100 alerts, and its node has memory for 40")

	writeLoads(1, func(host int) float64 { return float64(host - 80) })
	require.Equal(t, map[string]int{"R0": 20, "R3": 5}, node.countAlertsByName(), "R0 now fits, and R3 keeps its last state")
}

func TestAdmission(t *testing.T) {
	now := time.Now().UnixMilli()
	old := now - 2*ruleset.HistoryAge.Milliseconds()
	for _, test := range []struct {
		name                       string
		ownCount, otherCount, next int
		stepTime                   int64
		isAdmitted                 bool
	}{
		{"within the budget", 0, 10_000, 90_000, now, true},
		{"over the budget", 0, 10_001, 90_000, now, false},
		{"its share of a full node", 0, 100_000, 1000, now, true},
		{"over its share of a full node", 0, 100_000, 1001, now, false},
		{"shrinking on a full node", 2000, 100_000, 1999, now, true},
		{"history", 0, 0, maxHistoryAlerts, old, true},
		{"too many in history", 0, 0, maxHistoryAlerts + 1, old, false},
		{"catch-up of a large rule", 6000, 0, 12_000, old, true},
	} {
		state := newAlertRule(&ruleset.Rule{Definition: ruleset.Definition{LoadedAt: now}})
		state.sizes.alertCount = test.ownCount
		admitted := &admission{alerts: &quota{budget: 100_000, share: 1000, sizes: map[*alertRule]int{}}}
		admitted.alerts.growTo(state, test.ownCount)
		for part := range 100 {
			admitted.alerts.growTo(&alertRule{}, (test.otherCount+part)/100)
		}
		require.Equal(t, test.isAdmitted, admitted.reserveAlerts(state, test.next, test.stepTime) == nil, test.name)
	}
}

func TestSplitFollowsTheMeasuredAlerts(t *testing.T) {
	now := time.Now()
	for _, test := range []struct {
		partCount            int
		age                  time.Duration
		alertCount, expected int
		isRenewed            bool
	}{
		{1, 2 * ruleset.SplitLifetime, 100, 1, false},
		{1, 0, 101, 2, true},
		{2, 0, 350, 8, true},
		{1, 0, 1e6, ruleset.MaxPartCount, true},
		{4, ruleset.SplitLifetime / 2, 26, 4, true},
		{4, ruleset.SplitLifetime / 2, 25, 4, false},
		{4, 2 * ruleset.SplitLifetime, 25, 2, true},
	} {
		current := ruleset.Split{PartCount: test.partCount, RenewedAt: now.Add(-test.age - time.Second)}
		next := current.GetNext(test.alertCount, 100, 40, now)
		require.Equal(t, test.expected, next.PartCount, test)
		require.Equal(t, test.isRenewed, next.RenewedAt.Equal(now), test)
	}
	require.Equal(t, 1, ruleset.Split{PartCount: 1}.GetNext(1e6, 100, 1, now).PartCount, "one node has nowhere to move rules to")
}

func TestOverloadedShardIsSplitAndKeepsItsTimers(t *testing.T) {
	var expressions []string
	for window := range 16 {
		expressions = append(expressions, fmt.Sprintf("max_over_time(load[%dm]) > 1", 1+window))
	}
	f, cluster := rulestest.NewFixture(t, rulestest.FormatAlertRules(expressions...)), topology.NewStaticMap([]string{"a", "b", "c", "d"}, 1, 1)
	f.MemoryLimit = 50 * memoryPerAlert
	var nodes []*testNode
	for id := range cluster.Nodes {
		nodes = append(nodes, startNode(f))
		nodes[len(nodes)-1].Member.Cluster = rulestest.MemberView{Fixture: f, ID: id, ClusterMap: cluster}
	}
	advanceAll := func(step int64) (alertCounts []int) {
		for _, node := range nodes {
			node.Advance(startTime + step*pane)
			for _, listed := range node.listAlerts() {
				require.Equal(t, startTime, listed.ActiveAt.UnixMilli())
			}
			alertCounts = append(alertCounts, len(node.listAlerts()))
		}
		for _, node := range nodes {
			node.updateSplits(t.Context(), time.UnixMilli(startTime+step*pane))
		}
		return slices.Sorted(slices.Values(alertCounts))
	}
	for host := range 3 {
		f.Write("load", strconv.Itoa(host), startTime, 2)
	}
	require.Equal(t, []int{0, 0, 0, 48}, advanceAll(0))
	advanceAll(1)
	counts := advanceAll(2)
	require.Equal(t, 48, counts[0]+counts[1]+counts[2]+counts[3])
	require.LessOrEqual(t, counts[3], 25)
}

func TestSplitDocumentVersions(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, "groups: []"))
	for encoded, expectedCount := range map[string]int{`{"partCount":4}`: 4, `{"version":1,"partCount":8}`: 8, `{"version":2,"partCount":8}`: 1} {
		node.Documents.Store(ruleset.SplitDocumentPrefix+"load", []byte(encoded))
		current, isReadable := node.GetSplit("load")
		require.Equal(t, expectedCount, current.PartCount, encoded)
		require.Equal(t, expectedCount > 1, isReadable, encoded)
	}
}
