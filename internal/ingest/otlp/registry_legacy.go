package otlp

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"

	"panedb/internal/ingest/batch"
)

// Ownership requests a key, which identifies what the translation keeps, for an owner, which
// identifies what it drops. All three fields are hashes.
type Ownership struct{ Job, Key, Owner uint64 }

// Registration is an Ownership that a sample at Timestamp needs.
type Registration struct {
	Ownership
	Timestamp int64
}

// ConcurrentTimestamp is the Timestamp of an owner that has been seen beside another.
const ConcurrentTimestamp = math.MinInt64

// Registry decides for the whole cluster which stream has a series or a timestamp. So the labels and the
// timestamp of a data point are the same in every request, and on every node.
type Registry interface {
	// RegisterSeries grants each key to its first owner.
	RegisterSeries(ctx context.Context, requests []Registration) (isGranted []bool, err error)
	// RegisterSuccessors grants a key to each further owner that has never been concurrent with another.
	RegisterSuccessors(ctx context.Context, requests []Registration) (isGranted []bool, err error)
	// RegisterVersions grants, of the keys with one Owner, the one that was registered first.
	RegisterVersions(ctx context.Context, requests []Registration) (isGranted []bool, err error)
	// RegisterTimestamps is RegisterSeries for keys that stand for their Timestamp.
	RegisterTimestamps(ctx context.Context, requests []Registration) (isGranted []bool, err error)
	// ObserveStream is SuccessorLog.ObserveStream.
	ObserveStream(source uint64, stream Registration, isFirstOwner bool) (isInterleaved bool)
}

// registrationSet holds the lowest Timestamp of each Ownership.
type registrationSet map[Ownership]int64

func (s registrationSet) addRegistration(ownership Ownership, timestamp int64) {
	if previous, isKnown := s[ownership]; !isKnown || timestamp < previous {
		s[ownership] = timestamp
	}
}

// findDenied registers the set in the order of its owners. So the order of a request does not decide
// between two new ones, and a cluster that is restored from a backup decides as its source did.
func (s registrationSet) findDenied(ctx context.Context, register func(context.Context, []Registration) ([]bool, error)) (denied map[Ownership]bool, err error) {
	requests := make([]Registration, 0, len(s))
	for ownership, timestamp := range s {
		requests = append(requests, Registration{ownership, timestamp})
	}
	slices.SortFunc(requests, func(left, right Registration) int { return cmp.Compare(left.Owner, right.Owner) })
	isGranted, err := register(ctx, requests)
	if err != nil {
		return nil, err
	}
	denied = map[Ownership]bool{}
	for index, request := range requests {
		if !isGranted[index] {
			denied[request.Ownership] = true
		}
	}
	return denied, nil
}

// registerJobs sets the resource of each legacyPoint. A job that several services can have belongs to
// the first, and the resource hash of the others covers their service.
func (r legacyRequest) registerJobs(ctx context.Context, points []*point) error {
	requests, ownerships := registrationSet{}, map[*resource]Ownership{}
	for _, p := range points {
		if job := p.resource.job; ownerships[p.resource] == (Ownership{}) && (job == "" || strings.Contains(job, "/")) {
			ownerships[p.resource] = Ownership{Job: hashTexts(0, job), Key: hashTexts(0, job), Owner: hashService(p.resource.attributes)}
			requests.addRegistration(ownerships[p.resource], 0)
		}
	}
	denied, err := requests.findDenied(ctx, r.registry.RegisterSeries)
	var owner *resource
	for index, p := range points {
		if index == 0 || p.resource != points[index-1].resource {
			owner = r.newResource(p.resource.attributes, denied[ownerships[p.resource]])
		}
		p.legacy.resource = owner
	}
	return err
}

func (s *legacyStream) getOwnership(nameKey uint64) Ownership {
	return Ownership{Job: s.ownership.Job, Key: s.ownership.Key + nameKey, Owner: s.ownership.Owner}
}

// iterateOwnerships yields each point with the Ownership of each of its names.
func (r legacyRequest) iterateOwnerships(yield func(*legacyStream, Ownership) bool) {
	for index := range r.streams {
		for _, nameKey := range r.streams[index].nameKeys {
			if !yield(&r.streams[index], r.streams[index].getOwnership(nameKey)) {
				return
			}
		}
	}
}

