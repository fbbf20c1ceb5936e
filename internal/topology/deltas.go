package topology

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"
)

// OTLP deltas are stored as they are sent, and look like a counter. This label tells them from one.
const (
	TemporalityLabel = "otel_temporality"
	DeltaTemporality = "delta"
)

// DeltaNamesDocument is the key of the cluster's DeltaNames. Release 7a90b46 replicates and ignores it.
const DeltaNamesDocument = "delta-names"

// deltaNameBits gives 1.5% of false positives at 1,000 names.
const deltaNameBits = 1 << 16

// DeltaNames is a Bloom filter, with one hash, of the metric names that have had a series of deltas. It spares
// the queries of other names a search for deltas, and so decides no answer. It also has the results of GetSketchKey. The zero value is empty.
type DeltaNames []byte

func findDeltaNameBit(name string) (offset int, mask byte) {
	bit := xxh3.HashString(name) % deltaNameBits
	return int(bit / 8), 1 << (bit % 8)
}

// MayContain is true for every name that was added.
func (n DeltaNames) MayContain(name string) bool {
	offset, mask := findDeltaNameBit(name)
	return offset < len(n) && n[offset]&mask != 0
}

// WithNames returns a copy of n that also contains names.
func (n DeltaNames) WithNames(names ...string) DeltaNames {
	extended := make(DeltaNames, deltaNameBits/8)
	copy(extended, n)
	for _, name := range names {
		offset, mask := findDeltaNameBit(name)
		extended[offset] |= mask
	}
	return extended
}

// SelectDeltas restricts matchers to deltas. It returns nil if they can select none.
func (n DeltaNames) SelectDeltas(matchers []*labels.Matcher) []*labels.Matcher {
	excludesDeltas := func(matcher *labels.Matcher) bool {
		switch {
		case matcher.Name != model.MetricNameLabel:
			return matcher.Name == TemporalityLabel && !matcher.Matches(DeltaTemporality)
		case matcher.Type == labels.MatchRegexp:
			names := matcher.SetMatches()
			return len(names) > 0 && !slices.ContainsFunc(names, n.MayContain)
		}
		return matcher.Type == labels.MatchEqual && !n.MayContain(matcher.Value)
	}
	if len(n) == 0 || slices.ContainsFunc(matchers, excludesDeltas) {
		return nil
	}
	return append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, TemporalityLabel, DeltaTemporality))
}

// DeltaIndex tells a reader where a cluster may hold deltas.
type DeltaIndex struct {
	Names DeltaNames
	// HasMarkers is set if the cluster may hold series of DeltaMarkerMetric.
	HasMarkers bool
}

// DocumentReader returns the local copy of a replicated document, or nil.
type DocumentReader interface {
	GetDocument(key string) (value []byte, changed <-chan struct{})
}

// ReadDeltaIndex returns an index that aliases the documents.
func ReadDeltaIndex(documents DocumentReader) DeltaIndex {
	names, _ := documents.GetDocument(DeltaNamesDocument)
	markers, _ := documents.GetDocument(DeltaMarkersDocument)
	return DeltaIndex{Names: names, HasMarkers: markers != nil}
}

// IsEmpty is true for a cluster that has never had deltas.
func (i DeltaIndex) IsEmpty() bool { return len(i.Names) == 0 && !i.HasMarkers }

// IdentitySwitchDocument, from ClusterVersion6 on, holds the time from which the identities of the OTLP
// points of an upgraded cluster cover the labels that a write removes, in decimal Unix milliseconds.
const IdentitySwitchDocument = "otlp-identity-switch"

// MergeSwitchDocument, from ClusterVersion7 on, holds the time from which the partitions of an upgraded
// cluster add up the OTLP deltas of merged streams, each under its own identity, in decimal Unix milliseconds.
const MergeSwitchDocument = "otlp-merge-switch"

// PodSwitchDocument, from ClusterVersion8 on, holds the time from which a pod name that rules remove beside a
// replica label keeps the OTLP streams of an upgraded cluster apart, in decimal Unix milliseconds.
const PodSwitchDocument = "otlp-pod-switch"
