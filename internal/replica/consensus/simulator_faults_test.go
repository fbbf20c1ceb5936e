package consensus

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"panedb/internal/longtest"
	"panedb/internal/topology"
)

var (
	seedCount = flag.Uint64("seeds", defaultSeedCount, "number of histories that the simulator runs")
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first history; with -seeds=1 a failure prints its trace")
)

const (
	faultDuration       = 90 * time.Second
	convergenceDuration = 60 * time.Second
)

type simulatorOptions struct {
	seed       uint64
	runHistory func(*simulator)
	// weakenRecovery runs after every step. It lets a test disable parts of I1.
	weakenRecovery func(*Group)
}

// history is what the checks and the fault schedule remember.
type history struct {
	// applied[i] is the state after entry i, as the first replica applied it.
	applied []simulatedMachine
	// appliedTerm is the term of the last of those entries.
	appliedTerm uint64
	leaders     map[uint64]ReplicaID // by term
	// membership is the newest applied configuration.
	membership Membership
	founders   []topology.NodeID
	desired    []topology.NodeID
	// damagedNode has lost data and has not yet caught up or been removed. I1
	// promises safety for one such node at a time.
	damagedNode *simulatedNode
	counts      map[string]int
	trace       []string
}

func (s *simulator) tracef(format string, arguments ...any) {
	if *seedCount == 1 {
		s.trace = append(s.trace, fmt.Sprintf("%8.3f ", s.now.Seconds())+fmt.Sprintf(format, arguments...))
	}
}

func (s *simulator) checkApply(n *simulatedNode, machine simulatedMachine, entry Entry) simulatedMachine {
	if entry.Index != machine.index+1 {
		panic(fmt.Sprintf("safety: node %d applies entry %d after %d", n.id, entry.Index, machine.index))
	}
	machine = machine.apply(entry)
	if entry.Index == uint64(len(s.applied)) {
		s.applied, s.appliedTerm = append(s.applied, machine), entry.Term
		s.counts["entries"]++
		s.checkCopies(entry.Position)
		if entry.IsMembership {
			previous := s.membership
			s.membership, _ = parseMembershipEntry(entry.Position, entry.Data)
			if slices.ContainsFunc(s.membership.Learners, previous.isVoter) {
				s.counts["demotions"]++
			}
			if s.membership.isJoint() {
				s.counts["swaps"]++
			}
			s.counts["membership changes"]++
			s.tracef("node %d applies %+v", n.id, s.membership)
		}
	}
	if machine != s.applied[entry.Index] {
		panic(fmt.Sprintf("safety: node %d applies another entry at index %d", n.id, entry.Index))
	}
	return machine
}

func (s *simulator) checkRead(n *simulatedNode, read Read) {
	maps.DeleteFunc(n.process.reads, func(ticket, minIndex uint64) bool {
		if ticket <= read.Ticket && read.Index < minIndex {
			panic(fmt.Sprintf("safety: node %d reads at index %d, after %d was applied", n.id, read.Index, minIndex))
		}
		return ticket <= read.Ticket
	})
	s.counts["reads"]++
}

func (s *simulator) checkStatus(n *simulatedNode) {
	group := n.process.group
	status := group.GetStatus()
	n.process.publishedStatus = status
	s.tracef("node %d: last %v, %+v", n.id, group.state.lastPosition(), status)
	if leader := s.leaders[status.Term]; status.IsLeader && leader != 0 && leader != group.id() {
		panic(fmt.Sprintf("safety: term %d has leaders %x and %x", status.Term, leader, group.id()))
	} else if status.IsLeader && leader == 0 {
		s.leaders[status.Term] = group.id()
		s.counts["elections"]++
	}
}

func (s *simulator) listNodes() []*simulatedNode {
	return slices.DeleteFunc(slices.Clone(s.nodes), func(n *simulatedNode) bool { return n.isLost })
}

func (s *simulator) pickNode() *simulatedNode {
	nodes := s.listNodes()
	return nodes[s.random.IntN(len(nodes))]
}

func (s *simulator) pickNodeIDs(count int) (ids []topology.NodeID) {
	nodes := s.listNodes()
	for _, i := range s.random.Perm(len(nodes))[:count] {
		ids = append(ids, nodes[i].id)
	}
	return ids
}

