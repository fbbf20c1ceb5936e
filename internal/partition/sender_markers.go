package partition

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/store"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// A saved stale marker is final. So the marker of one sender is not saved while another, which has
// not reached its time, may still deliver values: until that one is overdue at markerQueue.overdueTime.

const (
	// senderReturnTimeout is how long after a fault a silent sender may hold a backlog, in milliseconds.
	senderReturnTimeout = 100_000
	// Beyond maxDeferredMarkers of a partition, a marker is saved at once.
	maxDeferredMarkers = 1 << 14
)

// deferredMarker is saved unless the series gets a value from timestamp to pauseEnd.
type deferredMarker struct {
	id                  store.SeriesID
	timestamp, pauseEnd int64
}

// markerQueue holds the stale markers that are saved after their commands.
type markerQueue struct {
	// overdueTime is the last watermark outside the senderReturnTimeout of a fault.
	overdueTime int64
	// firstClock is that of the first barrier, or 0. An earlier fault has delayed no known sender.
	firstClock int64
	// deferred holds the markers that a value of their own sender already follows.
	deferred []deferredMarker
	// due is empty between commands.
	due writeCommand
}

func (q *markerQueue) observeBarrier(request watermark.Request) {
	if q.firstClock == 0 {
		q.firstClock = request.Clock
	}
	if faultEnd := max(request.FaultEnd, request.Clock-request.ServingFor); faultEnd <= q.firstClock || request.Clock >= faultEnd+senderReturnTimeout {
		q.overdueTime = request.Watermark
	}
}

func (q *markerQueue) addDueMarker(id store.SeriesID, timestamp int64) {
	due := &q.due
	due.references, due.timestamps, due.values = append(due.references, id), append(due.timestamps, timestamp), append(due.values, math.Float64frombits(value.StaleNaN))
}

// deferMarker reports whether marker has to wait for a sender of series, and is now in the queue.
func (q *markerQueue) deferMarker(series *seriesSenders, marker deferredMarker) (isDeferred bool) {
	if isDeferred = len(q.deferred) < maxDeferredMarkers && series.awaitsSender(marker.timestamp, q.overdueTime); isDeferred {
		q.deferred = append(q.deferred, marker)
	}
	return isDeferred
}

// awaitsSender reports whether a sender that is not overdue at now has not reached timestamp.
func (e *seriesSenders) awaitsSender(timestamp, now int64) bool {
	return slices.ContainsFunc(e.listSenders(), func(sender senderState) bool {
		return !sender.hasEnded() && sender.lastTime < timestamp && !e.isOverdueAt(&sender, now)
	})
}

// resolveDeferredMarkers decides the markers that await no sender, or that precede oldestTime.
func (r *Replica) resolveDeferredMarkers(oldestTime int64) {
	queue := &r.senders.markers
	queue.deferred = slices.DeleteFunc(queue.deferred, func(marker deferredMarker) bool {
		if series := r.senders.findSeries(marker.id); series != nil && marker.timestamp >= oldestTime && series.awaitsSender(marker.timestamp, queue.overdueTime) {
			return false
		}
		if !r.store.HasValue(marker.id, marker.timestamp, marker.pauseEnd) {
			queue.addDueMarker(marker.id, marker.timestamp)
		}
		return true
	})
	if len(queue.deferred) == 0 {
		queue.deferred = nil
	}
}

// saveDueMarkers applies markerQueue.due as a write without senders.
func (r *Replica) saveDueMarkers() {
	if queue := &r.senders.markers; len(queue.due.values) > 0 {
		scratch := &applyScratch{command: queue.due}
		queue.due = writeCommand{}
		r.saveSamples(scratch)
	}
}

// encode appends: overdueTime firstClock count (id:4 timestamp pauseEnd)*.
func (q *markerQueue) encode(encoder *wire.Encoder) {
	encoder.Varint(q.overdueTime)
	encoder.Varint(q.firstClock)
	encoder.Count(len(q.deferred))
	for _, marker := range q.deferred {
		encoder.Uint32(marker.id)
		encoder.Varint(marker.timestamp)
		encoder.Varint(marker.pauseEnd)
	}
}

func (q *markerQueue) decode(decoder *wire.Decoder) {
	q.overdueTime, q.firstClock = decoder.Varint(), decoder.Varint()
	for range decoder.Count() {
		q.deferred = append(q.deferred, deferredMarker{decoder.Uint32(), decoder.Varint(), decoder.Varint()})
	}
}
