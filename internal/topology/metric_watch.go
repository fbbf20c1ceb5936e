package topology

// WatchList is an immutable set of metrics, by index.HashMetricName, whose newest samples partitions report with their barriers.
type WatchList struct {
	// Digest is equal for equal lists, and never 0.
	Digest uint64
	// Names holds the metric names with each hash, as results of tenant.ID.QualifyName.
	Names map[uint32][]string
}

// WatchedTimes bounds the samples that clients have written to the metrics of a WatchList, in some or all partitions of an epoch.
type WatchedTimes struct {
	EpochNumber uint64
	// Digest is that of the WatchList, or 0 if the partitions have different lists.
	Digest uint64
	// NewestTimes has an entry for each metric with such a sample after MinTime. No sample of the metric is after its entry.
	MinTime     int64
	NewestTimes map[uint32]int64
}

// Merge adds the partitions of other, which is of the same epoch. t may be the zero value.
func (t *WatchedTimes) Merge(other *WatchedTimes) {
	if t.EpochNumber == 0 {
		*t = WatchedTimes{other.EpochNumber, other.Digest, other.MinTime, map[uint32]int64{}}
	} else if t.Digest != other.Digest {
		t.Digest = 0
	}
	t.MinTime = max(t.MinTime, other.MinTime)
	for metric, time := range other.NewestTimes {
		t.AddSample(metric, time)
	}
}

// AddSample raises the entry of a metric to time.
func (t *WatchedTimes) AddSample(metric uint32, time int64) {
	if newest, found := t.NewestTimes[metric]; time > t.MinTime && (!found || time > newest) {
		t.NewestTimes[metric] = time
	}
}

// ExcludesSamples reports that a metric of list has no client's sample after a time. t may be nil.
func (t *WatchedTimes) ExcludesSamples(list *WatchList, metric uint32, after int64) bool {
	if t == nil || t.Digest != list.Digest || list.Names[metric] == nil || after < t.MinTime {
		return false
	}
	newest, found := t.NewestTimes[metric]
	return !found || newest <= after
}
