package inputs

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// A series with a stale marker predicts no sample, but can return with any later scrape of its producer.
// So it is overdue while the saved samples show that those scrapes are delayed:
//
//   - the producer's up is overdue;
//   - another of its series in the Source has become overdue since the marker;
//   - it has no up, and a series of any metric has become overdue since its newest sample;
//   - its up continues, the marker is at most topology.RetryTimeout old, and a series of any metric has become overdue since; or
//   - the marker itself has arrived late, within topology.RetryTimeout, and no up that continues came with it.

const (
	upMetric = "up"
	// maxProbedSeries bounds the series of any metric that are read for a producer.
	maxProbedSeries = 64
)

var (
	upMatcher = labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, upMetric)
	upSource  = Source{Selectors: [][]*labels.Matcher{{upMatcher}}, History: maxSpan}
	// The series of alert rules have the labels of producers, but are always late, and no sender delivers them.
	sentMatcher        = labels.MustNewMatcher(labels.MatchNotRegexp, model.MetricNameLabel, "ALERTS|ALERTS_FOR_STATE")
	producerProjection = Projection{Names: []string{model.InstanceLabel, model.JobLabel}}
)

// endedSeries is series of one producer whose stale markers one update has found.
type endedSeries struct {
	ids      runs.List
	producer labels.Labels
	endTime  int64
	hasUp    bool
	// hasContinuingUp reports that the producer's up had not ended when the markers were found.
	hasContinuingUp bool
	// awaitedThrough is the last watermark at which a late marker makes the series overdue.
	awaitedThrough int64
}

// targets is what the state of upSource says about the producers of a partition at one epoch. It is immutable.
type targets struct {
	dueTimes map[labels.Labels][]int64
	ended    runs.List
	// probes maps the producers with up that any Source has probed to their due times.
	probes *sync.Map
}

// listDueTimes returns, by producer, the times since which its series are overdue.
func (u *update) listDueTimes() map[labels.Labels][]int64 {
	dueTimes := map[labels.Labels][]int64{}
	u.visitMembers(&labelCache{projection: producerProjection}, u.members, func(current *member) bool { return current.isOverdue(u.request.Window) }, func(part member, producer labels.Labels) {
		if times := dueTimes[producer]; !slices.Contains(times, part.getDueTime()) {
			dueTimes[producer] = append(times, part.getDueTime())
		}
	})
	return dueTimes
}

func (u *update) selectEndedSeries() (ended runs.List) {
	for i := range u.members {
		if current := &u.members[i]; current.hasEnded() {
			ended = ended.AppendRun(current.Run)
		}
	}
	return ended
}

// updateEndedSeries follows advance. endedTargets holds the series of up that have ended.
func (u *update) updateEndedSeries(endedTargets runs.List) {
	ended := u.selectEndedSeries()
	kept := runs.Subtract(runs.Intersect(ended, u.endedIDs), listChangedSeries(u.changes))
	u.endedIDs = ended
	var added []member
	for members, remaining := u.members, runs.Subtract(ended, kept); len(remaining) > 0 && len(members) > 0; members = members[1:] {
		if members[0].hasEnded() {
			for _, run := range runs.Intersect(runs.List{members[0].Run}, remaining) {
				added = append(added, member{run, members[0].timeline})
			}
		}
	}
	for i := range u.ended {
		u.ended[i].ids = runs.Intersect(u.ended[i].ids, kept)
	}
	u.ended = slices.DeleteFunc(u.ended, func(series endedSeries) bool { return len(series.ids) == 0 })
	first := len(u.ended)
	u.visitMembers(&labelCache{projection: producerProjection}, added, func(*member) bool { return true }, func(part member, producer labels.Labels) {
		if last := len(u.ended) - 1; last >= first && u.ended[last].producer == producer && u.ended[last].endTime == part.lastTime {
			u.ended[last].ids = u.ended[last].ids.AppendRun(part.Run)
		} else {
			u.ended = append(u.ended, endedSeries{ids: runs.List{part.Run}, producer: producer, endTime: part.lastTime})
		}
	})
	if len(u.ended) > first {
		u.inspectEnds(u.ended[first:], endedTargets)
	}
}

// inspectEnds sets hasUp, hasContinuingUp and awaitedThrough. A state without a previous epoch finds the late markers in the replica's recent ones.
func (u *update) inspectEnds(added []endedSeries, endedTargets runs.List) {
	epochs := []topology.Epoch{u.changedSince, u.epoch}
	if u.changedSince.Number == 0 {
		epochs = append(u.reader.ListPaneEpochs(u.epoch.Watermark-topology.RetryTimeout), u.epoch)
	}
	continuingUps := make([]runs.List, len(added))
	for i := range added {
		ups := u.selectProducer(added[i].producer, upMatcher)
		added[i].hasUp, continuingUps[i] = len(ups) > 0, runs.Subtract(ups, endedTargets)
		added[i].hasContinuingUp = len(continuingUps[i]) > 0
	}
	for index, to := range epochs[1:] {
		changes, _ := u.reader.ListLateChanges(compiler.FindMetricName(u.request.Selectors[0]), epochs[index], to) // An expired epoch is too old to matter.
		for i := range added {
			if series := &added[i]; hasChangeFrom(changes, series.ids, series.endTime) {
				upChanges, _ := u.reader.ListLateChanges(upMetric, epochs[index], to) // After an error, the series is awaited.
				if !hasChangeFrom(upChanges, continuingUps[i], series.endTime) {
					series.awaitedThrough = to.Watermark + topology.RetryTimeout - 1
				}
			}
		}
	}
}

