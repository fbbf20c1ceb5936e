package gate

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"panedb/internal/rules/ruleset"
	"panedb/internal/store"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// Durations in milliseconds.
const (
	RetryTimeout = topology.RetryTimeout
	// A sender in exponential backoff retries within backoffFactor times the duration of a fault, plus minBackoff.
	backoffFactor, minBackoff = 2, 10_000
	// faultMargin is how far the first sample that a fault delays can be from the time of its detection.
	faultMargin = 30_000
)

// FaultState is what a node knows about the faults of the cluster that can delay samples. Its
// times are on the cluster clock. Only the evaluator uses it, except for localEnd.
type FaultState struct {
	// published is the fault of the newest epoch.
	published topology.Fault
	// watermark is that of the newest epoch.
	watermark int64
	// start is the watermark at the first fault that senders have not had time to retry before the next.
	start int64
	// clock is a lower bound of the cluster clock at the local time observedAt. It is close while there is a fault.
	clock      int64
	observedAt time.Time
	// unreachableAt is when a node was last known not to be alive. That includes this one, before its start.
	unreachableAt int64
	// localEnd is the local time of the last fault that this node has seen, or of its last takeover of a rule,
	// which may have been waiting.
	localEnd atomic.Int64
}

// RecordFault records that senders may have been unable to write until now.
func (g *Gate) RecordFault() { g.Faults.localEnd.Store(g.env.GetClock().UnixMilli()) }

// RecordError ignores a query that was slow, refused or at an expired epoch, which has stopped no sender.
func (g *Gate) RecordError(err error) {
	if errors.Is(err, summary.ErrIncomplete) && !errors.Is(err, store.ErrEpochUnavailable) {
		g.RecordFault()
	}
}

// observeEpoch takes the newest epoch and cluster map, at the local time now.
func (f *FaultState) observeEpoch(published topology.Published, cluster *topology.Map, now time.Time) {
	isFirst := f.observedAt.IsZero()
	if published.Fault.End > max(f.published.End, f.watermark) && !f.isRetrying() {
		f.start = f.watermark
	}
	f.start, f.watermark = max(f.start, published.Fault.Watermark), published.Watermark
	if f.published.End != 0 {
		f.clock += now.Sub(f.observedAt).Milliseconds()
	}
	f.published, f.observedAt = published.Fault, now
	if f.published.End == 0 {
		f.clock, f.unreachableAt = 0, 0
		return
	}
	f.clock = max(f.clock, published.Watermark, f.published.End)
	if isFirst || hasUnreachableNode(cluster) {
		f.unreachableAt = f.clock
	}
}

// getTimedOutThrough returns the last time since which the cluster has served for RetryTimeout.
func (f *FaultState) getTimedOutThrough() int64 {
	through := f.clock - RetryTimeout
	for _, outage := range f.published.Outages {
		if outage.End > through {
			through -= outage.End - outage.Start
		}
	}
	return through
}

func hasUnreachableNode(cluster *topology.Map) bool {
	for _, node := range cluster.Nodes {
		if !node.Alive {
			return true
		}
	}
	return false
}

// getRetryEnd returns the time by which senders have repeated the writes of the published fault.
// A request to an unreachable node hangs until its timeout, or until the node returns.
func (f *FaultState) getRetryEnd() int64 {
	end := max(f.published.End, f.unreachableAt)
	return min(f.published.End+RetryTimeout, end+backoffFactor*(end-f.start)+minBackoff)
}

func (f *FaultState) isRetrying() bool { return f.published.End != 0 && f.clock < f.getRetryEnd() }

// GetLimit returns the last time at which no step waits for retries, and the cause of the wait. The
// samples can be of any series or producer, even a new one, so nothing but a timeout ends the wait.
// A step waits for at most RetryTimeout of serving time, whatever faults follow, and not once it is settled.
func (f *FaultState) GetLimit(published topology.Published) (through int64, cause string) {
	if !f.isRetrying() {
		return math.MaxInt64, ""
	}
	through = max(f.start-topology.PaneWidth, f.getTimedOutThrough(), published.GetSettledTime())
	return through, fmt.Sprintf("the rule waits for senders to retry, because the cluster could not take every write at %s", formatTime(f.published.End))
}

// RecentFault describes the faults of the last RetryTimeout. It is zero if there is none.
type RecentFault struct {
	// delayed is the times at which they can have made a producer fall behind.
	delayed ruleset.TimeRange
	// maxLag is the greatest lag that they explain, in a producer that has sent at the clock's rate
	// since its retry. It is 0 if there are only local signs of a fault.
	maxLag int64
	// isRetrying is the result of FaultState.isRetrying.
	isRetrying bool
}

func (f *FaultState) getRecentFault(now time.Time) (fault RecentFault) {
	if f.published.End != 0 {
		fault = RecentFault{ruleset.TimeRange{After: f.published.Watermark - faultMargin, Through: f.published.End + faultMargin}, f.getRetryEnd() - f.start + faultMargin, f.isRetrying()}
	}
	if localEnd := f.localEnd.Load(); now.UnixMilli() < localEnd+RetryTimeout {
		fault.delayed.Through = max(fault.delayed.Through, localEnd+faultMargin)
	}
	return fault
}
