package pair

import (
	"panedb/internal/partition/delta"
	"panedb/internal/topology"
)

// acceptForwardedDelta decides on a delta of the sender at index without an election.
// The caller saves each identity once, so a known delta needs no check here.
func (t *Tracker) acceptForwardedDelta(series *election, index int, sample *Sample, hasValue valueLookup) Verdict {
	if sample.ReplicaDeltas == topology.UndeclaredDeltas && sample.Delta.GetDuration() < 0 {
		// The true start is no earlier, so an overlap may be assumed wrongly, but is never missed.
		duration := int64(maxScrapeInterval)
		if previousTime := series.senders[index].lastTime; previousTime < sample.Timestamp {
			duration = min(duration, sample.Timestamp-previousTime)
		}
		sample.Delta = sample.Delta.WithDuration(duration)
	}
	series.observeValue(index, sample.Timestamp)
	records := t.Deltas.ListRecords(sample.Series, max(sample.Timestamp-max(sample.Delta.GetDuration()-1, 0), t.getOldestTime()))
	switch {
	case sample.Timestamp < t.getOldestTime() || sample.isRecordedIn(records):
	case sample.ReplicaDeltas == topology.UndeclaredDeltas && series.overlapsOtherSender(index, sample, records, hasValue):
		return Ambiguous
	default:
		series.recordSavedValue(index, sample.Timestamp)
	}
	return Saved
}

func (s *Sample) isRecordedIn(records []delta.Record) bool {
	return delta.Find(records, &delta.Record{Timestamp: s.Timestamp, Tag: s.Delta, Check: s.DeltaCheck}) != nil
}

// overlapsOtherSender reports whether a delta of the sender at index overlaps a saved one that may be another sender's.
func (e *election) overlapsOtherSender(index int, sample *Sample, records []delta.Record, hasValue valueLookup) bool {
	start, end := sample.Timestamp-sample.Delta.GetDuration(), sample.Timestamp
	if start >= e.newest || (index == 0 && start >= e.foreignNewest) {
		return false
	}
	// Restored and expired deltas have no records, so only their ends are known.
	unrecordedStart := start + delta.MaxShift + 1
	for _, record := range records {
		if record.Sender != sample.Sender && record.GetEnd() > start && record.GetEnd()-record.Tag.GetDuration() < end {
			return true
		}
		if record.Timestamp <= end+delta.MaxShift {
			unrecordedStart = max(unrecordedStart, record.Timestamp+1)
		}
	}
	// The store itself tells whether one at end is the same delta.
	return unrecordedStart <= end && hasValue(unrecordedStart, end+delta.MaxShift) && !hasValue(end, end)
}

// isEmptyDelta reports whether tag has no interval although others of its series have one.
func (e *deltaEvidence) isEmptyDelta(tag delta.Tag) bool {
	return tag != 0 && tag.GetDuration() < 0 && e.hasIntervals
}
