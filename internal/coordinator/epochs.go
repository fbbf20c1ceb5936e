package coordinator

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"panedb/internal/coordinator/epoch"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/errid"
	"panedb/internal/replica"
	"panedb/internal/wire"
)

// ErrWatermarkNotReached means that a wait for a watermark timed out.
var ErrWatermarkNotReached = errid.Define("watermark-behind", errid.Unavailable)

// epochReadTimeout bounds one attempt to read the published epoch.
const epochReadTimeout = 2 * time.Second

// The request of readEpochMethod is empty, and that of waitEpochMethod is this version and a varint
// watermark. Both replies are this version and epoch.EncodePublished.
const epochCallVersion = 1

// maxEpochReads bounds the epoch reads that a node has in flight. It is about the number of
// panels of a dashboard, so that none of them waits for another's round trip.
const maxEpochReads = 16

// epochBatcher gives each caller a read that starts after its call: one that is in flight may have
// read the epoch before. Callers that find maxEpochReads in flight share the next one.
type epochBatcher struct {
	mutex        sync.Mutex
	next         *epochBatch
	runningCount int
}

type epochBatch struct {
	done      chan struct{}
	published Published
	err       error
}

// ReadEpoch returns the newest published epoch, linearizably. It was opened at most epoch.MaxAge before.
func (s *Service) ReadEpoch(ctx context.Context) (Published, error) {
	if err := s.CheckMember(); err != nil {
		return Published{}, err
	}
	published, err := s.readEpochBatched(ctx)
	if err == nil && s.isFollowingCoordinator(published) {
		return published, nil
	}
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	err = s.retryCall(ctx, func() (err error) {
		published, err = s.readEpochBatched(ctx)
		return err
	})
	if err == nil && !s.isFollowingCoordinator(published) {
		err = s.waitDocuments(ctx, published.Number)
	}
	return published, err
}

// isFollowingCoordinator reports whether the node has had current documents, and has received the
// directives and the documents up to an epoch. A removed node can still read epochs, but gets no directive or document.
func (s *Service) isFollowingCoordinator(published Published) bool {
	return s.hasCurrentDocuments.Load() && s.announcedEpoch.Get() >= published.Number && s.getCatalog().Version >= s.openedVersion.Load()
}

func (s *Service) readEpochBatched(ctx context.Context) (Published, error) {
	batcher := &s.epochBatcher
	batcher.mutex.Lock()
	if batcher.next == nil {
		if batcher.runningCount < maxEpochReads {
			if !s.spawn(s.runEpochBatches) {
				batcher.mutex.Unlock()
				return Published{}, replica.ErrClosed
			}
			batcher.runningCount++
		}
		batcher.next = &epochBatch{done: make(chan struct{})}
	}
	batch := batcher.next
	batcher.mutex.Unlock()
	select {
	case <-batch.done:
		return batch.published, batch.err
	case <-ctx.Done():
		return Published{}, ctx.Err()
	}
}

func (s *Service) runEpochBatches() {
	batcher := &s.epochBatcher
	for {
		batcher.mutex.Lock()
		batch := batcher.next
		batcher.next = nil
		if batch == nil {
			batcher.runningCount--
		}
		batcher.mutex.Unlock()
		if batch == nil {
			return
		}
		batch.published, batch.err = s.readEpochOnce()
		close(batch.done)
	}
}

// readEpochOnce tries a quorum read and then a ReadIndex on the coordinator, which takes a second
// round trip but does not need this node to know or reach the other voters.
func (s *Service) readEpochOnce() (Published, error) {
	ctx, cancel := context.WithTimeout(s.ctx, epochReadTimeout)
	defer cancel()
	published, err := s.readEpochFromQuorum(ctx)
	if err != nil && ctx.Err() == nil {
		s.metrics.indexReads.Inc()
		published, err = s.decodeEpochReply(s.callCoordinatorOnce(ctx, readEpochMethod, nil))
	}
	if err == nil {
		s.installPublished(published)
	}
	return published, err
}

// GuessEpoch returns the epoch that ReadEpoch will probably return: the newest published one that
// this node knows. Its number is 0 if the node has not heard from a coordinator lately, or still
// has the documents of its previous run.
func (s *Service) GuessEpoch() Published {
	if _, age := s.agent.getDirective(); age > epoch.MaxDirectiveAge || !s.hasCurrentDocuments.Load() {
		return Published{}
	}
	return s.published.Get()
}

// WaitEpoch returns an epoch that was opened after the call and has at least minWatermark. So it
// holds every sample that was acknowledged before the call. GuessEpoch and WaitPublished then return no older one.
func (s *Service) WaitEpoch(ctx context.Context, minWatermark int64) (published Published, err error) {
	if err := s.CheckMember(); err != nil {
		return Published{}, err
	}
	request := wire.Encoder{Bytes: []byte{epochCallVersion}}
	request.Varint(minWatermark)
	err = s.retryCall(ctx, func() (err error) {
		published, err = s.decodeEpochReply(s.callCoordinatorOnce(ctx, waitEpochMethod, request.Bytes))
		return err
	})
	if _, age := s.agent.getDirective(); errors.Is(err, ErrNoCoordinator) && age < epoch.MaxDirectiveAge {
		if current := s.published.Get().Watermark; current < minWatermark {
			err = ErrWatermarkNotReached.Errorf("the timeout passed with the watermark at %s, before min_watermark %s", formatTime(current), formatTime(minWatermark))
		}
	}
	if err != nil {
		return published, err
	}
	// The reply can arrive before the directive or the log entry that publishes the epoch on this node.
	s.installPublished(published)
	if !s.isFollowingCoordinator(published) {
		err = s.waitDocuments(ctx, published.Number)
	}
	return published, err
}

