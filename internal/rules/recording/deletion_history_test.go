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
	"panedb/internal/tenant"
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
	tenant tenant.ID
	labels labels.Labels
	time   int64
	// calls holds the deletions whose first attempt has followed its last acknowledgment, and that have no 204 yet.
	calls []historyCall
	// isUncertain is set if a deletion has had its 204 that need not have selected it.
	isDeleted, isUncertain bool
}

// historyCall is equal for a deletion and its repetitions.
type historyCall struct {
	tenant   tenant.ID
	selector string
}

type runningCall struct {
	// nodeIndex is the node of the first attempt.
	nodeIndex   int
	isCommitted bool
	// maxCertainTime is the end that the repetition of a call on a cut-off node implies.
	maxCertainTime int64
}

// deletionHistory applies random events to two nodes, and to a list of the acknowledged samples.
type deletionHistory struct {
	*rulestest.Fixture
	random  *rand.Rand
	nodes   map[tenant.ID][2]*testNode
	samples []*acknowledgedSample
	// calls holds the deletions without a 204.
	calls map[historyCall]*runningCall
	// remainingFaults keeps the partitions within their limit of savepoints.
	remainingFaults int
}

var (
	historySelectors = []string{`{instance="0"}`, `load{instance="1"}`, `{instance=~"[1-4]"}`, "other", `other{instance="5"}`, "r"}
	historyTenants   = []tenant.ID{tenant.Anonymous, tenant.MustParse("blue")}
)

// startCluster replaces the nodes and their stores by empty ones.
func (h *deletionHistory) startCluster(t testing.TB, clock int64) {
	f, nodes := rulestest.NewFixture(t, `groups: [{name: a, rules: [{record: r, expr: sum by (instance) (load)}]}]`), map[tenant.ID][2]*testNode{}
	f.DownPartitions = map[topology.PartitionID]bool{}
	f.Clock.Store(clock)
	for _, f.Tenant = range historyTenants {
		nodes[f.Tenant] = [2]*testNode{startNode(f), startNode(f)}
		for index, node := range nodes[f.Tenant] {
			node.GetTenantService = func(id tenant.ID) *Service { return nodes[id][index].Service }
		}
	}
	h.Fixture, h.nodes, h.remainingFaults = f, nodes, 4
}

func (h *deletionHistory) drawTenant() tenant.ID {
	return historyTenants[h.random.IntN(len(historyTenants))]
}

func (h *deletionHistory) sendSample(sample *acknowledgedSample) (isAcknowledged bool) {
	h.Tenant = sample.tenant
	outcome := h.SendSample(sample.labels, sample.time, 1)
	if isAcknowledged = outcome == store.Saved || outcome == store.Duplicate; isAcknowledged {
		sample.calls, sample.isDeleted, sample.isUncertain = nil, false, false
	}
	return isAcknowledged
}

// sendSamples sends new ones, which are up to 3 minutes late or 1 minute early, and earlier ones again.
func (h *deletionHistory) sendSamples() {
	for range h.random.IntN(12) {
		set := labels.FromStrings("__name__", []string{"load", "other", "r"}[h.random.IntN(3)], "instance", strconv.Itoa(h.random.IntN(6)), "source", "client")
		added := &acknowledgedSample{tenant: h.drawTenant(), labels: set, time: h.Clock.Load()/1000*1000 - 1000*(h.random.Int64N(240)-60) + int64(len(h.samples))%999 + 1}
		if !slices.ContainsFunc(h.samples, func(other *acknowledgedSample) bool { return other.time == added.time }) && h.sendSample(added) {
			h.samples = append(h.samples, added)
		}
		if len(h.samples) > 0 && h.random.IntN(3) == 0 {
			h.sendSample(h.samples[len(h.samples)-1-h.random.IntN(min(len(h.samples), 80))])
		}
	}
}

// beginCall precedes the first attempt of a deletion.
func (h *deletionHistory) beginCall(call historyCall, nodeIndex int) {
	matcherSets, _ := compiler.Parser().ParseMetricSelectors([]string{call.selector})
	for _, sample := range h.samples {
		if sample.tenant == call.tenant && ruleset.MatchesAny(matcherSets, sample.labels.Get) {
			sample.calls = append(sample.calls, call)
		}
	}
	h.calls[call] = &runningCall{nodeIndex: nodeIndex, maxCertainTime: math.MaxInt64}
}

func (h *deletionHistory) callDeletion(call historyCall, nodeIndex int) {
	running := h.calls[call]
	if err := h.nodes[call.tenant][nodeIndex].tryDeletion(call.selector, math.MinInt64, math.MaxInt64, h.random.IntN(30) == 0); err != nil {
		require.ErrorIs(h.T, err, ErrDeletionPending)
		running.isCommitted = true
		return
	}
	h.endCall(call, func(sample *acknowledgedSample) {
		isCertain := sample.time <= running.maxCertainTime
		sample.isDeleted, sample.isUncertain = sample.isDeleted || isCertain, sample.isUncertain || !isCertain
	})
}

