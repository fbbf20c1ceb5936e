package ruleeval

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/internal/errid"
	"panedb/internal/ingest"
	"panedb/internal/ingest/batch"
	"panedb/internal/retry"
)

// MaxWritePoints and maxWriteSeries bound one write. It is spread over all partitions, so a smaller one makes tiny log entries.
const MaxWritePoints = 100_000

const (
	// appendBatchSize is the number of samples in one write of markers.
	appendBatchSize     = 20_000
	MaxConcurrentWrites = 4
)

// RetryPolicy applies to writes and to notifications.
var RetryPolicy = retry.Policy{MinDelay: 250 * time.Millisecond, MaxDelay: 2 * time.Second}

// SampleBuffers holds empty slices for one write.
var SampleBuffers = sync.Pool{New: func() any { return new([]ingest.Sample) }}

// SaveSamples retries until each sample is saved or refused permanently, or ctx ends.
func (s *Environment) SaveSamples(ctx context.Context, samples []ingest.Sample) error {
	var writes errgroup.Group
	writes.SetLimit(MaxConcurrentWrites)
	for chunk := range slices.Chunk(samples, appendBatchSize) {
		writes.Go(func() error {
			_, err := s.SaveChunk(ctx, chunk)
			return err
		})
	}
	return writes.Wait()
}

// SaveChunk is AppendWithOptions for markers and the series of alerts, which the number of rules and the alert budget bound.
func (s *Environment) SaveChunk(ctx context.Context, samples []ingest.Sample) (refusal, err error) {
	return s.AppendWithOptions(ctx, samples, ingest.AppendOptions{Recorded: true, BypassSeriesLimits: true})
}

// AppendWithOptions returns the refusal of some samples, or an error if ctx ends first. It halves a write that is too large.
func (s *Environment) AppendWithOptions(ctx context.Context, samples []ingest.Sample, options ingest.AppendOptions) (refusal, err error) {
	err = RetryPolicy.Run(ctx, func() error {
		err := s.Appender.Append(s.WithTenant(ctx), samples, options)
		if _, kind := errid.From(err); kind == errid.Invalid {
			refusal, err = err, nil
		} else if errors.Is(err, ingest.ErrOutdated) {
			return retry.MarkPermanent(err)
		}
		return err
	})
	if errors.Is(refusal, batch.ErrRequestTooLarge) && len(samples) > 1 {
		firstRefusal, firstErr := s.AppendWithOptions(ctx, samples[:len(samples)/2], options)
		refusal, err = s.AppendWithOptions(ctx, samples[len(samples)/2:], options)
		return errors.Join(firstRefusal, refusal), cmp.Or(firstErr, err)
	} else if refusal != nil {
		s.refusedWrites.Inc()
		s.logLimiter.Do(func() { s.Config.Logger.Warn("Some samples of rules were refused", "err", refusal) })
	}
	return refusal, err
}

func ReleaseSampleBuffer(buffer *[]ingest.Sample) {
	*buffer = slices.Delete(*buffer, 0, len(*buffer))
	SampleBuffers.Put(buffer)
}