func formatTime(milliseconds int64) string {
	return time.UnixMilli(milliseconds).UTC().Format(time.RFC3339Nano)
}

// WaitPublished returns a published epoch whose number is above afterNumber. It is the newest that
// this node knows, which is not a linearizable read.
func (s *Service) WaitPublished(ctx context.Context, afterNumber uint64) (Published, error) {
	ctx, cancel := withCancelFrom(ctx, s.ctx)
	defer cancel()
	if !s.hasCurrentDocuments.Load() {
		// Every node does this at its start, so it asks only the coordinator, to which it is connected anyway.
		err := s.retryCall(ctx, func() error {
			published, err := s.decodeEpochReply(s.callCoordinatorOnce(ctx, readEpochMethod, nil))
			if err != nil {
				return err
			}
			return s.waitDocuments(ctx, published.Number)
		})
		if err != nil {
			return Published{}, cmp.Or(ctx.Err(), err)
		}
	}
	return s.published.WaitUntil(ctx, func(published Published) bool { return published.Number > afterNumber })
}

func (s *Service) decodeEpochReply(reply []byte, err error) (Published, error) {
	if err != nil {
		return Published{}, err
	}
	decoder := wire.NewDecoder(reply)
	decoder.Version("epoch reply", epochCallVersion)
	return epoch.DecodePublished(decoder), decoder.Finish()
}

func (s *Service) handleReadEpoch(ctx context.Context, _ []byte) ([]byte, error) {
	return s.serveEpoch(ctx, func(*leaderTerm, metadata.State) func(Published) bool { return nil })
}

func (s *Service) handleWaitEpoch(ctx context.Context, request []byte) ([]byte, error) {
	decoder := wire.NewDecoder(request)
	decoder.Version("epoch wait", epochCallVersion)
	minWatermark := decoder.Varint()
	if err := decoder.Finish(); err != nil {
		return nil, err
	}
	return s.serveEpoch(ctx, func(term *leaderTerm, state metadata.State) func(Published) bool {
		term.submit(func(driver *epoch.Driver, _ int64) { driver.Demand() })
		return func(published Published) bool {
			return published.Number > state.Opened.Number && published.Watermark >= minWatermark
		}
	})
}

// serveEpoch reads the state linearizably, derives an optional condition from it, and returns the
// first epoch from then on that is fresh and satisfies the condition.
func (s *Service) serveEpoch(ctx context.Context, getCondition func(*leaderTerm, metadata.State) func(Published) bool) ([]byte, error) {
	term := s.leadership.term.Load()
	if term == nil {
		return nil, s.newNotCoordinatorError()
	}
	if _, err := s.host.ReadIndex(ctx, replica.MetadataGroup); err != nil {
		return nil, err
	}
	published, err := s.waitFreshEpoch(ctx, term, getCondition(term, s.state.Get()))
	if err != nil {
		return nil, err
	}
	reply := wire.Encoder{Bytes: append(make([]byte, 0, 32), epochCallVersion)}
	epoch.EncodePublished(&reply, published)
	return reply.Bytes, nil
}

// waitFreshEpoch returns the first applied epoch that is fresh and satisfies an optional condition.
func (s *Service) waitFreshEpoch(ctx context.Context, term *leaderTerm, condition func(Published) bool) (Published, error) {
	for {
		state, stateChanged := s.state.Watch()
		_, freshnessChanged := s.leadership.inheritedFreshness.Watch()
		// The lost nodes of a forced recovery can have published a later epoch than the one before its gap.
		precedesGap := state.Opened.Number >= state.Published.Number+metadata.SkippedVersions
		if !precedesGap && s.isFresh(state.Published.Number) && (condition == nil || condition(state.Published)) {
			return state.Published, nil
		}
		select {
		case <-stateChanged:
		case <-freshnessChanged:
		case <-term.ctx.Done():
			return Published{}, s.newNotCoordinatorError()
		case <-ctx.Done():
			return Published{}, ctx.Err()
		}
	}
}

func (s *Service) newNotCoordinatorError() error {
	return ErrNoCoordinator.Errorf("node %d is not the coordinator", s.identity.Node)
}

// SyncDocuments returns once GetDocument reflects every PutDocument that had succeeded, on any node,
// before the call. Its result is an epoch that was opened after the call.
func (s *Service) SyncDocuments(ctx context.Context) (Published, error) {
	published, err := s.WaitEpoch(ctx, 0)
	if err != nil {
		return published, err
	}
	return published, s.waitDocuments(ctx, published.Number)
}

// waitDocuments waits until the local documents are at least those at the opening of an epoch. The
// epoch alone does not imply that: a directive may only announce a catalog, which is then pulled.
func (s *Service) waitDocuments(ctx context.Context, epochNumber uint64) error {
	ctx, cancel := context.WithTimeout(ctx, coordinatorTimeout)
	defer cancel()
	_, err := s.announcedEpoch.WaitUntil(ctx, func(number uint64) bool { return number >= epochNumber })
	if version := s.announcedVersion.Get(); err == nil {
		_, err = s.view.WaitUntil(ctx, func(current view) bool { return current.catalog.Version >= version })
	}
	if err != nil {
		return cmp.Or(s.CheckMember(), ErrNotReady.Errorf("node %d has not received the rules and the cluster map of epoch %d: %w", s.identity.Node, epochNumber, err))
	}
	s.hasCurrentDocuments.Store(true)
	return nil
}
