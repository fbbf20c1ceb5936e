package inputs

import (
	"cmp"
	"math"
	"slices"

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
//   - it has no up, and a series of any metric has become overdue since its newest sample; or
//   - the marker itself has arrived late, within topology.RetryTimeout, and no up that continues came with it.

const (
	upMetric = "up"
	// maxProbedSeries bounds the series that are read for a producer without up.
	maxProbedSeries = 32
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
	// awaitedThrough is the last watermark at which a late marker makes the series overdue.
	awaitedThrough int64
}

// targets is what the state of upSource says about the producers of a partition at one epoch. It is immutable.
type targets struct {
	dueTimes map[labels.Labels][]int64
	ended    runs.List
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

// inspectEnds sets hasUp and awaitedThrough. A state without a previous epoch finds the late markers in the replica's recent ones.
func (u *update) inspectEnds(added []endedSeries, endedTargets runs.List) {
	epochs := []topology.Epoch{u.changedSince, u.epoch}
	if u.changedSince.Number == 0 {
		epochs = append(u.reader.ListPaneEpochs(u.epoch.Watermark-topology.RetryTimeout), u.epoch)
	}
	continuingUps := make([]runs.List, len(added))
	for i := range added {
		ups := u.selectProducer(added[i].producer, upMatcher)
		added[i].hasUp, continuingUps[i] = len(ups) > 0, runs.Subtract(ups, endedTargets)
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

// probeProducer returns the times, after the newest sample of a producer, since which its series are overdue.
func (u *update) probeProducer(producer labels.Labels) (dueTimes []int64, err error) {
	ids := runs.Subtract(u.selectProducer(producer, sentMatcher), u.endedIDs).Expand()
	probed := make([]store.SeriesID, min(len(ids), maxProbedSeries))
	for i := range probed {
		probed[i] = ids[i*len(ids)/len(probed)]
	}
	window, newestTime := u.request.Window, int64(math.MinInt64)
	err = u.reader.Scan(probed, window.MinTime-maxSpan, math.MaxInt64, func(_ int, samples *store.Samples) {
		u.countBatch(samples)
		series := newTimeline(samples.Timestamps, listStaleMarkers(samples.Timestamps, samples.Values, samples.Histograms), math.MaxInt64)
		if newestTime = max(newestTime, series.lastTime); series.isOverdue(window) {
			dueTimes = append(dueTimes, series.getDueTime())
		}
	})
	return slices.DeleteFunc(dueTimes, func(due int64) bool { return due <= newestTime }), err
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
			probed, err := u.probeProducer(series.producer)
			if err != nil {
				return nil, err
			}
			dueTimes[series.producer], isProbed[series.producer] = append(dueTimes[series.producer], probed...), true
		}
		due := int64(math.MaxInt64)
		if u.epoch.Watermark <= series.awaitedThrough {
			due = series.endTime + cmp.Or(u.request.DefaultInterval, topology.PaneWidth)
		}
		for _, time := range producers.dueTimes[series.producer] {
			due = min(due, time)
		}
		for _, time := range dueTimes[series.producer] {
			if time > series.endTime {
				due = min(due, time)
			}
		}
		for i := 0; due <= u.epoch.Watermark && i < len(series.ids); i++ {
			returning = append(returning, member{series.ids[i], timeline{lastTime: due - 1, interval: 1}})
		}
	}
	return returning, nil
}
