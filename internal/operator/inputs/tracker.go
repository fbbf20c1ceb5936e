package inputs

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/budget"
	"panedb/internal/changelist"
	"panedb/internal/compiler"
	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/topology"
	"panedb/internal/wire"
	"panedb/internal/work"
)

// Tracker finds the gaps of series in the partitions of one node. It is safe for concurrent use.
//
// Nearly all series are regular: evenly spaced, and not overdue. It keeps only their interval, and
// confirms at each epoch, from their last few samples, that they still are. It keeps the timelines
// of the others, and reads a whole lateness window only where the last samples cannot update one.
type Tracker struct {
	states *budget.Cache[stateKey, *lockedState]
}

type stateKey struct {
	source     xxh3.Uint128
	instanceID store.InstanceID
}

type lockedState struct {
	mutex sync.Mutex
	sourceState
}

// trackerCacheDivisor gives the share of the budget for the states of a Tracker.
const trackerCacheDivisor = 32

// NewTracker returns a Tracker whose states count against memory, which may be nil.
func NewTracker(memory *budget.Budget) *Tracker {
	return &Tracker{budget.NewCache[stateKey, *lockedState](memory, "input-gaps", memory.GetLimit()/trackerCacheDivisor)}
}

// sourceState is the series of one Source in one partition, at epoch. The zero value has none.
type sourceState struct {
	epoch        topology.Epoch
	rewriteEpoch uint64
	selections   []*store.Selection
	// members ascends by ID. Every other series has expired, or has a sample within span before the watermark.
	members []member
	// span is how far before the watermark, in milliseconds, the next update reads all series.
	span int64
	// schedules ascends by ID, and includes the members that have an interval.
	schedules []schedule
	// ended divides endedIDs, the series whose last sample is a stale marker. returning holds those that are overdue.
	ended       []endedSeries
	endedIDs    runs.List
	returning   []member
	labelCaches []*labelCache
	// targets is set in the state of upSource.
	targets targets
}

// AddPartition adds the series of one partition to reports, which is parallel to request.Reports.
// reader includes the open panes, so that a sample just after the watermark does not count as missing.
func (t *Tracker) AddPartition(reports []Report, reader Reader, request *GapRequest, checkContext func() error) (work.Counts, error) {
	up, series := &update{reader: reader, request: &GapRequest{Source: upSource, Window: request.Window}}, &update{reader: reader, request: request}
	err := t.runUpdate(up, checkContext, func(hasAdvanced bool) error {
		if hasAdvanced {
			up.targets = targets{up.listDueTimes(), up.selectEndedSeries(), new(sync.Map)}
		}
		return nil
	})
	if err == nil {
		err = t.runUpdate(series, checkContext, func(hasAdvanced bool) (err error) {
			if hasAdvanced {
				series.returning, err = series.listReturningSeries(up.targets)
			}
			presumed := append(series.listNewSeries(), series.returning...)
			slices.SortFunc(presumed, func(a, b member) int { return cmp.Compare(a.Start, b.Start) })
			for i := range reports {
				series.addToReport(&reports[i], request.Reports[i], presumed)
			}
			return err
		})
	}
	series.counts.Add(up.counts)
	return series.counts, err
}

func (u *update) getStateKey() stateKey {
	var encoder wire.Encoder
	u.request.encodeSource(&encoder)
	return stateKey{xxh3.Hash128(encoder.Bytes), u.reader.GetInstanceID()}
}

// runUpdate brings the state of u to its epoch, and then calls read, which has it to itself.
func (t *Tracker) runUpdate(u *update, checkContext func() error, read func(hasAdvanced bool) error) error {
	key := u.getStateKey()
	locked, found := t.states.Get(key)
	if !found {
		locked = &lockedState{}
		t.states.Put(key, locked, 0)
	}
	locked.mutex.Lock()
	defer locked.mutex.Unlock()
	// A panic or an error leaves the state empty.
	u.sourceState, locked.sourceState = locked.sourceState, sourceState{}
	epoch := topology.Epoch{Number: u.reader.Epoch().Number, Watermark: u.request.Window.MaxTime}
	hasAdvanced := u.epoch != epoch
	err := u.advance(epoch)
	if err == nil {
		err = cmp.Or(read(hasAdvanced), u.reader.Err(), checkContext())
	}
	if err == nil {
		locked.sourceState = u.sourceState
		t.states.Put(key, locked, u.measureBytes())
	}
	return err
}

