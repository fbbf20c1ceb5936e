package inputs

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/topology"
)

// Source is a set of series whose gaps are tracked together.
type Source struct {
	// Selectors are alternatives.
	Selectors [][]*labels.Matcher
	// History is how far before GapRequest.Window, in milliseconds, samples are read to find the interval of a series.
	History int64
	// IsRecorded ignores the series without a sample in GapRequest.Window, such as the stored points of a recording rule.
	IsRecorded bool
}

// GapRequest asks for the gaps of a Source.
type GapRequest struct {
	Source
	// Window is the lateness window: from the oldest time that a new sample may have through the watermark.
	Window TimeRange
	// DefaultInterval, unless it is 0, predicts the second sample of a series.
	DefaultInterval int64
	Reports         []ReportRequest
}

// ReportRequest asks for one Report.
type ReportRequest struct {
	Projection Projection
	// MinEndTime is the time from which stale markers are reported.
	MinEndTime int64
	// MaxGroups, if positive, lets a report omit groups once it has more.
	MaxGroups int
	// CountsSeries asks for Group.SeriesCount, and for the groups without a gap too, within CountedKeys.
	CountsSeries bool
	CountedKeys  *compiler.KeySet
}

// Equal reports whether r and other ask for the same Report.
func (r ReportRequest) Equal(other ReportRequest) bool {
	isSameCount := r.CountsSeries == other.CountsSeries && r.CountedKeys.GetID() == other.CountedKeys.GetID()
	return r.Projection.equal(other.Projection) && isSameCount && r.MinEndTime == other.MinEndTime && r.MaxGroups == other.MaxGroups
}

// IsExceededBy reports that report may lack groups.
func (r ReportRequest) IsExceededBy(report Report) bool {
	return r.MaxGroups > 0 && len(report.Groups) > r.MaxGroups
}

// Report describes the series of a Source by their projected labels. The zero value has no series.
type Report struct {
	// SeriesCount is the number of series that have recent samples or are overdue.
	SeriesCount int
	// Interval is that of most series in the partition with the most series, whose number is IntervalWeight.
	Interval       int64
	IntervalWeight int
	// IncompleteCount is the number of series with a reported gap or end, even if their groups are omitted.
	IncompleteCount int
	Groups          map[labels.Labels]*Group
}

// Group describes some series. The zero value has none.
type Group struct {
	SeriesCount int
	// Gaps is sorted by Due and then by End.
	Gaps []Gap
	// Ends holds the sorted, distinct times of stale markers.
	Ends []int64
}

// Gap is a time in which Count series lack samples that their intervals predict.
type Gap struct {
	// Due is the predicted time of the first missing sample. End is that of the next sample, or 0 if there is none.
	Due, End int64
	Count    int
	// EndedCount is the part of Count, in a gap without an End, whose last samples are stale markers. Those
	// series join and leave a gap without a new sample. It is 0 before topology.ClusterVersion6.
	EndedCount int
	// Interval is the longest time, in a gap without an End, from the last sample of one of its series to Due. It is 0 before topology.ClusterVersion7.
	Interval int64
}

// Merge adds the series of other, with shift added to their times.
func (g *Group) Merge(other *Group, shift int64) {
	g.SeriesCount += other.SeriesCount
	for _, gap := range other.Gaps {
		gap.Due += shift
		if gap.End != 0 {
			gap.End += shift
		}
		g.addGap(gap)
	}
	for _, end := range other.Ends {
		g.addEnd(end + shift)
	}
}

// GetFirstTime returns the time of the first gap or end, or math.MaxInt64.
func (g *Group) GetFirstTime() int64 {
	first := int64(math.MaxInt64)
	for _, gap := range g.Gaps {
		first = min(first, gap.Due)
	}
	for _, end := range g.Ends {
		first = min(first, end)
	}
	return first
}

// GetLastTime returns the end of the last gap. It is math.MaxInt64 if a gap is open, or a series has ended.
func (g *Group) GetLastTime() (last int64) {
	for _, gap := range g.Gaps {
		last = max(last, cmp.Or(gap.End, math.MaxInt64))
	}
	if len(g.Ends) > 0 {
		return math.MaxInt64
	}
	return last
}

// addGap and addEnd leave the lists unsorted until Normalize.
func (g *Group) addGap(gap Gap) {
	// The series of one scrape are added in turn, each with the same few gaps.
	const searchLength = 4
	for i := len(g.Gaps) - 1; i >= max(len(g.Gaps)-searchLength, 0); i-- {
		if g.Gaps[i].Due == gap.Due && g.Gaps[i].End == gap.End {
			g.Gaps[i].Count += gap.Count
			g.Gaps[i].EndedCount += gap.EndedCount
			g.Gaps[i].Interval = max(g.Gaps[i].Interval, gap.Interval)
			return
		}
	}
	g.Gaps = append(g.Gaps, gap)
}

