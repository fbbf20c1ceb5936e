package ingest

import (
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/budget"
	"panedb/internal/partition"
	"panedb/internal/replica"
	"panedb/internal/watermark"
)

const (
	// minClientTimeout is how long, in milliseconds, a client must wait for one step of its request for a timeout to be a fault of the node.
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

// deliveryRecord sums up the calls of deliverShares for one request.
type deliveryRecord struct {
	totalTime time.Duration
	// isImpaired is set if a leader has failed an attempt for a reason of its own, or has been slow to answer one.
	isImpaired bool
	// hasOverloadedLeader is set if a leader has had no room for an attempt.
	hasOverloadedLeader bool
	// unconfirmed has the shares that a failed call has left.
	unconfirmed []*share
}

// isClusterFailure takes the error of a replyFailed. A series limit and the size of a command depend on the request.
func isClusterFailure(err error) bool {
	return !errors.Is(err, errSeriesInFlight) && !errors.Is(err, replica.ErrCommandTooLarge) && !errors.Is(err, partition.ErrMetadataFull)
}

// isOverload reports whether a node has refused a write because it has no room for it now.
func isOverload(err error) bool {
	return errors.Is(err, ErrOverloaded) || errors.Is(err, budget.ErrExhausted) || errors.Is(err, replica.ErrOverloaded)
}

// hasOwnFailure reports whether a request that has failed after elapsed milliseconds would also fail on an idle and healthy
// cluster. Its retries may go on for good, so the watermark must not wait for them.
func (r *request) hasOwnFailure(elapsed int64) bool {
	isDisconnected := r.reservation.attempt.httpRequest.Context().Err() != nil
	switch {
	case r.reservation.isUploadAborted():
		return false
	case r.hasIncompleteBody || r.reservation.isOversized || isDisconnected && elapsed < minClientTimeout:
		return true
	case r.batch.Err() != nil || !isDisconnected && len(r.deliveries.unconfirmed) == 0:
		return false
	}
	// It has timed out. If every step took a normal time, it has too many for the timeout.
	decodingTime := elapsed - r.deliveries.totalTime.Milliseconds()
	return !r.deliveries.isImpaired && decodingTime < minClientTimeout*(1+r.reservation.sizeBytes/maxSegmentBytes)
}

// reportOutcome tells the watermark about a write that got 503 or was slow, so that its samples do
// not become too late meanwhile.
func (r *request) reportOutcome(err error) {
	current := r.reservation.attempt
	log, now, receivedAt := current.log, watermark.MonotonicNow(), max(r.receivedAt, current.startedAt)
	oldest, minTimestamp := int64(0), max(log.GetMinTimestamp(), 1)
	includeTimestamp := func(timestamp int64) {
		if timestamp >= minTimestamp && (oldest == 0 || timestamp < oldest) {
			oldest = timestamp
		}
	}
	switch {
	case err == nil || errors.Is(err, ErrRateLimited) || getErrorStatus(err) != http.StatusServiceUnavailable:
		log.RecordCompletion(current.getKey(), receivedAt, now)
	case errors.Is(err, partition.ErrWindowFull):
		// A hold for its saved samples could keep the watermark from the advance that the others wait for.
		for _, share := range r.deliveries.unconfirmed {
			for _, timestamp := range share.samples.Timestamps {
				includeTimestamp(timestamp)
			}
		}
		log.RecordPostponement(current.getKey(), oldest, current.startedAt, now)
	case r.hasOwnFailure(now - receivedAt):
		log.RemoveRequest(current.getKey())
	default:
		for index := range r.batch.Rows {
			includeTimestamp(r.batch.Rows[index].Timestamp)
		}
		if isOverload(err) || r.reservation.isUploadAborted() || r.deliveries.hasOverloadedLeader {
			log.RecordOverload(current.getKey(), oldest, current.startedAt, now)
		} else {
			log.RecordRefusal(current.getKey(), oldest, current.startedAt, now)
		}
	}
}
