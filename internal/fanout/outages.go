package fanout

import (
	"context"
	"errors"
	"sync"
	"time"

	"panedb/internal/topology"
)

// outageMemory is how long an outage is believed without a new failure.
const outageMemory = 5 * time.Second

// outages records the partitions on which every replica has recently failed.
// Fan-outs share it, so that during a long outage each gives up after one try
// per replica, instead of retrying for the whole timeout.
type outages struct {
	mutex       sync.Mutex
	byPartition map[topology.PartitionID]outage
}

type outage struct {
	since, confirmedAt time.Time
	cause              error
}

func (o outage) isCurrent() bool { return time.Since(o.confirmedAt) < outageMemory }

// recordFailure returns the start of the outage, which is since or earlier.
func (o *outages) recordFailure(partition topology.PartitionID, since time.Time, cause error) time.Time {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if known := o.byPartition[partition]; known.isCurrent() && known.since.Before(since) {
		since = known.since
	}
	if o.byPartition == nil {
		o.byPartition = map[topology.PartitionID]outage{}
	}
	o.byPartition[partition] = outage{since: since, confirmedAt: time.Now(), cause: cause}
	return since
}

func (o *outages) recordSuccess(partition topology.PartitionID) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	delete(o.byPartition, partition)
}

// explainDeadline replaces an exceeded deadline by an ErrIncomplete if some of
// partitions, or of all if it is nil, are in an outage.
func (o *outages) explainDeadline(err error, partitions []topology.PartitionID) error {
	if !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	current := failures{}
	for partition, known := range o.byPartition {
		if known.isCurrent() {
			current[partition] = known.cause
		}
	}
	if incomplete := current.restrict(partitions).toError(); incomplete != nil {
		return incomplete
	}
	return err
}