// runClients plays the users and the coordinator of every running node.
func (s *simulator) runClients() {
	for _, n := range s.listNodes() {
		s.scheduleOn(n, 0, func(p *simulatedProcess) {
			switch draw := s.random.IntN(40); {
			case draw < 20:
				s.propose(p)
			case draw < 26:
				p.reads[p.group.RequestRead()] = uint64(len(s.applied) - 1)
			case draw < 36:
				_, _ = p.group.SetDesired(s.desired, s.listSources()...) // fails on followers
			case draw < 38:
				p.group.Found(s.founders)
			case draw < 39:
				s.takeCheckpoint(n, p)
			default:
				s.startLeadershipRead(n)
			}
		})
	}
	s.schedule(50*time.Millisecond, s.runClients)
}

// runOperator forces a recovery on every node if a replica waits for a lost one.
func (s *simulator) runOperator() {
	var lost, surviving []topology.NodeID
	for _, n := range s.nodes {
		if n.isLost {
			lost = append(lost, n.id)
		} else {
			surviving = append(surviving, n.id)
		}
	}
	var known Membership
	for _, id := range s.membership.Members() {
		if p := s.nodes[id.Node()-1].process; p != nil && p.group.known.Version > known.Version {
			known = p.group.known
		}
	}
	isStuck := func(n *simulatedNode) bool {
		// A member must find out by itself that a lost node has left the group, unless
		// a power loss took that knowledge from all members.
		isLost := func(id topology.NodeID) bool {
			return slices.Contains(lost, id) && (known.FindMember(id) != 0 || s.membership.FindMember(n.id) == 0)
		}
		return n.process != nil && slices.ContainsFunc(n.process.group.GetStatus().WaitingFor, isLost)
	}
	if !slices.ContainsFunc(s.listNodes(), isStuck) {
		return
	}
	s.tracef("recovery is forced without %v", lost)
	s.counts["forced recoveries"]++
	for _, n := range s.listNodes() {
		s.scheduleOn(n, s.drawDelay(), func(p *simulatedProcess) { p.group.ForceRecover(lost, surviving) })
	}
}

func (s *simulator) cutPower(n *simulatedNode) {
	s.tracef("node %d loses power", n.id)
	n.process = nil
	s.schedule(time.Duration(s.random.ExpFloat64()*float64(time.Second)), func() {
		if n.process == nil && !n.isLost {
			s.start(n)
		}
	})
}

func (s *simulator) isCurrent(n *simulatedNode) bool {
	return n.process != nil && n.process.group.GetStatus().CaughtUp && n.process.machine.index+1 == uint64(len(s.applied))
}

// claimDamage reports whether n may lose data now.
func (s *simulator) claimDamage(n *simulatedNode, kind string) bool {
	if previous := s.damagedNode; previous != nil {
		isReplaced := s.membership.FindMember(previous.id) == 0 && len(s.membership.Voters) >= 3
		if !s.isCurrent(previous) && !isReplaced {
			return false
		}
	}
	s.tracef("node %d: %s", n.id, kind)
	s.damagedNode = n
	s.counts[kind]++
	return true
}

func (s *simulator) injectFault() {
	n := s.pickNode()
	switch draw := s.random.IntN(100); {
	case draw < 14:
		s.counts["power losses"]++
		s.cutPower(n)
	case draw < 19:
		s.counts["cluster power losses"]++
		for _, n := range s.listNodes() {
			s.cutPower(n)
		}
	case draw < 27:
		s.tracef("node %d pauses", n.id)
		n.pausedUntil = max(n.pausedUntil, s.now+time.Duration(s.random.Int64N(int64(5*time.Second))))
	case draw < 39:
		s.partitionNetwork(n)
	case draw < 54:
		s.tracef("the network heals")
		clear(s.blockedLinks)
	case draw < 64:
		n.backup = n.disk.clone()
	case draw < 80:
		s.rollBackDisk(n)
	case draw < 83:
		s.corruptMachine(n)
	case draw < 85:
		s.wipe(n)
	case draw < 95:
		s.desired = s.pickNodeIDs([]int{2, 3, 3, 3, 4, 5}[s.random.IntN(6)])
		s.tracef("the desired voters are %v", s.desired)
	default:
		for _, other := range s.listNodes() {
			s.scheduleOn(other, 0, func(p *simulatedProcess) {
				p.group.TransferLeadership(func(id topology.NodeID) bool { return id == n.id })
			})
		}
	}
}

