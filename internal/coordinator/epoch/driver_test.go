package epoch

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

const testClock = 1_800_000_000_000

// scenario runs a Driver and three Agents with no latency. Node N leads partition group N.
type scenario struct {
	t      *testing.T
	now    int64
	state  metadata.State
	driver *Driver
	agents [5]Agent
	log    []string

	isSilent, failsBarriers, leadsNothing  [4]bool
	advanceTimes, advanceEnds, cpuPercents [4]int64
	retentions, latenesses, sizeCutoffs    [4]int64
	refusals                               [4]watermark.Refusals
	faultyPeers                            [4][]topology.NodeID
	clockError                             int64 // of every node
	nodeClockErrors                        [4]int64
}

func newScenario(t *testing.T) *scenario {
	members := []topology.NodeID{1, 2, 3}
	catalog := &metadata.Catalog{ClusterID: "test", ReplicaCount: 3, Version: 1, Nodes: map[topology.NodeID]metadata.Node{}}
	catalog.Groups = []metadata.Group{{Replicas: members, Desired: members}}
	for _, id := range members {
		catalog.Nodes[id] = metadata.Node{ID: id, State: metadata.Active, Alive: true}
		catalog.Groups = append(catalog.Groups, metadata.Group{Replicas: members, Desired: members, Leader: id})
	}
	s := &scenario{t: t, state: metadata.NewState(catalog)}
	s.driver = NewDriver(Config{Term: 1, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, 0, testClock)
	s.wait(0)
	return s
}

// wait passes time in steps of 50 ms and returns the commands committed meanwhile.
func (s *scenario) wait(duration int64) []string {
	s.log = nil
	for end := s.now + duration; ; s.now += 50 {
		for s.step() {
		}
		if s.now >= end {
			return s.log
		}
	}
}

func (s *scenario) step() (hasEffects bool) {
	s.driver.SetCatalog(s.state.Catalog, s.now)
	effects := s.driver.Step(s.now)
	for _, directive := range effects.Directives {
		require.Equal(s.t, max(directive.Opened.Lateness, topology.MaxLateness), directive.Request.Lateness, "the window of the barrier")
		s.agents[directive.To].Receive(directive, s.now)
	}
	for _, command := range effects.Commands {
		s.commit(command)
	}
	hasEffects = len(effects.Directives)+len(effects.Commands) > 0
	for id := 1; id <= 3; id++ {
		hasEffects = (!s.isSilent[id] && s.stepAgent(id)) || hasEffects
	}
	return hasEffects
}

func (s *scenario) commit(command metadata.Command) {
	var err error
	s.state, err = s.state.Apply(command)
	require.NoError(s.t, err)
	switch {
	case command.Open != nil:
		s.log = append(s.log, fmt.Sprintf("%d open %d", s.now, command.Open.Number))
	case command.Publish != nil:
		s.log = append(s.log, fmt.Sprintf("%d publish %d", s.now, command.Publish.Number))
	default:
		s.log = append(s.log, fmt.Sprintf("%d alive %v", s.now, command.Update.Alive))
	}
	s.driver.Complete(command, s.now)
}

func (s *scenario) stepAgent(id int) (hasEffects bool) {
	agent := &s.agents[id]
	agent.SetLedGroups([]int{id}, s.now)
	effects := agent.Step(s.now)
	for _, group := range effects.Barriers {
		agent.CompleteBarrier(group, effects.Opened.Number, !s.failsBarriers[id], s.now)
	}
	if effects.Advance.Number != 0 {
		s.advanceEnds[id] = s.now + s.advanceTimes[id]
	}
	hasAdvanced := agent.advancing != 0 && s.now >= s.advanceEnds[id]
	if hasAdvanced {
		agent.CompleteAdvance(s.now)
	}
	if report := effects.Report; report != nil {
		report.ClusterID, report.Node, report.Clock, report.CatalogVersion = "test", topology.NodeID(id), testClock+s.now+s.clockError+s.nodeClockErrors[id], s.state.Catalog.Version
		report.Groups = []GroupReport{{Group: id, IsLeader: true, Serving: true, Barrier: agent.GetBarrier(id)}}
		report.Retention, report.Lateness, report.CPUPercent = s.retentions[id], s.latenesses[id], s.cpuPercents[id]
		report.SizeCutoff, report.Refusals = s.sizeCutoffs[id], s.refusals[id]
		report.FaultyPeers = s.faultyPeers[id]
		if s.leadsNothing[id] {
			report.Groups = nil
		}
		s.driver.Receive(*report, s.now)
	}
	return len(effects.Barriers) > 0 || hasAdvanced || effects.Report != nil
}

func TestEpochsOpenPeriodicallyAndOnDemand(t *testing.T) {
	s := newScenario(t)
	require.Equal(t, []string{"0 open 1", "0 publish 1"}, s.log)
	require.Equal(t, []string{"2000 open 2", "2000 publish 2"}, s.wait(2_500))
	s.driver.Demand()
	require.Equal(t, []string{"2500 open 3", "2500 publish 3", "4500 open 4", "4500 publish 4"}, s.wait(2_000))
	require.Equal(t, Freshness{Number: 4, OpenedAt: 4_500}, s.driver.Freshness())
}

func TestContinuousDemandIsRateLimited(t *testing.T) {
	s := newScenario(t)
	s.wait(10_500)
	before := s.state.Published.Number
	for range 1000 {
		s.driver.Demand()
		s.wait(0)
		s.now += 5
	}
	require.EqualValues(t, (demandWindow+5_000)/demandInterval, s.state.Published.Number-before)
}

func TestMissingBarrierDelaysOnlyOneEpoch(t *testing.T) {
	s := newScenario(t)
	s.failsBarriers[2] = true
	require.Equal(t, []string{"2000 open 2", "5000 publish 2", "8000 open 3", "8000 publish 3", "10000 open 4", "10000 publish 4"}, s.wait(10_500))
}

func TestBlockedOwnerDelaysOnlyOneEpoch(t *testing.T) {
	s := newScenario(t)
	s.advanceTimes[2] = time.Hour.Milliseconds()
	require.Equal(t, []string{"2000 open 2", "17200 publish 2", "17200 open 3", "17200 publish 3", "19200 open 4", "19200 publish 4"}, s.wait(19_500))
}

func TestSlowAdvancesDelayPublicationAndSpaceEpochs(t *testing.T) {
	for advanceTime, expected := range map[int64][]string{
		1_000:  {"2000 open 2", "3000 publish 2", "5000 open 3", "6000 publish 3"},
		12_000: {"2000 open 2", "14000 publish 2", "14000 open 3", "26000 publish 3"},
		15_000: {"2000 open 2", "17000 publish 2", "17000 open 3", "28500 publish 3"},
	} {
		s := newScenario(t)
		s.advanceTimes[2] = advanceTime
		require.Equal(t, expected, s.wait(30_000)[:4])
		for range 1_000 {
			s.wait(100)
			require.True(t, s.driver.GetHealth(s.now).ServesEpoch, "at %d ms", s.now)
		}
	}
}

func TestCorrectionEpochGivesWayToAPaneClose(t *testing.T) {
	driver := Driver{openedAt: 10_000, correctionTime: 1_000}
	for paneCloseAt, expected := range map[int64]int64{12_000: 13_000, 13_500: 14_500, 14_000: 13_000} {
		driver.nextPaneCloseAt = paneCloseAt
		require.Equal(t, expected, driver.getNextCorrectionTime())
	}
}

func TestOverusedNodeShedsWorkUntilItRecovers(t *testing.T) {
	s := newScenario(t)
	for _, step := range []struct {
		cpuPercents [4]int64
		expected    topology.ShedLevel
	}{
		{[4]int64{0, 5, 25, 5}, 0}, {[4]int64{}, 0}, {[4]int64{0, 80, 99, 80}, 0}, {[4]int64{0, 25, 50, 25}, 3},
		{[4]int64{0, 25, 90, 25}, 4}, {[4]int64{0, 35, 40, 35}, 4}, {[4]int64{0, 35, 30, 35}, 0},
	} {
		s.cpuPercents = step.cpuPercents
		s.wait(6 * shedInterval)
		nodes := s.state.Catalog.BuildMap().Nodes
		require.Equal(t, []topology.ShedLevel{0, step.expected, 0}, []topology.ShedLevel{nodes[1].ShedLevel, nodes[2].ShedLevel, nodes[3].ShedLevel}, "%v", step.cpuPercents)
	}
}

func TestSilentNodeIsMarkedDeadAndAlive(t *testing.T) {
	s := newScenario(t)
	s.isSilent[3] = true
	require.Contains(t, s.wait(3_000), "2500 alive map[3:false]")
	s.isSilent[3] = false
	require.Contains(t, s.wait(100), "3050 alive map[3:true]")
}

func TestPausedCoordinatorBlamesNoNode(t *testing.T) {
	s := newScenario(t)
	s.isSilent[2], s.isSilent[3] = true, true
	s.wait(500)
	s.now += 60_000
	s.wait(100)
	require.Equal(t, uint64(1), s.state.Catalog.Version)
}

func TestWaitsAreReportedOnlyForGroupsThatStayLeaderless(t *testing.T) {
	s := newScenario(t)
	s.isSilent[3] = true
	waiting := GroupReport{Group: 3, WaitingFor: []topology.NodeID{3}}
	s.driver.receiveGroup(1, waiting, s.now)
	require.Empty(t, s.driver.GetHealth(s.now).Groups[3].WaitingFor)
	s.wait(4_000)
	s.driver.receiveGroup(1, waiting, s.now)
	require.Equal(t, GroupHealth{WaitingFor: waiting.WaitingFor, Series: UnknownSize, DiskBytes: UnknownSize}, s.driver.GetHealth(s.now).Groups[3])
	s.driver.receiveGroup(2, GroupReport{Group: 3, IsLeader: true}, s.now)
	require.Equal(t, GroupHealth{Leader: 2}, s.driver.GetHealth(s.now).Groups[3])
}

func TestAgentIgnoresADeposedCoordinator(t *testing.T) {
	var agent Agent
	require.True(t, agent.Receive(Directive{Term: 5, Round: 2, Advance: topology.Epoch{Number: 9}}, 1_000))
	require.False(t, agent.Receive(Directive{Term: 4, Round: 70}, 1_100))
	require.False(t, agent.Receive(Directive{Term: 5, Round: 1}, 1_100))
	require.True(t, agent.Receive(Directive{Term: 6, Round: 1, Advance: topology.Epoch{Number: 8}}, 1_200))
	require.Equal(t, uint64(9), agent.Step(1_200).Advance.Number)
}

func TestNodeThatWasSlowLeadsOnlyAfterItsRecoveryTime(t *testing.T) {
	s := newScenario(t)
	s.wait(1_000)
	member := s.driver.members[2]
	canLead := func() bool {
		return s.driver.describeCluster(s.now).Nodes[1].CanLead
	}
	require.True(t, canLead())
	member.latency = 4 * slowLatency
	s.driver.markSlowMembers(s.now)
	s.wait(slowRecoveryTime / 2)
	require.False(t, member.isSlow)
	require.False(t, canLead())
	s.wait(slowRecoveryTime)
	require.True(t, canLead())
}

func TestSlowNodeKeepsLeadingIfTheOthersCannotTakeItsWork(t *testing.T) {
	for cpuPercent, isSpared := range map[int64]bool{40: true, 60: false} {
		s := newScenario(t)
		s.wait(1_000)
		for _, member := range s.driver.memberList {
			member.report.CPUPercent = cpuPercent
		}
		s.driver.members[2].latency = 4 * slowLatency
		s.driver.markSlowMembers(s.now)
		node := s.driver.describeCluster(s.now).Nodes[1]
		require.Equal(t, []bool{isSpared, !isSpared}, []bool{node.Slow, node.CanLead}, "%d%% CPU", cpuPercent)
	}
}

func TestFirstSeriesSuspendBalancing(t *testing.T) {
	s := newScenario(t)
	require.False(t, s.driver.observeLoad(s.now))
	s.driver.groups[1].series = 500
	require.True(t, s.driver.observeLoad(s.now))
	require.False(t, s.driver.observeLoad(s.now+loadSettleTime))
}

func TestClusterIsBusyAfterASilenceOrABacklog(t *testing.T) {
	s := newScenario(t)
	isBusy := func() bool { return s.driver.describeCluster(s.now).IsBusy }
	s.wait(10_000)
	require.False(t, isBusy())
	s.isSilent[3] = true
	s.wait(3_000)
	s.isSilent[3] = false
	s.wait(busyTime / 2)
	require.True(t, isBusy())
	s.wait(busyTime)
	require.False(t, isBusy())

	s.driver.published.Watermark = testClock + s.now - busyWatermarkAge - 1
	require.True(t, s.driver.isOverloadSuspected(metadata.Update{}, s.now))
}

// A node that joins without --retention must not delete history when it becomes the coordinator.
func TestLongestRetentionApplies(t *testing.T) {
	s := newScenario(t)
	s.retentions[3] = 5 * time.Hour.Milliseconds()
	s.state.Opened.Watermark = testClock
	s.driver = NewDriver(Config{Term: 2, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock)
	s.wait(5_000)
	require.Equal(t, s.state.Opened.Watermark-s.retentions[3], s.state.Opened.RetentionCutoff)

	s.retentions[3] = 0
	s.wait(5_000)
	require.Equal(t, s.state.Opened.Watermark-time.Hour.Milliseconds(), s.state.Opened.RetentionCutoff)
}

func TestJumpOfTheWatermarkDoesNotDeleteSamples(t *testing.T) {
	const jump, retention = 20 * 3_600_000, 3_600_000
	s := newScenario(t)
	s.state.Opened.Watermark, s.state.Opened.LiveWatermark = testClock, testClock
	restartDriver := func(term uint64) {
		s.driver = NewDriver(Config{Term: term, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock+s.now+s.clockError)
		s.wait(60_000)
	}
	s.clockError = jump
	for term := range uint64(2) {
		restartDriver(2 + term)
		require.Greater(t, s.state.Opened.Watermark, int64(testClock+jump))
		require.InDelta(t, testClock-retention+2*s.now, s.state.Opened.RetentionCutoff, 5_000)
	}

	// With the clock corrected, retention counts from it and not from the watermark.
	s.clockError = 0
	for term := range uint64(5) {
		restartDriver(4 + term)
	}
	require.InDelta(t, testClock-retention+s.now, s.state.Opened.RetentionCutoff, 5_000)
}

// A joining node answers only once it has opened its replicas, which can take seconds.
func TestSlowStartOfANewNodeDoesNotMakeTheClusterBusy(t *testing.T) {
	s := newScenario(t)
	var err error
	s.state, err = s.state.Apply(metadata.Command{Join: &metadata.Node{Token: "new", Registration: metadata.Registration{PeerAddress: "new"}}})
	require.NoError(t, err)
	require.Contains(t, s.wait(3_000), "2000 alive map[4:false]")
	require.False(t, s.driver.describeCluster(s.now).IsBusy)
}

// The leader of a group whose followers have full disks reports that it is serving.
func TestPartitionThatCommitsNothingHoldsTheWatermark(t *testing.T) {
	s := newScenario(t)
	s.state.Opened.Watermark, s.state.Opened.LiveWatermark = testClock, testClock
	s.driver = NewDriver(Config{Term: 2, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock)
	s.wait(60_000)
	require.True(t, s.driver.GetHealth(s.now).Groups[2].IsServing)
	failedAt := testClock + s.now
	s.failsBarriers[2] = true
	s.wait(2 * topology.MaxLateness)
	require.False(t, s.driver.GetHealth(s.now).Groups[2].IsServing)
	require.Less(t, s.state.Published.GetSettledTime(), failedAt)
}

func TestLongestLatenessApplies(t *testing.T) {
	const lateness = 6 * 3_600_000
	s := newScenario(t)
	require.Equal(t, topology.MaxLateness, s.state.Published.Lateness)
	s.latenesses[3] = lateness
	s.wait(5_000)

	s.isSilent[3], s.state.Opened.Watermark = true, testClock
	s.driver = NewDriver(Config{Term: 2, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock)
	s.wait(10_000)
	directive, _ := s.agents[1].Directive()
	require.Equal(t, []int64{lateness, lateness}, []int64{s.state.Published.Lateness, directive.Request.Lateness})
	require.Less(t, s.state.Opened.RetentionCutoff, s.state.Published.GetSettledTime())

	s.isSilent[3], s.latenesses[3] = false, 0
	s.wait(10_000)
	require.Equal(t, topology.MaxLateness, s.state.Published.Lateness)
}

func TestBarrierAfterMissedOnesHasTheLatenessOfItsEpoch(t *testing.T) {
	s := newScenario(t)
	s.failsBarriers = [4]bool{true, true, true, true}
	for _, lateness := range []int64{2 * topology.MaxLateness, topology.MaxLateness} {
		s.latenesses[3] = lateness
		s.wait(10_000)
		require.Equal(t, lateness, s.state.Published.Lateness)
	}
}

func TestRaisedLatenessGrowsWithTheWatermark(t *testing.T) {
	s := newScenario(t)
	s.state.Opened.Watermark, s.state.Opened.LiveWatermark = testClock, testClock
	s.driver = NewDriver(Config{Term: 2, Retention: time.Hour, ReplaceAfter: time.Hour}, s.state, s.now, testClock)
	s.wait(20_000)
	settledTime := s.state.Published.GetSettledTime()
	s.latenesses[3] = 2 * topology.MaxLateness
	s.wait(topology.MaxLateness / 2)
	require.Equal(t, settledTime, s.state.Published.GetSettledTime())
	s.wait(topology.MaxLateness)
	require.Equal(t, s.latenesses[3], s.state.Published.Lateness)
}

func TestOnlyALongGapInLeadershipIsAnOutage(t *testing.T) {
	for gap, isOutage := range map[int64]bool{1_000: false, 5_000: true} {
		s := newScenario(t)
		s.wait(60_000)
		s.leadsNothing[2] = true
		s.wait(gap)
		s.leadsNothing[2] = false
		s.wait(1_000)
		require.Equal(t, isOutage, s.driver.request.ServingFor < 60_000, "gap of %d ms", gap)
	}
}

func TestContinuousLeaderChangesDoNotStopObservations(t *testing.T) {
	s := newScenario(t)
	s.wait(10_000)
	for index := range 30 {
		s.leadsNothing = [4]bool{1: index%2 == 0, 2: index%2 == 1}
		s.wait(1_000)
		require.LessOrEqual(t, s.now-s.driver.observedAt, int64(maxObservationGap))
	}
}
