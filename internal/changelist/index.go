package changelist

import (
	"cmp"
	"maps"
	"slices"

	"panedb/internal/wire"
)

// These bound an Index, and so a manifest.
const maxMetricChanges, maxRewrites = 16384, 1024

// Index holds the changes of one partition, by the hash of a tenant and a metric name. The zero
// value is empty. It is not safe for concurrent use, but the lists that it returns are.
type Index struct {
	byMetric map[uint32]List
	// changeCount is the total length of byMetric.
	changeCount int
	// common applies to every metric. all is the union of all changes, and rewrites that of the rewrites.
	common, all, rewrites List
}

// AddCommon records a change that may affect every metric.
func (x *Index) AddCommon(change Change) {
	x.common = x.common.Add(change)
	x.addToUnions(change)
}

// Add records changes by metric.
func (x *Index) Add(changes map[uint32]*Change) {
	if x.byMetric == nil {
		x.byMetric = map[uint32]List{}
	}
	added := make([]Change, 0, len(changes))
	for metric, change := range changes {
		previous := x.byMetric[metric]
		x.byMetric[metric], added = previous.Add(*change), append(added, *change)
		x.changeCount += len(x.byMetric[metric]) - len(previous)
	}
	x.addToUnions(added...)
	if x.changeCount > maxMetricChanges {
		x.widenOldestChanges()
	}
}

func (x *Index) addToUnions(changes ...Change) {
	x.all = x.all.Add(changes...)
	x.rewrites = x.rewrites.addWithin(maxRewrites, slices.DeleteFunc(changes, func(change Change) bool { return !change.IsRewrite }))
}

// widenOldestChanges makes the older half of the changes apply to every metric.
func (x *Index) widenOldestChanges() {
	changes := slices.Concat(slices.Collect(maps.Values(x.byMetric))...)
	slices.SortFunc(changes, func(a, b Change) int { return cmp.Compare(a.LastEpoch, b.LastEpoch) })
	medianEpoch := changes[len(changes)/2].LastEpoch
	x.changeCount = len(changes.SelectAfter(medianEpoch))
	x.common = x.common.Add(changes[:len(changes)-x.changeCount]...)
	for metric, list := range x.byMetric {
		if x.byMetric[metric] = list.SelectAfter(medianEpoch); len(x.byMetric[metric]) == 0 {
			delete(x.byMetric, metric)
		}
	}
}

// ListMetric returns the changes of one metric.
func (x *Index) ListMetric(metric uint32) List {
	if len(x.common) == 0 {
		return x.byMetric[metric]
	}
	return x.common.Add(x.byMetric[metric]...)
}

// ListAll returns the changes of all metrics.
func (x *Index) ListAll() List { return x.all }

// ListRewrites returns the rewrites of all metrics. The result may be longer than MaxLength.
func (x *Index) ListRewrites() List { return x.rewrites }

// Clone returns an independent copy.
func (x *Index) Clone() Index {
	clone := *x
	clone.byMetric = maps.Clone(x.byMetric)
	return clone
}

// Encode appends the index.
//
//	index = list(common) list(all) list(rewrites) uvarint(n) n*( uint32(metric) list )
func (x *Index) Encode(encoder *wire.Encoder) {
	for _, list := range []List{x.common, x.all, x.rewrites} {
		list.Encode(encoder)
	}
	wire.EncodeList(encoder, slices.Sorted(maps.Keys(x.byMetric)), func(encoder *wire.Encoder, metric uint32) {
		encoder.Uint32(metric)
		x.byMetric[metric].Encode(encoder)
	})
}

// DecodeIndex reads what Index.Encode wrote.
func DecodeIndex(decoder *wire.Decoder) Index {
	x := Index{common: DecodeList(decoder), all: DecodeList(decoder), rewrites: DecodeList(decoder), byMetric: map[uint32]List{}}
	for range decoder.Count() {
		metric, list := decoder.Uint32(), DecodeList(decoder)
		x.byMetric[metric], x.changeCount = list, x.changeCount+len(list)
	}
	return x
}
