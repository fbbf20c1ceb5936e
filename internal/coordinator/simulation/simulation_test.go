package simulation

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

var (
	seedCount  = flag.Uint64("seeds", 40, "number of seeds to simulate")
	singleSeed = flag.Uint64("seed", 0, "simulate only this seed")
)

func TestRandomFaults(t *testing.T) {
	first, last := uint64(1), *seedCount
	if *singleSeed != 0 {
		first, last = *singleSeed, *singleSeed
	}
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed <= last; seed++ {
		runs.Go(func() error {
			if w := simulateFaults(seed); w.violation != nil {
				t.Errorf("-seed %d: %v", seed, w.violation)
			}
			return nil
		})
	}
	require.NoError(t, runs.Wait())
	t.Logf("simulated seeds %d to %d", first, last)
}

func TestSimulationIsDeterministic(t *testing.T) {
	first, second := simulateFaults(7), simulateFaults(7)
	require.Equal(t, first.state, second.state)
	require.Equal(t, first.messageBytes, second.messageBytes)
}

func simulateFaults(seed uint64) *world {
	w := newWorld(seed, 1+int(seed%7), 1+int(seed/7%3), 2+int(seed%11), 30)
	w.run(50 * second)
	for range 12 {
		w.injectFault()
		w.run(w.random.Int64N(20 * second))
	}
	w.lossRate, w.maxLatency = 0, 3
	for _, n := range w.nodeList {
		n.extraLatency, n.advanceTime = 0, 50
	}
	w.run(150 * second)
	w.correctUndetectableClock()
	w.run(150 * second)
	w.maxWatermarkAge, w.maxUnready = 0, 0
	w.run(30 * second)
	w.checkConvergence()
	return w
}

// correctUndetectableClock corrects a slow clock among two running nodes, unless it is behind the
// watermark: that proves it wrong, and the coordinator must then ignore it by itself.
func (w *world) correctUndetectableClock() {
	running := slices.DeleteFunc(slices.Clone(w.nodeList), func(n *node) bool { return n.isDown })
	for _, n := range running {
		if len(running) == 2 && n.clockSkew < 0 && startClock+w.now+n.clockSkew >= w.state.Opened.Watermark {
			n.clockSkew = 0
		}
	}
}

func (w *world) injectFault() {
	n := w.nodeList[w.random.IntN(len(w.nodeList))]
	if leader := w.groups[0].leader; leader != nil && w.random.IntN(3) == 0 {
		n = leader
	}
	if n.isDown {
		return
	}
	switch w.random.IntN(12) {
	case 0:
		w.lossRate, w.maxLatency = w.random.Float64()*0.3, 1+w.random.Int64N(400)
	case 1, 2:
		w.restartAfter(n, w.random.Int64N(2*minute))
	case 3:
		n.pausedUntil = w.now + w.random.Int64N(40*second)
	case 4:
		n.extraLatency, n.advanceTime = w.random.Int64N(1500), 1+w.random.Int64N(20*second)
	case 5:
		// One clock of three or more is wrong by up to an hour.
		if w.state.Catalog.CountActiveNodes() >= 3 && !slices.ContainsFunc(w.nodeList, func(n *node) bool { return n.clockSkew != 0 }) {
			n.clockSkew = w.random.Int64N(60*minute) - 4*minute
		}
	case 6:
		stalledUntil := w.now + w.random.Int64N(3*minute)
		for _, p := range w.producers[:w.random.IntN(len(w.producers))+1] {
			p.stalledUntil = max(p.stalledUntil, stalledUntil)
		}
	case 7:
		w.stopCluster()
	case 8:
		w.sequence++ // Two faults may have no event between them, and two running nodes never share an address.
		w.join(fmt.Sprint("new-address-", w.sequence), fmt.Sprint(w.random.IntN(3)))
	case 9:
		if w.canWrite(w.groups[0]) {
			_ = w.commit(metadata.Command{SetState: &metadata.SetState{Node: n.id, State: metadata.Draining}}) // refused in a small cluster
		}
	case 10:
		if w.canLoseNode() {
			w.crash(n)
			if lost := w.state.Catalog.Nodes[n.id]; w.random.IntN(2) == 0 {
				w.join(lost.PeerAddress, lost.Zone)
			}
		}
	case 11:
		if leader := w.groups[0].leader; leader != nil && w.coordinators[leader.id] != nil {
			c := w.coordinators[leader.id]
			w.runOn(leader, 0, func() { w.stepDriver(c, c.driver.Demand) })
		}
	}
}

