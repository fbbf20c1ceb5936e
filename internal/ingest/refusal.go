package ingest

import (
	"net"
	"net/http"

	"panedb/internal/watermark"
)

// minClientTimeout is how long, in milliseconds, a client must wait for its timeout to be a fault of the node.
const minClientTimeout = 1_000

// reportOutcome tells the watermark about a write that got 503 or was slow, so that its samples do
// not become too late meanwhile. startedAt is monotonic time.
func (r *request) reportOutcome(httpRequest *http.Request, startedAt int64, err error) {
	log, now, receivedAt := r.service.config.Partitions.GetRefusalLog(), watermark.MonotonicNow(), max(r.receivedAt, startedAt)
	isClientFailure := r.hasIncompleteBody || (now-receivedAt < minClientTimeout && httpRequest.Context().Err() != nil)
	if isClientFailure && !r.reservation.isUploadAborted() {
		return
	}
	host, _, _ := net.SplitHostPort(httpRequest.RemoteAddr) // An address with no port gives the empty host.
	key := watermark.RequestKey{ClientHost: host, ContentLength: httpRequest.ContentLength}
	if err == nil || getErrorStatus(err) != http.StatusServiceUnavailable {
		log.RecordCompletion(key, receivedAt, now)
		return
	}
	oldest, minTimestamp := int64(0), max(log.GetMinTimestamp(), 1)
	for index := range r.batch.Rows {
		if timestamp := r.batch.Rows[index].Timestamp; timestamp >= minTimestamp && (oldest == 0 || timestamp < oldest) {
			oldest = timestamp
		}
	}
	log.RecordRefusal(key, oldest, startedAt, now)
}