func (g *Group) addEnd(time int64) {
	if len(g.Ends) == 0 || g.Ends[len(g.Ends)-1] != time {
		g.Ends = append(g.Ends, time)
	}
}

// Normalize restores the order of Gaps and Ends after calls of Merge.
func (g *Group) Normalize() {
	slices.Sort(g.Ends)
	g.Ends = slices.Compact(g.Ends)
	slices.SortFunc(g.Gaps, func(a, b Gap) int { return slices.Compare([]int64{a.Due, a.End}, []int64{b.Due, b.End}) })
	sorted := g.Gaps
	g.Gaps = g.Gaps[:0]
	for _, gap := range sorted {
		g.addGap(gap)
	}
}

// RemoveNewerFields makes r a report that the nodes of a version before topology.ClusterVersion7 can decode.
func (r *Report) RemoveNewerFields(version topology.ClusterVersion) {
	for _, group := range r.Groups {
		for i := range group.Gaps {
			if group.Gaps[i].Interval = 0; version < topology.ClusterVersion6 {
				group.Gaps[i].EndedCount = 0
			}
		}
	}
}

// Merge adds the report of other partitions, and takes its groups over. The lists of its groups are not normalized.
func (r *Report) Merge(other Report) {
	r.SeriesCount, r.IncompleteCount = r.SeriesCount+other.SeriesCount, r.IncompleteCount+other.IncompleteCount
	r.addInterval(other.Interval, other.IntervalWeight)
	if len(other.Groups) > len(r.Groups) {
		r.Groups, other.Groups = other.Groups, r.Groups
	}
	for projected, group := range other.Groups {
		if known := r.Groups[projected]; known != nil {
			known.Merge(group, 0)
		} else {
			r.Groups[projected] = group
		}
	}
}

func (r *Report) addInterval(interval int64, weight int) {
	if weight > r.IntervalWeight || weight == r.IntervalWeight && interval > r.Interval {
		r.Interval, r.IntervalWeight = interval, weight
	}
}

// UpdateInterval returns Interval, or previous if that differs only by jitter.
func (r *Report) UpdateInterval(previous int64) int64 {
	if followsInterval(TimeRange{r.Interval, r.Interval}, previous) {
		return previous
	}
	return r.Interval
}

func (r *Report) getGroup(projected labels.Labels) *Group {
	if r.Groups == nil {
		r.Groups = map[labels.Labels]*Group{}
	}
	group := r.Groups[projected]
	if group == nil {
		group = &Group{}
		r.Groups[projected] = group
	}
	return group
}

// isReported reports whether addTimeline would add anything.
func (t timeline) isReported(window TimeRange, request ReportRequest) bool {
	hasEnd := slices.ContainsFunc(t.ends, func(end int64) bool { return end >= request.MinEndTime && end <= window.MaxTime })
	return hasEnd || len(t.holes) > 0 && t.holes[0].due <= window.MaxTime || t.isOverdue(window)
}

func (g *Group) addTimeline(series timeline, count int, window TimeRange, request ReportRequest) {
	for _, missing := range series.holes {
		if missing.due <= window.MaxTime {
			g.addGap(Gap{Due: missing.due, End: missing.end, Count: count})
		}
	}
	if series.isOverdue(window) {
		open := Gap{Due: series.getDueTime(), Count: count}
		if series.isReturning {
			open.EndedCount = count
		} else {
			open.Interval = series.interval
		}
		g.addGap(open)
	}
	for _, end := range series.ends {
		if end >= request.MinEndTime && end <= window.MaxTime {
			g.addEnd(end)
		}
	}
}

// isExpired reports that a series has nothing to report, now or later, unless it gets a sample.
func (r *GapRequest) isExpired(series timeline) bool {
	return series.lastTime < r.Window.MinTime && (r.IsRecorded || series.getDueTime() < r.Window.MinTime)
}

// AddSeries adds one series of the Source, given its samples, to reports, which is parallel to Reports.
func (r *GapRequest) AddSeries(reports []Report, series labels.Labels, timestamps []int64, values []float64, histograms []*histogram.FloatHistogram) {
	settledTime := r.Window.MinTime - 1
	added := newTimeline(timestamps, listStaleMarkers(timestamps, values, histograms), settledTime).trimThrough(settledTime)
	if r.isExpired(added) {
		return
	}
	isSingleSample := added.isSingleSample()
	if isSingleSample {
		added.interval = r.DefaultInterval
	}
	for i := range reports {
		if added.interval > 0 && !isSingleSample {
			reports[i].addInterval(added.interval, 1)
		}
		request := r.Reports[i]
		if added.isReported(r.Window, request) {
			reports[i].IncompleteCount++
			reports[i].getGroup(request.Projection.Apply(series)).addTimeline(added, 1, r.Window, request)
		}
		if added.interval > 0 {
			reports[i].SeriesCount++
		}
		if added.interval > 0 && request.CountsSeries && request.CountedKeys.Contains(series) {
			reports[i].getGroup(request.Projection.Apply(series)).SeriesCount++
		}
	}
}
