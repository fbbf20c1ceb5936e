package summary

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/topology"
)

const (
	// maxKnownEpochs bounds the epochs that an owner remembers as targets.
	maxKnownEpochs = 16
	// retirementIdleTime is how long a retiring summary stays after its last
	// read. Reads reach it only while a replacement is not warm.
	retirementIdleTime = 20 * time.Second
	// demotionTime is how long a demoted summary that is still in the plan waits
	// before its next warm-up.
	demotionTime = 5 * time.Minute
)

// owner holds the summaries that this node maintains.
type owner struct {
	service *Service
	// isCorrectionSlow reports that corrections made the last round too slow.
	isCorrectionSlow atomic.Bool
	// oldestTime is where the cluster's samples began at the last warm-up. It is only a hint.
	oldestTime atomic.Int64

	// mutex guards the fields below and those of every maintained.
	mutex     sync.Mutex
	summaries map[instanceKey]*maintained
	// epochs is ascending by number.
	epochs []topology.Epoch
	// reservedBytes is the sum over summaries. It is at most Config.SummaryMemory.
	reservedBytes int64
	// batchCounts counts the running batches of warm-ups.
	batchCounts [classCount]int
	// changed is closed and replaced when a summary or the newest epoch changes.
	changed chan struct{}
}

// maintained is one summary on its owner.
//
//	queued -> warming -> warm <-> retiring
//	   ^---------+---------+--> demoted
type maintained struct {
	key instanceKey
	// status holds the placement and the statistics. Its State field is unused.
	status Status
	state  State
	// stateSince is the time of the last transition.
	stateSince time.Time
	// rank is the position in the plan.
	rank int
	warmUpProgress
	// cells is not nil, and at epoch, in the states warm and retiring.
	cells *warmCells
	epoch topology.Epoch
	// isStalled reports that the last advance could not read every partition.
	// failedEpoch is the number of the newest known epoch at that time.
	isStalled   bool
	failedEpoch uint64
	// run identifies the current warm-up and the cells that it produced. Work for
	// an earlier run has no effect. It is nil in the states queued and demoted.
	run           *warmCells
	cancelWarmUp  context.CancelFunc
	reservedBytes int64
	lastReadAt    time.Time
}

// warmCells is the part of a maintained summary that is used without the owner's mutex.
type warmCells struct {
	summary      *maintained
	placement    Placement
	partitions   []topology.PartitionID
	maxSampleAge int64
	startedAt    time.Time
	history      *cell.History
	views        *compiler.Cache[compiler.Fingerprint, *derivedView]

	readCount, readCPU atomic.Int64
}

func newOwner(service *Service) *owner {
	o := &owner{service: service, summaries: map[instanceKey]*maintained{}, changed: make(chan struct{})}
	o.oldestTime.Store(math.MinInt64)
	return o
}

// The methods from here to the next such comment require o.mutex.

// notifyChange wakes the advance loop and all waiters, and starts warm-ups.
func (o *owner) notifyChange() {
	o.startWarmUps()
	close(o.changed)
	o.changed = make(chan struct{})
}

// waitChange releases the mutex until the next change.
func (o *owner) waitChange(ctx context.Context) error {
	changed := o.changed
	o.mutex.Unlock()
	defer o.mutex.Lock()
	select {
	case <-changed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-o.service.tasks.ctx.Done():
		return errClosed
	}
}

// announceEpoch records an epoch whose barriers exist. Reads announce epochs
// too, because the coordinator skips a node that is busy or unreachable.
func (o *owner) announceEpoch(epoch topology.Epoch) {
	index, isKnown := slices.BinarySearchFunc(o.epochs, epoch, func(a, b topology.Epoch) int { return cmp.Compare(a.Number, b.Number) })
	if isKnown || epoch.Number == 0 || index == 0 && len(o.epochs) == maxKnownEpochs {
		return
	}
	o.epochs = slices.Insert(o.epochs, index, epoch)
	o.epochs = slices.Delete(o.epochs, 0, max(len(o.epochs)-maxKnownEpochs, 0))
	o.expireSummaries(time.Now())
	o.notifyChange()
}

// setState moves a summary to a state, and frees its cells if that state has none.
func (o *owner) setState(summary *maintained, state State) {
	summary.state, summary.stateSince = state, time.Now()
	if state != StateQueued && state != StateDemoted {
		return
	}
	if summary.cancelWarmUp != nil {
		summary.cancelWarmUp()
	}
	o.reservedBytes -= summary.reservedBytes
	summary.cells, summary.run, summary.cancelWarmUp, summary.reservedBytes, summary.isStalled = nil, nil, nil, 0, false
	summary.size, summary.unloaded, summary.isBackfilling = tableSize{}, matrix.Steps{}, false
	summary.status = Status{Placement: summary.status.Placement}
}

func (o *owner) removeSummary(summary *maintained) {
	o.setState(summary, StateDemoted)
	delete(o.summaries, summary.key)
}