// canLoseNode reports whether every group would keep a majority after the first permanent loss.
func (w *world) canLoseNode() bool {
	return !slices.ContainsFunc(w.nodeList, func(n *node) bool { return n.isDown }) &&
		!slices.ContainsFunc(w.groups, func(g *group) bool { return len(g.voters) < 3 })
}

func (w *world) restartAfter(n *node, downtime int64) {
	w.crash(n)
	n.restartAt = w.now + downtime
	incarnation := n.incarnation
	w.schedule(downtime, func() {
		if n.incarnation == incarnation {
			n.isDown, n.catalog = false, w.catalogs[1] // the oldest possible disk
		}
	})
}

// stopCluster stops every node, in half of the cases for 20 minutes. A producer that was already
// stalled has no claim to its backlog, so the outage waits for a current fleet.
func (w *world) stopCluster() {
	downtime := w.random.Int64N(minute)
	isBehind := func(p *producer) bool { return p.stalledUntil > w.now || p.next < startClock+w.now-10*second }
	if w.random.IntN(2) == 0 && !slices.ContainsFunc(w.producers, isBehind) {
		downtime = 20 * minute
		for _, p := range w.producers {
			p.stalledUntil = w.now + downtime + w.random.Int64N(minute) // exponential backoff
		}
	}
	for _, n := range w.nodeList {
		if !n.isDown || n.restartAt > w.now {
			w.restartAfter(n, downtime+w.random.Int64N(10*second))
		}
	}
	w.run(downtime)
	for downtime == 20*minute && slices.ContainsFunc(w.producers, isBehind) && w.violation == nil {
		w.run(10 * second)
	}
}

func (w *world) join(address, zone string) {
	if !w.canWrite(w.groups[0]) {
		w.schedule(second, func() { w.join(address, zone) })
		return
	}
	if err := w.commit(metadata.Command{Join: &metadata.Node{Token: fmt.Sprint("joiner-", len(w.nodeList)), Registration: metadata.Registration{PeerAddress: address, Zone: zone}}}); err != nil {
		w.failf("join: %v", err)
	}
	w.addNode(w.state.LastNode)
}

func (w *world) checkConvergence() {
	catalog := w.state.Catalog
	usableCount := 0
	for _, n := range w.nodeList {
		member := catalog.Nodes[n.id]
		if member.Alive == n.isDown || (!n.isDown && n.catalog.Version != catalog.Version) {
			w.failf("node %d: down %t, alive %t, catalog %d of %d", n.id, n.isDown, member.Alive, n.catalog.Version, catalog.Version)
		}
		if !n.isDown && member.State == metadata.Active {
			usableCount++
		}
	}
	isUnusable := func(id topology.NodeID) bool { return w.nodes[id].isDown || catalog.Nodes[id].State != metadata.Active }
	for index, g := range w.groups {
		placement := catalog.Groups[index]
		switch {
		case g.leader == nil || placement.Leader != g.leader.id || !slices.Equal(placement.Replicas, g.voters) || !slices.Equal(placement.Desired, g.voters):
			w.failf("group %d has voters %v, the catalog has %+v", index, g.voters, placement)
		case len(g.voters) < min(3, usableCount) || (usableCount >= len(g.voters) && slices.ContainsFunc(g.voters, isUnusable)):
			w.failf("group %d has voters %v with %d usable nodes", index, g.voters, usableCount)
		case index != 0 && g.barrier.Number < w.state.Published.Number:
			w.failf("group %d is at epoch %d, published is %d", index, g.barrier.Number, w.state.Published.Number)
		}
	}
	if published := w.state.Published; w.maxWatermarkAge > 22*second || w.maxUnready > 0 || published.Producers != len(w.producers) {
		w.failf("watermark age %d ms, no epoch served for %d ms, %d producers", w.maxWatermarkAge, w.maxUnready, published.Producers)
	}
}

// newSteadyWorld returns a healthy cluster with its statistics reset.
func newSteadyWorld(seed uint64, nodeCount, partitionCount, producerCount int) *world {
	w := newWorld(seed, nodeCount, 3, partitionCount, producerCount)
	w.run(45 * second)
	w.statistics = statistics{servedAt: w.now}
	return w
}

