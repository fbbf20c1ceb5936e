package consensus

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"panedb/internal/topology"
	"panedb/internal/wire"
)

// The simulator runs the Groups of several nodes on one goroutine in virtual
// time. This file is their environment: disks, state machines and the network.
// simulator_faults_test.go drives a history and holds the checks.

const simulatedTick = 100 * time.Millisecond

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// simulatedMachine is a state machine: a hash of the entries up to an index.
type simulatedMachine struct{ index, hash uint64 }

func (m simulatedMachine) apply(entry Entry) simulatedMachine {
	hash := (m.hash ^ entry.Term) * 0x100000001b3
	for _, value := range entry.Data {
		hash = (hash ^ uint64(value)) * 0x100000001b3
	}
	return simulatedMachine{entry.Index, hash}
}

// simulatedDisk is what survives a power loss. Each record is its own segment.
type simulatedDisk struct {
	checkpoint  Checkpoint
	machine     simulatedMachine
	segments    map[uint32]Record
	lastSegment uint32
	// term stands for the term and vote that every segment header repeats.
	term Record
}

func (d simulatedDisk) clone() simulatedDisk {
	d.segments = maps.Clone(d.segments)
	return d
}

func (d *simulatedDisk) read(entry Entry) ([]byte, error) {
	record, found := d.segments[entry.Location.Segment]
	if !found {
		return nil, fmt.Errorf("segment %d is released", entry.Location.Segment)
	}
	return record.Entries[entry.Location.Offset].Data, nil
}

func (d *simulatedDisk) write(record *Record) {
	_ = record.Load(d.read) // fails only for a released segment
	d.lastSegment++
	for i := range record.Entries {
		record.Entries[i].Location = Location{Segment: d.lastSegment, Offset: uint32(i)}
	}
	d.segments[d.lastSegment] = *record
	d.term = Record{Replica: record.Replica, Term: record.Term, Vote: record.Vote}
}

func mustRead(d *simulatedDisk, entry Entry) []byte {
	data, err := d.read(entry)
	if err != nil {
		panic(fmt.Sprintf("read entry %d: %v", entry.Index, err))
	}
	return data
}

type simulatedNode struct {
	id     topology.NodeID
	disk   simulatedDisk
	backup simulatedDisk
	// versionAtRollback is the membership version from which on the disk is no longer old.
	versionAtRollback uint64
	// process is nil while the node is down.
	process     *simulatedProcess
	pausedUntil time.Duration
	isLost      bool
	// dropsAppends makes the node's appends, but no other message, fail to arrive.
	dropsAppends bool
	// maxSyncDelay bounds a random extra delay of each record.
	maxSyncDelay time.Duration
}

// simulatedProcess is the volatile state of a node.
type simulatedProcess struct {
	group        *Group
	machine      simulatedMachine
	installCount int
	// The log's queue and the state machine's queue each finish in order.
	logBusyUntil, workerBusyUntil time.Duration
	incoming                      simulatedMachine
	isCheckpointing               bool
	// reads holds, for each ticket, the index that was applied somewhere before it.
	reads map[uint64]uint64
	// publishedStatus is the status at the last Effects.StatusChanged, as the host serves it.
	publishedStatus Status
}

type simulator struct {
	options  simulatorOptions
	random   *rand.Rand
	now      time.Duration
	events   eventQueue
	sequence uint64
	nodes    []*simulatedNode // node ID i is at index i-1

	// replicaCount is passed to SetReplicaCount. minCopyCount, unless 0, enables checkCopies.
	replicaCount, minCopyCount int

	// requiresConfirmation is Config.RequiresSoleVoterConfirmation. keepsSources passes the members as the sources of SetDesired.
	requiresConfirmation, keepsSources bool

	lossRate, slowRate float64
	blockedLinks       map[[2]topology.NodeID]bool
	// linkLossRates raises lossRate for the messages from one node to another.
	linkLossRates map[[2]topology.NodeID]float64

	history
}

func (s *simulator) schedule(delay time.Duration, run func()) {
	s.sequence++
	heap.Push(&s.events, event{s.now + delay, s.sequence, run})
}

