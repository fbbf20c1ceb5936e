package pair

import (
	"maps"
	"slices"

	"panedb/internal/store/runs"
)

// A sender that stalls looks dead, so the stale marker of another is saved. If its values then
// show that the series went on, the marker is retracted: the history is as if they had been on time.

// maxRetractionsPerBarrier bounds the tombstones that a barrier adds to the store, one for each timestamp.
const maxRetractionsPerBarrier = 16

// refuteMarkers finds the saved markers that a value cancels. own is the state of its sender before its election.
func (t *Tracker) refuteMarkers(series *election, own *senderState, sample *Sample, verdict Verdict, flush func()) {
	id, minTime := sample.Series, sample.Timestamp-series.getInterval()-takeoverDelay
	// takeDueMarker saves a marker up to an interval after the one that was sent.
	minSentTime := minTime - series.getInterval()
	var markerSender SenderID
	for index := range series.senders {
		if other := &series.senders[index]; other.markerTime >= minSentTime && other.id != own.id {
			markerSender = max(markerSender, other.id)
		}
	}
	if markerSender == 0 {
		return
	}
	if own.lastTime < sample.Timestamp { // Its previous value has refuted the earlier ones.
		minTime, minSentTime = max(minTime, own.lastTime), max(minSentTime, own.lastTime)
	}
	if own.markerTime >= minSentTime && own.markerTime < sample.Timestamp {
		return // It has seen the pause too.
	}
	flush()
	// A later marker, or an eviction, hides whether it has. A resend must retract nothing, so only a new value then counts.
	isUncertain := own.markerTime >= sample.Timestamp || markerSender == SeveralSenders
	if isUncertain && (verdict != Saved || t.Store.HasValue(id, sample.Timestamp, sample.Timestamp)) {
		return
	}
	for _, timestamp := range t.Store.ListTimestamps(id, minTime, sample.Timestamp-1) {
		if !t.Store.HasValue(id, timestamp, timestamp) {
			if t.refutedMarkers == nil {
				t.refutedMarkers = map[int64][]runs.Run{}
			}
			t.refutedMarkers[timestamp] = append(t.refutedMarkers[timestamp], runs.Run{Start: id, End: id + 1})
			series.isEnded = series.isEnded && timestamp < series.newest
		}
	}
}

// retractMarkers removes the oldest refuted markers from the store, as far as they are within the lateness window.
func (t *Tracker) retractMarkers() {
	if len(t.refutedMarkers) == 0 {
		return
	}
	maps.DeleteFunc(t.refutedMarkers, func(timestamp int64, _ []runs.Run) bool { return timestamp < t.getOldestTime() })
	timestamps := slices.Sorted(maps.Keys(t.refutedMarkers))
	for _, timestamp := range timestamps[:min(len(timestamps), maxRetractionsPerBarrier)] {
		var ids runs.List
		for id := range runs.Normalize(t.refutedMarkers[timestamp]).All {
			if !t.Store.HasValue(id, timestamp, timestamp) { // A deletion and a write may have replaced the marker.
				ids = ids.AppendID(id)
			}
		}
		t.Store.RetractSamples(ids, timestamp)
		delete(t.refutedMarkers, timestamp)
	}
}
