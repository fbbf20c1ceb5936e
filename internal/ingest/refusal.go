package ingest

import (
	"errors"
	"net"
	"net/http"

	"github.com/zeebo/xxh3"

	"panedb/internal/partition"
	"panedb/internal/watermark"
)

const (
	// minClientTimeout is how long, in milliseconds, a client must wait for its timeout to be a fault of the node.
	minClientTimeout = 1_000
	// keyPrefixBytes is the part of a chunked body that tells it from others of its host.
	keyPrefixBytes = 512
)

// attempt is one HTTP request, which may be the retry of a refused one.
type attempt struct {
	log         *watermark.RefusalLog
	httpRequest *http.Request
	startedAt   int64  // monotonic time
	prefix      []byte // of the body, if its length is unknown
}

func (s *Service) startAttempt(httpRequest *http.Request) *attempt {
	return &attempt{log: s.config.Partitions.GetRefusalLog(), httpRequest: httpRequest, startedAt: watermark.MonotonicNow()}
}

// Read reads the body.
func (a *attempt) Read(buffer []byte) (int, error) {
	size, err := a.httpRequest.Body.Read(buffer)
	if a.httpRequest.ContentLength < 0 {
		a.prefix = append(a.prefix, buffer[:min(size, keyPrefixBytes-len(a.prefix))]...)
	}
	return size, err
}

func (a *attempt) getKey() watermark.RequestKey {
	host, _, _ := net.SplitHostPort(a.httpRequest.RemoteAddr) // An address with no port gives the empty host.
	key := watermark.RequestKey{ClientHost: host, ContentLength: a.httpRequest.ContentLength}
	if len(a.prefix) > 0 {
		key.PrefixHash = xxh3.Hash(a.prefix)
	}
	return key
}

func (a *attempt) getRefusalDuration() int64 {
	return a.log.GetRefusalDuration(a.getKey(), watermark.MonotonicNow())
}

// ReportRefusal tells the watermark about a write that got 503 before it reached the Service.
func (s *Service) ReportRefusal(httpRequest *http.Request) {
	refused := s.startAttempt(httpRequest)
	refused.log.RecordRefusal(refused.getKey(), 0, refused.startedAt, refused.startedAt)
}

// reportOutcome tells the watermark about a write that got 503 or was slow, so that its samples do
// not become too late meanwhile.
func (r *request) reportOutcome(err error) {
	current := r.reservation.attempt
	log, now, receivedAt := current.log, watermark.MonotonicNow(), max(r.receivedAt, current.startedAt)
	isClientFailure := r.hasIncompleteBody || (now-receivedAt < minClientTimeout && current.httpRequest.Context().Err() != nil)
	if isClientFailure && !r.reservation.isUploadAborted() {
		return
	}
	if err == nil || errors.Is(err, ErrRateLimited) || getErrorStatus(err) != http.StatusServiceUnavailable {
		log.RecordCompletion(current.getKey(), receivedAt, now)
		return
	}
	oldest, minTimestamp := int64(0), max(log.GetMinTimestamp(), 1)
	for index := range r.batch.Rows {
		if timestamp := r.batch.Rows[index].Timestamp; timestamp >= minTimestamp && (oldest == 0 || timestamp < oldest) {
			oldest = timestamp
		}
	}
	if errors.Is(err, partition.ErrWindowFull) {
		log.RecordPostponement(current.getKey(), oldest, current.startedAt, now)
	} else {
		log.RecordRefusal(current.getKey(), oldest, current.startedAt, now)
	}
}
