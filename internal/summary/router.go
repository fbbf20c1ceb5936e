package summary

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

const (
	// maxRetirement bounds how long a summary outlives its removal from the plan.
	maxRetirement = 5 * time.Minute
	// needCacheBytes bounds the cache of needs.
	needCacheBytes = 32 << 20
)

// need holds what a node has worked out about a summary that its queries read.
type need struct {
	summary compiler.Summary
	// encoded is the wire form of summary.
	encoded string
	// partitions is nil unless the summary pins the partition label.
	partitions []topology.PartitionID
	// buckets are those that can hold a placement that serves the summary.
	buckets []bucketKey
	// panes is nil unless rebuilds should compute the summary from panes.
	panes       *paneForm
	ages        sampleAges
	rebuildCost rebuildCost

	mutex sync.Mutex
	// sources holds the entries, up to scannedSequence, that the summary derives from.
	sources         []source
	scannedSequence uint64
}

// source is a placement from which a need can be derived.
type source struct {
	entry      *routeEntry
	derivation compiler.Derivation
}

// bucketKey narrows the placements on which a need tries compiler.Derive. A
// placement that pins the partition label is under each of its values.
type bucketKey struct {
	family      compiler.Fingerprint
	pinnedValue string
}

// routeEntry is a placement of the current plan or of a recent one.
type routeEntry struct {
	placement Placement
	key       instanceKey
	family    compiler.Fingerprint
	// bucketValues outlives a plan, because finding them parses the summary while reads wait.
	bucketValues []string
	// sequence increases with each new entry.
	sequence uint64
	// retiredAt is zero while the placement is in the plan.
	retiredAt time.Time
	// formerOwners held the summary until it got new owners, at movedAt.
	formerOwners []topology.NodeID
	movedAt      time.Time
}

// setPlacement makes the entry a part of the current plan.
func (e *routeEntry) setPlacement(placement Placement, now time.Time) {
	if slices.ContainsFunc(placement.Owners, func(owner topology.NodeID) bool { return !e.placement.isOwnedBy(owner) }) {
		e.formerOwners, e.movedAt = slices.DeleteFunc(slices.Clone(e.placement.Owners), placement.isOwnedBy), now
	} else if now.Sub(e.movedAt) > maxRetirement {
		e.formerOwners = nil
	}
	e.placement, e.retiredAt = placement, time.Time{}
}

// route is one way to read a need from an owner.
type route struct {
	key       instanceKey
	owners    []topology.NodeID
	isRetired bool
	// cost orders routes by the work that the owner does.
	cost int
	// labelCount grows with the number of groups that a read merges.
	labelCount int
}

// router finds the placements that can serve a read.
type router struct {
	needs *compiler.Cache[string, *need]

	mutex    sync.RWMutex
	entries  map[instanceKey]*routeEntry
	sequence uint64
	// buckets is built on first use, because it needs the partition label.
	buckets     map[bucketKey][]*routeEntry
	bucketsOnce *sync.Once
}

func newRouter() *router {
	return &router{
		needs:   compiler.NewCache[string, *need](needCacheBytes),
		entries: map[instanceKey]*routeEntry{}, bucketsOnce: &sync.Once{},
	}
}

// setPlan replaces the plan. A removed placement stays as a retired entry if
// the plan has a possible replacement: a newer placement of the same
// family. It returns the keys of the summaries that former owners should keep.
func (r *router) setPlan(placements []Placement, now time.Time) map[instanceKey]bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.entries
	r.entries, r.bucketsOnce = make(map[instanceKey]*routeEntry, len(placements)), &sync.Once{}
	retired, newestSequences := map[instanceKey]bool{}, map[compiler.Fingerprint]uint64{}
	for _, placement := range placements {
		key := placement.getInstanceKey()
		entry := previous[key]
		if entry == nil {
			r.sequence++
			entry = &routeEntry{key: key, family: placement.Summary.Family(), sequence: r.sequence}
		}
		entry.setPlacement(placement, now)
		r.entries[key], retired[key] = entry, len(entry.formerOwners) > 0
		newestSequences[entry.family] = max(newestSequences[entry.family], entry.sequence)
	}
	for key, entry := range previous {
		if r.entries[key] != nil {
			continue
		}
		entry.retiredAt = cmp.Or(entry.retiredAt, now)
		if now.Sub(entry.retiredAt) < maxRetirement && newestSequences[entry.family] > entry.sequence {
			r.entries[key], retired[key] = entry, true
		}
	}
	return retired
}