// registerStreams labels the points of each instrument that shares one of its translated names and its label
// names with an earlier one of its job, unless it has replaced that one, as after the renaming of a scope.
// A delta never replaces one: if its labels changed once it proved concurrent, a resend would count twice.
func (r legacyRequest) registerStreams(ctx context.Context) error {
	requests := registrationSet{}
	for s, ownership := range r.iterateOwnerships {
		requests.addRegistration(ownership, s.timestamp)
	}
	laterOwners, err := requests.findDenied(ctx, r.registry.RegisterSeries)
	if err != nil {
		return err
	}
	denied, err := r.listSuccessors(laterOwners).findDenied(ctx, r.registry.RegisterSuccessors)
	for index := range r.streams {
		s := &r.streams[index]
		isDenied := func(nameKey uint64) bool {
			ownership := s.getOwnership(nameKey)
			return denied[ownership] || (s.isDelta && laterOwners[ownership])
		}
		if slices.ContainsFunc(s.nameKeys, isDenied) {
			s.addStreamLabels(s.ownership.Owner)
		}
	}
	return err
}

// registerVersions sets isNewerVersion for the scopes whose export has a version that their job has sent earlier.
func (r legacyRequest) registerVersions(ctx context.Context) error {
	type exportedScope struct {
		export    *resource
		scopeHash uint64
	}
	type versionList struct {
		keys      map[uint64]bool
		keySum    uint64
		timestamp int64
	}
	lists := map[exportedScope]*versionList{}
	versionKeys := map[*instrument]uint64{}
	for index := range r.streams {
		s := &r.streams[index]
		if _, isKnown := versionKeys[s.instrument]; isKnown {
			continue
		}
		key, list := hashTexts(s.scope.hash+s.jobHash, s.scope.Version()), lists[exportedScope{s.resource, s.scope.hash}]
		if list == nil {
			list = &versionList{keys: map[uint64]bool{}, timestamp: s.timestamp}
			lists[exportedScope{s.resource, s.scope.hash}] = list
		}
		if versionKeys[s.instrument] = key; !list.keys[key] {
			list.keys[key], list.keySum = true, list.keySum+key
		}
	}
	getOwnership := func(source *instrument) (Ownership, int64) {
		list := lists[exportedScope{source.resource, source.scope.hash}]
		return Ownership{Job: hashTexts(0, source.resource.job), Key: versionKeys[source], Owner: list.keySum}, list.timestamp
	}
	requests := registrationSet{}
	for source := range versionKeys {
		requests.addRegistration(getOwnership(source))
	}
	denied, err := requests.findDenied(ctx, r.registry.RegisterVersions)
	for index := 0; index < len(r.streams) && len(denied) > 0; index++ {
		ownership, _ := getOwnership(r.streams[index].instrument)
		r.streams[index].isNewerVersion = denied[ownership]
	}
	return err
}

// shortDeltaLimit is the duration, in milliseconds, below which a delta needs a registered timestamp.
const shortDeltaLimit = 10

// registerShortDeltas gives r.streams, which are deltas, distinct timestamps. The intervals of a series are disjoint, so
// if one ends in millisecond T, no delta of shortDeltaLimit or longer ends in T+1 to T+shortDeltaLimit-1,
// nor in T unless the first also starts in T. A short delta takes the first of those that no other short one has.
// One with an empty interval, or with no start, begins at T: its stream has only such deltas, which all register.
func (r legacyRequest) registerShortDeltas(ctx context.Context) error {
	var pending []*legacyStream
	for index := range r.streams {
		s := &r.streams[index]
		if start := cmp.Or(s.data.StartTimestamp(), s.end); start <= s.end && s.end-start < shortDeltaLimit*nanosecondsPerMillisecond {
			if start < s.end && start/nanosecondsPerMillisecond == s.end/nanosecondsPerMillisecond {
				s.timestamp++
			}
			pending = append(pending, s)
		}
	}
	for len(pending) > 0 {
		requests := make([]Registration, len(pending))
		for index, s := range pending {
			requests[index] = Registration{Timestamp: s.timestamp, Ownership: Ownership{
				Job:   s.ownership.Job,
				Key:   hashTexts(s.seriesHash, strconv.FormatInt(s.timestamp, 16)),
				Owner: hashTexts(uint64(s.end), strconv.FormatUint(uint64(s.data.StartTimestamp()), 16)),
			}}
		}
		isGranted, err := r.registry.RegisterTimestamps(ctx, requests)
		if err != nil {
			return err
		}
		var remaining []*legacyStream
		for index, s := range pending {
			if isGranted[index] {
				continue
			}
			if s.timestamp++; s.timestamp < int64(s.end)/nanosecondsPerMillisecond+shortDeltaLimit {
				remaining = append(remaining, s)
			} else {
				s.legacy.isRefused = true
				r.refusePoints(batch.Conflict, 1, "one series of metric %.128q has more deltas than milliseconds before %s", s.metric.Name(), batch.FormatTime(s.timestamp))
			}
		}
		pending = remaining
	}
	return nil
}
