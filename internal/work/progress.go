package work

import (
	"context"
	"errors"
	"sync"
	"time"
)

// A job is judged once it has run for minObservedTime, and for 1/observationDivisor of the time that remains.
// It is refused if the rest would miss its deadline even at speedMargin times its speed so far, on all cores that it can use.
const minObservedTime, observationDivisor, speedMargin = 250 * time.Millisecond, 32, 2

// Progress refuses a running job as soon as its own speed shows that it cannot finish in time.
// An estimate of its cost could be wrong by more than that. It is safe for concurrent use.
type Progress struct {
	deadline  time.Time
	coreCount int
	cancel    context.CancelCauseFunc

	mutex         sync.Mutex
	finishedShare float64
	elapsed       time.Duration
}

// RunWithProgress calls job with a context that ends if its Progress refuses it, and then returns ErrOverloaded.
// The job runs on at most coreCount cores. Reserved work, and a job without a deadline, get a nil Progress.
func RunWithProgress(ctx context.Context, coreCount int, job func(context.Context, *Progress) error) error {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || GetOrigin(ctx).IsReserved {
		return job(ctx, nil)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	err := job(ctx, &Progress{deadline: deadline, coreCount: coreCount, cancel: cancel})
	if cause := context.Cause(ctx); errors.Is(cause, ErrOverloaded) {
		return cause
	}
	return err
}

// Part is a share of a job that runs on one goroutine. The zero value ignores reports.
type Part struct {
	progress *Progress
	// finishedFraction of share was done at reportedAt.
	share, finishedFraction float64
	reportedAt              time.Time
}

// BeginPart starts a share, from 0 to 1, of the job. p may be nil.
func (p *Progress) BeginPart(share float64) Part {
	if p == nil {
		return Part{}
	}
	return Part{progress: p, share: share, reportedAt: time.Now()}
}

// ReportProgress says that a fraction, from 0 to 1, of the part is done.
func (t *Part) ReportProgress(fraction float64) {
	p := t.progress
	if p == nil || fraction <= t.finishedFraction {
		return
	}
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.finishedShare, p.elapsed = p.finishedShare+t.share*(fraction-t.finishedFraction), p.elapsed+now.Sub(t.reportedAt)
	t.finishedFraction, t.reportedAt = fraction, now
	observed, remaining := p.elapsed/time.Duration(p.coreCount), p.deadline.Sub(now)
	neededSeconds := observed.Seconds() * (1/p.finishedShare - 1)
	if remaining > 0 && observed >= max(minObservedTime, remaining/observationDivisor) && neededSeconds > speedMargin*remaining.Seconds() {
		p.cancel(ErrOverloaded.Errorf("the query cannot finish in time: it needs about %.0f s more, and %s of its timeout remain; select fewer series or steps, or shorter windows",
			neededSeconds, remaining.Round(time.Millisecond)))
	}
}
