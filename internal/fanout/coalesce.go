package fanout

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/panics"
	"panedb/internal/syncutil"
	"panedb/internal/work"
)

// coalesceTimeout bounds the wait for the other owners' requests for an epoch.
const coalesceTimeout = 100 * time.Millisecond

// maxArrivalAge is the number of epochs after which the count for a list of partitions is dropped.
const maxArrivalAge = 16

// coalescer joins the advances that several owners ask of this node into one
// evaluation. Each metric is then scanned once however many nodes own its
// summaries, and the late samples of the epoch are listed once.
//
// It expects as many requests as the previous epoch had for the same partitions,
// so a single owner, a hedge and a request for other partitions do not wait.
type coalescer struct {
	tasks    *syncutil.TaskGroup
	timeout  time.Duration
	evaluate func(context.Context, Evaluation, assignment) (Outcome, failures, error)

	// joinedCount counts the requests that joined an evaluation of another.
	joinedCount prometheus.Counter

	mutex sync.Mutex
	// arrivals is indexed by the list of partitions.
	arrivals map[string]*arrivals
}

// arrivals counts the requests for one list of partitions at the newest epoch.
type arrivals struct {
	epochNumber          uint64
	count, expectedCount int
	// open is nil unless an evaluation waits for more requests.
	open *sharedEvaluation
}

// sharedEvaluation is one evaluation for several callers.
type sharedEvaluation struct {
	assigned assignment
	batches  []Evaluation
	// isComplete is closed when no more batches are expected, and isDone after the fields below are set.
	isComplete, isDone chan struct{}
	// callerCount counts the callers that still wait. The last to leave calls cancel.
	callerCount int
	cancel      context.CancelFunc

	// outcomes is parallel to batches.
	outcomes []Outcome
	failed   failures
	err      error
}

// evaluateShared has the result of c.evaluate.
func (c *coalescer) evaluateShared(ctx context.Context, batch Evaluation, assigned assignment) (Outcome, failures, error) {
	shared, index := c.joinEvaluation(batch, assigned)
	if shared == nil {
		return c.evaluate(ctx, batch, assigned)
	}
	defer c.leaveEvaluation(shared)
	select {
	case <-shared.isDone:
		if shared.err != nil {
			return Outcome{}, nil, shared.err
		}
		return shared.outcomes[index], maps.Clone(shared.failed), nil
	case <-ctx.Done():
		return Outcome{}, nil, ctx.Err()
	}
}

// joinEvaluation returns the evaluation that includes batch and the index of batch in it, or nil.
func (c *coalescer) joinEvaluation(batch Evaluation, assigned assignment) (*sharedEvaluation, int) {
	if !batch.IsShared {
		return nil, 0
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	counted := c.countArrival(fmt.Sprint(slices.Sorted(slices.Values(assigned.partitions))), batch.Epoch.Number)
	if counted == nil {
		return nil, 0
	}
	if counted.open == nil && counted.count < counted.expectedCount {
		counted.open = c.startEvaluation(counted, assigned)
	}
	shared := counted.open
	if shared != nil && counted.count >= counted.expectedCount {
		close(shared.isComplete)
		counted.open = nil
	}
	if shared == nil || len(shared.batches) > 0 && shared.batches[0].Epoch != batch.Epoch {
		return nil, 0
	}
	shared.batches, shared.callerCount = append(shared.batches, batch), shared.callerCount+1
	return shared, len(shared.batches) - 1
}

// countArrival returns nil if epochNumber is not the newest. It requires c.mutex.
func (c *coalescer) countArrival(key string, epochNumber uint64) *arrivals {
	counted := c.arrivals[key]
	if counted == nil || counted.epochNumber < epochNumber {
		next := &arrivals{epochNumber: epochNumber}
		if counted != nil {
			next.expectedCount = counted.count
		}
		maps.DeleteFunc(c.arrivals, func(_ string, old *arrivals) bool { return old.epochNumber+maxArrivalAge < epochNumber })
		counted, c.arrivals[key] = next, next
	} else if counted.epochNumber > epochNumber {
		return nil
	}
	counted.count++
	return counted
}

// startEvaluation returns nil if the Service has closed. It requires c.mutex.
func (c *coalescer) startEvaluation(counted *arrivals, assigned assignment) *sharedEvaluation {
	ctx, cancel := context.WithCancel(work.WithOrigin(c.tasks.GetContext(), work.Origin{IsReserved: true, IsAdvance: true}))
	shared := &sharedEvaluation{assigned: assigned, isComplete: make(chan struct{}), isDone: make(chan struct{}), cancel: cancel}
	if !c.tasks.Start(func(context.Context) { c.runEvaluation(ctx, counted, shared) }) {
		cancel()
		return nil
	}
	return shared
}

func (c *coalescer) leaveEvaluation(shared *sharedEvaluation) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared.callerCount--
	if shared.callerCount > 0 {
		return
	}
	shared.cancel()
	for _, counted := range c.arrivals {
		if counted.open == shared {
			counted.open = nil
		}
	}
}

func (c *coalescer) runEvaluation(ctx context.Context, counted *arrivals, shared *sharedEvaluation) {
	defer close(shared.isDone)
	select {
	case <-shared.isComplete:
	case <-time.After(c.timeout):
	case <-ctx.Done():
	}
	c.mutex.Lock()
	if counted.open == shared {
		counted.open = nil
	}
	c.mutex.Unlock()
	c.joinedCount.Add(float64(len(shared.batches) - 1))
	united := Evaluation{Epoch: shared.batches[0].Epoch}
	for _, batch := range shared.batches {
		united.Requests, united.Previous = append(united.Requests, batch.Requests...), append(united.Previous, batch.Previous...)
		united.AddMetricNames(batch.MetricNames)
	}
	var whole Outcome
	var failed failures
	err := panics.Catch(func() (err error) {
		whole, failed, err = c.evaluate(ctx, united, shared.assigned)
		return err
	})
	if err != nil && c.tasks.GetContext().Err() != nil {
		err = ErrClosed
	}
	shared.failed, shared.err = failed, err
	for i := 0; i < len(shared.batches) && err == nil; i++ {
		part, count := whole, len(shared.batches[i].Requests)
		part.Results, whole.Results = whole.Results[:count], whole.Results[count:]
		shared.outcomes = append(shared.outcomes, part)
	}
}
