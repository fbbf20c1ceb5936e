package watermark

import (
	"cmp"
	"slices"
)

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

// ApplyBarrier ends the epoch with the given number. request is that of the round that appended the
// barrier, with the epoch's watermark.
func (t *Tracker) ApplyBarrier(number uint64, request Request) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.trackFaults(request)
	if request.Watermark != t.watermark {
		t.expireProducers(request)
	}
	elapsed := max(request.Clock-t.clock, 0)
	t.clock, t.watermark = request.Clock, request.Watermark

	record := epochRecord{firstNumber: number, lastNumber: number, clock: request.Clock, behind: t.updateProducers(request, elapsed)}
	t.isInHistory = request.LiveWatermark == 0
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

// updateProducers returns the producers that are behind the watermark of request.
func (t *Tracker) updateProducers(request Request, elapsed int64) (behind []BehindProducer) {
	for index := range t.producers {
		p := &t.producers[index]
		p.dropFutureScrape(request.Clock)
		p.recordStep(t.servingTime)
		if request.LiveWatermark == 0 || t.isInHistory {
			p.settleHistory(request.Watermark, t.servingTime)
		} else if p.isPeriodic() && p.isLagging(request.Watermark) {
			p.laggingEnd = request.Clock
		}
		p.updateBacklog(request, elapsed, t.servingTime)
		p.closeExpiredGaps(request, t.servingTime)
		if !p.hasDelayedSamples() || t.servingTime >= p.recoveryEnd {
			p.recoveryEnd = 0
		}
		isSilent, isKnownToContinue := p.getSilence(t.servingTime) >= silenceTimeout, p.isPeriodic() || p.hasDelayedSamples()
		if completeTime := min(p.getReportedCompleteTime(t.servingTime), p.followLaggingShard(t.servingTime)); completeTime < request.Watermark && (isKnownToContinue || !isSilent) {
			behind = append(behind, BehindProducer{
				Producer: p.id, Series: p.series, CompleteThrough: completeTime, FirstSeen: p.firstSeen,
				IsSilent: isSilent || !isKnownToContinue, IsRecovering: p.recoveryEnd != 0,
			})
		}
	}
	slices.SortFunc(behind, func(a, b BehindProducer) int { return cmp.Compare(a.Producer, b.Producer) })
	return behind
}

// expireProducers removes the producers that have left the lagging window, except those that still
// send within a wider lateness window. A slow one stays too, because its next write would make it new, with a hold.
func (t *Tracker) expireProducers(request Request) {
	t.silent.expire(request.Clock)
	for index := len(t.producers) - 1; index >= 0; index-- {
		p := &t.producers[index]
		isSending := !p.isSignedOff() && p.mayReturn(t.servingTime)
		if p.newest.timestamp >= request.Watermark-laggingWindow || (isSending && (p.isTracked(request) || p.recoveryEnd != 0 || p.lagTrend.isIncreasing())) {
			continue
		}
		if p.isExpected() && p.isPeriodic() {
			t.silent.add(p.id, p.summarize())
		}
		t.removeProducer(index)
	}
	t.releaseUnusedMemory()
}
