package inputs

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/work"
)

// A series with a stale marker can return with any later scrape of its target, as all do after a failed one.
// So while the target's up is overdue, its ended series are overdue too.

var upSource = Source{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")}}, History: maxSpan}

// overdueTarget is the series of a producer whose next scrape is overdue.
type overdueTarget struct {
	ids runs.List
	due int64
}

// listOverdueTargets requires the state of upSource.
func (u *update) listOverdueTargets() (targets []overdueTarget) {
	var ids []store.SeriesID
	var dueTimes []int64
	for _, current := range u.members {
		for id := current.Start; id < current.End && current.isOverdue(u.request.Window); id++ {
			ids, dueTimes = append(ids, id), append(dueTimes, current.getDueTime())
		}
	}
	for index := range ids {
		target, up := overdueTarget{due: dueTimes[index]}, u.reader.Labels(ids[index])
		var matchers []*labels.Matcher
		for _, name := range []string{model.InstanceLabel, model.JobLabel} {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, name, up.Get(name)))
		}
		for _, id := range u.reader.Select(matchers, u.request.Window.MinTime, math.MaxInt64) {
			target.ids = target.ids.AppendID(id)
		}
		targets = append(targets, target)
	}
	u.counts[work.IndexSearches] += int64(len(targets))
	return targets
}

// listReturningSeries returns the ended series of targets, with the timelines that their next scrapes predict.
func (u *update) listReturningSeries(targets []overdueTarget) (returning []member) {
	var ended runs.List
	for i := 0; len(targets) > 0 && i < len(u.members); i++ {
		if current := &u.members[i]; current.interval == 0 && len(current.ends) > 0 {
			ended = ended.AppendRun(current.Run)
		}
	}
	for _, target := range targets {
		for _, run := range runs.Intersect(ended, target.ids) {
			returning = append(returning, member{run, timeline{lastTime: target.due - 1, interval: 1}})
		}
	}
	return returning
}
