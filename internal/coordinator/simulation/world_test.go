package simulation

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"panedb/internal/coordinator/bootstrap"
	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

const (
	second     = int64(1000)
	minute     = 60 * second
	startClock = int64(1_800_000_000_000)
)

type event struct {
	at, sequence int64
	run          func()
}

type eventQueue []event

func (q eventQueue) Len() int { return len(q) }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || (q[i].at == q[j].at && q[i].sequence < q[j].sequence)
}
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(e any)   { *q = append(*q, e.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// world is one simulated cluster. now is the true time, in milliseconds since startClock.
type world struct {
	random   *rand.Rand
	now      int64
	queue    eventQueue
	sequence int64

	lossRate   float64
	maxLatency int64

	nodes     map[topology.NodeID]*node
	nodeList  []*node
	groups    []*group
	producers []*producer
	state     metadata.State // the committed metadata
	catalogs  map[uint64]*metadata.Catalog
	// coordinators holds each node's Driver. A deposed one runs on until it notices.
	coordinators map[topology.NodeID]*coordinator

	openedWatermarks map[uint64]int64
	freshness        epoch.Freshness // of state.Published
	violation        error
	statistics
}

type statistics struct {
	driverTime                  time.Duration
	messageCount, messageBytes  int64
	publishDelays               []int64
	maxWatermarkAge, maxUnready int64
	servedAt                    int64 // when a read of the epoch last could have succeeded
}

func newWorld(seed uint64, nodeCount, zoneCount, partitionCount, producerCount int) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), maxLatency: 3, nodes: map[topology.NodeID]*node{},
		coordinators: map[topology.NodeID]*coordinator{}, openedWatermarks: map[uint64]int64{},
	}
	var founders []metadata.Node
	for index := range nodeCount {
		founders = append(founders, metadata.Node{Token: fmt.Sprint("founder-", index), Registration: metadata.Registration{PeerAddress: fmt.Sprint("address-", index), Zone: fmt.Sprint(index % zoneCount)}})
	}
	catalog := bootstrap.NewFounding("simulated", founders, partitionCount, 3, "instance")
	w.state, w.catalogs = metadata.NewState(catalog), map[uint64]*metadata.Catalog{catalog.Version: catalog}
	for _, founder := range catalog.ListNodes() {
		w.addNode(founder.ID)
	}
	for index, placement := range catalog.Groups {
		w.groups = append(w.groups, &group{index: index, voters: placement.Replicas})
		w.setLeader(w.groups[index], w.nodes[placement.Leader])
	}
	for id := range producerCount {
		w.addProducer(id)
	}
	w.repeat(250, w.runElections)
	w.repeat(250, w.sampleService)
	return w
}

func (w *world) failf(format string, arguments ...any) {
	if w.violation == nil {
		w.violation = fmt.Errorf("at %d ms: %s", w.now, fmt.Sprintf(format, arguments...))
	}
}

func (w *world) schedule(delay int64, run func()) {
	w.sequence++
	heap.Push(&w.queue, event{at: w.now + max(delay, 0), sequence: w.sequence, run: run})
}

func (w *world) repeat(interval int64, run func()) {
	w.schedule(interval, func() { run(); w.repeat(interval, run) })
}

func (w *world) run(duration int64) {
	end := w.now + duration
	for w.queue[0].at <= end && w.violation == nil {
		next := heap.Pop(&w.queue).(event)
		w.now = next.at
		next.run()
	}
	w.now = end
}

func (w *world) drawLatency() int64 { return 1 + w.random.Int64N(w.maxLatency) }

// transmit delivers a message zero, one or two times.
func (w *world) transmit(to *node, payload []byte, receive func([]byte)) {
	w.messageCount++
	w.messageBytes += int64(len(payload))
	if w.random.Float64() >= w.lossRate {
		w.runOn(to, w.drawLatency()+to.extraLatency, func() { receive(payload) })
	}
	if w.random.Float64() < w.lossRate/4 {
		w.runOn(to, 4*w.drawLatency(), func() { receive(payload) })
	}
}

// runOn runs action in the current process of a node, after any pause, unless that process dies.
func (w *world) runOn(n *node, delay int64, action func()) {
	incarnation := n.incarnation
	w.schedule(delay, func() {
		switch {
		case n.isDown || n.incarnation != incarnation:
		case w.now < n.pausedUntil:
			w.runOn(n, n.pausedUntil-w.now, action)
		default:
			action()
		}
	})
}

// commit applies a command to the metadata and checks the invariants of its log.
func (w *world) commit(command metadata.Command) error {
	command, err := metadata.Decode[metadata.Command](metadata.Encode(command))
	if err != nil {
		w.failf("decode command: %v", err)
	}
	previous := w.state
	if w.state, err = previous.Apply(command); err != nil {
		return err
	}
	w.catalogs[w.state.Catalog.Version] = w.state.Catalog
	opened, published := w.state.Opened, w.state.Published
	switch {
	case published.Number < previous.Published.Number || published.Watermark < previous.Published.Watermark:
		w.failf("published %+v after %+v", published, previous.Published)
	case opened.Watermark > startClock+w.now || opened.Watermark%topology.PaneWidth != 0:
		w.failf("watermark %d is ahead of the true clock or off the pane grid", opened.Watermark)
	case published.Fault.End > startClock+w.now:
		w.failf("the published fault ends at %d, ahead of the true clock", published.Fault.End)
	case opened.RetentionCutoff < previous.Opened.RetentionCutoff || opened.RetentionCutoff > max(opened.Watermark-time.Hour.Milliseconds(), 0):
		w.failf("retention cutoff %d with watermark %d", opened.RetentionCutoff, opened.Watermark)
	}
	w.openedWatermarks[opened.Number] = opened.Watermark
	if command.Update != nil {
		w.checkMoves()
	}
	return nil
}

func (w *world) checkMoves() {
	incoming := map[topology.NodeID]int{}
	for index, placement := range w.state.Catalog.Groups {
		if len(placement.Desired) == 0 || len(slices.Compact(slices.Clone(placement.Desired))) != len(placement.Desired) {
			w.failf("group %d has desired voters %v", index, placement.Desired)
		}
		for _, id := range placement.Desired {
			if !slices.Contains(placement.Replicas, id) {
				incoming[id]++
			}
		}
	}
	for id, count := range incoming {
		// Twice the planner's bound: a leader can complete a move that the planner has cancelled.
		if count > 16 {
			w.failf("node %d receives %d replicas at once", id, count)
		}
	}
}

// sampleService measures what a query would get now.
func (w *world) sampleService() {
	leader := w.groups[0].leader
	if leader != nil && w.isResponsive(leader) && w.coordinators[leader.id] != nil {
		if served := w.coordinators[leader.id].published; served.Number == w.state.Published.Number && served.Number != 0 && w.now-served.OpenedAt <= epoch.MaxAge {
			w.servedAt = w.now
		}
	}
	w.maxUnready = max(w.maxUnready, w.now-w.servedAt)
	w.maxWatermarkAge = max(w.maxWatermarkAge, startClock+w.now-w.state.Published.Watermark)
}