func (s *simulator) runFor(duration time.Duration) {
	end := s.now + duration
	for len(s.events) > 0 && s.events[0].time <= end {
		next := heap.Pop(&s.events).(event)
		s.now = next.time
		next.run()
	}
	s.now = end
}

// drawDelay returns a few milliseconds, or at slowRate up to a few seconds.
func (s *simulator) drawDelay() time.Duration {
	if s.random.Float64() < s.slowRate {
		return time.Duration(s.random.ExpFloat64() * float64(700*time.Millisecond))
	}
	return time.Duration(s.random.Int64N(int64(10 * time.Millisecond)))
}

// scheduleOn runs a step in the node's current process, unless that ends first.
// A pause postpones the steps and keeps their order.
func (s *simulator) scheduleOn(n *simulatedNode, delay time.Duration, step func(*simulatedProcess)) {
	process := n.process
	s.sequence++
	sequence := s.sequence
	var run func()
	run = func() {
		switch {
		case process == nil || n.process != process:
		case n.pausedUntil > s.now:
			heap.Push(&s.events, event{n.pausedUntil, sequence, run})
		default:
			step(process)
			s.executeEffects(n)
		}
	}
	heap.Push(&s.events, event{s.now + delay, sequence, run})
}

// scheduleInOrder runs a step after all earlier ones of the same queue.
func (s *simulator) scheduleInOrder(n *simulatedNode, busyUntil *time.Duration, step func(*simulatedProcess)) {
	*busyUntil = max(*busyUntil, s.now+s.drawDelay())
	s.scheduleOn(n, *busyUntil-s.now, step)
}

func (s *simulator) addNode() *simulatedNode {
	n := &simulatedNode{id: topology.NodeID(len(s.nodes) + 1), disk: simulatedDisk{segments: map[uint32]Record{}}}
	n.backup = n.disk.clone()
	s.nodes = append(s.nodes, n)
	s.start(n)
	return n
}

func (s *simulator) start(n *simulatedNode) {
	state := NewState(n.disk.checkpoint)
	for _, segment := range slices.Sorted(maps.Keys(n.disk.segments)) {
		if err := state.Replay(new(n.disk.segments[segment])); err != nil {
			panic(err)
		}
	}
	_ = state.Replay(&n.disk.term) // has no entries
	config := Config{Node: n.id, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), Logger: slog.New(slog.DiscardHandler)}
	config.RequiresSoleVoterConfirmation = s.requiresConfirmation
	n.process = &simulatedProcess{group: NewGroup(config, state), machine: n.disk.machine, reads: map[uint64]uint64{}}
	n.process.group.SetReplicaCount(s.replicaCount)
	n.pausedUntil = 0
	s.tracef("node %d starts with replica %x and last entry %v", n.id, state.checkpoint.Replica, state.lastPosition())
	s.executeEffects(n)

	tickInterval := simulatedTick * time.Duration(80+s.random.IntN(40)) / 100 // clock skew
	var tick func(*simulatedProcess)
	tick = func(p *simulatedProcess) {
		p.group.Tick()
		s.scheduleOn(n, tickInterval, tick)
	}
	s.scheduleOn(n, tickInterval, tick)
}

func (s *simulator) executeEffects(n *simulatedNode) {
	p := n.process
	s.options.weakenRecovery(p.group)
	var effects Effects
	p.group.TakeEffects(&effects)
	for i := range effects.Messages {
		s.send(n, &effects.Messages[i])
	}
	for _, record := range effects.Records {
		if n.maxSyncDelay > 0 {
			p.logBusyUntil = max(p.logBusyUntil, s.now+time.Duration(s.random.Int64N(int64(n.maxSyncDelay))))
		}
		s.scheduleInOrder(n, &p.logBusyUntil, func(p *simulatedProcess) {
			n.disk.write(&record)
			p.group.FinishRecord(record.Entries)
		})
	}
	for _, entries := range effects.Applies {
		s.scheduleApply(n, entries)
	}
	if effects.Install != nil {
		s.scheduleInstall(n, *effects.Install)
	}
	for _, request := range effects.Snapshots {
		s.transferSnapshot(n, request)
	}
	for _, read := range effects.Reads {
		s.checkRead(n, read)
	}
	if effects.StatusChanged {
		s.checkStatus(n)
	}
}

