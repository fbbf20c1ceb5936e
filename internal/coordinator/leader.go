package coordinator

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/replica"
	"panedb/internal/syncutil"
	"panedb/internal/watermark"
)

const (
	// driverQueueLength bounds the reports that wait for the Driver. Further ones are dropped.
	driverQueueLength = 8192
	// restartDelay is the pause before a leader replaces a Driver whose proposal failed.
	restartDelay = 50 * time.Millisecond
	// proposalTimeout bounds one proposal of the Driver.
	proposalTimeout = 10 * time.Second
)

// driverEvent runs on the goroutine that owns the Driver.
type driverEvent func(driver *epoch.Driver, now int64)

// leadership is the coordinator's part of a Service.
type leadership struct {
	wake chan struct{} // the status of the metadata replica changed
	// term is nil unless a Driver runs.
	term atomic.Pointer[leaderTerm]
	// freshness covers the last two epochs that this process proposed to publish, the newer first.
	freshness atomic.Pointer[[2]epoch.Freshness]
	// inheritedFreshness covers the last epoch of the previous coordinator.
	inheritedFreshness syncutil.Variable[[]epoch.Freshness]
	// nextRound keeps round numbers increasing across the Drivers of one term.
	nextRound uint64
}

// leaderTerm is the lifetime of one Driver.
type leaderTerm struct {
	number uint64
	ctx    context.Context
	fail   context.CancelCauseFunc
	events chan driverEvent
}

// submit queues an event and reports whether the Driver was still running.
func (t *leaderTerm) submit(event driverEvent) bool {
	select {
	case t.events <- event:
		return true
	case <-t.ctx.Done():
		return false
	}
}

// IsCoordinator reports whether this node leads the metadata group.
func (s *Service) IsCoordinator() bool {
	return s.host.Leader(replica.MetadataGroup) == s.identity.Node
}

// runLeadership runs a Driver whenever this node leads the metadata group.
func (s *Service) runLeadership() {
	for s.ctx.Err() == nil {
		if status, _ := s.host.Status(replica.MetadataGroup); status.IsLeader {
			err := s.runTerm(status.Term)
			// The return of a voter begins a new term, during which readers of the epoch wait.
			if next, _ := s.host.Status(replica.MetadataGroup); next.Term != status.Term || !next.IsLeader || syncutil.Sleep(s.ctx, restartDelay) {
				s.logger.Info("stopped coordinating", "term", status.Term, "reason", err)
			}
			continue
		}
		select {
		case <-s.leadership.wake:
		case <-s.ctx.Done():
		}
	}
}

func (s *Service) runTerm(number uint64) error {
	term := &leaderTerm{number: number, events: make(chan driverEvent, driverQueueLength)}
	term.ctx, term.fail = context.WithCancelCause(s.ctx)
	defer term.fail(nil)
	if err := s.catchUpAsLeader(term.ctx); err != nil {
		return err
	}
	s.logger.Info("became the coordinator", "term", number)
	state := s.state.Get()
	previousAddress := s.CoordinatorAddress()
	s.spawn(func() { s.inheritFreshness(term.ctx, previousAddress, state.Published.Number) })
	driver := epoch.NewDriver(epoch.Config{
		Address: s.config.Transport.Address(), Term: number, FirstRound: s.leadership.nextRound,
		Retention: s.config.Retention, RetentionBytes: s.config.RetentionBytes, ReplaceAfter: s.config.ReplaceAfter, MaxPushedBytes: maxPushedBytes,
	}, state, watermark.MonotonicNow(), s.GetClusterTime().UnixMilli())
	s.leadership.term.Store(term)
	defer s.leadership.term.Store(nil)
	s.runDriver(term, driver, state.Opened.Number)
	s.leadership.nextRound = driver.Round() + 1
	return context.Cause(term.ctx)
}

// catchUpAsLeader waits until the local state holds every committed command.
func (s *Service) catchUpAsLeader(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	_, err := s.host.ReadIndex(ctx, replica.MetadataGroup)
	if err == nil && s.mustSkipAhead() {
		err = s.propose(ctx, s.newSkipAhead())
	}
	if err != nil {
		return err
	}
	return s.publishMinAnswerWatermark(ctx)
}

// runDriver returns when the term ends. openedNumber is that of the open epoch from which driver starts.
func (s *Service) runDriver(term *leaderTerm, driver *epoch.Driver, openedNumber uint64) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var buffer []byte
	for {
		state, stateChanged := s.state.Watch()
		if state.Opened.Number >= openedNumber+metadata.SkippedVersions {
			term.fail(errors.New("a forced recovery or a restore has skipped epoch numbers"))
			return
		}
		openedNumber = state.Opened.Number
		now := watermark.MonotonicNow()
		driver.SetCatalog(state.Catalog, now)
		effects := driver.Step(now)
		for index := range effects.Directives {
			directive := &effects.Directives[index]
			buffer = directive.Encode(buffer[:0])
			s.send(s.resolveAddress(directive.To), directiveMethod, buffer, s.receiveDirective)
		}
		for _, command := range effects.Commands {
			s.startProposal(term, driver, command)
		}
		resetTimer(timer, effects.WakeAt)

		select {
		case event := <-term.events:
			now = watermark.MonotonicNow()
			event(driver, now)
			for range len(term.events) {
				(<-term.events)(driver, now)
			}
		case <-s.leadership.wake:
			if status, _ := s.host.Status(replica.MetadataGroup); !status.IsLeader || status.Term != term.number {
				term.fail(errors.New("lost the leadership of the metadata group"))
				return
			}
		case <-stateChanged:
		case <-timer.C:
		case <-term.ctx.Done():
			return
		}
	}
}

func (s *Service) startProposal(term *leaderTerm, driver *epoch.Driver, command metadata.Command) {
	if command.Publish != nil {
		// The bound is stored first, so that it is there when a reader sees the epoch.
		freshness := [2]epoch.Freshness{driver.Freshness()}
		if previous := s.leadership.freshness.Load(); previous != nil {
			freshness[1] = previous[0]
		}
		s.leadership.freshness.Store(&freshness)
		s.metrics.publishSeconds.Observe(float64(watermark.MonotonicNow()-freshness[0].OpenedAt) / 1000)
	}
	s.spawn(func() {
		if status, _ := s.host.Status(replica.MetadataGroup); command.Publish != nil && len(status.Voters) == 1 {
			s.saveEpoch(command.Publish.Epoch)
		}
		ctx, cancel := context.WithTimeout(term.ctx, proposalTimeout)
		defer cancel()
		if err := s.propose(ctx, command); err != nil {
			term.fail(err)
			return
		}
		term.submit(func(driver *epoch.Driver, now int64) { driver.Complete(command, now) })
	})
}

func (s *Service) receiveReport(payload []byte) {
	term := s.leadership.term.Load()
	if term == nil {
		return
	}
	report, err := epoch.DecodeReport(payload)
	if err != nil {
		s.metrics.droppedMessages.Inc()
		return
	}
	select {
	case term.events <- func(driver *epoch.Driver, now int64) { driver.Receive(report, now) }:
	default:
		s.metrics.droppedMessages.Inc()
	}
}