func TestServiceResumesAfterTheCoordinatorIsKilled(t *testing.T) {
	longest := int64(0)
	for seed := range uint64(20) {
		w := newSteadyWorld(seed, 3, 64, 300)
		w.run(w.random.Int64N(15 * second))
		w.crash(w.groups[0].leader)
		w.run(minute)
		require.NoError(t, w.violation)
		require.LessOrEqual(t, w.maxWatermarkAge, 30*second)
		longest = max(longest, w.maxUnready)
	}
	t.Logf("no epoch was served for up to %d ms", longest)
	require.LessOrEqual(t, longest, 2*second)
}

// Two clocks have no majority; see journal/watermark-limits.md.
func TestSlowClockAmongTwoNodesDelaysTheWatermark(t *testing.T) {
	const clockLag = 4 * minute
	w := newSteadyWorld(1, 3, 4, 20)
	w.crash(w.nodeList[2])
	w.restartAfter(w.nodeList[0], 5*minute)
	w.nodeList[0].clockSkew = -clockLag
	w.run(15 * minute)
	w.maxWatermarkAge = 0
	w.run(minute)
	require.NoError(t, w.violation)
	require.InDelta(t, clockLag, w.maxWatermarkAge, float64(30*second))
}

func TestNewCoordinatorWithAFastClockPublishesNoFutureFault(t *testing.T) {
	for seed := range uint64(10) {
		w := newSteadyWorld(seed, 3, 4, 20)
		coordinator := w.groups[0].leader
		fast := w.nodeList[slices.IndexFunc(w.nodeList, func(n *node) bool { return n != coordinator })]
		fast.clockSkew = 120 * minute
		w.crash(coordinator)
		w.run(minute)
		require.NoError(t, w.violation, "seed %d", seed)
	}
}

func TestSlowNodeDoesNotHoldEpochs(t *testing.T) {
	for name, slowDown := range map[string]func(*node){
		"network": func(n *node) { n.extraLatency = 600 },
		"advance": func(n *node) { n.advanceTime = 2 * minute },
	} {
		w := newSteadyWorld(1, 5, 20, 100)
		slow := w.nodeList[slices.IndexFunc(w.nodeList, func(n *node) bool { return n != w.groups[0].leader })]
		slowDown(slow)
		w.run(20 * second)
		w.publishDelays = nil
		w.run(20 * second)
		require.NoError(t, w.violation)
		require.Less(t, slices.Max(w.publishDelays), int64(200), name)
		require.Equal(t, name == "network", len(slow.ledGroups) == 0, name)
	}
}

func TestThousandNodes(t *testing.T) {
	if testing.Short() || hasRaceDetector {
		t.Skip("simulates 1,000 nodes on one goroutine, which takes over a minute with the race detector")
	}
	w := newSteadyWorld(1, 1000, 3000, 60_000)
	const duration = 130 * second
	gateways := w.nodeList[100:164]
	for _, n := range gateways {
		n.requestRate = 50
	}
	w.run(10 * second)
	for index := 0; index < 20; index++ {
		w.crash(w.nodeList[index*3]) // one zone, so that every group keeps a majority
	}
	w.run(duration - 10*second)
	require.NoError(t, w.violation)
	slices.Sort(w.publishDelays)
	t.Logf("driver: %.3f cores; %d messages/s of %d bytes; publication: median %d ms, longest %d ms; watermark age %d ms; no epoch served for %d ms",
		w.driverTime.Seconds()/float64(duration/second), w.messageCount*second/duration, w.messageBytes/w.messageCount,
		w.publishDelays[len(w.publishDelays)/2], slices.Max(w.publishDelays), w.maxWatermarkAge, w.maxUnready)
	require.LessOrEqual(t, slices.Max(w.publishDelays), 2*second)
	require.LessOrEqual(t, w.messageCount*second/duration, int64(4_000))
	require.LessOrEqual(t, w.maxWatermarkAge, 30*second)
	for _, g := range w.groups {
		require.Len(t, slices.DeleteFunc(slices.Clone(g.voters), func(id topology.NodeID) bool { return w.nodes[id].isDown }), max(len(g.voters), 3), "group %d", g.index)
		require.Equal(t, g.index == 0, w.state.Catalog.Nodes[g.leader.id].Role.IsDedicated(), "group %d", g.index)
	}
	for _, n := range gateways {
		require.Equal(t, topology.RoleGateway, w.state.Catalog.Nodes[n.id].Role)
	}
}
