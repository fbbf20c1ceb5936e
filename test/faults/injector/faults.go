package injector

import (
	"errors"
	"os"
	"slices"
	"syscall"
	"time"

	"panedb/test/faults/workload"
)

// faults maps names to faults. The caller heals the network and restarts stopped members.
var faults = map[string]func(*injector) error{
	"none":                (*injector).waitWithoutFault,
	"kill":                (*injector).killOne,
	"kill-majority":       (*injector).killMajority,
	"kill-all":            (*injector).killAll,
	"kill-during-replay":  (*injector).killDuringReplay,
	"kill-during-install": (*injector).killDuringInstall,
	"rolling-restart":     (*injector).restartEach,
	"restart-all":         (*injector).restartAll,
	"throttle":            (*injector).throttleOne,
	"pause":               (*injector).pauseSome,
	"partition":           (*injector).partitionMinority,
	"partition-one-way":   (*injector).partitionOneWay,
	"partition-random":    (*injector).partitionRandomly,
	"mixed":               (*injector).mixFaults,
	"wipe":                (*injector).wipeOne,
	"rollback":            (*injector).rollBackOne,
	"rollback-majority":   (*injector).rollBackIntoStaleMajority,
	"torn-log":            (*injector).tearLogOfOne,
	"corrupt":             (*injector).corruptFiles,
	"full-disk":           (*injector).fillDisks,
	"membership":          (*injector).changeMembership,
	"replace":             (*injector).replaceDeadNode,
	"force-remove":        (*injector).forceRemoveDeadNode,
	"dead-and-restart":    (*injector).restartBesideDeadNode,
	"cut-link":            (*injector).cutOneLink,
	"cut-inbound":         (*injector).cutInboundConnections,
	"cut-outbound":        (*injector).cutOutboundConnections,
	"disk-stall":          (*injector).stallOneDisk,
	"disk-slow":           (*injector).slowOneDisk,
	"disk-slow-all":       (*injector).slowAllDisks,
	"outage":              (*injector).stopCluster,
	"outage-network":      (*injector).cutAllLinks,
	"outage-pause":        (*injector).pauseCluster,
	"outage-full-disks":   (*injector).fillTwoDisks,
	"tiles-missing":       (*injector).deleteTiles,
	"tiles-old":           (*injector).restoreOldTiles,
	"tiles-corrupt":       (*injector).corruptTiles,
}

// waitWithoutFault lets rules leave the state after a fault, in which they wait for every producer.
func (i *injector) waitWithoutFault() error {
	workload.Sleep(i.ctx, 25*time.Second)
	return nil
}

func (i *injector) killNodes(nodes ...*node) {
	i.recordStep("kill %v", nodes)
	i.stopNodes(syscall.SIGKILL, nodes...)
}

func (i *injector) restartNodes(nodes ...*node) error {
	i.recordStep("start %v", nodes)
	return i.startNodes(nodes...)
}

// isolateNodes holds all traffic between nodes and the others.
func (i *injector) isolateNodes(nodes ...*node) {
	i.recordStep("isolate %v", nodes)
	isInside := map[int]bool{}
	for _, n := range nodes {
		isInside[n.index] = true
	}
	i.setLinks(func(route link) linkFault {
		isCut := isInside[route.dialer] != isInside[route.target]
		return linkFault{isCut, isCut}
	})
}

func (i *injector) setLinks(getFault func(link) linkFault) {
	for dialer := range i.nodes {
		for target := range i.nodes {
			if route := (link{dialer, target}); dialer != target {
				i.network.setFault(route, getFault(route))
			}
		}
	}
}

func (i *injector) killOne() error {
	i.killNodes(i.pickMember())
	i.holdFault()
	return nil
}

func (i *injector) killMajority() error {
	members := i.shuffleMembers()
	for _, member := range members[:len(members)/2+1] {
		i.killNodes(member)
		i.sleepUpTo(4 * time.Second)
	}
	i.holdFault()
	return nil
}

func (i *injector) killAll() error {
	members := i.shuffleMembers()
	i.killNodes(members...)
	i.holdFault()
	for _, member := range members {
		if err := i.restartNodes(member); err != nil {
			return err
		}
		i.sleepUpTo(time.Second)
	}
	return nil
}

