package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/errid"
	"panedb/internal/retry"
	"panedb/internal/rpc"
)

// Gate connects a node that waits for its peers to its operator: it holds the reason for the wait,
// and passes on `panedb init`. The zero value is ready for use, and safe for concurrent use.
type Gate struct {
	mutex sync.Mutex
	// reason is nil unless the node waits.
	reason   error
	requests []initRequest
}

type initRequest struct {
	ctx    context.Context
	result chan<- error
}

var errFirstAttempt = errors.New("its peers have not answered yet")

// GetReason returns why the node waits, or nil.
func (g *Gate) GetReason() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.reason
}

// Initialize lets the next attempt proceed without the peers that do not answer, and returns its
// result. The permission covers no later attempt, and is not saved.
func (g *Gate) Initialize(ctx context.Context) error {
	result := make(chan error, 1)
	g.mutex.Lock()
	if g.reason == nil {
		result <- metadata.ErrMembership.Errorf("this node does not wait to found a cluster or to serve as its only member; `panedb status` lists any other problem")
	} else {
		g.requests = append(g.requests, initRequest{ctx: ctx, result: result})
	}
	g.mutex.Unlock()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// takeRequests removes the requests, and returns those whose callers still wait.
func (g *Gate) takeRequests() []initRequest {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	requests := g.requests
	g.requests = nil
	return slices.DeleteFunc(requests, func(request initRequest) bool { return request.ctx.Err() != nil })
}

func (g *Gate) setReason(purpose string, cause error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.reason = cause; cause != nil {
		g.reason = fmt.Errorf("the node waits to %s: %w", purpose, cause)
	}
}

func answerRequests(requests []initRequest, err error) {
	if err != nil {
		err = metadata.ErrMembership.Errorf("%v", err)
	}
	for _, request := range requests {
		request.result <- err
	}
}

// RetryAttempt repeats attempt until it succeeds, fails permanently, or ctx ends. isForced is set in an
// attempt that Gate.Initialize has requested.
func (b *Bootstrapper) RetryAttempt(ctx context.Context, purpose string, attempt func(isForced bool) error) error {
	// The delay keeps the probes that the first peer receives near 1,000 a second.
	spacing, gate := time.Duration(len(b.sortedPeers))*time.Millisecond, b.config.Gate
	policy, logLimit := retry.Policy{MinDelay: minRetryDelay + spacing, MaxDelay: maxRetryDelay + spacing}, rate.Sometimes{Interval: 5 * time.Second}
	gate.setReason(purpose, errFirstAttempt)
	err := policy.Run(ctx, func() error {
		var requests []initRequest
		if !b.isListening() {
			requests = gate.takeRequests()
		}
		err := attempt(len(requests) > 0)
		gate.setReason(purpose, err)
		answerRequests(requests, err)
		if _, kind := errid.From(err); kind == errid.Invalid || errors.Is(err, errDuplicateFounder) || errors.Is(err, rpc.ErrOtherArchitecture) {
			return retry.MarkPermanent(err)
		}
		if err != nil && time.Since(b.createdAt) > 2*listeningTimeout {
			logLimit.Do(func() { b.config.Logger.Warn("waiting to "+purpose, "reason", err) })
		}
		return err
	})
	gate.setReason(purpose, nil)
	answerRequests(gate.takeRequests(), err)
	if err != nil {
		return fmt.Errorf("%s: %w", purpose, errors.Join(ctx.Err(), err))
	}
	return nil
}
