package query

import (
	"context"
	"errors"
	"time"

	"panedb/internal/errid"
	"panedb/internal/summary"
	"panedb/internal/topology"
)

// maxRestartCount is the number of attempts whose epoch the summaries may skip.
const maxRestartCount = 2

// Synchronizer is an optional interface of Views. With it, one epoch has one version of the views.
type Synchronizer interface {
	// WaitForEpoch returns once the newest epoch is later than any that another node can answer by an earlier Version.
	WaitForEpoch(ctx context.Context) error
}

// runAtEpoch returns the result of execute at the epoch that consistency selects. After
// summary.ErrEpochSkipped, or a change of the views, it starts again at the newest epoch. It sets consistency.mayRestart for each attempt.
func runAtEpoch[T any](ctx context.Context, e *Engine, consistency *Consistency, execute func(context.Context, topology.Published) (*T, error)) (*T, error) {
	for restartCount := 0; ; restartCount++ {
		consistency.mayRestart = consistency.At == nil && restartCount < maxRestartCount
		version := e.getViewsVersion()
		if views, canWait := e.config.Views.(Synchronizer); canWait && consistency.At == nil {
			if err := views.WaitForEpoch(ctx); err != nil {
				return nil, err
			}
		}
		result, err := tryAtEpoch(ctx, e, *consistency, func(ctx context.Context, published topology.Published) (*T, error) {
			if e.config.RestrictCoverage != nil && consistency.At == nil {
				published = e.config.RestrictCoverage(e.listTenants(), published)
			}
			return execute(ctx, published)
		})
		hasNewViews := consistency.At == nil && ctx.Err() == nil && e.getViewsVersion() != version
		if !hasNewViews && !errors.Is(err, summary.ErrEpochSkipped) {
			return result, err
		}
		e.metrics.restarts.Inc()
	}
}

// tryAtEpoch is one attempt of runAtEpoch.
//
// Reading the newest epoch takes a round trip, so execute starts meanwhile at the
// epoch that this node expects. Its result, or its error, is used only if the read
// returns that same epoch. Otherwise it is canceled and runs again
// (journal/tail-latency.md).
func tryAtEpoch[T any](ctx context.Context, e *Engine, consistency Consistency, execute func(context.Context, topology.Published) (*T, error)) (*T, error) {
	var guessed, published topology.Published
	if consistency.At == nil && consistency.MinWatermark == nil {
		guessed = e.config.Epochs.GuessEpoch()
	}
	var readErr error
	start := time.Now()
	if guessed.Number == 0 {
		published, readErr = e.readEpoch(ctx, consistency)
	} else {
		guessContext, cancel := context.WithCancel(ctx)
		defer cancel()
		isConfirmed := make(chan bool, 1)
		go func() {
			published, readErr = e.readEpoch(ctx, consistency)
			if readErr != nil || published != guessed {
				cancel()
			}
			isConfirmed <- readErr == nil && published == guessed
		}()
		result, err := execute(guessContext, guessed)
		executedAt := time.Now()
		if <-isConfirmed {
			recordStage(ctx, stageEpoch, executedAt)
			return result, err
		}
		e.metrics.repeats.Inc()
	}
	recordStage(ctx, stageEpoch, start)
	if readErr != nil {
		return nil, readErr
	}
	return execute(ctx, published)
}

// readEpoch returns the epoch that every read of one request uses.
func (e *Engine) readEpoch(ctx context.Context, consistency Consistency) (topology.Published, error) {
	switch {
	case consistency.At != nil:
		return *consistency.At, nil
	case consistency.MinWatermark == nil:
		return e.config.Epochs.ReadEpoch(ctx)
	}
	published, err := e.config.Epochs.WaitEpoch(ctx, *consistency.MinWatermark)
	if _, kind := errid.From(err); err != nil && kind == errid.Timeout {
		err = ErrWatermarkBehind.Errorf("the watermark did not reach min_watermark %s before the timeout: %w", topology.FormatExactTime(*consistency.MinWatermark), err)
	}
	return published, err
}