// throttleOne lets a node run for 20 ms at a time, during three panes. Each pause is shorter than
// the failure detector's timeout, so the node stays an owner and its tiles fall behind the epochs.
func (i *injector) throttleOne() error {
	member := i.pickMember()
	i.recordStep("throttle %v", member)
	for end := time.Now().Add(45 * time.Second); time.Now().Before(end) && workload.Sleep(i.ctx, 20*time.Millisecond); {
		member.Signal(syscall.SIGSTOP)
		i.sleepUpTo(1500 * time.Millisecond)
		member.Signal(syscall.SIGCONT)
	}
	return nil
}

// interruptStarts starts nodes and kills them again after a random time, up to limit, three times.
func (i *injector) interruptStarts(limit time.Duration, nodes ...*node) error {
	for range 3 {
		if err := i.restartNodes(nodes...); err != nil {
			return err
		}
		i.sleepUpTo(limit)
		i.killNodes(nodes...)
	}
	return nil
}

func (i *injector) killDuringReplay() error {
	members := i.shuffleMembers()
	victims := members[:1+i.random.IntN(len(members))]
	i.killNodes(victims...)
	return i.interruptStarts(800*time.Millisecond, victims...)
}

// killDuringInstall kills an empty node, or one that sends to it, while snapshots are installed.
// A sender that restarts waits for the lost disk (I1), until the operator declares that lost.
func (i *injector) killDuringInstall() error {
	members := i.shuffleMembers()
	wiped, interrupted := members[0], members[i.random.IntN(3)/2]
	status, err := i.getStatus()
	lost, _ := findNode(status, wiped)
	err = errors.Join(err, i.wipeNode(wiped), i.restartNodes(wiped), i.interruptStarts(3*time.Second, interrupted))
	if err != nil || interrupted == wiped {
		return err
	}
	i.recordStep("force_remove the old ID %d of %v", lost.ID, wiped)
	return errors.Join(i.restartNodes(interrupted), i.callAdminByID("force_remove", lost.ID))
}

func (i *injector) pauseNodes(nodes ...*node) {
	i.recordStep("pause %v", nodes)
	for _, n := range nodes {
		n.Signal(syscall.SIGSTOP)
		defer n.Signal(syscall.SIGCONT)
	}
	i.holdFault()
}

func (i *injector) pauseSome() error {
	members := i.shuffleMembers()
	i.pauseNodes(members[:max(1, i.random.IntN(len(members)+1))]...)
	return nil
}

func (i *injector) partitionMinority() error {
	members := i.shuffleMembers()
	i.isolateNodes(members[:1+i.random.IntN(len(members)/2)]...)
	i.holdFault()
	return nil
}

// partitionOneWay holds any combination of the four directions of one node's traffic.
func (i *injector) partitionOneWay() error {
	victim, bits := i.pickMember(), 1+i.random.IntN(14)
	dialed, accepted := linkFault{bits&1 != 0, bits&2 != 0}, linkFault{bits&4 != 0, bits&8 != 0}
	i.recordStep("%v: dialed connections %+v, accepted connections %+v", victim, dialed, accepted)
	i.setLinks(func(route link) linkFault {
		switch victim.index {
		case route.dialer:
			return dialed
		case route.target:
			return accepted
		}
		return linkFault{}
	})
	i.holdFault()
	return nil
}

// partitionRandomly changes a random set of links several times, without healing in between.
func (i *injector) partitionRandomly() error {
	for range 1 + i.random.IntN(4) {
		var held []link
		i.setLinks(func(route link) linkFault {
			if i.random.IntN(4) > 0 {
				return linkFault{}
			}
			held = append(held, route)
			return linkFault{i.random.IntN(4) > 0, i.random.IntN(4) > 0}
		})
		i.recordStep("hold links %v", held)
		i.sleepUpTo(8 * time.Second)
	}
	return nil
}