func (h *deletionHistory) endCall(call historyCall, visitSelected func(*acknowledgedSample)) {
	delete(h.calls, call)
	for _, sample := range h.samples {
		if index := slices.Index(sample.calls, call); index >= 0 {
			sample.calls = slices.Delete(sample.calls, index, index+1)
			visitSelected(sample)
		}
	}
}

func (h *deletionHistory) verifySamples(step int) {
	for _, sample := range h.samples {
		if h.Tenant = sample.tenant; sample.isDeleted || len(sample.calls) == 0 && !sample.isUncertain {
			require.Equal(h.T, !sample.isDeleted, h.HasSample(sample.labels, sample.time), "%s of %s at %d, in step %d", sample.labels, sample.tenant, sample.time-startTime, step)
		}
	}
}

// startDeletion makes the first attempt of one, possibly with a fault.
func (h *deletionHistory) startDeletion(call historyCall) {
	nodeIndex, partition, fault := h.random.IntN(2), h.random.IntN(len(h.Stores)), h.random.IntN(7)
	if len(h.DownPartitions) > 0 || fault < 5 {
		if h.remainingFaults--; h.remainingFaults < 0 {
			return
		}
	}
	h.T.Log("deletion", call, "with fault", fault, "of partition", partition, "at", h.Clock.Load()-startTime)
	h.beginCall(call, nodeIndex)
	if fault < 2 {
		h.DownPartitions[topology.PartitionID(partition)] = true
	}
	switch node := h.nodes[call.tenant][nodeIndex]; fault {
	case 1, 2:
		node.tryWithoutQuorum(call.selector)
	case 3:
		// A forced recovery can undo a deletion that has got its 204.
		isSafe, recoverPartition := len(h.calls) == 1, h.CheckpointPartition(partition)
		if h.callDeletion(call, nodeIndex); isSafe && len(h.calls) == 1 {
			h.AdvanceLogClocks(selection.MinReplyDelay)
			recoverPartition()
		}
	case 4:
		h.calls[call].maxCertainTime = h.Clock.Load()
		node.tryWhileCutOff(call.selector)
	default:
		h.callDeletion(call, nodeIndex)
	}
}

// restoreCluster continues with a new cluster that has restored a backup of this one. It knows no call that was not committed.
func (h *deletionHistory) restoreCluster() {
	h.T.Log("restore at", h.Clock.Load()-startTime)
	sources, watermark := h.nodes, int64(0)
	h.startCluster(h.T, h.Clock.Load())
	for _, h.Tenant = range historyTenants {
		watermark = sources[h.Tenant][0].restoreTenant(h.nodes[h.Tenant][0])
	}
	h.Publish(watermark)
	for call, running := range h.calls {
		if !running.isCommitted {
			h.endCall(call, func(*acknowledgedSample) {})
		}
	}
}

func (h *deletionHistory) repeatDeletions() {
	for _, id := range historyTenants {
		for _, selector := range historySelectors {
			if running := h.calls[historyCall{id, selector}]; running != nil && h.random.IntN(3) == 0 {
				nodeIndex := running.nodeIndex
				if len(h.nodes[id][nodeIndex].getFailedCalls().listCalls()) == 0 {
					nodeIndex = h.random.IntN(2)
				}
				h.callDeletion(historyCall{id, selector}, nodeIndex)
			}
		}
	}
}

func (h *deletionHistory) runStep(startsDeletions bool) {
	h.AdvanceLogClocks(pane)
	if h.random.IntN(3) == 0 {
		clear(h.DownPartitions)
	}
	h.sendSamples()
	call := historyCall{h.drawTenant(), historySelectors[h.random.IntN(len(historySelectors))]}
	if h.calls[call] == nil && startsDeletions && h.random.IntN(5) == 0 {
		h.startDeletion(call)
		h.sendSamples()
	}
	h.repeatDeletions()
	h.sendSamples()
	if len(h.DownPartitions) == 0 { // The watermark and the rules wait for all partitions.
		watermark := min(h.Clock.Load()/pane*pane-pane, h.Epoch().Watermark+2*pane)
		for _, id := range historyTenants {
			h.nodes[id][0].Advance(watermark)
		}
	}
	h.nodes[tenant.Anonymous][1].continueDeletions(h.T.Context(), h.GetPublished())
	if len(h.DownPartitions) == 0 && h.random.IntN(40) == 0 {
		h.restoreCluster()
	}
}

// A sample that is acknowledged after the first reply of a deletion stays, and one from before its first attempt is gone after its 204.
func TestDeletionsRemoveExactlyWhatPrecededTheirFirstAttempt(t *testing.T) {
	seedCount, err := strconv.ParseUint(cmp.Or(os.Getenv("PANEDB_TEST_SEEDS"), "24"), 10, 64)
	require.NoError(t, err)
	for seed := range scaleSeedCount(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := deletionHistory{random: rand.New(rand.NewPCG(seed, 0)), calls: map[historyCall]*runningCall{}}
			h.startCluster(t, startTime)
			for _, id := range historyTenants {
				h.nodes[id][0].Advance(startTime)
			}
			for step := 0; step < 70 || len(h.calls) > 0; step++ {
				require.Less(t, step, 250, "unfinished deletions: %v", h.calls)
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
