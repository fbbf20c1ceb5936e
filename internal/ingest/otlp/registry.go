package otlp

import (
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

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

// RegisterRestoredStreams precedes the saving of series from a backup, which lacks the registry. The owners that
// have stream labels there yield to the others of their first request. It changes no key that is decided.
func RegisterRestoredStreams(ctx context.Context, registry Registry, series iter.Seq[labels.Labels]) error {
	requests := registrationSet{}
	for set := range series {
		if text := set.Get(streamHashLabel); text != "" {
			owner, _ := strconv.ParseUint(text, 16, 64) // Another text gives a hash that no stream has.
			requests.addRegistration(Ownership{Job: hashTexts(0, set.Get(model.JobLabel)), Key: owner, Owner: owner}, 0)
		}
	}
	_, err := requests.findDenied(ctx, registry.RegisterSeries)
	return err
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

func (p *point) getOwnership(nameKey uint64) Ownership {
	return Ownership{Job: p.ownership.Job, Key: p.ownership.Key + nameKey, Owner: p.ownership.Owner}
}

// iterateOwnerships yields each point with the Ownership of each of its names.
func (r *Request) iterateOwnerships(yield func(*point, Ownership) bool) {
	for index := range r.points {
		for _, nameKey := range r.points[index].nameKeys {
			if !yield(&r.points[index], r.points[index].getOwnership(nameKey)) {
				return
			}
		}
	}
}

// registerStreams labels the points of each instrument that shares one of its translated names and its label
// names with an earlier one of its job, unless it has replaced that one, as after the renaming of a scope.
// A delta never replaces one: if its labels changed once it proved concurrent, a resend would count twice.
func (r *Request) registerStreams(ctx context.Context, registry Registry) error {
	requests := registrationSet{}
	for p, ownership := range r.iterateOwnerships {
		requests.addRegistration(ownership, p.getTimestamp())
	}
	laterOwners, err := requests.findDenied(ctx, registry.RegisterSeries)
	if err != nil {
		return err
	}
	denied, err := r.listSuccessors(registry, laterOwners).findDenied(ctx, registry.RegisterSuccessors)
	for index := range r.points {
		p := &r.points[index]
		isDenied := func(nameKey uint64) bool {
			ownership := p.getOwnership(nameKey)
			return denied[ownership] || (p.isDelta && laterOwners[ownership])
		}
		if slices.ContainsFunc(p.nameKeys, isDenied) {
			p.addStreamLabels(p.ownership.Owner)
		}
	}
	return err
}

// registerVersions sets isNewerVersion for the scopes whose export has a version that their job has sent earlier.
func (r *Request) registerVersions(ctx context.Context, registry Registry) error {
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
	for index := range r.points {
		p := &r.points[index]
		if _, isKnown := versionKeys[p.instrument]; isKnown {
			continue
		}
		key, list := hashTexts(p.scopeHash+p.resource.jobHash, p.scope.Version()), lists[exportedScope{p.resource, p.scopeHash}]
		if list == nil {
			list = &versionList{keys: map[uint64]bool{}, timestamp: p.getTimestamp()}
			lists[exportedScope{p.resource, p.scopeHash}] = list
		}
		if versionKeys[p.instrument] = key; !list.keys[key] {
			list.keys[key], list.keySum = true, list.keySum+key
		}
	}
	getOwnership := func(source *instrument) (Ownership, int64) {
		list := lists[exportedScope{source.resource, source.scopeHash}]
		return Ownership{Job: source.resource.jobHash, Key: versionKeys[source], Owner: list.keySum}, list.timestamp
	}
	requests := registrationSet{}
	for source := range versionKeys {
		requests.addRegistration(getOwnership(source))
	}
	denied, err := requests.findDenied(ctx, registry.RegisterVersions)
	for source := range versionKeys {
		ownership, _ := getOwnership(source)
		source.isNewerVersion = denied[ownership]
	}
	return err
}

// shortDeltaLimit is the duration, in milliseconds, below which a delta needs a registered timestamp.
const shortDeltaLimit = 10

// registerShortDeltas gives the deltas of one series distinct timestamps. Their intervals are disjoint, so
// if one ends in millisecond T, no delta of shortDeltaLimit or longer ends in T+1 to T+shortDeltaLimit-1,
// nor in T unless the first also starts in T. A short delta takes the first of those that no other short one has.
// One with an empty interval, or with no start, begins at T: its stream has only such deltas, which all register.
func (r *Request) registerShortDeltas(ctx context.Context, registry Registry) error {
	var pending []*point
	for index := range r.points {
		p := &r.points[index]
		if start := cmp.Or(p.data.StartTimestamp(), p.end); p.isDelta && start <= p.end && p.end-start < shortDeltaLimit*nanosecondsPerMillisecond {
			if start < p.end && start/nanosecondsPerMillisecond == p.end/nanosecondsPerMillisecond {
				p.shift = 1
			}
			pending = append(pending, p)
		}
	}
	for len(pending) > 0 {
		requests := make([]Registration, len(pending))
		for index, p := range pending {
			requests[index] = Registration{Timestamp: p.getTimestamp(), Ownership: Ownership{
				Job:   p.ownership.Job,
				Key:   hashTexts(p.seriesHash, strconv.FormatInt(p.getTimestamp(), 16)),
				Owner: hashTexts(uint64(p.end), strconv.FormatUint(uint64(p.data.StartTimestamp()), 16)),
			}}
		}
		isGranted, err := registry.RegisterTimestamps(ctx, requests)
		if err != nil {
			return err
		}
		var remaining []*point
		for index, p := range pending {
			if isGranted[index] {
				continue
			}
			if p.shift++; p.shift < shortDeltaLimit {
				remaining = append(remaining, p)
			} else {
				r.refusePoints(batch.Conflict, 1, "one series of metric %.128q has more deltas than milliseconds before %s", p.metric.Name(), batch.FormatTime(p.getTimestamp()))
			}
		}
		pending = remaining
	}
	r.points = slices.DeleteFunc(r.points, func(p point) bool { return p.shift == shortDeltaLimit })
	return nil
}
