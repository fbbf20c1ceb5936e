package pair

import (
	"maps"
	"math"
	"slices"
	"unsafe"

	"panedb/internal/partition/delta"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// From topology.ClusterVersion6 on, the deltas of independent senders are elected by their intervals.
//
//   - No delta is saved that overlaps a saved one of another sender.
//   - A sender omits deltas of 0, so its silence says nothing. The only evidence that the elected sender has failed is a
//     standby's delta that none of its own covers in time. Such deltas are held meanwhile, and are saved at the takeover.
//
// So a healthy pair never changes its sender, and a takeover loses at most the part of one delta.

const (
	// maxBoundaryJitter, in milliseconds, is the overlap that counts as none: senders with one schedule differ by that much.
	maxBoundaryJitter = 20
	heldDeltaBytes    = 2 * int(unsafe.Sizeof(Sample{})) // with its part of Tracker.heldDeltas
)

func (s *Sample) getStart() int64 { return s.Timestamp - s.Delta.GetDuration() }

func (s *Sample) getJitter() int64 { return min(maxBoundaryJitter, s.Delta.GetDuration()/4) }

// electIndependentDelta is electValue for a delta of the sender at index.
func (t *Tracker) electIndependentDelta(series *election, index int, sample *Sample, flush func()) Verdict {
	id, timestamp, previousTime := sample.Series, sample.Timestamp, series.senders[index].lastTime
	series.hasIntervals = series.hasIntervals || sample.Delta.GetDuration() >= 0
	isEmpty := series.isEmptyDelta(sample.Delta)
	if isEmpty { // Its gap to the previous delta is no export interval, so observeValue must see none.
		series.senders[index].lastTime = max(previousTime, timestamp)
	}
	series.observeValue(index, timestamp)
	switch {
	case sample.isRecordedIn(t.Deltas.ListRecords(id, max(timestamp, t.getOldestTime()))):
		return Saved // The caller saves each identity once.
	case isEmpty && index != 0:
		return Deduplicated
	case isEmpty:
		series.recordSavedValue(index, timestamp)
		return Saved
	case sample.Delta.GetDuration() >= 0:
	case previousTime != noTime && previousTime < timestamp: // The true start is no earlier.
		sample.Delta = sample.Delta.WithDuration(min(timestamp-previousTime, maxScrapeInterval))
	default:
		sample.Delta = sample.Delta.WithDuration(series.getInterval())
	}
	if index != 0 && (series.senders[0].hasEnded() || t.getHeldDeadline(id) < timestamp) {
		t.releaseHeldDeltas(id, series)
		index = series.findSender(sample.Sender)
	}
	switch elected := &series.senders[0]; {
	case (index != 0 || sample.getStart() < series.foreignNewest) && t.overlapsSavedDelta(sample, flush):
		return Deduplicated
	case index == 0:
		t.removeHeldDeltas(id, func(held *Sample) bool {
			return held.getStart() < timestamp && held.Timestamp+held.getJitter() >= sample.getStart()
		})
	case timestamp <= max(elected.lastTime, series.newest) || timestamp < t.getOldestTime(): // It fills a gap, or the store refuses it.
	case elected.hasEnded():
		index = series.electSender(index, false)
	case sample.getStart() <= series.newest+sample.getJitter():
		return Deduplicated // The senders may disagree on which side of their common boundary an event is.
	case t.canHold(sample):
		t.holdDelta(sample)
		return Deduplicated
	case previousTime > series.newest && previousTime+sample.getJitter() >= sample.getStart() && timestamp <= series.newest+sample.Delta.GetDuration()+takeoverDelay:
		return Deduplicated // The elected sender may yet cover the end of the previous delta, which is dropped.
	default:
		t.releaseHeldDeltas(id, series)
		if index = series.findSender(sample.Sender); index != 0 {
			index = series.electSender(index, false)
		}
	}
	series.recordSavedValue(index, timestamp)
	return Saved
}

// overlapsSavedDelta reports whether a delta overlaps a saved one that may be another sender's.
func (t *Tracker) overlapsSavedDelta(sample *Sample, flush func()) bool {
	start, end := sample.getStart()+sample.getJitter(), sample.Timestamp-sample.getJitter()
	records := t.Deltas.ListRecords(sample.Series, max(start, t.getOldestTime()))
	for _, record := range records {
		if record.Sender != sample.Sender && record.GetEnd() > start && record.GetEnd()-record.Tag.GetDuration() < end && record.Tag.GetDuration() >= 0 {
			return true
		}
	}
	// Restored and expired deltas have no records. They are taken to be as long as this one.
	flush()
	return slices.ContainsFunc(t.Store.ListTimestamps(sample.Series, start+1, end+sample.Delta.GetDuration()-1), func(timestamp int64) bool {
		_, isRecorded := delta.Search(records, timestamp)
		return !isRecorded && t.Store.HasValue(sample.Series, timestamp, timestamp)
	})
}

// holdDelta keeps the deltas of one standby for each series.
func (t *Tracker) holdDelta(sample *Sample) {
	held := t.heldDeltas[sample.Series]
	if len(held) > 0 && held[0].Sender != sample.Sender ||
		slices.ContainsFunc(held, func(other Sample) bool { return other.Timestamp == sample.Timestamp && other.Delta == sample.Delta }) {
		return
	}
	if t.heldDeltas == nil {
		t.heldDeltas = map[store.SeriesID][]Sample{}
	}
	t.heldDeltas[sample.Series] = append(held, *sample)
	t.heldDeltaCount, t.heldBytes = t.heldDeltaCount+1, t.heldBytes+sample.getHistogramBytes()
}

func (t *Tracker) removeHeldDeltas(id store.SeriesID, isRemoved func(*Sample) bool) {
	held, isHeld := t.heldDeltas[id]
	if !isHeld {
		return
	}
	t.heldDeltas[id] = slices.DeleteFunc(held, func(sample Sample) bool {
		if !isRemoved(&sample) {
			return false
		}
		t.heldDeltaCount, t.heldBytes = t.heldDeltaCount-1, t.heldBytes-sample.getHistogramBytes()
		return true
	})
	if t.heldDeltaCount == 0 {
		t.heldDeltas = nil // A map does not shrink.
	} else if len(t.heldDeltas[id]) == 0 {
		delete(t.heldDeltas, id)
	}
}

// getHeldDeadline returns the time by which the elected sender covers the first held delta of a series, unless it has failed.
func (t *Tracker) getHeldDeadline(id store.SeriesID) int64 {
	deadline, savedDuration := int64(math.MaxInt64), int64(0)
	for index, held := range t.heldDeltas[id] {
		if index == 0 {
			if records := t.Deltas.ListRecords(id, t.getOldestTime()); len(records) > 0 {
				savedDuration = records[len(records)-1].Tag.GetDuration()
			}
		}
		deadline = min(deadline, held.Timestamp+max(held.Delta.GetDuration(), savedDuration)+takeoverDelay)
	}
	return deadline
}

// releaseHeldDeltas makes those of a series due, and elects their sender unless the elected one has passed them. series can be nil.
func (t *Tracker) releaseHeldDeltas(id store.SeriesID, series *election) {
	t.removeHeldDeltas(id, func(held *Sample) bool {
		if t.releasedDeltas = append(t.releasedDeltas, *held); series != nil {
			index := slices.IndexFunc(series.listSenders(), func(sender senderState) bool { return sender.id == held.Sender })
			if index > 0 && held.Timestamp > series.senders[0].lastTime {
				index = series.electSender(index, false)
			}
			series.recordSavedValue(index, held.Timestamp)
		}
		return true
	})
}

// resolveHeldDeltas releases those that are past their deadline, or precede oldestTime.
func (t *Tracker) resolveHeldDeltas(oldestTime int64) {
	for _, id := range slices.Sorted(maps.Keys(t.heldDeltas)) {
		series, now := t.findSeries(id), t.markers.overdueTime
		if series != nil {
			now -= int64(series.lags[0]) * topology.PaneWidth
		}
		if t.getHeldDeadline(id) < now || slices.ContainsFunc(t.heldDeltas[id], func(held Sample) bool { return held.Timestamp < oldestTime }) {
			t.releaseHeldDeltas(id, series)
		}
	}
}

// TakeDueDeltas is TakeDueSamples for deltas, which keep their senders. The caller must save them without an election.
func (t *Tracker) TakeDueDeltas() (due []Sample) {
	due, t.releasedDeltas = t.releasedDeltas, nil
	return slices.DeleteFunc(due, func(sample Sample) bool { return t.overlapsSavedDelta(&sample, func() {}) })
}

// ListHeldDeltas returns them for a checkpoint, by series.
func (t *Tracker) ListHeldDeltas() (samples []Sample) {
	for _, id := range slices.Sorted(maps.Keys(t.heldDeltas)) {
		samples = append(samples, t.heldDeltas[id]...)
	}
	return samples
}

// RestoreHeldDelta takes each result of ListHeldDeltas.
func (t *Tracker) RestoreHeldDelta(sample *Sample) { t.holdDelta(sample) }
