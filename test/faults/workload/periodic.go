package workload

import (
	"context"
	"math/rand/v2"
	"time"

	"panedb/test/faults/history"
)

// A node prefetches an answer only if its requests have a constant period, of 4 s or more.
const (
	periodicReaderCount = 8
	requestPeriod       = 5 * time.Second
	// periodicRequestCount is the number of requests after which a reader draws another query.
	periodicRequestCount = 18
	// rulerDelay is the age of the evaluation time of an external ruler, in milliseconds.
	rulerDelay = 30_000
)

// runPeriodicReader repeats one query at a time, on random nodes.
func (w *Workload) runPeriodicReader(ctx context.Context, index int) {
	random := rand.New(rand.NewPCG(w.config.Seed, 1<<34+uint64(index)))
	phase := time.Duration(random.Int64N(int64(requestPeriod)))
	for ctx.Err() == nil {
		getQuery := w.drawPeriodicQuery(random)
		for range periodicRequestCount {
			dueTime := time.Now().Add(-phase).Truncate(requestPeriod).Add(requestPeriod + phase)
			if Sleep(ctx, time.Until(dueTime)) {
				w.sendBeforeWitness(ctx, w.pickURL(random), getQuery(dueTime.UnixMilli()))
			}
		}
	}
}

// drawPeriodicQuery returns a function of the request's time. Its query is a sliding range, an
// instant query at a time off the pane grid, or an instant query with no time.
func (w *Workload) drawPeriodicQuery(random *rand.Rand) func(now int64) history.Query {
	query := history.Query{
		Kind: history.Bare, Expression: 1 + random.IntN(len(history.Expressions)-1), Service: history.All, Shard: random.IntN(w.config.ShardCount),
	}
	percentile, step := random.IntN(100), bareSteps[random.IntN(len(bareSteps))]
	return func(now int64) history.Query {
		if percentile < 60 {
			query.Step, query.End = step, now-now%step
			query.Start = query.End - rangeSteps*history.WitnessWidth
		} else if percentile < 85 {
			query.End = now - rulerDelay
		}
		return query
	}
}

// sendBeforeWitness sends a Bare query and then its witness, whose latency would otherwise change the
// period. The witness is recorded first, because the checker needs it for the newest steps of query.
func (w *Workload) sendBeforeWitness(ctx context.Context, nodeURL string, query history.Query) {
	answer := w.fetchAnswer(ctx, nodeURL, query)
	end := alignToPane(time.Now().UnixMilli())
	w.sendQuery(ctx, nodeURL, history.Query{Service: query.Service, Shard: query.Shard, Start: end - rangeSteps*history.WitnessWidth, End: end})
	w.Recorder.Record(history.Event{Answer: &answer})
}
