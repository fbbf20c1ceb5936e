package recording

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
	"panedb/internal/tenant"
)

var clientSeries = labels.FromStrings("__name__", "other", "instance", "a")

// unconfirmingCluster fails the commit that reports a result. It applies that first if isCommitted.
type unconfirmingCluster struct {
	ruleeval.Cluster
	isCommitted bool
}

func (c unconfirmingCluster) ReplaceDocument(ctx context.Context, key string, previous, value []byte) (isReplaced bool, err error) {
	isReport := strings.Contains(string(value), "reportTimes")
	if !isReport || c.isCommitted {
		isReplaced, err = c.Cluster.ReplaceDocument(ctx, key, previous, value)
	}
	if isReport {
		return false, errors.New("the outcome is unknown")
	}
	return isReplaced, err
}

func TestRepetitionAfterAnUnconfirmedReportIsNoNewDeletion(t *testing.T) {
	for _, isCommitted := range []bool{false, true} {
		for _, isOtherNode := range []bool{false, true} {
			f := rulestest.NewFixture(t, sumRule)
			node, repeater := startNode(f), startNode(f)
			node.WriteSteps(0, 1)
			f.SendSample(clientSeries, startTime, 1)
			cluster := node.deletions.cluster
			node.deletions.cluster = unconfirmingCluster{cluster, isCommitted}
			require.ErrorContains(t, node.tryDeletion("other", math.MinInt64, math.MaxInt64, false), "the outcome is unknown")
			node.deletions.cluster = cluster
			f.AdvanceLogClocks(pane)
			f.SendSample(clientSeries, startTime+1, 1)
			if isOtherNode {
				node.continueDeletions(t.Context(), f.GetPublished())
			} else {
				repeater = node
			}
			require.True(t, repeater.commitDeletion("other"))
			require.Equal(t, []bool{false, true}, []bool{f.HasSample(clientSeries, startTime), f.HasSample(clientSeries, startTime+1)})
			require.True(t, node.commitDeletion("other"))
			require.False(t, f.HasSample(clientSeries, startTime+1), "the call after the 204 is a new deletion")
		}
	}
}

func TestCallWithAnUnconfirmedTenantKeepsItsTime(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	node.WriteSteps(0, 1)
	node.SendSample(clientSeries, startTime, 1)
	ctx := tenant.WithConfirmation(t.Context(), func() error { return ingest.ErrUnavailable.Errorf("no coordinator") })
	matcherSets := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "other")}}
	require.ErrorContains(t, node.DeleteSeries(ctx, matcherSets, math.MinInt64, math.MaxInt64, false), "keeps the time of its first attempt")
	require.True(t, node.HasSample(clientSeries, startTime))
	node.SendSample(clientSeries, startTime+1, 1)
	require.True(t, node.commitDeletion("other"))
	require.Equal(t, []bool{false, true}, []bool{node.HasSample(clientSeries, startTime), node.HasSample(clientSeries, startTime+1)})
}

func TestPartialDeletionNeverGets204AndNamesANewCall(t *testing.T) {
	f := rulestest.NewFixture(t, sumRule)
	node, other := startNode(f), startNode(f)
	node.WriteSteps(0, 1)
	f.SendSample(clientSeries, startTime-pane, 1)
	f.SendSample(clientSeries, startTime+pane, 1)
	calledAt := f.Clock.Load()
	node.tryWhileCutOff("other")
	f.AdvanceLogClocks(pane)
	for index := range int64(10_000) {
		f.SendSample(clientSeries, startTime+index, 1)
	}
	for _, caller := range []*testNode{node, other, node} {
		err := caller.tryDeletion("other", math.MinInt64, math.MaxInt64, false)
		require.ErrorIs(t, err, errDeletionPartial)
		require.ErrorContains(t, err, fmt.Sprintf("end=%d.000 ", calledAt/1000))
		require.Equal(t, []bool{false, true, true}, []bool{f.HasSample(clientSeries, startTime-pane), f.HasSample(clientSeries, startTime), f.HasSample(clientSeries, startTime+pane)})
		f.AdvanceLogClocks(resultLifetime * 2 / 3)
	}
	require.True(t, other.deleteTimeRange("other", math.MinInt64, calledAt))
	require.False(t, f.HasSample(clientSeries, startTime+pane))
	f.AdvanceLogClocks(resultLifetime)
	require.True(t, other.commitDeletion("other"))
	require.Empty(t, other.deletions.getValue().PartialEnds)
}