// getBuckets requires a read lock.
func (r *router) getBuckets(partitionLabel string) map[bucketKey][]*routeEntry {
	r.bucketsOnce.Do(func() {
		r.buckets = map[bucketKey][]*routeEntry{}
		for _, entry := range r.entries {
			if entry.bucketValues == nil {
				values, isPinned := entry.placement.Summary.PinnedValues(partitionLabel)
				if entry.bucketValues = values; !isPinned {
					entry.bucketValues = []string{""}
				}
			}
			for _, value := range entry.bucketValues {
				key := bucketKey{entry.family, value}
				r.buckets[key] = append(r.buckets[key], entry)
			}
		}
	})
	return r.buckets
}

// getNeed returns the cached need of a summary.
func (r *router) getNeed(cluster *topology.Map, summary compiler.Summary) *need {
	var encoder wire.Encoder
	summary.Encode(&encoder)
	encoded := string(encoder.Bytes)
	if cached, found := r.needs.Get(encoded); found {
		return cached
	}
	family := summary.Family()
	created := &need{summary: summary, encoded: encoded, buckets: []bucketKey{{family: family}}, panes: findPaneForm(summary), ages: getSampleAges(summary)}
	if values, isPinned := summary.PinnedValues(cluster.PartitionLabel); isPinned && len(values) > 0 {
		created.partitions = listPartitions(cluster, values)
		created.buckets = append(created.buckets, bucketKey{family, values[0]})
	}
	const needOverheadBytes = 1024
	r.needs.Put(encoded, created, 2*len(encoded)+needOverheadBytes)
	return created
}

// findRoutes returns the routes whose panes include steps: those of the current
// plan first. In each part, those that retain all steps come first, because a read
// of one route can use cached steps, and then the cheapest.
func (r *router) findRoutes(cluster *topology.Map, needed *need, steps matrix.Steps) (routes []route) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	needed.mutex.Lock()
	defer needed.mutex.Unlock()
	if needed.scannedSequence < r.sequence {
		needed.scanEntries(r.getBuckets(cluster.PartitionLabel))
		needed.scannedSequence = r.sequence
	}
	needed.sources = slices.DeleteFunc(needed.sources, func(s source) bool { return r.entries[s.entry.key] != s.entry })
	for _, source := range needed.sources {
		entry := source.entry
		if !cell.IsAligned(steps, entry.key.PaneWidth) {
			continue
		}
		routes = append(routes, newRoute(source, steps, entry.placement.Owners, !entry.retiredAt.IsZero()))
		if len(entry.formerOwners) > 0 {
			routes = append(routes, newRoute(source, steps, entry.formerOwners, true))
		}
	}
	slices.SortFunc(routes, func(a, b route) int {
		return cmp.Or(a.cost-b.cost, a.labelCount-b.labelCount, cmp.Compare(b.key.PaneWidth, a.key.PaneWidth), b.key.retainedPanes-a.key.retainedPanes)
	})
	return routes
}

// scanEntries adds the sources among the entries that are new to n.
func (n *need) scanEntries(buckets map[bucketKey][]*routeEntry) {
	for _, key := range n.buckets {
		for _, entry := range buckets[key] {
			if entry.sequence <= n.scannedSequence {
				continue
			}
			if derivation, isDerivable := derive(n.summary, entry.placement); isDerivable {
				n.sources = append(n.sources, source{entry, derivation})
			}
		}
	}
}

// derive is compiler.Derive for a summary at a given pane width.
func derive(needed compiler.Summary, placement Placement) (compiler.Derivation, bool) {
	derivation, isDerivable := compiler.Derive(needed, placement.Summary)
	return derivation, isDerivable && (derivation.Panes <= 1 || derivation.PaneWidth == placement.PaneWidth)
}

func newRoute(from source, steps matrix.Steps, owners []topology.NodeID, isRetired bool) route {
	result, derivation := route{key: from.entry.key, owners: owners, isRetired: isRetired}, from.derivation
	maintained := from.entry.placement.Summary
	if result.labelCount = len(maintained.Grouping); maintained.Without {
		result.labelCount = math.MaxInt16 - result.labelCount
	}
	// This assumes that the steps end at the watermark, as those of a refreshed panel do.
	isPartial := int64(result.key.retainedPanes-max(derivation.Panes, 1))*result.key.PaneWidth < steps.End()-steps.Start
	// Each condition outweighs all that follow it.
	for _, isCostly := range []bool{isRetired, isPartial, derivation.Regroup, derivation.Threshold != nil, derivation.Panes > 1, len(derivation.Filter) > 0} {
		if result.cost *= 2; isCostly {
			result.cost++
		}
	}
	return result
}
