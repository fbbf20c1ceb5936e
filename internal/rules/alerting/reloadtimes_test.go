package alerting

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/partition"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
)

func TestAddedQueryOffsetKeepsTheTimesOfEarlierSteps(t *testing.T) {
	const rules = `groups: [{name: a, query_offset: %s, rules: [{alert: High, expr: load > 1}]}]`
	f := rulestest.NewFixture(t, fmt.Sprintf(rules, "0s"))
	node := startNode(f)
	node.RunLoads(0, 0, 2, 2, 0)
	require.Equal(t, []string{"a from 1", "a from 1 to 3"}, node.dispatchChanges())
	node.ReloadRules(fmt.Sprintf(rules, "5m"))
	node.RunLoads(4, 0, 2, 0)
	f.AdvanceClock(2 * notifier.ResendInterval)
	require.Equal(t, []string{"a from 1 to 3"}, describeSent(node.dispatch()))
	node = restoreNode(f)
	require.Equal(t, []string{"a from 1 to 3"}, describeSent(node.dispatch()))
	node.Advance(startTime + 26*pane)
	require.Equal(t, []string{"a from 25", "a from 25 to 26"}, node.dispatchChanges())
}

func TestAddedQueryOffsetDatesNoEndInTheFuture(t *testing.T) {
	const rules = `groups: [{name: a, query_offset: %s, rules: [{alert: High, expr: load > 1}]}]`
	requirePastEnd := func(node *testNode) {
		sent := node.dispatch()
		require.Len(node.T, sent, 1)
		require.WithinRange(node.T, sent[0].StartsAt, time.UnixMilli(startTime+pane), sent[0].EndsAt)
		require.WithinRange(node.T, sent[0].EndsAt, time.UnixMilli(startTime+3*pane), time.UnixMilli(node.Epoch().Watermark))
	}
	for name, lastLoad := range map[string]float64{"removed rule": 2, "resent end": 0} {
		t.Run(name, func(t *testing.T) {
			node := startNode(rulestest.NewFixture(t, fmt.Sprintf(rules, "0s")))
			node.RunLoads(0, 0, 2, 2, lastLoad)
			require.NotEmpty(t, node.dispatch())
			node.ReloadRules(fmt.Sprintf(rules, "5m"))
			node.RunLoads(4, lastLoad)
			if lastLoad > 1 {
				node.ReloadRules("groups: []")
				node.RunLoads(5, lastLoad)
				requirePastEnd(node)
			}
			node.AdvanceClock(2 * notifier.ResendInterval)
			requirePastEnd(node)
			node.progress.restart(node.AdvanceClock(2 * notifier.ResendInterval)) // The watermark is unknown after a pause of the process.
			requirePastEnd(node)
		})
	}
}

func TestShorterIntervalAddsNoStepBeforeTheReload(t *testing.T) {
	const rules = `groups: [{name: a, interval: %s, rules: [{alert: High, expr: load > %d}]}]`
	node := startNode(rulestest.NewFixture(t, fmt.Sprintf(rules, "1h", 9)))
	node.RunLoads(0, 0, 5, 5, 0, 0)
	node.ReloadRules(fmt.Sprintf(rules, "15s", 1))
	node.RunLoads(5, 5)
	require.Equal(t, []string{"a from 5"}, node.dispatchChanges())
}

// alertReaderRules read ALERTS. Each file takes an interval and a threshold, and only High has alerts of "a".
var alertReaderRules = map[string]string{
	"own alerts": `groups: [{name: a, interval: %s, rules: [{alert: High, expr: 'load > %d or ALERTS{alertname="High"} > 1'}]}]`,
	"earlier rule": `groups: [{name: a, interval: %s, rules: [{alert: Never, expr: load < 0},
		{alert: High, expr: 'load > %d unless on () ALERTS{alertname="Never"}'}]}]`,
	"earlier reader": `groups: [{name: a, interval: %s, rules: [{alert: Never, expr: 'ALERTS{alertname="High"} > 1'}, {alert: High, expr: load > %d}]}]`,
	"cyclic groups": `groups: [{name: a, rules: [{alert: Never, expr: 'ALERTS{alertname="High"} > 1'}]},
		{name: b, interval: %s, rules: [{alert: High, expr: 'load > %d unless on () ALERTS{alertname="Never"}'}]}]`,
}

func TestShorterIntervalAddsNoStepToRulesThatWaitForEachOther(t *testing.T) {
	for name, rules := range alertReaderRules {
		for _, hasFailover := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", hasFailover=", hasFailover), func(t *testing.T) {
				f := rulestest.NewFixture(t, fmt.Sprintf(rules, "1h", 9))
				node := startNode(f)
				node.RunLoads(0, 0, 5, 5, 0, 0)
				node.ReloadRules(fmt.Sprintf(rules, "15s", 1))
				if hasFailover {
					node = restoreNode(f)
				}
				node.RunLoads(5, 5)
				require.Equal(t, []string{"a from 5"}, node.dispatchChanges())
			})
		}
	}
}

