package watermark

import (
	"cmp"
	"slices"
)

// Until cluster version 3, the alert rules of the previous release ask each partition for its producers that are behind.

// ListBehind answers for the last minRecordedEpochs barriers. Queries can open that many within the latency
// of a slow node, so it also answers for those of the last epochRecordRetention milliseconds, as long as
// the records have at most maxRecordedProducers entries in total, which take 512 KiB. A node with over
// maxRecordingReplicas replicas divides the entries of that many among them.
const (
	minRecordedEpochs    = 16
	epochRecordRetention = 30_000
	maxRecordedProducers = 16_384
	maxRecordingReplicas = 64
)

// BehindProducer is a producer of which an epoch lacks expected samples at or before its watermark.
type BehindProducer struct {
	Producer uint64
	// CompleteThrough is the timestamp up to which the epoch holds all its samples.
	CompleteThrough int64
	// FirstSeen is the timestamp of its first sample since it was last untracked, or 0 if unknown.
	FirstSeen int64
	Series    uint64 // any one of its series
	// IsSilent is set once the producer is overdue by 90 s of serving time. One that may have been a
	// one-off push is silent from the start, so that it holds no step, and is listed only for those 90 s.
	IsSilent bool
	// IsRecovering is set if it was current when an outage began, and has not caught up since.
	IsRecovering bool
}

// epochRecord describes the epochs numbered from firstNumber to lastNumber, which one barrier ends.
type epochRecord struct {
	firstNumber, lastNumber uint64
	clock                   int64
	behind                  []BehindProducer
	sharesBehind            bool // with the previous record
}

// StopListingProducers drops the epoch records. ListBehind has no answer from then on.
func (t *Tracker) StopListingProducers() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.epochs, t.isListingStopped = nil, true
}

func (t *Tracker) recordEpoch(number uint64, request Request) {
	if t.isListingStopped {
		return
	}
	record := epochRecord{firstNumber: number, lastNumber: number, clock: request.Clock, behind: t.findBehind(request.Watermark)}
	if count := len(t.epochs); count > 0 {
		last := t.epochs[count-1]
		record.firstNumber = last.lastNumber + 1
		if slices.Equal(record.behind, last.behind) {
			record.behind, record.sharesBehind = last.behind, true
		}
	}
	t.epochs = append(t.epochs, record)
	t.expireEpochRecords()
}

// SetReplicaCount sets the number of Trackers on this node, which share the memory for epoch records.
func (t *Tracker) SetReplicaCount(replicaCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replicaCount = replicaCount
}

// expireEpochRecords counts each record as one more entry, which bounds them while the clock stands.
func (t *Tracker) expireEpochRecords() {
	maxEntryCount := maxRecordedProducers * maxRecordingReplicas / max(t.replicaCount, maxRecordingReplicas)
	entryCount, isCounted := 0, false
	for index, record := range slices.Backward(t.epochs) {
		if entryCount++; !isCounted {
			entryCount += cap(record.behind)
		}
		isCounted = record.sharesBehind
		if len(t.epochs)-index > minRecordedEpochs && (entryCount > maxEntryCount || t.clock-record.clock > epochRecordRetention) {
			t.epochs = slices.Delete(t.epochs, 0, index+1)
			return
		}
	}
}

// ListBehind returns the producers that are behind at an epoch, sorted by ID. The result is
// read-only. isRecorded is false if its record has expired, or precedes the decoding of the Tracker.
func (t *Tracker) ListBehind(epochNumber uint64) (behind []BehindProducer, isRecorded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, record := range t.epochs {
		if record.firstNumber <= epochNumber && epochNumber <= record.lastNumber {
			return record.behind, true
		}
	}
	return nil, false
}

func (t *Tracker) findBehind(watermark int64) (behind []BehindProducer) {
	for index := range t.producers {
		p := &t.producers[index]
		isSilent, isKnownToContinue := p.getSilence(t.servingTime) >= silenceTimeout, p.isPeriodic() || p.hasDelayedSamples()
		if completeTime := p.getCompleteTime(); completeTime < watermark && (isKnownToContinue || !isSilent) {
			behind = append(behind, BehindProducer{
				Producer: p.id, Series: p.series, CompleteThrough: completeTime, FirstSeen: p.firstSeen,
				IsSilent: isSilent || !isKnownToContinue, IsRecovering: p.recoveryEnd != 0,
			})
		}
	}
	slices.SortFunc(behind, func(a, b BehindProducer) int { return cmp.Compare(a.Producer, b.Producer) })
	return behind
}

// getCompleteTime returns the timestamp up to which all expected samples have arrived.
func (p *producer) getCompleteTime() int64 {
	switch {
	case p.hasDelayedSamples() && p.hasGap():
		next := p.newest
		if len(p.unsettled) > 0 {
			next = p.unsettled[0]
		}
		return min(p.settled.timestamp+int64(p.interval), next.timestamp) - 1
	case !p.isExpected():
		return Unbounded
	case p.hasDelayedSamples():
		return p.newest.timestamp + int64(p.interval) - 1
	}
	return p.getDueTime() - 1
}

// hasDelayedSamples reports whether a gap may be filled: it is part of a backlog, or the producer was lagging.
func (p *producer) hasDelayedSamples() bool {
	return p.settled.timestamp < max(p.backlogEnd, p.laggingEnd)
}
