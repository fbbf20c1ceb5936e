package simulation

import (
	"maps"
	"reflect"
	"slices"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

type node struct {
	id          topology.NodeID
	incarnation int
	isDown      bool
	restartAt   int64
	pausedUntil int64

	clockSkew    int64
	extraLatency int64 // of messages to the node
	advanceTime  int64
	requestRate  int64

	agent     epoch.Agent
	wakeAt    int64
	catalog   *metadata.Catalog
	ledGroups map[int]bool
}

func (w *world) addNode(id topology.NodeID) *node {
	n := &node{id: id, catalog: w.state.Catalog, advanceTime: 50, ledGroups: map[int]bool{}}
	w.nodes[id], w.nodeList = n, append(w.nodeList, n)
	return n
}

func (w *world) isResponsive(n *node) bool { return !n.isDown && w.now >= n.pausedUntil }

func (w *world) crash(n *node) {
	n.isDown, n.agent, n.wakeAt = true, epoch.Agent{}, 0
	n.incarnation++
	delete(w.coordinators, n.id)
	for _, index := range slices.Sorted(maps.Keys(n.ledGroups)) {
		w.setLeader(w.groups[index], nil)
	}
}

func (w *world) receiveDirective(n *node, payload []byte) {
	directive, err := epoch.DecodeDirective(payload)
	if err != nil {
		w.failf("decode directive: %v", err)
	}
	if directive.Delta != nil {
		w.applyDelta(n, directive.Delta)
	}
	if n.agent.Receive(directive, w.now) {
		for _, transfer := range directive.Transfers {
			g, successor := w.groups[transfer.Group], w.nodes[transfer.Successor]
			if g.leader == n && w.isResponsive(successor) && slices.Contains(g.voters, successor.id) {
				w.setLeader(g, successor)
			}
		}
	}
	w.stepAgent(n)
}

// applyDelta checks that a delta turns the node's catalog into the committed one. In a large
// cluster only the first nodes do the work.
func (w *world) applyDelta(n *node, encoded []byte) {
	if n.id > 20 && len(w.nodes) > 100 {
		n.catalog = w.state.Catalog
		return
	}
	delta, err := metadata.Decode[metadata.Delta](encoded)
	updated := n.catalog.WithDelta(delta)
	expected := w.catalogs[updated.Version]
	if err != nil || !reflect.DeepEqual(updated.Nodes, expected.Nodes) || !reflect.DeepEqual(updated.Groups, expected.Groups) {
		w.failf("node %d has a wrong catalog at version %d (%v)", n.id, updated.Version, err)
	}
	n.catalog = updated
}

func (w *world) stepAgent(n *node) {
	n.agent.SetLedGroups(slices.DeleteFunc(slices.Sorted(maps.Keys(n.ledGroups)), func(index int) bool { return index == 0 }), w.now)
	effects := n.agent.Step(w.now)
	directive, _ := n.agent.Directive()
	for _, index := range effects.Barriers {
		w.runOn(n, w.drawLatency(), func() {
			g := w.groups[index]
			isApplied := g.leader == n && w.hasQuorum(g)
			if isApplied {
				w.applyBarrier(g, effects.Opened.Epoch, directive.Request)
			}
			n.agent.CompleteBarrier(index, effects.Opened.Number, isApplied && w.random.Float64() >= w.lossRate, w.now)
			w.stepAgent(n)
		})
	}
	if effects.Advance.Number != 0 {
		w.runOn(n, w.random.Int64N(n.advanceTime), func() { n.agent.CompleteAdvance(w.now); w.stepAgent(n) })
	}
	if effects.Report != nil {
		w.sendReport(n, effects.Report)
	}
	if effects.WakeAt != epoch.NoWake && effects.WakeAt != n.wakeAt {
		n.wakeAt = effects.WakeAt
		w.runOn(n, effects.WakeAt-w.now, func() { w.stepAgent(n) })
	}
}

func (w *world) sendReport(n *node, report *epoch.Report) {
	directive, _ := n.agent.Directive()
	report.ClusterID, report.Node, report.CatalogVersion = n.catalog.ClusterID, n.id, n.catalog.Version
	report.Clock, report.RequestRate = startClock+w.now+n.clockSkew, n.requestRate
	for _, index := range slices.Sorted(maps.Keys(n.ledGroups)) {
		g := w.groups[index]
		entry := epoch.GroupReport{Group: index, IsLeader: true, Serving: index != 0, Term: g.term, Barrier: n.agent.GetBarrier(index), Series: g.series}
		if !slices.Equal(g.voters, n.catalog.Groups[index].Replicas) {
			entry.Voters, entry.MembershipVersion = g.voters, g.membershipVersion
		}
		report.Progress.Merge(g.tracker.Progress(directive.Request, w.now))
		report.Groups = append(report.Groups, entry)
		if n.catalog.Version >= directive.CatalogVersion {
			w.reconcile(g, n.catalog.Groups[index].Desired)
		}
	}
	for _, c := range w.coordinators {
		if c.address == directive.CoordinatorAddress { // at most one matches
			w.transmit(c.node, report.Encode(nil), func(payload []byte) { w.receiveReport(c, payload) })
		}
	}
}

// coordinator is a Driver in one term.
type coordinator struct {
	node      *node
	address   string
	term      uint64
	driver    *epoch.Driver
	wakeAt    int64
	published epoch.Freshness
}

func (w *world) startCoordinator(n *node, term, firstRound uint64) {
	c := &coordinator{node: n, term: term, address: w.state.Catalog.Nodes[n.id].Token}
	config := epoch.Config{Address: c.address, Term: term, FirstRound: firstRound, Retention: 2 * time.Hour, ReplaceAfter: 90 * time.Second}
	c.driver = epoch.NewDriver(config, w.state, w.now, startClock+w.now+n.clockSkew)
	w.coordinators[n.id] = c
	w.stepDriver(c, func() {})
}

func (w *world) isCurrent(c *coordinator) bool {
	return w.groups[0].leader == c.node && w.groups[0].term == c.term
}

func (w *world) receiveReport(c *coordinator, payload []byte) {
	w.stepDriver(c, func() {
		report, err := epoch.DecodeReport(payload)
		if err != nil {
			w.failf("decode report: %v", err)
		}
		c.driver.Receive(report, w.now)
	})
}

// stepDriver runs input and a Step, and adds their real duration, codecs included, to driverTime.
func (w *world) stepDriver(c *coordinator, input func()) {
	if w.coordinators[c.node.id] != c {
		return
	}
	startedAt := time.Now()
	input()
	if w.isCurrent(c) {
		c.driver.SetCatalog(w.state.Catalog, w.now)
	}
	effects := c.driver.Step(w.now)
	var payloads [][]byte
	for index := range effects.Directives {
		payloads = append(payloads, effects.Directives[index].Encode(nil))
	}
	w.driverTime += time.Since(startedAt)

	for index, payload := range payloads {
		if n := w.nodes[effects.Directives[index].To]; n != nil {
			w.transmit(n, payload, func(payload []byte) { w.receiveDirective(n, payload) })
		}
	}
	for _, command := range effects.Commands {
		w.propose(c, command)
	}
	if effects.WakeAt <= w.now {
		w.failf("the driver asks to be woken at %d", effects.WakeAt)
	}
	if effects.WakeAt < c.wakeAt || c.wakeAt <= w.now {
		c.wakeAt = effects.WakeAt
		w.runOn(c.node, effects.WakeAt-w.now, func() {
			if c.wakeAt <= w.now {
				w.stepDriver(c, func() {})
			}
		})
	}
}

// propose commits a command if the coordinator is current. The outcome can also stay unknown.
func (w *world) propose(c *coordinator, command metadata.Command) {
	freshness := c.driver.Freshness()
	w.runOn(c.node, w.drawLatency(), func() {
		isCommitted := w.isCurrent(c) && w.hasQuorum(w.groups[0]) && w.commit(command) == nil
		if isCommitted && command.Publish != nil {
			c.published, w.freshness = freshness, freshness
			w.publishDelays = append(w.publishDelays, w.now-freshness.OpenedAt)
			w.checkFreshness()
		}
		if isCommitted && w.random.Float64() >= w.lossRate/8 {
			w.stepDriver(c, func() { c.driver.Complete(command, w.now) })
			return
		}
		if w.coordinators[c.node.id] == c {
			delete(w.coordinators, c.node.id)
			w.runOn(c.node, 50, func() {
				if w.isCurrent(c) {
					w.startCoordinator(c.node, c.term, c.driver.Round()+1)
				}
			})
		}
	})
}

// checkFreshness checks the premise of I3: no partition cut the epoch before its claimed opening.
func (w *world) checkFreshness() {
	for _, g := range w.groups[1:] {
		if g.barrier.Number >= w.freshness.Number && g.barrierAt < w.freshness.OpenedAt {
			w.failf("group %d cut epoch %d at %d, before its opening at %d", g.index, w.freshness.Number, g.barrierAt, w.freshness.OpenedAt)
		}
	}
}

// group models a Raft group: it has a leader while a majority responds, and one shared log.
type group struct {
	index             int
	voters, target    []topology.NodeID
	membershipVersion uint64
	leader            *node
	term              uint64
	electionAt        int64 // 0 unless the leader is missing or silent

	barrier   topology.Epoch
	barrierAt int64
	tracker   watermark.Tracker
	series    int64
}

func (w *world) hasQuorum(g *group) bool {
	count := 0
	for _, id := range g.voters {
		if w.isResponsive(w.nodes[id]) {
			count++
		}
	}
	return 2*count > len(g.voters)
}

func (w *world) canWrite(g *group) bool {
	return g.leader != nil && w.isResponsive(g.leader) && w.hasQuorum(g)
}

func (w *world) setLeader(g *group, leader *node) {
	if g.leader != nil {
		delete(g.leader.ledGroups, g.index)
	}
	g.leader, g.electionAt, g.target = leader, 0, nil
	if leader == nil {
		return
	}
	g.term++
	leader.ledGroups[g.index] = true
	w.runOn(leader, w.drawLatency(), func() {
		w.stepAgent(leader)
		if g.index == 0 && g.leader == leader && (w.coordinators[leader.id] == nil || w.coordinators[leader.id].term < g.term) {
			w.startCoordinator(leader, g.term, 0)
		}
	})
}

func (w *world) runElections() {
	for _, g := range w.groups {
		switch {
		case w.canWrite(g):
			g.electionAt = 0
		case g.electionAt == 0:
			g.electionAt = w.now + 500 + w.random.Int64N(500)
		case w.now >= g.electionAt:
			candidates := slices.DeleteFunc(slices.Clone(g.voters), func(id topology.NodeID) bool { return !w.isResponsive(w.nodes[id]) })
			if w.hasQuorum(g) {
				w.setLeader(g, w.nodes[candidates[w.random.IntN(len(candidates))]])
			} else {
				w.setLeader(g, nil)
			}
		}
	}
}

// reconcile changes the voters after a copy time, unless the target or the leader changes first.
func (w *world) reconcile(g *group, desired []topology.NodeID) {
	if slices.Equal(g.target, desired) {
		return
	}
	g.target = desired
	if slices.Equal(g.voters, desired) {
		return
	}
	w.schedule(200+w.random.Int64N(3*second), func() {
		if !slices.Equal(g.target, desired) {
			return
		}
		g.target = nil
		isMissing := func(id topology.NodeID) bool { return !slices.Contains(g.voters, id) && !w.isResponsive(w.nodes[id]) }
		if w.canWrite(g) && !slices.ContainsFunc(desired, isMissing) {
			g.voters = desired
			g.membershipVersion++
			if !slices.Contains(desired, g.leader.id) {
				w.setLeader(g, nil)
			}
		}
	})
}

func (w *world) applyBarrier(g *group, barrier topology.Epoch, request watermark.Request) {
	if expected, isOpen := w.openedWatermarks[barrier.Number]; !isOpen || expected != barrier.Watermark {
		w.failf("group %d got barrier %+v, which was not committed", g.index, barrier)
	}
	if barrier.Number <= g.barrier.Number {
		return
	}
	if barrier.Watermark < g.barrier.Watermark {
		w.failf("group %d got barrier %+v after %+v", g.index, barrier, g.barrier)
	}
	g.barrier, g.barrierAt = barrier, w.now
	request.Watermark = barrier.Watermark
	g.tracker.ApplyBarrier(barrier.Number, request)
}

// producer scrapes every 20 s. It retries a write until its partition takes it.
type producer struct {
	group        *group
	next         int64
	stalledUntil int64
}

func (w *world) addProducer(id int) {
	p := &producer{group: w.groups[1+w.random.IntN(len(w.groups)-1)], next: startClock + w.random.Int64N(20*second)}
	p.group.series += 500
	w.producers = append(w.producers, p)
	var send func()
	send = func() {
		switch {
		case w.now < p.stalledUntil:
			w.schedule(p.stalledUntil-w.now, send)
		case !w.canWrite(p.group):
			w.schedule(w.random.Int64N(5*second), send)
		default:
			if p.group.barrier.Watermark-p.next > topology.MaxLateness {
				w.failf("producer %d was refused: its sample is %d ms late", id, p.group.barrier.Watermark-p.next)
			}
			p.group.tracker.Observe(w.now, []watermark.Write{{Producer: uint64(id), Timestamp: p.next, Samples: 500}})
			p.next += 20 * second
			w.schedule(max(p.next+w.random.Int64N(5*second)-startClock-w.now, 100+w.random.Int64N(500)), send)
		}
	}
	w.schedule(p.next-startClock, send)
}
