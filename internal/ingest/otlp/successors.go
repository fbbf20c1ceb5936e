package otlp

import (
	"context"
	"maps"
	"strconv"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"panedb/internal/topology"
)

// A later owner of a key continues the series of the first, unless the two are concurrent: in one export,
// in one millisecond of a request, or alternately in the requests of one source. That decides for its whole
// job, with one exception: if it has continued the series, a shared export or millisecond affects only that
// resource, because the job's other resources have saved their samples without stream labels.

const maxLoggedSuccessors = 1 << 14

// successor is a later owner in one export.
type successor struct {
	Registration
	resource *resource
	// isShared is set if another owner is in its export or millisecond.
	isShared, isInterleaved bool
}

// getTimestamp returns the Timestamp for Registry.RegisterSuccessors.
func (s successor) getTimestamp(isConcurrent bool) int64 {
	if isConcurrent {
		return ConcurrentTimestamp
	}
	return s.Timestamp
}

// getFirstExportOwnership has a key of its own, whose first owner records isShared of the job's first request with s.
func (s successor) getFirstExportOwnership() Ownership {
	return Ownership{Job: s.Job, Key: hashTexts(s.Key+s.Owner, "first export"), Owner: hashTexts(0, strconv.FormatBool(s.isShared))}
}

// getAnyResourceOwnership is denied once any restrictToResource of o is, and spares their registration until then.
func (o Ownership) getAnyResourceOwnership() Ownership {
	return Ownership{Job: o.Job, Key: o.Key, Owner: hashTexts(o.Owner, "any resource")}
}

func (o Ownership) restrictToResource(registry Registry, source *resource) Ownership {
	return Ownership{Job: o.Job, Key: o.Key, Owner: hashTexts(o.Owner+source.hash+registry.GetExtraLabelHash(), "resource")}
}

// findConcurrentOwners returns the ownerships of successors that are denied, in their job or by restrictToResource.
func findConcurrentOwners(ctx context.Context, registry Registry, successors []successor) (denied map[Ownership]bool, err error) {
	requests := registrationSet{}
	for _, s := range successors {
		requests.addRegistration(s.getFirstExportOwnership(), s.Timestamp)
	}
	differsFromFirstExport, err := requests.findDenied(ctx, registry.RegisterSeries)
	if err != nil {
		return nil, err
	}
	denied = map[Ownership]bool{}
	// Each step needs the results of the previous ones.
	for _, addRequests := range []func(successor){
		func(s successor) {
			hasContinuedSeries := differsFromFirstExport[s.getFirstExportOwnership()] == s.isShared
			requests.addRegistration(s.Ownership, s.getTimestamp(s.isShared && !hasContinuedSeries))
			requests.addRegistration(s.getAnyResourceOwnership(), s.getTimestamp(s.isShared))
		},
		func(s successor) {
			if denied[s.getAnyResourceOwnership()] {
				requests.addRegistration(s.restrictToResource(registry, s.resource), s.getTimestamp(s.isShared))
			}
		},
		func(s successor) {
			if s.isInterleaved && !denied[s.restrictToResource(registry, s.resource)] {
				requests.addRegistration(s.Ownership, ConcurrentTimestamp)
			}
		},
	} {
		clear(requests)
		for _, s := range successors {
			if !denied[s.Ownership] {
				addRequests(s)
			}
		}
		results, err := requests.findDenied(ctx, registry.RegisterSuccessors)
		if err != nil {
			return nil, err
		}
		maps.Copy(denied, results)
	}
	return denied, nil
}

func (r *Request) listSuccessors(registry Registry, laterOwners map[Ownership]bool) (successors []successor) {
	type occurrence struct {
		key, source uint64
		export      *resource
		timestamp   int64
	}
	listOccurrences := func(p *point, key uint64) [2]occurrence {
		return [2]occurrence{{key: key, export: p.resource}, {key: key, source: p.resource.sourceHash, timestamp: p.getTimestamp()}}
	}
	owners, isShared := map[occurrence]uint64{}, map[occurrence]bool{}
	for p, ownership := range r.iterateOwnerships {
		if laterOwners[ownership] {
			for _, key := range listOccurrences(p, ownership.Key) {
				owners[key] = ownership.Owner
			}
		}
	}
	for p, ownership := range r.iterateOwnerships {
		for _, key := range listOccurrences(p, ownership.Key) {
			if owner, isKnown := owners[key]; isKnown && owner != ownership.Owner {
				isShared[key] = true
			}
		}
	}
	var previous Registration
	var previousExport *resource
	for p, ownership := range r.iterateOwnerships {
		stream := Registration{ownership, p.getTimestamp()}
		if stream == previous && p.resource == previousExport {
			continue
		}
		previous, previousExport = stream, p.resource
		isInterleaved := registry.ObserveStream(p.resource.sourceHash, stream, !laterOwners[ownership])
		if laterOwners[ownership] {
			keys := listOccurrences(p, ownership.Key)
			successors = append(successors, successor{stream, p.resource, isShared[keys[0]] || isShared[keys[1]], isInterleaved})
		}
	}
	return successors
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