func (s *simulator) isDelivered(from, to topology.NodeID) bool {
	link := [2]topology.NodeID{from, to}
	return !s.blockedLinks[link] && s.random.Float64() >= max(s.lossRate, s.linkLossRates[link])
}

func (s *simulator) send(n *simulatedNode, message *Message) {
	if message.Load(n.disk.read) != nil || n.dropsAppends && message.IsAppend() {
		return
	}
	var e wire.Encoder
	message.Encode(&e)
	to := s.nodes[message.To.Node()-1]
	for isFirst := true; isFirst || s.random.Float64() < s.lossRate/2; isFirst = false {
		if s.isDelivered(n.id, to.id) {
			// A delayed message reaches whichever process runs at that time.
			s.schedule(s.drawDelay(), func() {
				s.scheduleOn(to, 0, func(p *simulatedProcess) { p.group.Step(new(DecodeMessage(wire.NewDecoder(e.Bytes)))) })
			})
		}
	}
}

func (s *simulator) scheduleApply(n *simulatedNode, entries []Entry) {
	installCount := n.process.installCount
	s.scheduleInOrder(n, &n.process.workerBusyUntil, func(p *simulatedProcess) {
		if installCount != p.installCount {
			return
		}
		for _, entry := range entries {
			if entry.Data == nil && entry.Size > 0 {
				entry.Data = mustRead(&n.disk, entry)
			}
			p.machine = s.checkApply(n, p.machine, entry)
		}
		p.group.FinishApply()
	})
}

func (s *simulator) scheduleInstall(n *simulatedNode, install Install) {
	n.process.installCount++
	s.tracef("node %d installs %+v", n.id, install)
	s.scheduleInOrder(n, &n.process.workerBusyUntil, func(p *simulatedProcess) {
		p.machine = (simulatedMachine{index: install.Checkpoint.Position.Index})
		if install.Reason == InstallSnapshot {
			p.machine = p.incoming
			s.counts["snapshots"]++
		}
		if install.Reason != InstallRepair {
			n.disk.checkpoint, n.disk.machine = install.Checkpoint, p.machine
		}
		// A crash can fall between the write and its completion.
		s.scheduleInOrder(n, &p.workerBusyUntil, func(p *simulatedProcess) { p.group.FinishInstall() })
	})
}

func (s *simulator) transferSnapshot(n *simulatedNode, request SnapshotRequest) {
	checkpoint, machine, to := n.disk.checkpoint, n.disk.machine, s.nodes[request.To.Node()-1]
	isDelivered, delay := s.isDelivered(n.id, to.id) && to.process != nil, 10*s.drawDelay()
	if isDelivered {
		s.scheduleOn(to, delay, func(p *simulatedProcess) {
			if p.group.RestoreSnapshot(request, checkpoint) {
				p.incoming = machine
			}
		})
	}
	s.scheduleOn(n, delay+s.drawDelay(), func(p *simulatedProcess) { p.group.FinishSnapshot(request, isDelivered) })
}

// takeCheckpoint checkpoints a node and releases every segment that it can.
func (s *simulator) takeCheckpoint(n *simulatedNode, p *simulatedProcess) {
	if _, hasMachine := p.group.PrepareCheckpoint(); !hasMachine || p.isCheckpointing {
		return
	}
	p.isCheckpointing = true
	installCount := p.installCount
	s.scheduleInOrder(n, &p.workerBusyUntil, func(p *simulatedProcess) {
		p.isCheckpointing = false
		if installCount != p.installCount {
			return
		}
		checkpoint, _ := p.group.PrepareCheckpoint()
		n.disk.checkpoint, n.disk.machine = checkpoint, p.machine
		p.group.FinishCheckpoint(checkpoint)
		firstKept := p.group.GetRetention().RestartSegment
		if firstKept == 0 {
			firstKept = n.disk.lastSegment + 1
		}
		p.group.ReleaseSegments(firstKept)
		maps.DeleteFunc(n.disk.segments, func(segment uint32, _ Record) bool { return segment < firstKept })
		p.group.RewriteLog()
	})
}

func (s *simulator) propose(p *simulatedProcess) {
	if _, err := p.group.Propose(binary.AppendUvarint(nil, s.sequence)); err == nil && s.random.IntN(2) == 0 {
		p.group.MarkUrgent()
	}
}
