package otlp

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"panedb/internal/ingest/batch"
)

// Ownership requests a key, which identifies what the translation keeps, for an owner, which
// identifies what it drops. All three fields are hashes.
type Ownership struct{ Job, Key, Owner uint64 }

// Registry grants each key to the first owner in the cluster that requests it. So the labels and the
// timestamp of a data point are the same in every request, and on every node.
type Registry interface {
	RegisterSeries(ctx context.Context, requests []Ownership) (isGranted []bool, err error)
	// RegisterTimestamps has the timestamp that each key stands for.
	RegisterTimestamps(ctx context.Context, requests []Ownership, timestamps []int64) (isGranted []bool, err error)
}

// findDeniedOwners registers requests, which can repeat, as series.
func findDeniedOwners(ctx context.Context, registry Registry, requests []Ownership) (denied map[Ownership]bool, err error) {
	denied = map[Ownership]bool{}
	requests = slices.DeleteFunc(requests, func(request Ownership) bool {
		_, isRepeated := denied[request]
		denied[request] = false
		return isRepeated
	})
	isGranted, err := registry.RegisterSeries(ctx, requests)
	if err != nil {
		return nil, err
	}
	for index, request := range requests {
		denied[request] = !isGranted[index]
	}
	return denied, nil
}

func (p *point) getOwnership(nameKey uint64) Ownership {
	return Ownership{Job: p.ownership.Job, Key: p.ownership.Key + nameKey, Owner: p.ownership.Owner}
}

// registerStreams labels the points of each instrument that is not the first of its job with one of its
// translated names and its label names.
func (r *Request) registerStreams(ctx context.Context, registry Registry) error {
	requests := make([]Ownership, 0, len(r.points))
	for index := range r.points {
		for _, nameKey := range r.points[index].nameKeys {
			requests = append(requests, r.points[index].getOwnership(nameKey))
		}
	}
	denied, err := findDeniedOwners(ctx, registry, requests)
	for index := range r.points {
		p := &r.points[index]
		if slices.ContainsFunc(p.nameKeys, func(nameKey uint64) bool { return denied[p.getOwnership(nameKey)] }) {
			p.addStreamLabels(p.ownership.Owner)
		}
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
		requests, timestamps := make([]Ownership, len(pending)), make([]int64, len(pending))
		for index, p := range pending {
			timestamps[index] = p.getTimestamp()
			requests[index] = Ownership{
				Job:   p.ownership.Job,
				Key:   hashTexts(p.seriesHash, strconv.FormatInt(timestamps[index], 16)),
				Owner: hashTexts(uint64(p.end), strconv.FormatUint(uint64(p.data.StartTimestamp()), 16)),
			}
		}
		isGranted, err := registry.RegisterTimestamps(ctx, requests, timestamps)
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
