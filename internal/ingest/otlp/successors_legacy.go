package otlp

import (
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"panedb/internal/topology"
)

// A later owner of a key continues the series of the first, unless the two are concurrent: in one export,
// in one millisecond of a request, or alternately in the requests of one source.

const maxLoggedSuccessors = 1 << 14

// listSuccessors returns the registrations of laterOwners, with ConcurrentTimestamp for the concurrent ones.
func (r legacyRequest) listSuccessors(laterOwners map[Ownership]bool) registrationSet {
	type occurrence struct {
		key, source uint64
		export      *resource
		timestamp   int64
	}
	listOccurrences := func(s *legacyStream, key uint64) [2]occurrence {
		return [2]occurrence{{key: key, export: s.resource}, {key: key, source: s.sourceHash, timestamp: s.timestamp}}
	}
	owners, isShared := map[occurrence]uint64{}, map[occurrence]bool{}
	for s, ownership := range r.iterateOwnerships {
		if laterOwners[ownership] {
			for _, key := range listOccurrences(s, ownership.Key) {
				owners[key] = ownership.Owner
			}
		}
	}
	for s, ownership := range r.iterateOwnerships {
		for _, key := range listOccurrences(s, ownership.Key) {
			if owner, isKnown := owners[key]; isKnown && owner != ownership.Owner {
				isShared[key] = true
			}
		}
	}
	requests := registrationSet{}
	var previous Registration
	var previousExport *resource
	for s, ownership := range r.iterateOwnerships {
		stream := Registration{ownership, s.timestamp}
		if stream == previous && s.resource == previousExport {
			continue
		}
		previous, previousExport = stream, s.resource
		isInterleaved := r.registry.ObserveStream(s.sourceHash, stream, !laterOwners[ownership])
		if !laterOwners[ownership] {
			continue
		}
		if keys := listOccurrences(s, ownership.Key); isInterleaved || isShared[keys[0]] || isShared[keys[1]] {
			stream.Timestamp = ConcurrentTimestamp
		}
		requests.addRegistration(ownership, stream.Timestamp)
	}
	return requests
}

// SuccessorLog holds the last samples of the later owners that a node has received. It is safe for concurrent use.
type SuccessorLog struct {
	mutex   sync.Mutex
	entries *simplelru.LRU[uint64, *successorEntry] // by source and key
}

type successorEntry struct {
	owner uint64
	// timestamp is that of the newest sample of owner, and otherTimestamp that of the other owners.
	timestamp, otherTimestamp int64
}

// ObserveStream reports whether source has sent a sample of another owner between this one of stream
// and its last, and all three within the lookback.
func (l *SuccessorLog) ObserveStream(source uint64, stream Registration, isFirstOwner bool) (isInterleaved bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.entries == nil {
		l.entries, _ = simplelru.NewLRU[uint64, *successorEntry](maxLoggedSuccessors, nil) // The size is valid.
	}
	entry, isKnown := l.entries.Get(source + stream.Key)
	switch {
	case !isKnown || stream.Timestamp > entry.timestamp+topology.LookbackDelta:
		if !isFirstOwner {
			l.entries.Add(source+stream.Key, &successorEntry{owner: stream.Owner, timestamp: stream.Timestamp})
		}
	case stream.Owner != entry.owner:
		entry.otherTimestamp = max(entry.otherTimestamp, stream.Timestamp)
	default:
		isInterleaved = entry.timestamp <= entry.otherTimestamp && entry.otherTimestamp <= stream.Timestamp
		entry.timestamp = max(entry.timestamp, stream.Timestamp)
	}
	return isInterleaved
}