func (s *sourceState) measureBytes() int64 {
	const selectionBytes, runBytes, listBytes, endedBytes = 512, 16, 16, 160
	bytes := cap(s.schedules)*int(unsafe.Sizeof(schedule{})) + cap(s.members)*(int(unsafe.Sizeof(member{}))+listBytes)
	for _, selection := range s.selections {
		bytes += selectionBytes + 2*runBytes*len(selection.Runs)
	}
	for _, cache := range s.labelCaches {
		bytes += cache.measureBytes()
	}
	return int64(bytes + cap(s.ended)*endedBytes)
}

// update moves a sourceState to the epoch of reader.
type update struct {
	sourceState
	reader  Reader
	request *GapRequest
	counts  work.Counts
	// changes lists the late samples between changedSince and the other of the two epochs, if the store has that list.
	changes      []store.LateChange
	changedSince topology.Epoch
}

func (u *update) advance(epoch topology.Epoch) error {
	previous := u.sourceState
	if previous.epoch == epoch {
		return nil
	}
	u.epoch, u.members, u.schedules = epoch, make([]member, 0, len(previous.members)+len(previous.members)/8), make([]schedule, 0, len(previous.schedules)+len(previous.schedules)/16)
	if previous.epoch.Watermark != epoch.Watermark {
		u.span = chooseSpan(previous.schedules)
	}
	var unknown runs.List
	var err error
	if changes, isListed := u.listChanges(previous.epoch); isListed {
		unknown, err = u.scanRecentSamples(previous, changes)
	} else {
		unknown, u.span = u.selectSeries(nil, u.request.Window.MinTime-u.request.History), maxSpan
	}
	if err != nil {
		return err
	}
	err = u.scanHistory(unknown.Expand())
	sortRuns(u.members)
	sortRuns(u.schedules)
	return err
}

// listChanges returns the late samples between the two epochs, of which either may be the newer one.
func (u *update) listChanges(previous topology.Epoch) (changes []store.LateChange, isListed bool) {
	older, newer := previous, u.epoch
	if older.Number > newer.Number {
		older, newer = newer, older
	}
	metricName := compiler.FindMetricName(u.request.Selectors[0])
	if isRewritten := u.updateRewriteEpoch(metricName); isRewritten || previous.Number == 0 {
		return nil, false
	}
	minTime := u.request.Window.MinTime - (u.epoch.Watermark - older.Watermark)
	changes, err := u.reader.listChangesFrom(minTime, metricName, older, newer)
	if err == nil {
		u.changes, u.changedSince = changes, older
	}
	return changes, err == nil
}

// updateRewriteEpoch reports whether the two epochs differ by an import, deletion or loss of samples that the state follows from.
func (u *update) updateRewriteEpoch(metricName string) (isRewritten bool) {
	changes, previous := u.reader.ListChanges(metricName), u.rewriteEpoch
	u.rewriteEpoch = changes.GetRewriteEpoch()
	return u.rewriteEpoch < previous || slices.ContainsFunc(changes.SelectAfter(previous), func(change changelist.Change) bool {
		return change.IsRewrite && change.MaxTime >= u.request.Window.MinTime-u.request.History
	})
}

// selectSeries returns at least the series with a sample from minTime on. selections is nil, or parallel to Source.Selectors.
func (u *update) selectSeries(selections []*store.Selection, minTime int64) runs.List {
	if selections == nil {
		selections = u.newSelections()
	}
	lists := make([]runs.List, len(selections))
	for i, selection := range selections {
		u.reader.UpdateSelection(selection, minTime, math.MaxInt64)
		lists[i] = selection.Runs
	}
	return runs.Unite(lists)
}

func (u *update) newSelections() (selections []*store.Selection) {
	for _, matchers := range u.request.Selectors {
		selections = append(selections, store.NewSelection(matchers))
	}
	u.counts[work.IndexSearches] += int64(len(selections))
	return selections
}

// addTimeline records the timeline of some series.
func (u *update) addTimeline(ids runs.Run, added timeline) {
	if u.request.isExpired(added) {
		return
	}
	if last := len(u.schedules) - 1; last >= 0 && u.schedules[last].End == ids.Start && u.schedules[last].interval == added.interval {
		u.schedules[last].End = ids.End
	} else if added.interval > 0 {
		u.schedules = append(u.schedules, schedule{ids, added.interval})
	}
	added = added.trimThrough(u.request.Window.MinTime - 1)
	isRegular := len(added.holes)+len(added.ends) == 0 && added.lastTime >= u.epoch.Watermark-u.span && !added.isOverdue(u.request.Window)
	if !isRegular || added.isSingleSample() {
		u.members = append(u.members, member{ids, added})
	}
}