// hasChangeFrom reports whether any of ids has a late sample from minTime on.
func hasChangeFrom(changes []store.LateChange, ids runs.List, minTime int64) bool {
	for id := range ids.All {
		index, found := slices.BinarySearchFunc(changes, id, func(change store.LateChange, id store.SeriesID) int { return cmp.Compare(change.ID, id) })
		if found && changes[index].MaxTime >= minTime {
			return true
		}
	}
	return false
}

func (u *update) selectProducer(producer labels.Labels, nameMatcher *labels.Matcher) runs.List {
	matchers := []*labels.Matcher{nameMatcher}
	for _, name := range producerProjection.Names {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, producer.Get(name)))
	}
	u.counts[work.IndexSearches]++
	return u.selectSeries([]*store.Selection{store.NewSelection(matchers)}, u.request.Window.MinTime)
}

// probeProducer reads a sample of a producer's series, other than excluded, from minTime on. It returns the times since which they are overdue.
func (u *update) probeProducer(producer labels.Labels, excluded runs.List, minTime int64) (dueTimes []int64, newestTime int64, err error) {
	ids := runs.Subtract(u.selectProducer(producer, sentMatcher), excluded)
	count := ids.Count()
	probed, skippedCount := make([]store.SeriesID, min(count, maxProbedSeries)), 0
	for i := range probed {
		index := i * count / len(probed)
		for ; index-skippedCount >= int(ids[0].End-ids[0].Start); ids = ids[1:] {
			skippedCount += int(ids[0].End - ids[0].Start)
		}
		probed[i] = ids[0].Start + store.SeriesID(index-skippedCount)
	}
	newestTime = math.MinInt64
	err = u.reader.ScanBatches(probed, minTime, math.MaxInt64, func(_ int, batch *store.Samples) {
		u.countBatch(batch)
		for index := 0; index < batch.SeriesCount && (index == 0 || batch.MayHaveNaN || batch.Histograms != nil); index++ {
			series := newTimeline(batch.Timestamps, listStaleMarkers(batch.Timestamps, batch.GetValues(index), batch.Histograms), math.MaxInt64)
			if newestTime = max(newestTime, series.lastTime); series.isOverdue(u.request.Window) {
				dueTimes = append(dueTimes, series.getDueTime())
			}
		}
	})
	return dueTimes, newestTime, err
}

// probeOtherQueues returns the due times of a producer whose up may come through another queue than series. Those
// can as well be of series that have ended without a marker, so they hold an ended series only for topology.RetryTimeout.
func (u *update) probeOtherQueues(series endedSeries, producers targets) ([]int64, error) {
	if age := u.epoch.Watermark - series.endTime; !series.hasContinuingUp || age <= 0 || age > topology.RetryTimeout {
		return nil, nil
	} else if known, found := producers.probes.Load(series.producer); found {
		return known.([]int64), nil
	}
	dueTimes, _, err := u.probeProducer(series.producer, nil, u.epoch.Watermark-2*topology.RetryTimeout)
	if err == nil && u.reader.Err() == nil {
		producers.probes.Store(series.producer, dueTimes)
	}
	return dueTimes, err
}

// listReturningSeries returns the ended series that are overdue, with the timelines that their next scrapes predict.
func (u *update) listReturningSeries(producers targets) (returning []member, err error) {
	if !sentMatcher.Matches(compiler.FindMetricName(u.request.Selectors[0])) {
		return nil, nil
	}
	if u.updateEndedSeries(producers.ended); len(u.ended) == 0 {
		return nil, nil
	}
	dueTimes, isProbed := u.listDueTimes(), map[labels.Labels]bool{}
	for _, series := range u.ended {
		if !series.hasUp && !isProbed[series.producer] {
			probed, newestTime, err := u.probeProducer(series.producer, u.endedIDs, u.request.Window.MinTime-maxSpan)
			if err != nil {
				return nil, err
			}
			probed = slices.DeleteFunc(probed, func(due int64) bool { return due <= newestTime })
			dueTimes[series.producer], isProbed[series.producer] = append(dueTimes[series.producer], probed...), true
		}
		due := int64(math.MaxInt64)
		if u.epoch.Watermark <= series.awaitedThrough {
			due = series.endTime + cmp.Or(u.request.DefaultInterval, topology.PaneWidth)
		}
		for _, time := range producers.dueTimes[series.producer] {
			due = min(due, time)
		}
		otherQueues, err := u.probeOtherQueues(series, producers)
		if err != nil {
			return nil, err
		}
		for _, time := range slices.Concat(dueTimes[series.producer], otherQueues) {
			if time > series.endTime {
				due = min(due, time)
			}
		}
		for i := 0; due <= u.epoch.Watermark && i < len(series.ids); i++ {
			returning = append(returning, member{series.ids[i], timeline{lastTime: due - 1, interval: 1, isReturning: true}})
		}
	}
	return returning, nil
}
