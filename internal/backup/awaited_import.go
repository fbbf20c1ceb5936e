package backup

import (
	"context"
	"encoding/json"
	"maps"
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/ingest"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/tenant"
)

// An import moves the watermark, and with it the limit of awaitedSenders. It may do so only as far as it has filled the time since the
// backup for each awaited producer, or the backlogs of the others would be too late.

// readRestoredSenders reads the local copy. isAwaited reports that the senders of a backup are awaited, whether or not its restore has begun.
func (s *Service) readRestoredSenders() (senders awaitedSenders, isAwaited bool) {
	encoded, _ := s.config.Coordinator.GetDocument(metadata.RestoreKey)
	isAwaited = len(encoded) > 0 && json.Unmarshal(encoded, &senders) == nil
	return senders, isAwaited
}

// addImportedTimes takes the newest imported timestamps of any producers, and reports whether it has changed a.
func (a *awaitedSenders) addImportedTimes(newestTimes map[uint64]int64) (isChanged bool) {
	raised := map[uint64]int64{}
	maps.Copy(raised, a.ImportedTimes)
	for _, producer := range a.Producers {
		if newestTimes[producer] > max(raised[producer], a.ResumeTime) {
			raised[producer], isChanged = newestTimes[producer], true
		}
	}
	a.ImportedTimes = raised
	return isChanged
}

// raiseImportedTimes precedes the write of an import's samples.
func (s *Service) raiseImportedTimes(ctx context.Context, samples []ingest.Sample) error {
	senders, isAwaited := s.readRestoredSenders()
	if !isAwaited || len(senders.Producers) == 0 {
		return nil
	}
	var key []byte
	var producer uint64
	newestTimes := map[uint64]int64{}
	for index, sample := range samples {
		if index == 0 || !labels.Equal(sample.Labels, samples[index-1].Labels) {
			key = tenant.FromContext(ctx).AppendLabel(serieskey.Append(key[:0], sample.Labels))
			producer = store.ComputeProducer(key)
		}
		newestTimes[producer] = max(newestTimes[producer], sample.Timestamp)
	}
	return s.updateDocument(ctx, metadata.RestoreKey, func(previous []byte) []byte {
		var current awaitedSenders
		if json.Unmarshal(previous, &current) != nil || !current.addImportedTimes(newestTimes) {
			return previous
		}
		encoded, _ := json.Marshal(current) // Integers and their containers always marshal.
		return encoded
	})
}

// limitImportEnd returns how far an import whose newest sample is at newestTime may move the watermark.
func (s *Service) limitImportEnd(ctx context.Context, newestTime int64) (int64, error) {
	if _, isAwaited := s.readRestoredSenders(); !isAwaited {
		return newestTime, nil
	}
	published, err := s.config.Coordinator.SyncDocuments(ctx)
	senders, isAwaited := s.readRestoredSenders()
	// Before its restore, only samples of its producers show that the cluster does not just share the target of the backup.
	isUnrelated := senders.IsPresumed && len(senders.ImportedTimes) == 0
	if err != nil || !isAwaited || isUnrelated || published.Watermark > s.getSenderLimit(senders, published) {
		return newestTime, err
	}
	filledTime := int64(math.MaxInt64)
	for _, producer := range senders.Producers {
		filledTime = min(filledTime, senders.ImportedTimes[producer])
	}
	if len(senders.Producers) > 0 {
		senders.ResumeTime = max(senders.ResumeTime, filledTime)
	}
	return min(newestTime, s.getSenderLimit(senders, published)), nil
}
