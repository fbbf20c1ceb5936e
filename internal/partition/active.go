package partition

import (
	"math/bits"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/zeebo/xxh3"

	"panedb/internal/partition/metricwatch"
	"panedb/internal/partition/pair"
	"panedb/internal/store"
	"panedb/internal/store/cpu"
	"panedb/internal/store/sparse"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// A series is active from a saved or deduplicated value until a stale marker that ends it, or until it has had no
// sample in any of the last activeGenerations generations of the cluster clock.
const (
	activeGenerations   = 3
	generationWidth     = 60_000 // milliseconds
	generationStagger   = 937    // milliseconds between partitions, whose expiry would otherwise delay all writes at once
	baselineGenerations = 30     // the time constant of the moving average of the counts
	activePageWords     = 64
	activePageLength    = 64 * activePageWords
)

// SeriesGroup identifies the series of one tenant with one value of Config.SeriesLimitLabel.
type SeriesGroup uint64

// GetSeriesGroup returns the group of a label value of tenant.Anonymous.
func GetSeriesGroup(value string) SeriesGroup {
	group := SeriesGroup(xxh3.HashString(value))
	if _, hasMarker := group.findTenant(); hasMarker {
		group ^= 1 << 63
	}
	return group
}

// SeriesCounts counts series in total and by group. The zero value is empty.
type SeriesCounts struct {
	Total   int
	ByGroup map[SeriesGroup]int // with no zero counts
	// byTenant sums ByGroup by the results of findTenant.
	byTenant map[SeriesGroup]int
}

// Add changes the count of a group.
func (c *SeriesCounts) Add(group SeriesGroup, change int) {
	if c.ByGroup == nil {
		c.ByGroup = map[SeriesGroup]int{}
	}
	c.Total += change
	c.addToTenant(group, change)
	c.ByGroup[group] += change
	if c.ByGroup[group] == 0 {
		delete(c.ByGroup, group)
	}
}

// Merge adds other, multiplied by sign.
func (c *SeriesCounts) Merge(other SeriesCounts, sign int) {
	for group, count := range other.ByGroup {
		c.Add(group, sign*count)
	}
}

// AddTo adds the counts of groups, and then the total, to the elements of sums.
func (c *SeriesCounts) AddTo(sums []int, groups []SeriesGroup) {
	for index, group := range groups {
		sums[index] += c.GetCount(group)
	}
	sums[len(groups)] += c.Total
}

// nodeSeriesCounts is the sum over the replicas of a Set.
type nodeSeriesCounts struct {
	mutex             sync.Mutex
	active, baselines SeriesCounts
}

func (c *nodeSeriesCounts) merge(active, baselines SeriesCounts, sign int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.active.Merge(active, sign)
	c.baselines.Merge(baselines, sign)
}

// SeriesUsage counts the active series of the open replicas of a Set.
type SeriesUsage struct {
	Total, InGroup int
	// GroupGrowth is the excess of InGroup over its moving average.
	GroupGrowth int
}

// CountActiveSeries returns the usage of the node and of one group.
func (s *Set) CountActiveSeries(group SeriesGroup) SeriesUsage {
	counts := &s.activeCounts
	counts.mutex.Lock()
	defer counts.mutex.Unlock()
	inGroup := counts.active.GetCount(group)
	return SeriesUsage{Total: counts.active.Total, InGroup: inGroup, GroupGrowth: max(inGroup-counts.baselines.GetCount(group), 0)}
}

// AddActiveSeries is SeriesCounts.AddTo for the active series of the replica.
func (r *Replica) AddActiveSeries(sums []int, groups []SeriesGroup) {
	r.active.countsMutex.Lock()
	defer r.active.countsMutex.Unlock()
	r.active.counts.AddTo(sums, groups)
}

// GetSeriesLimitLabel returns the name of the label whose values are the groups.
func (s *Set) GetSeriesLimitLabel() string { return s.config.SeriesLimitLabel }

// activeWord holds a bit for each of 64 series in each field.
type activeWord struct {
	generations [activeGenerations]uint64 // the newest first
	// unlisted marks series whose metric is not watched, in the cache line that each write loads anyway. No checkpoint has it.
	unlisted uint64
}

type activePage [activePageWords]activeWord

func (w *activeWord) getActiveBits() (active uint64) {
	for _, generation := range w.generations {
		active |= generation
	}
	return active
}

// activeSeries is the set of active series of one replica. Only apply changes it. It decides
// the outcome of no command.
type activeSeries struct {
	set   *Set
	store *store.Store

	pages      sparse.Table[activePage] // by SeriesID / activePageLength
	pagesMutex sync.RWMutex             // held to write pages, or to read them outside apply
	generation int64
	watchList  *topology.WatchList // that of activeWord.unlisted
	// watcher is nil unless it must see the current write if that has a series of its list, as hasListedSeries reports.
	watcher         *metricwatch.Watcher
	hasListedSeries bool
	// counts is the replica's part of Set.activeCounts, and changes is not yet added to either.
	counts, changes SeriesCounts
	countsMutex     sync.Mutex   // held to write counts, or to read it outside apply
	baselines       SeriesCounts // the moving average of counts
	label           string       // whose values are the groups

	// The last result of findGroup, if it holds for a whole producer.
	cachedProducer store.ProducerID
	cachedGroup    SeriesGroup
}

// findGroup reports false for a series that is no longer in the index.
func (a *activeSeries) findGroup(id store.SeriesID) (group SeriesGroup, isKnown bool) {
	producer, label := a.store.ProducerOf(id), a.label
	if producer != 0 && producer == a.cachedProducer {
		return a.cachedGroup, true
	}
	value, isKnown := a.store.FindLabelValue(id, label)
	tenantValue, _ := a.store.FindLabelValue(id, tenant.Label)
	group = GetTenantSeriesGroup(tenantValue, value)
	if isKnown && (label == model.JobLabel || label == model.InstanceLabel) {
		a.cachedProducer, a.cachedGroup = producer, group
	}
	return group, isKnown
}

// countSeries adds change for the series firstID+i of each bit i of mask.
func (a *activeSeries) countSeries(firstID store.SeriesID, mask uint64, change int) (areAllKnown bool) {
	areAllKnown = true
	for ; mask != 0; mask &= mask - 1 {
		group, isKnown := a.findGroup(firstID + store.SeriesID(bits.TrailingZeros64(mask)))
		if isKnown {
			a.changes.Add(group, change)
		}
		areAllKnown = areAllKnown && isKnown
	}
	return areAllKnown
}

func (a *activeSeries) publishChanges() {
	if len(a.changes.ByGroup) > 0 {
		a.countsMutex.Lock()
		a.counts.Merge(a.changes, 1)
		a.countsMutex.Unlock()
		a.set.activeCounts.merge(a.changes, SeriesCounts{}, 1)
		clear(a.changes.ByGroup)
		clear(a.changes.byTenant)
		a.changes.Total = 0
	}
}

func (a *activeSeries) observeWrite(applied *applyScratch, hasStaleMarkers bool, pairs *pair.Tracker) {
	write, outcomes := &applied.command, applied.outcomes
	a.pagesMutex.Lock()
	defer a.pagesMutex.Unlock()
	if hasStaleMarkers || !areAllSaved(outcomes) {
		a.observeSamples(write, outcomes, hasStaleMarkers, pairs)
	} else {
		for _, word := range applied.idWords {
			a.markActive(word.FirstID, word.Mask)
		}
	}
	a.publishChanges()
	if a.hasListedSeries {
		a.watcher.ObserveSamples(a.store, write.references, write.timestamps, outcomes)
	}
}

func (a *activeSeries) observeSamples(write *writeCommand, outcomes []store.Outcome, hasStaleMarkers bool, pairs *pair.Tracker) {
	var firstID store.SeriesID
	var mask uint64
	for index, id := range write.references {
		isEnded := hasStaleMarkers && write.isStaleMarker(index)
		// A leader admits the inactive series of a write in parts, until none is left. So a deduplicated value must count.
		if outcomes[index] != store.Saved && (outcomes[index] != deduplicated || (isEnded && !pairs.HasEnded(id))) {
			continue
		}
		if id&^63 != firstID || isEnded {
			a.markActive(firstID, mask)
			firstID, mask = id&^63, 0
		}
		if isEnded {
			a.markEnded(id)
		} else {
			mask |= 1 << (id % 64)
		}
	}
	a.markActive(firstID, mask)
}

// findWord returns the word of a series, or nil. Outside apply it requires pagesMutex.
func (a *activeSeries) findWord(id store.SeriesID) *activeWord {
	if page := a.pages.Find(id / activePageLength); page != nil {
		return &page[id/64%activePageWords]
	}
	return nil
}

// prefetchWords starts to load the results of findWord.
func (a *activeSeries) prefetchWords(idWords []store.IDWord) {
	var words [64]*activeWord
	for batch := range slices.Chunk(idWords, len(words)) {
		for index, word := range batch {
			words[index] = a.findWord(word.FirstID)
		}
		cpu.PrefetchAll(words[:len(batch)])
	}
}

// markActive adds the series firstID+i of each bit i of mask. firstID is a multiple of 64.
func (a *activeSeries) markActive(firstID store.SeriesID, mask uint64) {
	if mask == 0 {
		return
	}
	word := a.getWord(firstID)
	if added := mask &^ word.getActiveBits(); added != 0 {
		a.countSeries(firstID, added, 1)
	}
	word.generations[0] |= mask
	a.findListedSeries(word, firstID, mask)
}

func (a *activeSeries) markEnded(id store.SeriesID) {
	word, mask := a.getWord(id), uint64(1)<<(id%64)
	a.countSeries(id&^63, mask&word.getActiveBits(), -1)
	for generation := range word.generations {
		word.generations[generation] &^= mask
	}
	a.findListedSeries(word, id&^63, mask)
}

func (a *activeSeries) getWord(id store.SeriesID) *activeWord {
	return &a.pages.GetOrCreate(id / activePageLength)[id/64%activePageWords]
}

// advanceClock starts at most one generation, so an outage expires no series.
func (a *activeSeries) advanceClock(clock int64) {
	if clock/generationWidth == a.generation {
		return
	}
	a.pagesMutex.Lock()
	defer a.pagesMutex.Unlock()
	a.generation = clock / generationWidth
	areAllKnown := true
	a.pages.DeleteFunc(func(pageIndex uint64, page *activePage) bool {
		for wordIndex := range store.SeriesID(activePageWords) {
			word := &page[wordIndex]
			oldest := word.generations[activeGenerations-1]
			copy(word.generations[1:], word.generations[:])
			word.generations[0] = 0
			word.unlisted &= word.getActiveBits()
			isKnown := a.countSeries(pageIndex*activePageLength+64*wordIndex, oldest&^word.getActiveBits(), -1)
			areAllKnown = areAllKnown && isKnown
		}
		return *page == activePage{}
	})
	a.publishChanges()
	if !areAllKnown {
		a.recountSeries()
	}
	a.advanceBaselines()
}

func (a *activeSeries) advanceBaselines() {
	var distances, steps SeriesCounts
	distances.Merge(a.counts, 1)
	distances.Merge(a.baselines, -1)
	for group, distance := range distances.ByGroup {
		steps.Add(group, distance-distance*(baselineGenerations-1)/baselineGenerations)
	}
	a.baselines.Merge(steps, 1)
	a.set.activeCounts.merge(SeriesCounts{}, steps, 1)
}

// recountSeries replaces the counts, after the labels of an active series were removed.
func (a *activeSeries) recountSeries() {
	a.changes.Merge(a.counts, -1)
	for pageIndex, page := range a.pages.All {
		for word := store.SeriesID(0); word < activePageWords; word++ {
			a.countSeries(pageIndex*activePageLength+64*word, page[word].getActiveBits(), 1)
		}
	}
	a.publishChanges()
}

// attach adds the decoded series to the counts of set.
func (a *activeSeries) attach(set *Set, series *store.Store) {
	a.set, a.store = set, series
	if a.label == set.config.SeriesLimitLabel {
		set.activeCounts.merge(a.counts, a.baselines, 1)
		return
	}
	a.label, a.counts, a.baselines = set.config.SeriesLimitLabel, SeriesCounts{}, SeriesCounts{}
	a.recountSeries()
}

func (a *activeSeries) removeAll() {
	a.set.activeCounts.merge(a.counts, a.baselines, -1)
	a.pagesMutex.Lock()
	defer a.pagesMutex.Unlock()
	a.countsMutex.Lock()
	defer a.countsMutex.Unlock()
	a.pages.Clear()
	a.counts, a.baselines = SeriesCounts{}, SeriesCounts{}
}
