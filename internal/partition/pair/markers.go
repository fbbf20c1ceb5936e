package pair

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/watermark"
	"panedb/internal/wire"
)

// A saved stale marker hides its series at once. So the marker of one sender is not saved while another, which has
// not reached its time, may still deliver values: until that one is silent at markerQueue.overdueTime.

const (
	// senderReturnTimeout is how long after a fault a silent sender may hold a backlog, in milliseconds.
	senderReturnTimeout = 100_000
	// Beyond maxDeferredMarkers of a partition, a marker is saved at once.
	maxDeferredMarkers = 1 << 14
	// maxSenderLag is the highest value of election.lags, in milliseconds.
	maxSenderLag = math.MaxUint8 * topology.PaneWidth
)

// deferredMarker is saved unless the series gets a value from timestamp to pauseEnd.
type deferredMarker struct {
	id                  store.SeriesID
	timestamp, pauseEnd int64
}

// markerQueue holds the stale markers that are saved after their commands.
type markerQueue struct {
	// overdueTime is the watermark, but stops after an outage, and is up to senderReturnTimeout behind after another fault.
	overdueTime int64
	// firstClock is that of the first barrier, or 0. An earlier fault has delayed no known sender.
	firstClock int64
	// deferred holds the markers that a value of their own sender already follows.
	deferred []deferredMarker
}

func (q *markerQueue) observeBarrier(request watermark.Request) {
	if q.firstClock == 0 {
		q.firstClock = request.Clock
	}
	q.overdueTime = AdvanceOverdueTime(q.overdueTime, request.Watermark, q.firstClock, request)
}

// AdvanceOverdueTime returns target, but previous after an outage, and up to senderReturnTimeout
// less than target after another fault. It ignores the faults that ended by firstClock.
func AdvanceOverdueTime(previous, target, firstClock int64, request watermark.Request) int64 {
	isRecent := func(faultEnd int64) bool {
		return faultEnd > firstClock && request.Clock < faultEnd+senderReturnTimeout
	}
	switch {
	case isRecent(request.Clock - request.ServingFor):
		return previous
	case isRecent(request.FaultEnd):
		return max(previous, target-senderReturnTimeout)
	}
	return target
}

func (t *Tracker) addDueMarker(id store.SeriesID, timestamp int64) {
	t.dueMarkers = append(t.dueMarkers, Sample{Series: id, Timestamp: timestamp, Value: math.Float64frombits(value.StaleNaN), IsMarker: true})
}

// deferMarker reports whether marker has to wait for a sender of series, and is now in the queue.
func (q *markerQueue) deferMarker(series *election, marker deferredMarker) (isDeferred bool) {
	if isDeferred = len(q.deferred) < maxDeferredMarkers && series.awaitsSender(marker.timestamp, q.overdueTime); isDeferred {
		q.deferred = append(q.deferred, marker)
	}
	return isDeferred
}

// observeLag precedes a value of the sender at index. A sender lags if another is more than a scrape ahead of it.
func (e *election) observeLag(index int, timestamp, watermark int64) {
	if timestamp <= e.senders[index].lastTime {
		return
	}
	e.lags[index] = 0
	if e.getNewestTime() > e.getPauseEnd(timestamp) && watermark > timestamp {
		e.lags[index] = uint8(min((watermark-timestamp)/topology.PaneWidth+1, math.MaxUint8))
	}
}

// isSilentAt reports whether the sender at index is overdue at the watermark now, even allowing for its lag.
func (e *election) isSilentAt(index int, now int64) bool {
	return e.isOverdueAt(&e.senders[index], now-int64(e.lags[index])*topology.PaneWidth)
}

// awaitsSender reports whether a sender that is not silent at now has not reached timestamp.
func (e *election) awaitsSender(timestamp, now int64) bool {
	for index, sender := range e.listSenders() {
		if !sender.hasEnded() && sender.lastTime < timestamp && !e.isSilentAt(index, now) {
			return true
		}
	}
	return false
}

// resolveDeferredMarkers decides the markers that await no sender, or that precede oldestTime.
func (t *Tracker) resolveDeferredMarkers(oldestTime int64) {
	queue := &t.markers
	queue.deferred = slices.DeleteFunc(queue.deferred, func(marker deferredMarker) bool {
		if series := t.findSeries(marker.id); series != nil && marker.timestamp >= oldestTime && series.awaitsSender(marker.timestamp, queue.overdueTime) {
			return false
		}
		if !t.Store.HasValue(marker.id, marker.timestamp, marker.pauseEnd) {
			t.addDueMarker(marker.id, marker.timestamp)
		}
		return true
	})
	if len(queue.deferred) == 0 {
		queue.deferred = nil
	}
}

// encode appends: overdueTime firstClock count (seriesID timestamp pauseEnd)*.
func (q *markerQueue) encode(encoder *wire.Encoder) {
	encoder.Varint(q.overdueTime)
	encoder.Varint(q.firstClock)
	encoder.Count(len(q.deferred))
	for _, marker := range q.deferred {
		store.EncodeID(encoder, marker.id)
		encoder.Varint(marker.timestamp)
		encoder.Varint(marker.pauseEnd)
	}
}

func (q *markerQueue) decode(decoder *wire.Decoder) {
	q.overdueTime, q.firstClock = decoder.Varint(), decoder.Varint()
	for range decoder.Count() {
		q.deferred = append(q.deferred, deferredMarker{store.DecodeID(decoder), decoder.Varint(), decoder.Varint()})
	}
}