// The reader may be the only one on its node, and so look for no marker before its own last step.
func TestReaderFindsTheLastStepOfALongerInterval(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, fmt.Sprintf(alertReaderRules["cyclic groups"], "1h", 9)))
	node.RunLoads(0, 0, 0, 0, 0, 0)
	node.ReloadRules(fmt.Sprintf(alertReaderRules["cyclic groups"], "15s", 1))
	reader := node.GetRuleSet().CurrentRules[0]
	saved, err := node.ReadSavedTimes(t.Context(), node.GetPublished(), []*ruleset.Rule{reader}, startTime+4*pane)
	require.NoError(t, err)
	through, _ := saved.GetLimit(reader)
	require.Equal(t, startTime+5*pane, through)
}

func TestRulesThatWaitForEachOtherContinueAfterAShorterInterval(t *testing.T) {
	for name, rules := range alertReaderRules {
		node := startNode(rulestest.NewFixture(t, fmt.Sprintf(rules, "1m", 9)))
		node.RunLoads(0, 0, 0, 0, 0)
		node.ReloadRules(fmt.Sprintf(rules, "15s", 1))
		node.RunLoads(4, 5)
		require.Equal(t, []string{"a from 4"}, node.dispatchChanges(), name)
	}
}

func TestHeldStepOfALongerIntervalRunsWithItsReaders(t *testing.T) {
	for name, rules := range alertReaderRules {
		t.Run(name, func(t *testing.T) {
			f := rulestest.NewFixture(t, fmt.Sprintf(rules, "1m", 9))
			node := startNode(f)
			node.RunLoads(0, 0, 5, 5, 5)
			f.IsUnavailable.Store(true)
			node.RunLoads(4, 10, 5, 5)
			require.Empty(t, node.dispatchChanges())
			node.ReloadRules(fmt.Sprintf(rules, "15s", 1))
			f.IsUnavailable.Store(false)
			node.RunLoads(7, 0)
			require.Equal(t, []string{"a from 4", "a from 4 to 7"}, node.dispatchChanges())
		})
	}
}

func TestHeldReaderMissesTheSameStepOfALaterRuleWithALongerInterval(t *testing.T) {
	const rules = `groups: [{name: a, interval: %s, rules: [{alert: Reader, expr: 'load and on () ALERTS{alertname="Later"}'},
		{alert: Later, expr: 'vector(time()) >= %d'}]}]`
	const heldSeconds = (startTime + 4*pane) / 1000
	f := rulestest.NewFixture(t, fmt.Sprintf(rules, "1m", heldSeconds))
	node := startNode(f)
	node.RunLoads(0, 0, 0, 0, 0)
	f.IsUnavailable.Store(true)
	node.RunLoads(4, 0, 0)
	node.ReloadRules(fmt.Sprintf(rules, "15s", heldSeconds))
	node.RunLoads(6, 0)
	f.IsUnavailable.Store(false)
	node.RunLoads(7, 0)
	require.ElementsMatch(t, []string{" from 4", "a from 6"}, node.dispatchChanges())
}

func TestRevisionWithoutAStepDelaysNoLaterOne(t *testing.T) {
	const rules = `groups: [{name: a, interval: %s, rules: [{alert: High, expr: load > 1}]}]`
	node := startNode(rulestest.NewFixture(t, fmt.Sprintf(rules, "1h")))
	node.RunLoads(0, 0, 0, 0, 0, 0, 0)
	node.ReloadRules(fmt.Sprintf(rules, "1m"))
	node.RunLoads(6, 0)
	node.ReloadRules(fmt.Sprintf(rules, "15s"))
	node.RunLoads(7, 5)
	require.Equal(t, []string{"a from 7"}, node.dispatchChanges())
}

// corruptTable appends a byte to the header record of each rule.
type corruptTable struct{ alertstore.Table }

func (c corruptTable) ReadPage(ctx context.Context, ruleID, afterKey string) (partition.AlertPage, error) {
	page, err := c.Table.ReadPage(ctx, ruleID, afterKey)
	if page.Records = slices.Clone(page.Records); len(page.Records) > 0 {
		page.Records[0].Value = append(slices.Clone(page.Records[0].Value), 0)
	}
	return page, err
}

func TestUndecodableStateMakesTheEvaluationIncomplete(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("load > 1"))
	startNode(f).RunLoads(0, 2)
	node := startNode(f)
	node.stateTable = corruptTable{f}
	node.RunLoads(1, 2, 2, 2, 2)
	require.Contains(t, node.describeIncompleteness(node.GetClock().Add(time.Second)), "read the rule's saved state")
}