// expireSummaries removes retiring summaries that are no longer needed, and
// queues demoted ones again.
func (o *owner) expireSummaries(now time.Time) {
	hasWarmUps := o.hasWarmUps()
	for _, summary := range o.summaries {
		switch age := now.Sub(summary.stateSince); summary.state {
		case StateRetiring:
			if age > maxRetirement || !hasWarmUps && min(age, now.Sub(summary.lastReadAt)) > retirementIdleTime {
				o.removeSummary(summary)
			}
		case StateDemoted:
			if age > demotionTime {
				o.setState(summary, StateQueued)
			}
		}
	}
}

func (o *owner) hasWarmUps() bool {
	for _, summary := range o.summaries {
		if summary.isPending(math.MinInt64) {
			return true
		}
	}
	return false
}

// The methods below acquire o.mutex.

// setPlan applies the valid placements of a plan. A warm summary that this node
// no longer owns retires if mayRetire allows it, and is removed otherwise.
func (o *owner) setPlan(placements []Placement, mayRetire map[instanceKey]bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	local, owned := o.service.config.View.LocalNode(), map[instanceKey]bool{}
	for rank, placement := range placements {
		if !placement.isOwnedBy(local) {
			continue
		}
		key := placement.getInstanceKey()
		summary := o.summaries[key]
		if summary == nil {
			summary = &maintained{key: key}
			summary.metricNames, summary.ages = strings.Join(placement.Summary.MetricNames(), " "), getSampleAges(placement.Summary)
			o.summaries[key] = summary
			o.setState(summary, StateQueued)
		} else if summary.state == StateRetiring {
			o.setState(summary, StateWarm)
		}
		summary.status.Placement, summary.rank, owned[key] = placement, rank, true
	}
	for key, summary := range o.summaries {
		switch {
		case owned[key]:
		case summary.cells == nil || !mayRetire[key]:
			o.removeSummary(summary)
		case summary.state == StateWarm:
			o.setState(summary, StateRetiring)
		}
	}
	o.notifyChange()
}

// reserveBytes sets the memory reservation of a run. It evicts retiring
// summaries, least recently read first, to stay within the budget.
func (o *owner) reserveBytes(run *warmCells, bytes int64) error {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	summary, budget := run.summary, o.service.config.SummaryMemory
	for summary.run == run && o.reservedBytes-summary.reservedBytes+bytes > budget {
		var victim *maintained
		for _, other := range o.summaries {
			if other.state == StateRetiring && (victim == nil || other.lastReadAt.Before(victim.lastReadAt)) {
				victim = other
			}
		}
		if victim == nil {
			return fmt.Errorf("it needs %d bytes, and %d of --summary-memory=%d are free",
				bytes, budget-o.reservedBytes+summary.reservedBytes, budget)
		}
		o.removeSummary(victim)
	}
	if summary.run != run {
		return context.Canceled
	}
	o.reservedBytes += bytes - summary.reservedBytes
	summary.reservedBytes = bytes
	return nil
}

// updateSummary calls update with the mutex held, unless run has been discarded.
func (o *owner) updateSummary(run *warmCells, update func(summary *maintained)) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if run.summary.run == run {
		update(run.summary)
	}
}

// demoteSummary requires o.mutex.
func (o *owner) demoteSummary(summary *maintained, cause error) {
	if summary.state == StateRetiring {
		o.removeSummary(summary)
		return
	}
	o.setState(summary, StateDemoted)
	summary.status.DemotionReason = cause.Error()
	o.service.metrics.demotions.Inc()
	o.service.config.Logger.Info("demoted a maintained summary; reads rebuild it",
		"summary", summary.status.Placement.Summary.String(), "err", cause)
}

// ListStatuses describes the summaries that this node owns, in plan order.
func (s *Service) ListStatuses() []Status {
	o := s.owner
	o.mutex.Lock()
	summaries := slices.SortedFunc(maps.Values(o.summaries), func(a, b *maintained) int { return a.rank - b.rank })
	statuses, sources := make([]Status, len(summaries)), make([]*warmCells, len(summaries))
	for i, summary := range summaries {
		statuses[i], sources[i] = summary.status, summary.cells
		statuses[i].State, statuses[i].Bytes = summary.getReportedState(), summary.reservedBytes
		if summary.cells != nil {
			statuses[i].Epoch, statuses[i].Age = summary.epoch.Number, time.Since(summary.cells.startedAt)
		}
	}
	o.mutex.Unlock()
	for i, source := range sources {
		if source != nil {
			_, undoBytes := source.history.Bytes()
			statuses[i].UndoBytes, statuses[i].GroupCount = int64(undoBytes), source.history.GroupCount()
			statuses[i].ReadCount, statuses[i].ReadCPU = source.readCount.Load(), time.Duration(source.readCPU.Load())
		}
	}
	return statuses
}

// WaitWarm waits until no summary of this node is queued or warming. Warm-ups
// start after the first call of Advance.
func (s *Service) WaitWarm(ctx context.Context) error {
	o := s.owner
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.hasWarmUps() {
		if err := o.waitChange(ctx); err != nil {
			return err
		}
	}
	return nil
}
