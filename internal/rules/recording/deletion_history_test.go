package recording

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/compiler"
	"panedb/internal/ingest"
	"panedb/internal/partition/selection"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// quorumlessCluster is the view of a node that reaches no coordinator.
type quorumlessCluster struct{ ruleeval.Cluster }

func (quorumlessCluster) SyncDocuments(context.Context) (topology.Published, error) {
	return topology.Published{}, ingest.ErrUnavailable.Errorf("no coordinator")
}

// tryWithoutQuorum makes a call that fails before its commit.
func (n *testNode) tryWithoutQuorum(selector string) {
	cluster := n.Config.Cluster
	n.Config.Cluster = quorumlessCluster{cluster}
	require.ErrorIs(n.T, n.tryDeletion(selector, math.MinInt64, math.MaxInt64, false), ingest.ErrUnavailable)
	n.Config.Cluster = cluster
}

// cutOffDeleter reaches no partition with its request for savepoints.
type cutOffDeleter struct{ rulestest.StoreDeleter }

func (d cutOffDeleter) ScheduleSavepoints(context.Context) (waitSavepoints func()) {
	return func() { d.AdvanceLogClocks(selection.MinReplyDelay + selection.MaxClockSkew) }
}

// tryWhileCutOff is tryWithoutQuorum on a node that reaches no partition either.
func (n *testNode) tryWhileCutOff(selector string) {
	deleter := n.Deleter
	n.Deleter = cutOffDeleter{rulestest.StoreDeleter{Fixture: n.Fixture}}
	n.tryWithoutQuorum(selector)
	n.Deleter = deleter
}

type acknowledgedSample struct {
	labels labels.Labels
	time   int64
	// selectors holds the deletions whose first attempt has followed its last acknowledgment, and that have no 204 yet.
	selectors []string
	isDeleted bool
}

// deletionHistory applies random events to two nodes, and to a list of the acknowledged samples.
type deletionHistory struct {
	*rulestest.Fixture
	random  *rand.Rand
	nodes   [2]*testNode
	samples []*acknowledgedSample
	// callers holds, for each deletion without a 204, the index of the node of its first attempt.
	callers map[string]int
	// remainingFaults keeps the partitions within their limit of savepoints.
	remainingFaults int
}

var historySelectors = []string{`{instance="0"}`, `load{instance="1"}`, `{instance=~"[1-4]"}`, "other", `other{instance="5"}`, "r"}

func (h *deletionHistory) sendSample(sample *acknowledgedSample) (isAcknowledged bool) {
	outcome := h.SendSample(sample.labels, sample.time, 1)
	if isAcknowledged = outcome == store.Saved || outcome == store.Duplicate; isAcknowledged {
		sample.selectors, sample.isDeleted = nil, false
	}
	return isAcknowledged
}

// sendSamples sends new ones, which are up to 3 minutes late or 1 minute early, and earlier ones again.
func (h *deletionHistory) sendSamples() {
	for range h.random.IntN(6) {
		set := labels.FromStrings("__name__", []string{"load", "other", "r"}[h.random.IntN(3)], "instance", strconv.Itoa(h.random.IntN(6)), "source", "client")
		added := &acknowledgedSample{labels: set, time: h.Clock.Load()/1000*1000 - 1000*(h.random.Int64N(240)-60) + int64(len(h.samples))%999 + 1}
		if h.sendSample(added) {
			h.samples = append(h.samples, added)
		}
		if len(h.samples) > 0 && h.random.IntN(3) == 0 {
			h.sendSample(h.samples[len(h.samples)-1-h.random.IntN(min(len(h.samples), 40))])
		}
	}
}

func (h *deletionHistory) callDeletion(selector string, nodeIndex int, hasQuorum bool) {
	if _, isRepeated := h.callers[selector]; !isRepeated {
		matcherSets, _ := compiler.Parser().ParseMetricSelectors([]string{selector})
		for _, sample := range h.samples {
			if ruleset.MatchesAny(matcherSets, sample.labels.Get) {
				sample.selectors = append(sample.selectors, selector)
			}
		}
		h.callers[selector] = nodeIndex
	}
	if !hasQuorum {
		h.nodes[nodeIndex].tryWithoutQuorum(selector)
		return
	}
	err := h.nodes[nodeIndex].tryDeletion(selector, math.MinInt64, math.MaxInt64, h.random.IntN(30) == 0)
	if err != nil {
		require.ErrorIs(h.T, err, ErrDeletionPending)
		return
	}
	delete(h.callers, selector)
	for _, sample := range h.samples {
		sample.isDeleted = sample.isDeleted || slices.Contains(sample.selectors, selector)
		sample.selectors = slices.DeleteFunc(sample.selectors, func(other string) bool { return other == selector })
	}
}

func (h *deletionHistory) verifySamples(step int) {
	for _, sample := range h.samples {
		if sample.isDeleted || len(sample.selectors) == 0 {
			require.Equal(h.T, !sample.isDeleted, h.HasSample(sample.labels, sample.time), "%s at %d, in step %d", sample.labels, sample.time-startTime, step)
		}
	}
}