// partitionNetwork cuts n and some others off, in one direction or both.
func (s *simulator) partitionNetwork(n *simulatedNode) {
	side, isOneWay := append(s.pickNodeIDs(s.random.IntN(2)), n.id), s.random.IntN(4) == 0
	s.tracef("nodes %v are cut off, one way: %t", side, isOneWay)
	clear(s.blockedLinks)
	for _, inside := range side {
		for _, outside := range s.nodes {
			if !slices.Contains(side, outside.id) {
				s.blockedLinks[[2]topology.NodeID{inside, outside.id}] = true
				s.blockedLinks[[2]topology.NodeID{outside.id, inside}] = !isOneWay
			}
		}
	}
}

// rollBackDisk restores the node's backup. A node outside the group never
// catches up, so its disk stays old: two such disks must not be taken back into
// the same period, or together they are a whole group of the past.
func (s *simulator) rollBackDisk(n *simulatedNode) {
	for _, other := range s.listNodes() {
		if s.isCurrent(other) {
			other.versionAtRollback = 0
		}
		isStillOld := other != n && other.disk.checkpoint.Known.Version < other.versionAtRollback
		if isStillOld && n.backup.checkpoint.Known.Version < other.versionAtRollback {
			return
		}
	}
	if s.claimDamage(n, "disk rollbacks") {
		s.cutPower(n)
		n.versionAtRollback = max(n.versionAtRollback, n.disk.checkpoint.Known.Version)
		if s.membership.FindMember(n.id) != 0 {
			n.versionAtRollback = max(s.membership.Version, 1) + 1 // it may be removed before it catches up
		}
		n.disk = n.backup.clone()
	}
}

func (s *simulator) corruptMachine(n *simulatedNode) {
	if n.process != nil && s.claimDamage(n, "corrupt state machines") {
		n.process.group.Repair()
		s.executeEffects(n)
	}
}

// wipe replaces a node by one with an empty disk and a new ID.
func (s *simulator) wipe(n *simulatedNode) {
	if len(s.membership.Voters) < 3 || !s.claimDamage(n, "wipes") {
		return
	}
	n.process, n.isLost = nil, true
	s.addNode()
	s.desired = s.pickNodeIDs(3)
}

// findDivergence describes how the cluster differs from its desired state, in
// which every voter has applied more than minIndex.
func (s *simulator) findDivergence(minIndex uint64) string {
	desired := slices.Sorted(slices.Values(s.desired))
	if !slices.Equal(ListNodes(s.membership.Voters), desired) || len(s.membership.Learners) > 0 {
		return fmt.Sprintf("the membership is %+v, expected voters %v", s.membership, desired)
	}
	for _, n := range s.listNodes() {
		if n.process == nil {
			return fmt.Sprintf("node %d is down", n.id)
		}
		status, isDesired := n.process.group.GetStatus(), slices.Contains(desired, n.id)
		if status.HasReplica != isDesired || isDesired && (!status.CaughtUp || n.process.machine.index <= minIndex) {
			return fmt.Sprintf("node %d has status %+v", n.id, status)
		}
	}
	return ""
}

func (s *simulator) runHistory() {
	s.lossRate, s.slowRate = []float64{0, 0.01, 0.1}[s.random.IntN(3)], []float64{0, 0.003, 0.03}[s.random.IntN(3)]
	for range 5 + s.random.IntN(2) {
		s.addNode()
	}
	s.founders = s.pickNodeIDs([]int{3, 3, 5}[s.random.IntN(3)])
	s.desired = s.founders
	for _, id := range s.founders {
		s.membership.Voters = append(s.membership.Voters, ReplicaID(id))
	}
	s.runClients()
	meanGap := []time.Duration{200 * time.Millisecond, 500 * time.Millisecond, time.Second}[s.random.IntN(3)]
	for s.now < faultDuration {
		s.runFor(time.Duration(s.random.ExpFloat64() * float64(meanGap)))
		s.injectFault()
	}

	s.tracef("the faults end")
	s.lossRate, s.slowRate = 0, 0
	clear(s.blockedLinks)
	minIndex, deadline := uint64(len(s.applied)), s.now+convergenceDuration
	for i := 1; s.findDivergence(minIndex) != ""; i++ {
		if s.now > deadline {
			panic("convergence: " + s.findDivergence(minIndex))
		}
		s.runFor(time.Second)
		if i%20 == 0 {
			s.runOperator()
		}
	}
}

