package injector

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"panedb/test/faults/workload"
)

const (
	// stalledSyncDelay outlasts any fault.
	stalledSyncDelay = 24 * time.Hour
	// epochExpiry outlasts any epoch from before a fault.
	epochExpiry      = 35 * time.Second
	syncPollInterval = 10 * time.Millisecond
)

// hasDiskDelays reports whether a run may delay fsyncs. Only then do the nodes start with a hook.
func (c Config) hasDiskDelays() bool {
	return c.Duration > 0 || slices.ContainsFunc(c.Faults, func(name string) bool { return strings.HasPrefix(name, "disk-") })
}

// delaySync holds one fsync for the node's syncDelay, which may change meanwhile.
func (n *node) delaySync() {
	if n.syncDelay.Load() > 0 {
		n.delayedSyncCount.Add(1)
	}
	for startTime := time.Now(); time.Since(startTime) < time.Duration(n.syncDelay.Load()); {
		time.Sleep(syncPollInterval)
	}
}

// delayDisks delays each fsync of nodes while check runs.
func (i *injector) delayDisks(nodes []*node, delay time.Duration, check func() error) error {
	i.recordStep("delay each fsync of %v by %s", nodes, delay)
	for _, n := range nodes {
		n.delayedSyncCount.Store(0)
		n.syncDelay.Store(int64(delay))
	}
	err := check()
	var delayedCount int64
	for _, n := range nodes {
		n.syncDelay.Store(0)
		delayedCount += n.delayedSyncCount.Load()
	}
	if delayedCount == 0 {
		err = errors.Join(err, fmt.Errorf("no fsync of %v was delayed", nodes))
	}
	return err
}

func (i *injector) stallOneDisk() error {
	members := i.shuffleMembers()
	return i.delayDisks(members[:1], stalledSyncDelay, func() error {
		i.requireService(members[1:], probeDuration)
		return i.requireUnhealthyStatus(members[1:])
	})
}

// slowOneDisk makes a write through that disk take up to twice the write timeout.
func (i *injector) slowOneDisk() error {
	members := i.shuffleMembers()
	return i.delayDisks(members[:1], 3*time.Second+time.Duration(i.random.Int64N(int64(6*time.Second))), func() error {
		i.requireService(members[1:], probeDuration)
		return nil
	})
}

// slowAllDisks degrades every node, and requires writes and new epochs meanwhile. An epoch takes
// several fsyncs in a row, which is longer than the probe of requireService waits for one.
func (i *injector) slowAllDisks() error {
	members := i.listMembers()
	return i.delayDisks(members, 2100*time.Millisecond, func() error {
		workload.Sleep(i.ctx, epochExpiry)
		var firstEpoch uint64
		return i.waitUntil(func(ctx context.Context) error {
			for _, member := range members {
				number := i.load.ProbeEpoch(ctx, member.URL)
				if firstEpoch = cmp.Or(firstEpoch, number); number <= firstEpoch {
					return fmt.Errorf("%v serves no epoch after %d while all disks are slow", member, firstEpoch)
				}
			}
			return nil
		})
	})
}