// mixFaults overlaps kills, starts, pauses and partitions.
func (i *injector) mixFaults() (err error) {
	members := i.listMembers()
	for range 8 {
		switch member := members[i.random.IntN(len(members))]; i.random.IntN(6) {
		case 0:
			i.killNodes(member)
		case 1:
			i.isolateNodes(member)
		case 2:
			i.recordStep("heal the network")
			i.network.healLinks(i.random.IntN(2) == 0)
		case 3:
			i.recordStep("pause %v briefly", member)
			err = errors.Join(err, member.runPaused(func() error { i.sleepUpTo(4 * time.Second); return nil }))
		default:
			err = errors.Join(err, i.restartNodes(members...))
		}
		i.sleepUpTo(3 * time.Second)
	}
	return err
}

func (i *injector) wipeNode(n *node) error {
	i.killNodes(n)
	i.recordStep("wipe %v", n)
	return errors.Join(n.wipeData(), i.configureNode(n, "join"))
}

func (i *injector) wipeOne() error {
	defer i.sleepUpTo(5 * time.Second)
	return i.wipeNode(i.pickMember())
}

// rollBackOne restores a node's backup, which may date from many faults ago.
func (i *injector) rollBackOne() error {
	members := i.shuffleMembers()
	victim := members[0]
	if _, err := os.Stat(victim.getCopyDirectory()); err != nil || i.random.IntN(3) == 0 {
		i.recordStep("copy %v", victim)
		if err := victim.copyData(); err != nil {
			return err
		}
		i.holdFault()
	}
	if i.random.IntN(3) > 0 {
		members = members[:1]
	}
	i.killNodes(members...)
	i.recordStep("restore %v", victim)
	return victim.restoreData()
}

// rollBackIntoStaleMajority leaves acknowledged samples on one node only, and lets two nodes that
// lack them meet without it. It is the history that invariant I1 exists for.
func (i *injector) rollBackIntoStaleMajority() error {
	members := i.shuffleMembers()
	lagging, restored := members[0], members[1]
	i.isolateNodes(lagging)
	i.recordStep("copy %v", restored)
	if err := restored.copyData(); err != nil {
		return err
	}
	workload.Sleep(i.ctx, 12*time.Second)
	i.killNodes(members...)
	i.network.healLinks(true)
	i.recordStep("restore %v", restored)
	err := errors.Join(restored.restoreData(), i.restartNodes(lagging, restored))
	workload.Sleep(i.ctx, 8*time.Second)
	return err
}

// tearLogOfOne picks a member that holds replicas. One that was just added may have none, and no log.
func (i *injector) tearLogOfOne() error {
	members := i.shuffleMembers()
	status, err := i.getStatus()
	index := slices.IndexFunc(members, func(member *node) bool {
		entry, _ := findNode(status, member)
		return entry.Replicas > 0
	})
	if index < 0 {
		return errors.Join(err, errors.New("no member holds a replica"))
	}
	members[0], members[index] = members[index], members[0]
	i.killNodes(members[:1+i.random.IntN(len(members))]...)
	i.recordStep("tear the log of %v", members[0])
	return members[0].tearLog(i.random)
}

func (i *injector) corruptFiles() error {
	if !i.corruptible.isMember.Load() {
		i.corruptible = i.pickMember()
	}
	patterns := []string{"groups/*/state-*/*.block", "groups/*/state-*/*.block", "groups/*/state-*/*", "groups/*/checkpoint", "wal/*.wal"}
	i.killNodes(i.corruptible)
	paths, err := i.corruptible.flipBits(patterns[i.random.IntN(len(patterns))], 1+i.random.IntN(4), i.random)
	i.recordStep("flip a bit in %v", paths)
	return err
}

func (i *injector) fillDisks() (err error) {
	if !i.config.UseTmpfs {
		i.recordStep("skipped: it needs a tmpfs")
		return nil
	}
	members := i.shuffleMembers()
	victims := members[:max(1, i.random.IntN(len(members)+1))]
	i.recordStep("fill the disks of %v", victims)
	for _, victim := range victims {
		err = errors.Join(err, victim.fillDisk(i.random.Uint64N(64<<10)))
	}
	i.holdFault()
	if i.random.IntN(3) == 0 {
		i.killNodes(victims[0])
		err = errors.Join(err, i.restartNodes(victims[0]))
		i.sleepUpTo(5 * time.Second)
	}
	for _, victim := range victims {
		err = errors.Join(err, victim.resizeDisk(tmpfsBytes))
	}
	return err
}