func newSimulator(options simulatorOptions) *simulator {
	s := &simulator{options: options, random: rand.New(rand.NewPCG(options.seed, 0)), blockedLinks: map[[2]topology.NodeID]bool{}}
	s.history = history{applied: []simulatedMachine{{}, {index: 1}}, leaders: map[uint64]ReplicaID{}, counts: map[string]int{}}
	return s
}

// simulate runs one history. failure is empty if it passed all checks.
func simulate(options simulatorOptions) (result history, failure string) {
	s := newSimulator(options)
	defer func() {
		if cause := recover(); cause != nil {
			failure = fmt.Sprint(cause)
			if *seedCount == 1 {
				failure = strings.Join(s.trace, "\n") + "\n" + string(debug.Stack()) + failure
			}
		}
		result = s.history
	}()
	options.runHistory(s)
	return
}

// simulateSeeds returns the failures by seed, and the totals of the counts.
func simulateSeeds(runHistory func(*simulator), weakenRecovery func(*Group)) (failures map[uint64]string, totals map[string]int) {
	defer debug.SetGCPercent(debug.SetGCPercent(2000)) // the live heap is tiny
	failures, totals = map[uint64]string{}, map[string]int{}
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		workers.Go(func() error {
			result, failure := simulate(simulatorOptions{seed, runHistory, weakenRecovery})
			mutex.Lock()
			defer mutex.Unlock()
			if failure != "" {
				failures[seed] = failure
			}
			for name, count := range result.counts {
				totals[name] += count
			}
			return nil
		})
	}
	_ = workers.Wait() // no worker fails
	return failures, totals
}

func TestSimulation(t *testing.T) {
	failures, totals := simulateSeeds((*simulator).runHistory, func(*Group) {})
	t.Logf("%d of %d histories failed; totals: %v", len(failures), *seedCount, totals)
	for _, seed := range slices.Sorted(maps.Keys(failures))[:min(len(failures), 10)] {
		t.Errorf("-first-seed=%d -seeds=1: %s", seed, failures[seed])
	}
}

func expireStallTimeouts(g *Group) {
	for id, progress := range g.followers {
		if progress.stalledTicks > 0 {
			g.followers[id] = followerProgress{progress.matchIndex, stallTicks}
		}
	}
}

// Few faults of a history last for stallTicks, so here a voter is demoted at its first stalled check, unconfirmed.
func TestSimulationWithFrequentDemotions(t *testing.T) {
	failures, totals := simulateSeeds((*simulator).runHistory, func(g *Group) {
		g.SetLegacyPeers(allSimulatedNodes)
		expireStallTimeouts(g)
	})
	t.Logf("%d of %d histories failed; totals: %v", len(failures), *seedCount, totals)
	for seed, failure := range failures {
		t.Errorf("-first-seed=%d -seeds=1: %s", seed, failure)
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	for seed := range uint64(5) {
		first, _ := simulate(simulatorOptions{seed, (*simulator).runHistory, func(*Group) {}})
		second, _ := simulate(simulatorOptions{seed, (*simulator).runHistory, func(*Group) {}})
		require.Equal(t, first.applied, second.applied)
		require.Equal(t, first.counts, second.counts)
	}
}

// TestSimulationFailsWithoutI1 shows that the checks can fail, and that I1 is needed.
func TestSimulationFailsWithoutI1(t *testing.T) {
	longtest.Skip(t)
	if *seedCount < 50 {
		t.Skip("needs -seeds=50, since only a tenth of the histories fail without the vote floor")
	}
	variants := map[string]func(*Group){
		"no rule": func(g *Group) { g.recovery.isSilent, g.recovery.reports = false, nil },
		"no vote floor": func(g *Group) {
			if !g.recovery.isSilent {
				g.recovery.reports = nil
			}
		},
	}
	for name, weakenRecovery := range variants {
		t.Run(name, func(t *testing.T) {
			failures, _ := simulateSeeds((*simulator).runHistory, weakenRecovery)
			causes := map[string]int{}
			for _, failure := range failures {
				causes[strings.FieldsFunc(failure, func(r rune) bool { return r == ':' || r == '(' || r == ' ' })[0]]++
			}
			t.Logf("%d of %d histories failed: %v", len(failures), *seedCount, causes)
			require.NotEmpty(t, failures)
		})
	}
}
