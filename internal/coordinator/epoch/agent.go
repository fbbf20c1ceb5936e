package epoch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

// Durations in milliseconds.
const (
	// reportDelay is how long a report waits for the directive's work, so that one message usually
	// both acknowledges the directive and completes it.
	reportDelay = 200
	// barrierRetryDelay is the pause after a failed barrier.
	barrierRetryDelay = 100
	// coordinatorTimeout is the silence after which a directive of any term is accepted. Terms can
	// go back after a forced recovery.
	coordinatorTimeout = 5_000
)

// MaxDirectiveAge is the silence after which a node considers itself out of contact.
const MaxDirectiveAge = coordinatorTimeout * time.Millisecond

// NoWake is the WakeAt of an Agent that needs no Step until its next input.
const NoWake = math.MaxInt64

// AgentEffects is the work that an Agent asks its host to do.
type AgentEffects struct {
	// Barriers lists the groups to which the barrier of Opened must be proposed. The host calls
	// CompleteBarrier for each.
	Barriers []int
	Opened   metadata.Opened
	// Advance, if its Number is not 0, is to be passed to the summary owner. The host then calls
	// CompleteAdvance.
	Advance topology.Epoch
	// Report, if not nil, has its Term, Round, Sequence and Advanced set. The host fills in the
	// rest and sends it to the coordinator.
	Report *Report
	WakeAt int64
}

type barrierState struct {
	committed uint64
	// skipped is the highest number passed to SkipBarriers.
	skipped    uint64
	isInFlight bool
	retryAt    int64
}

// Agent is a node's side of the protocol. The zero value is ready for use. Call Step after any
// other method.
type Agent struct {
	directive Directive // the newest, with the highest epochs seen in any
	heardAt   int64
	sequence  uint64

	barriers                      map[int]*barrierState
	ledGroups                     []int
	advanced                      uint64
	advancing                     uint64 // the epoch passed to the owner, or 0
	advanceStartedAt, advanceTime int64
	owesReply                     bool
	hasProgress                   bool  // something happened that the coordinator waits for
	pendingAt                     int64 // when owesReply or hasProgress became true
}

// Directive returns the newest directive, with the highest epochs seen in any, and when it arrived.
func (a *Agent) Directive() (Directive, int64) { return a.directive, a.heardAt }

// Receive records a directive and reports whether it is the newest.
func (a *Agent) Receive(directive Directive, now int64) bool {
	previous := a.directive
	if directive.Published.Number > previous.Published.Number {
		a.directive.Published = directive.Published // An announcement needs no reply.
	}
	// An owner gets a second directive in the same round when it is to advance.
	order := cmp.Or(cmp.Compare(directive.Term, previous.Term), cmp.Compare(directive.Round, previous.Round), cmp.Compare(directive.Advance.Number, previous.Advance.Number))
	if order <= 0 && now-a.heardAt <= coordinatorTimeout {
		return false
	}
	directive.Delta, directive.Transfers = nil, nil
	if previous.Opened.Number > directive.Opened.Number {
		directive.Opened = previous.Opened
	}
	if previous.Advance.Number > directive.Advance.Number {
		directive.Advance = previous.Advance
	}
	if previous.Published.Number > directive.Published.Number {
		directive.Published = previous.Published
	}
	a.markPending(now)
	a.directive, a.heardAt, a.owesReply = directive, now, true
	return true
}

func (a *Agent) markPending(now int64) {
	if !a.owesReply && !a.hasProgress {
		a.pendingAt = now
	}
}

// NotifyChange makes the Agent send a report soon: the coordinator should learn of a local change.
func (a *Agent) NotifyChange(now int64) {
	a.markPending(now)
	a.hasProgress = true
}

// SetLedGroups sets the partition groups that the node leads, sorted.
func (a *Agent) SetLedGroups(groups []int, now int64) {
	if !slices.Equal(groups, a.ledGroups) {
		a.ledGroups = groups
		a.NotifyChange(now)
	}
}

// GetBarrier returns the newest epoch whose barrier this node has committed to a group.
func (a *Agent) GetBarrier(group int) uint64 {
	if barrier := a.barriers[group]; barrier != nil {
		return barrier.committed
	}
	return 0
}

// SkipBarriers keeps the Agent from proposing to group the barriers of the epochs up to number.
func (a *Agent) SkipBarriers(group int, number uint64) {
	barrier := a.getBarrierState(group)
	barrier.skipped = max(barrier.skipped, number)
}

func (a *Agent) getBarrierState(group int) *barrierState {
	if a.barriers == nil {
		a.barriers = map[int]*barrierState{}
	}
	if a.barriers[group] == nil {
		a.barriers[group] = &barrierState{}
	}
	return a.barriers[group]
}

// CompleteBarrier reports the outcome of proposing the barrier of epoch number.
func (a *Agent) CompleteBarrier(group int, number uint64, isCommitted bool, now int64) {
	barrier := a.barriers[group]
	barrier.isInFlight = false
	if !isCommitted {
		barrier.retryAt = now + barrierRetryDelay
		return
	}
	barrier.committed = max(barrier.committed, number)
	a.NotifyChange(now)
}

// CompleteAdvance reports that the owner has returned.
func (a *Agent) CompleteAdvance(now int64) {
	a.advanced, a.advancing, a.advanceTime = a.advancing, 0, now-a.advanceStartedAt
	if a.advanced > a.directive.Published.Number {
		a.NotifyChange(now)
	}
}

// Step returns the effects that are due.
func (a *Agent) Step(now int64) AgentEffects {
	effects := AgentEffects{Opened: a.directive.Opened, WakeAt: NoWake}
	if a.directive.Round == 0 {
		return effects
	}
	isBusy := a.stepBarriers(&effects, now)
	if a.advancing == 0 && a.advanced < a.directive.Advance.Number {
		effects.Advance, a.advancing, a.advanceStartedAt = a.directive.Advance, a.directive.Advance.Number, now
	}
	if a.advancing != 0 {
		a.advanceTime = max(a.advanceTime, now-a.advanceStartedAt)
	}
	// Once the epoch is published or the next one is open, nobody waits for the owner.
	isBusy = isBusy || (a.advancing == a.directive.Opened.Number && a.advancing > a.directive.Published.Number)

	switch {
	case !a.owesReply && !a.hasProgress:
	case isBusy && now < a.pendingAt+reportDelay:
		effects.WakeAt = min(effects.WakeAt, a.pendingAt+reportDelay)
	default:
		a.sequence++
		a.owesReply, a.hasProgress = false, false
		effects.Report = &Report{
			Term: a.directive.Term, Round: a.directive.Round, Sequence: a.sequence,
			Advanced: a.advanced, AdvanceTime: a.advanceTime, EchoedTime: a.directive.SentAt + now - a.heardAt,
		}
	}
	return effects
}

// stepBarriers proposes the missing barriers, and reports whether the coordinator waits for any.
func (a *Agent) stepBarriers(effects *AgentEffects, now int64) (isBusy bool) {
	for _, group := range a.ledGroups {
		barrier := a.getBarrierState(group)
		switch {
		case max(barrier.committed, barrier.skipped) >= a.directive.Opened.Number:
			continue
		case barrier.isInFlight:
		case now < barrier.retryAt:
			effects.WakeAt = min(effects.WakeAt, barrier.retryAt)
		default:
			barrier.isInFlight = true
			effects.Barriers = append(effects.Barriers, group)
		}
		isBusy = isBusy || a.directive.Advance.Number < a.directive.Opened.Number
	}
	return isBusy
}
