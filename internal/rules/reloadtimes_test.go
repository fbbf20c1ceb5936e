package rules

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/partition"
)

func TestAddedQueryOffsetKeepsTheTimesOfEarlierSteps(t *testing.T) {
	const rules = `groups: [{name: a, query_offset: %s, rules: [{alert: High, expr: load > 1}]}]`
	f := newFixture(t, fmt.Sprintf(rules, "0s"))
	node := f.startNode()
	node.runLoads(0, 0, 2, 2, 0)
	require.Equal(t, []string{"a from 1", "a from 1 to 3"}, node.dispatchChanges())
	node.reloadRules(fmt.Sprintf(rules, "5m"))
	node.runLoads(4, 0, 2, 0)
	f.advanceClock(2 * resendInterval)
	require.Equal(t, []string{"a from 1 to 3"}, describeSent(node.dispatch()))
	node = f.restoreNode()
	require.Equal(t, []string{"a from 1 to 3"}, describeSent(node.dispatch()))
	node.advance(startTime + 26*pane)
	require.Equal(t, []string{"a from 25", "a from 25 to 26"}, node.dispatchChanges())
}

func TestAddedQueryOffsetDatesNoEndInTheFuture(t *testing.T) {
	const rules = `groups: [{name: a, query_offset: %s, rules: [{alert: High, expr: load > 1}]}]`
	requirePastEnd := func(node *testNode) {
		sent := node.dispatch()
		require.Len(node.t, sent, 1)
		require.WithinRange(node.t, sent[0].StartsAt, time.UnixMilli(startTime+pane), sent[0].EndsAt)
		require.WithinRange(node.t, sent[0].EndsAt, time.UnixMilli(startTime+3*pane), time.UnixMilli(node.Epoch().Watermark))
	}
	forEachClusterVersion(t, func(t *testing.T, newFixture func(testing.TB, string) *fixture) {
		for name, lastLoad := range map[string]float64{"removed rule": 2, "resent end": 0} {
			t.Run(name, func(t *testing.T) {
				node := newFixture(t, fmt.Sprintf(rules, "0s")).startNode()
				node.runLoads(0, 0, 2, 2, lastLoad)
				require.NotEmpty(t, node.dispatch())
				node.reloadRules(fmt.Sprintf(rules, "5m"))
				node.runLoads(4, lastLoad)
				if lastLoad > 1 {
					node.reloadRules("groups: []")
					node.runLoads(5, lastLoad)
					requirePastEnd(node)
				}
				node.advanceClock(2 * resendInterval)
				requirePastEnd(node)
				node.progress.restart(node.advanceClock(2 * resendInterval)) // The watermark is unknown after a pause of the process.
				requirePastEnd(node)
			})
		}
	})
}

func TestShorterIntervalAddsNoStepBeforeTheReload(t *testing.T) {
	const rules = `groups: [{name: a, interval: %s, rules: [{alert: High, expr: load > %d}]}]`
	node := newFixture(t, fmt.Sprintf(rules, "1h", 9)).startNode()
	node.runLoads(0, 0, 5, 5, 0, 0)
	node.reloadRules(fmt.Sprintf(rules, "15s", 1))
	node.runLoads(5, 5)
	require.Equal(t, []string{"a from 5"}, node.dispatchChanges())
}

// corruptTable appends a byte to the header record of each rule.
type corruptTable struct{ StateTable }

func (c corruptTable) ReadPage(ctx context.Context, ruleID, afterKey string) (partition.AlertPage, error) {
	page, err := c.StateTable.ReadPage(ctx, ruleID, afterKey)
	if page.Records = slices.Clone(page.Records); len(page.Records) > 0 {
		page.Records[0].Value = append(slices.Clone(page.Records[0].Value), 0)
	}
	return page, err
}

func TestUndecodableStateMakesTheEvaluationIncomplete(t *testing.T) {
	f := newFixture(t, formatAlertRules("load > 1"))
	f.startNode().runLoads(0, 2)
	node := f.startNode()
	node.config.StateTable = corruptTable{f}
	node.runLoads(1, 2, 2, 2, 2)
	require.Contains(t, node.describeIncompleteness(node.getClock().Add(time.Second)), "read the rule's saved state")
}
