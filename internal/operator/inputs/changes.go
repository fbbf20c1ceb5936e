package inputs

import (
	"maps"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// maxChangedLabelSets bounds MetricChanges.ByLabels, and a node reads the labels of few changed series
// beyond maxChangedSeries. Evaluating all rows costs less than selecting more.
const maxChangedLabelSets, maxChangedSeries = 1 << 15, 1 << 17

// ChangeRequest asks for the samples, up to the watermark of Since, that differ at a later epoch.
type ChangeRequest struct {
	Since topology.Epoch
	// MetricName is empty for all metrics.
	MetricName string
	Projection Projection
	// MinTime allows the reply to omit older samples.
	MinTime int64
}

// MetricChanges answers a ChangeRequest. It may include times and series that have not changed.
type MetricChanges struct {
	// All holds the times at which any series may have changed.
	All      TimeRange
	ByLabels map[labels.Labels]TimeRange
	// seriesCount is the number of changed series in all calls of AddPartition.
	seriesCount int
}

// NewMetricChanges returns a MetricChanges without changes.
func NewMetricChanges() MetricChanges { return MetricChanges{All: EmptyRange} }

// Merge adds the changes of other partitions.
func (c *MetricChanges) Merge(other MetricChanges) {
	c.All = c.All.Unite(other.All)
	for projected, times := range other.ByLabels {
		c.addChange(projected, times)
	}
}

func (c *MetricChanges) addChange(projected labels.Labels, times TimeRange) {
	if c.All.Unite(times) == c.All {
		return
	}
	if known, found := c.ByLabels[projected]; found {
		times = times.Unite(known)
	} else if c.ByLabels == nil {
		c.ByLabels = map[labels.Labels]TimeRange{}
	}
	c.ByLabels[projected] = times
	if len(c.ByLabels) > maxChangedLabelSets {
		c.dropNewerLabelSets()
	}
}

// dropNewerLabelSets moves at least half of ByLabels to All. It keeps the oldest changes, which affect the most steps.
func (c *MetricChanges) dropNewerLabelSets() {
	minTimes := make([]int64, 0, len(c.ByLabels))
	for _, times := range c.ByLabels {
		minTimes = append(minTimes, times.MinTime)
	}
	slices.Sort(minTimes)
	maps.DeleteFunc(c.ByLabels, func(_ labels.Labels, times TimeRange) bool {
		isDropped := times.MinTime >= minTimes[len(minTimes)/2]
		if isDropped {
			c.All = c.All.Unite(times)
		}
		return isDropped
	})
}

// AddPartition adds the changes of one partition, up to the epoch of reader.
func (c *MetricChanges) AddPartition(reader Reader, request ChangeRequest) work.Counts {
	for _, change := range reader.ListChanges(request.MetricName).SelectAfter(request.Since.Number) {
		if change.IsRewrite {
			c.All = c.All.Unite(TimeRange{change.MinTime, change.MaxTime}.Intersect(TimeRange{math.MinInt64, request.Since.Watermark}))
		}
	}
	changes, err := reader.listChangesFrom(request.MinTime, request.MetricName, request.Since, reader.Epoch())
	if err != nil { // The replica no longer has that epoch.
		c.All = c.All.Unite(GetUnlistedRange(request.Since, reader.ListChanges(request.MetricName).GetLastEpoch()))
		return work.Counts{}
	}
	if c.seriesCount += len(changes); c.seriesCount > maxChangedSeries {
		changes = c.moveNewerChanges(changes)
	}
	ids := make([]store.SeriesID, len(changes))
	for i, change := range changes {
		ids[i] = change.ID
	}
	// The series of one scrape are mostly consecutive.
	var pending labels.Labels
	times := EmptyRange
	request.Projection.visitSeries(reader, ids, func(position int, projected labels.Labels) {
		if pending != projected {
			c.addChange(pending, times)
			pending, times = projected, EmptyRange
		}
		times = times.Unite(TimeRange{changes[position].MinTime, changes[position].MaxTime})
	})
	c.addChange(pending, times)
	return work.Counts{work.SeriesBound: int64(len(ids))}
}

// moveNewerChanges adds the newer half of changes to All, and returns those that All then does not cover.
func (c *MetricChanges) moveNewerChanges(changes []store.LateChange) (older []store.LateChange) {
	minTimes := make([]int64, len(changes))
	for i, change := range changes {
		minTimes[i] = change.MinTime
	}
	slices.Sort(minTimes)
	for _, change := range changes {
		if change.MinTime < min(minTimes[len(minTimes)/2], c.All.MinTime) {
			older = append(older, change)
		} else {
			c.All = c.All.Unite(TimeRange{change.MinTime, change.MaxTime})
		}
	}
	return older
}

// GetUnlistedRange returns the times of a metric that can have changed after since, given the last epoch of its store.Reader.ListChanges.
func GetUnlistedRange(since topology.Epoch, settledChangeEpoch uint64) TimeRange {
	if settledChangeEpoch > since.Number {
		return TimeRange{math.MinInt64, since.Watermark}
	}
	return TimeRange{since.Watermark - store.SettledAge, since.Watermark}
}
