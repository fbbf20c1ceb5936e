package query

import (
	"context"
	"sync/atomic"
	"time"

	"panedb/internal/wire"
)

// stage is a part of the elapsed time of a query.
type stage int

const (
	// stageEpoch is the wait for the epoch read, and any evaluation that it did not confirm.
	stageEpoch stage = iota
	// stageRewrite is the expansion of recorded names.
	stageRewrite
	// stageForward is the call to the home node, without the stages there.
	stageForward
	// stageSharedRead is the wait for the reads of other queries.
	stageSharedRead
	// stageRead is a read of summaries from tiles, and stageScan one that needed raw samples.
	stageRead
	stageScan
	// stageQueue is the wait of final operators for admission.
	stageQueue
	// stageLoad is the first evaluation of a maintained answer, and stageRefresh a later one.
	stageLoad
	stageRefresh
	stageCount
)

var stageNames = [stageCount]string{"epoch", "rewrite", "forward", "sharedRead", "read", "scan", "queue", "load", "refresh"}

// Trace holds the time that one query has spent in each stage, on all nodes. It is safe
// for concurrent use. The zero value is empty.
type Trace struct{ durations [stageCount]atomic.Int64 }

type traceKey struct{}

// WithTrace returns a context whose queries add to trace.
func WithTrace(ctx context.Context, trace *Trace) context.Context {
	return context.WithValue(ctx, traceKey{}, trace)
}

// GetSeconds returns the duration of each stage that has run, by name.
func (t *Trace) GetSeconds() map[string]float64 {
	seconds := map[string]float64{}
	for index, name := range stageNames {
		if duration := time.Duration(t.durations[index].Load()).Round(time.Microsecond); duration > 0 {
			seconds[name] = duration.Seconds()
		}
	}
	return seconds
}

// recordStage adds the time since start to the Trace of ctx, if it has one.
func recordStage(ctx context.Context, recorded stage, start time.Time) {
	addDuration(ctx, recorded, time.Since(start))
}

func addDuration(ctx context.Context, recorded stage, duration time.Duration) {
	if trace, found := ctx.Value(traceKey{}).(*Trace); found {
		trace.durations[recorded].Add(int64(duration))
	}
}

func (t *Trace) encode(encoder *wire.Encoder) {
	for index := range t.durations {
		encoder.Varint(t.durations[index].Load())
	}
}

// recordForwarded adds the encoded Trace of the home node to that of ctx. The rest of
// the time since start is stageForward.
func recordForwarded(ctx context.Context, decoder *wire.Decoder, start time.Time) {
	for index := range stageCount {
		duration := time.Duration(decoder.Varint())
		addDuration(ctx, index, duration)
		start = start.Add(duration)
	}
	recordStage(ctx, stageForward, start)
}
