// Package retry repeats a failed operation, with exponential backoff and jitter.
package retry

import (
	"context"
	"errors"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// Policy sets the delays between attempts. Each is varied at random by up to half,
// so that nodes that fail together do not retry together.
type Policy struct {
	// MinDelay is the first delay. It doubles up to MaxDelay, if that is larger.
	MinDelay, MaxDelay time.Duration
}

// MarkPermanent wraps an error that Policy.Run must not retry. It keeps nil as nil.
func MarkPermanent(err error) error { return backoff.Permanent(err) }

// Run calls attempt until it returns nil or a permanent error, or ctx ends. It
// makes at least one attempt, and returns the error of the last one.
func (p Policy) Run(ctx context.Context, attempt func() error) (err error) {
	delays := &backoff.ExponentialBackOff{InitialInterval: p.MinDelay, MaxInterval: max(p.MinDelay, p.MaxDelay), Multiplier: 2, RandomizationFactor: 0.5}
	// Retry would report the end of ctx in place of the cause of the failure.
	_, _ = backoff.Retry(ctx, func() (struct{}, error) {
		err = attempt()
		return struct{}{}, err
	}, backoff.WithBackOff(delays), backoff.WithMaxElapsedTime(0))
	if permanent, isPermanent := errors.AsType[*backoff.PermanentError](err); isPermanent {
		return permanent.Err
	}
	return err
}