func (u *update) countBatch(batch *store.Samples) {
	u.counts[work.BatchesScanned]++
	u.counts[work.SeriesScanned] += int64(batch.SeriesCount)
	u.counts[work.SamplesDecoded] += int64(len(batch.Values))
}

// scanHistory adds the timelines of ids. It reads further back for the series whose samples do not yet give one.
func (u *update) scanHistory(ids []store.SeriesID) error {
	const growthFactor = 4
	window := u.request.Window
	for history := min(maxSpan, u.request.History); len(ids) > 0; history = min(growthFactor*history, u.request.History) {
		remaining, next, isLast := []store.SeriesID(nil), 0, history == u.request.History
		err := u.reader.ScanBatches(ids, window.MinTime-history, math.MaxInt64, func(first int, batch *store.Samples) {
			u.countBatch(batch)
			if isLast || batch.Timestamps[0] < window.MinTime && len(batch.Timestamps) > distanceCount {
				remaining, next = append(remaining, ids[next:first]...), first+batch.SeriesCount
				u.addBatch(ids[first:next], batch)
			}
		})
		if err != nil || isLast {
			return err
		}
		ids = append(remaining, ids[next:]...)
	}
	return nil
}

func (u *update) addBatch(ids []store.SeriesID, batch *store.Samples) {
	listEnds := func(index int) []int64 {
		if !batch.MayHaveNaN && batch.Histograms == nil {
			return nil
		}
		return listStaleMarkers(batch.Timestamps, batch.GetValues(index), batch.Histograms)
	}
	for first, next := 0, 0; first < len(ids); first = next {
		ends := listEnds(first)
		for next++; next < len(ids) && ids[next] == ids[next-1]+1 && slices.Equal(listEnds(next), ends); {
			next++
		}
		u.addTimeline(runs.Run{Start: ids[first], End: ids[next-1] + 1}, newTimeline(batch.Timestamps, ends, u.request.Window.MinTime-1))
	}
}

// listNewSeries returns the series with a single sample, with the timelines that GapRequest.DefaultInterval predicts.
func (u *update) listNewSeries() (added []member) {
	for _, current := range u.members {
		if current.isSingleSample() && u.request.DefaultInterval > 0 {
			added = append(added, member{current.Run, timeline{lastTime: current.lastTime, interval: u.request.DefaultInterval}})
		}
	}
	return added
}

// addToReport takes the timelines of the series whose own samples predict none.
func (u *update) addToReport(report *Report, request ReportRequest, presumed []member) {
	scheduledCount := countSeries(u.schedules)
	report.SeriesCount += scheduledCount + countSeries(presumed)
	report.addInterval(findCommonInterval(u.schedules), scheduledCount)
	isReported := func(current *member) bool {
		if !current.isReported(u.request.Window, request) {
			return false
		}
		report.IncompleteCount += int(current.End - current.Start)
		return !request.IsExceededBy(*report)
	}
	addPart := func(part member, projected labels.Labels) {
		if !request.IsExceededBy(*report) {
			report.getGroup(projected).addTimeline(part.timeline, int(part.End-part.Start), u.request.Window, request)
		}
	}
	cache := u.getLabelCache(request.Projection)
	u.visitMembers(cache, u.members, isReported, addPart)
	u.visitMembers(&labelCache{projection: request.Projection}, presumed, isReported, addPart)
	if request.IsExceededBy(*report) { // The next request has another projection.
		cache.parts, cache.labelBytes = nil, 0
	}
	if request.CountsSeries {
		u.countGroups(report, request, u.selectLiveSeries(presumed, request.CountedKeys))
	}
}

// selectLiveSeries returns the series of u.schedules and presumed that keys, which may be nil, selects.
func (u *update) selectLiveSeries(presumed []member, keys *compiler.KeySet) []store.SeriesID {
	ids := runs.Unite([]runs.List{listSeries(u.schedules), listSeries(presumed)})
	if keys != nil {
		u.counts[work.IndexSearches]++
		u.counts[work.SeriesBound] += int64(min(ids.Count(), len(keys.Values)))
		ids = u.reader.MatchLabelValues(keys.Name, keys.Values, ids)
	}
	return ids.Expand()
}

func (u *update) countGroups(report *Report, request ReportRequest, ids []store.SeriesID) {
	var group *Group
	var groupLabels labels.Labels
	request.Projection.visitSeries(u.reader, ids, func(_ int, projected labels.Labels) {
		if group == nil || projected != groupLabels {
			group, groupLabels = report.getGroup(projected), projected
		}
		group.SeriesCount++
	})
	u.counts[work.SeriesBound] += int64(len(ids))
}