// Until its confirmation, a restored deletion also selects what senders have written beside the restore.
func TestImmediateCallDoesNotEndAnUnconfirmedDeletion(t *testing.T) {
	source, target := startNode(rulestest.NewFixture(t, sumRule)), startNode(rulestest.NewFixture(t, sumRule))
	source.WriteSteps(0, 8)
	require.False(t, source.commitDeletion("load"))
	published, state, err := source.OpenBackup(t.Context())
	require.NoError(t, err)
	target.Clock.Store(published.Watermark)
	_, err = target.BeginRestore(t.Context(), Restore{ID: 1, HistoryEnd: published.Watermark, NewestTime: published.Watermark, SkipsHistory: true, Source: state})
	require.NoError(t, err)
	set, restored := labels.FromStrings("__name__", "load", "instance", "sender"), state.Deletions[0]
	target.SendSample(set, published.Watermark, 1)
	restored.UnconfirmedBy = 1
	require.NoError(t, target.RestoreDeletion(t.Context(), restored))
	require.ErrorContains(t, target.tryDeletion("load", math.MinInt64, math.MaxInt64, true), "for the restore of its backup")
	require.True(t, target.HasSample(set, published.Watermark))
	require.NoError(t, target.ConfirmDeletion(t.Context(), target.deletions.getValue().Pending[0].ID))
	require.NoError(t, target.tryDeletion("load", math.MinInt64, math.MaxInt64, true))
}

// A cluster with its own samples cannot tell a repetition from the first call for those, so it takes no result.
// The cases with isUsed and without isExpired are expected failures: see docs/known-issues.md.
func TestRepetitionAfterARestoreIsNoNewDeletion(t *testing.T) {
	type testCase struct{ isApplied, isExpired, isUsed, isJoined bool }
	run := func(t *testing.T, test testCase, isImmediate, isRestoreRepeated bool) {
		source, target := startNode(rulestest.NewFixture(t, sumRule)), startNode(rulestest.NewFixture(t, "groups: []"))
		source.WriteSteps(0, 8)
		require.False(t, source.commitDeletion("load"))
		if test.isApplied {
			source.writeUntilApplied()
		}
		published, state, err := source.OpenBackup(t.Context())
		require.NoError(t, err)
		if target.Clock.Store(published.Watermark); test.isUsed {
			target.Publish(published.Watermark)
		}
		if test.isExpired {
			target.Clock.Add(resultLifetime)
		}
		restore := Restore{ID: 1, HistoryEnd: published.Watermark, NewestTime: published.Watermark, SkipsHistory: true, Source: state}
		_, err = target.BeginRestore(t.Context(), restore)
		require.NoError(t, err)
		target.Publish(published.Watermark)
		set := labels.FromStrings("__name__", "load", "instance", "sender")
		target.SendSample(set, published.Watermark, 1)
		for _, isKept := range []bool{test.isJoined, false} { // The second call follows a 204, which a further run of the restore does not undo.
			if isRestoreRepeated {
				_, err = target.BeginRestore(t.Context(), restore)
				require.NoError(t, err)
			}
			if !isImmediate && !isKept && !test.isUsed { // A new deletion waits for the points of the restored rule.
				require.False(t, target.commitDeletion("load"))
				if test.isExpired { // The lease of the restore has begun at the later clock.
					first := (target.Epoch().Watermark - startTime) / pane
					target.WriteSteps(first+1, first+resultLifetime/pane)
				}
				target.writeUntilApplied()
			}
			require.NoError(t, target.tryDeletion("load", math.MinInt64, math.MaxInt64, isImmediate))
			require.Equal(t, isKept, target.HasSample(set, published.Watermark))
		}
	}
	for name, test := range map[string]testCase{
		"new cluster":                            {isApplied: true, isJoined: true},
		"expired result":                         {isApplied: true, isExpired: true},
		"used cluster":                           {isApplied: true, isUsed: true},
		"used cluster, pending deletion":         {isUsed: true},
		"used cluster, expired result":           {isApplied: true, isUsed: true, isExpired: true},
		"used cluster, expired pending deletion": {isUsed: true, isExpired: true},
	} {
		for _, isImmediate := range []bool{false, true} {
			for _, isRestoreRepeated := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, immediate: %t, repeated restore: %t", name, isImmediate, isRestoreRepeated), func(t *testing.T) {
					run(t, test, isImmediate, isRestoreRepeated)
				})
			}
		}
	}
}
