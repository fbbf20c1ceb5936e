// Package metricwatch keeps the newest timestamp that clients have written to each metric of a topology.WatchList, in one replica.
//
// Its state is not replicated, and decides no command. A replica that opens, or gets another list, starts from the samples in its store.
package metricwatch

import (
	"cmp"
	"maps"
	"math"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store"
	"panedb/internal/store/index"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// coveredSpan is how far before the lateness window samples are reported, in milliseconds. The recorder of a name searches the older ones.
const coveredSpan = 3 * topology.LookbackDelta

// Watcher is empty at its zero value. Only the writer of the store calls its methods, except MergeInto.
type Watcher struct {
	list *topology.WatchList

	mutex sync.Mutex
	times topology.WatchedTimes
}

// GetList returns that of the last barrier, or nil.
func (w *Watcher) GetList() *topology.WatchList { return w.list }

// IsListed reports whether the metric of a series is in the list. It and ObserveSamples need one.
func (w *Watcher) IsListed(samples *store.Store, id store.SeriesID) bool {
	return w.list.Names[samples.FindMetric(id)] != nil
}

// ObserveSamples follows the appending of samples that no rule has written. The slices are parallel.
func (w *Watcher) ObserveSamples(samples *store.Store, ids []store.SeriesID, timestamps []int64, outcomes []store.Outcome) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	lastID, metric, isListed := store.NoSeries, uint32(0), false
	for index, id := range ids {
		if outcomes[index] != store.Saved {
			continue
		} else if id != lastID {
			lastID, metric = id, samples.FindMetric(id)
			isListed = w.list.Names[metric] != nil
		}
		if isListed {
			w.times.AddSample(metric, timestamps[index])
		}
	}
}

// ApplyBarrier follows that of the store. The lateness window then starts at settledTime. list may be nil.
func (w *Watcher) ApplyBarrier(samples *store.Store, list *topology.WatchList, settledTime int64) {
	times, minTime := w.times, settledTime-coveredSpan
	if list != w.list {
		var err error
		w.list = list
		if times, err = readTimes(samples, list, settledTime); err != nil { // The store reports its own failure.
			w.list, times = nil, topology.WatchedTimes{}
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	times.EpochNumber, times.MinTime = samples.LastBarrier().Number, max(times.MinTime, minTime)
	maps.DeleteFunc(times.NewestTimes, func(_ uint32, time int64) bool { return time <= times.MinTime })
	w.times = times
}

// readTimes counts every stored sample as a client's. That causes no search, since
// rules store their points only in ranges that queries no longer search.
func readTimes(samples *store.Store, list *topology.WatchList, settledTime int64) (times topology.WatchedTimes, err error) {
	if list == nil {
		return times, nil
	}
	namesByTenant := map[tenant.ID][]string{}
	for _, names := range list.Names {
		for _, qualified := range names {
			id, name := tenant.SplitName(qualified)
			namesByTenant[id] = append(namesByTenant[id], name)
		}
	}
	times = topology.WatchedTimes{Digest: list.Digest, MinTime: settledTime - coveredSpan, NewestTimes: map[uint32]int64{}}
	for id, names := range namesByTenant {
		if err := addTenantTimes(&times, samples, id, names, settledTime); err != nil {
			return times, err
		}
	}
	return times, nil
}

// addTenantTimes adds the newest samples of the metric names of the tenant id to times.
func addTenantTimes(times *topology.WatchedTimes, samples *store.Store, id tenant.ID, names []string, settledTime int64) error {
	reader, err := samples.OpenReader(samples.LastBarrier(), id)
	if err != nil {
		return err
	}
	defer reader.Close()
	reader.IncludeOpenPanes()
	for _, name := range names {
		matchers, hasSample := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name)}, false
		metric := index.HashMetricName(id, name)
		for after, through := settledTime, int64(math.MaxInt64/2); err == nil && !hasSample && after >= times.MinTime; after, through = after-topology.LookbackDelta, after {
			err = reader.Scan(reader.Select(matchers, after+1, through), after+1, through, func(_ int, scanned *store.Samples) {
				hasSample = true
				times.AddSample(metric, scanned.Timestamps[len(scanned.Timestamps)-1])
			})
		}
	}
	return cmp.Or(err, reader.Err())
}

// MergeInto adds the partition to the times of an epoch. It reports false unless that is the epoch of the last barrier, and there is a list.
func (w *Watcher) MergeInto(merged *topology.WatchedTimes, epochNumber uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.times.Digest == 0 || w.times.EpochNumber != epochNumber {
		return false
	}
	merged.Merge(&w.times)
	return true
}