// startDeletion makes the first attempt of one, possibly with a fault.
func (h *deletionHistory) startDeletion(selector string) {
	nodeIndex, partition, fault := h.random.IntN(2), h.random.IntN(len(h.Stores)), h.random.IntN(5)
	if len(h.DownPartitions) > 0 || fault < 4 {
		if h.remainingFaults--; h.remainingFaults < 0 {
			return
		}
	}
	h.T.Log("deletion", selector, "with fault", fault, "of partition", partition, "at", h.Clock.Load()-startTime)
	switch fault {
	case 0, 1:
		h.DownPartitions[topology.PartitionID(partition)] = true
		h.callDeletion(selector, nodeIndex, fault == 0)
	case 2:
		h.callDeletion(selector, nodeIndex, false)
	case 3:
		// A forced recovery can undo a deletion that has got its 204.
		isSafe, recoverPartition := len(h.callers) == 0, h.CheckpointPartition(partition)
		if h.callDeletion(selector, nodeIndex, true); isSafe && len(h.callers) == 1 {
			h.AdvanceLogClocks(selection.MinReplyDelay)
			recoverPartition()
		}
	default:
		h.callDeletion(selector, nodeIndex, true)
	}
}

func (h *deletionHistory) runStep(startsDeletions bool) {
	h.AdvanceLogClocks(pane)
	if h.random.IntN(3) == 0 {
		clear(h.DownPartitions)
	}
	h.sendSamples()
	selector := historySelectors[h.random.IntN(len(historySelectors))]
	if _, isRunning := h.callers[selector]; !isRunning && startsDeletions && h.random.IntN(6) == 0 {
		h.startDeletion(selector)
		h.sendSamples()
	}
	for _, selector := range historySelectors {
		if nodeIndex, isRunning := h.callers[selector]; isRunning && h.random.IntN(3) == 0 {
			if len(h.nodes[nodeIndex].failedCalls.listCalls()) == 0 {
				nodeIndex = h.random.IntN(2)
			}
			h.callDeletion(selector, nodeIndex, true)
		}
	}
	h.sendSamples()
	if len(h.DownPartitions) == 0 { // The watermark and the rules wait for all partitions.
		h.nodes[0].Advance(min(h.Clock.Load()/pane*pane-pane, h.Epoch().Watermark+2*pane))
	}
	h.nodes[1].continueDeletions(h.T.Context(), h.GetPublished())
}

// A sample that is acknowledged after the first reply of a deletion stays, and one from before its first attempt is gone after its 204.
func TestDeletionsRemoveExactlyWhatPrecededTheirFirstAttempt(t *testing.T) {
	seedCount, err := strconv.ParseUint(cmp.Or(os.Getenv("PANEDB_TEST_SEEDS"), "24"), 10, 64)
	require.NoError(t, err)
	for seed := range scaleSeedCount(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}]}]`)
			f.DownPartitions = map[topology.PartitionID]bool{}
			h := deletionHistory{Fixture: f, random: rand.New(rand.NewPCG(seed, 0)), nodes: [2]*testNode{startNode(f), startNode(f)}, callers: map[string]int{}, remainingFaults: 4}
			h.nodes[0].Advance(startTime)
			for step := 0; step < 70 || len(h.callers) > 0; step++ {
				require.Less(t, step, 250, "unfinished deletions: %v", h.callers)
				h.runStep(step < 70)
				h.verifySamples(step)
			}
		})
	}
}

func TestFailedCallIsJoinedOnlyUntilARepetitionIsReported(t *testing.T) {
	f := rulestest.NewFixture(t, sumRule)
	isolated, other, set := startNode(f), startNode(f), labels.FromStrings("__name__", "other", "instance", "a")
	other.WriteSteps(0, 1)
	f.SendSample(set, startTime, 1)
	isolated.tryWithoutQuorum("other")
	require.True(t, other.commitDeletion("other"))
	f.SendSample(set, startTime+1, 1)
	require.True(t, isolated.commitDeletion("other"))
	require.False(t, f.HasSample(set, startTime+1), "the last call is a new deletion")
}

func TestUnconfirmedCallNamesASafeEnd(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, sumRule))
	node.Config.Cluster = quorumlessCluster{node.Config.Cluster}
	for range 2 {
		require.ErrorContains(t, node.tryDeletion("other", 0, math.MaxInt64, false), fmt.Sprintf("pass an end of at most %d.000 ", startTime/1000))
	}
}

func TestLimitsOfPendingDeletionsApplyToEachTenant(t *testing.T) {
	var state deletionState
	require.NoError(t, state.addDeletion(Deletion{Tenant: "full", Selectors: []string{strings.Repeat("x", maxPendingBytes)}}, 1, 0))
	require.NoError(t, state.addDeletion(Deletion{Tenant: "full", Selectors: []string{"load"}, IsDirect: true}, 1, 0))
	require.NoError(t, state.addDeletion(Deletion{Selectors: []string{"load"}}, 1, 0))
	require.ErrorIs(t, state.addDeletion(Deletion{Tenant: "full", Selectors: []string{"other"}}, 1, 0), ErrDeletionPending)
}

type overloadedDeleter struct{ Deleter }

func (overloadedDeleter) AdmitDeletion(context.Context) error {
	return ingest.ErrUnavailable.Errorf("too many deletions")
}

func TestDeletionThatIsNotAdmittedHasNoEffect(t *testing.T) {
	node, set := startNode(rulestest.NewFixture(t, sumRule)), labels.FromStrings("__name__", "other", "instance", "a")
	node.SendSample(set, startTime, 1)
	node.Deleter = overloadedDeleter{node.Deleter}
	require.ErrorContains(t, node.tryDeletion("other", 0, math.MaxInt64, false), "too many deletions")
	node.WriteSteps(0, 2)
	require.True(t, node.HasSample(set, startTime))
}
