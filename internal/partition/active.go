package partition

import (
	"math/bits"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/zeebo/xxh3"

	"panedb/internal/store"
)

// A series is active from a saved sample until a stale marker, or until it has had no
// sample in any of the last activeGenerations generations of the cluster clock.
const (
	activeGenerations = 3
	generationWidth   = 60_000 // milliseconds
	activePageWords   = 64
	activePageLength  = 64 * activePageWords
)

// SeriesGroup identifies the series with one value of Config.SeriesLimitLabel.
type SeriesGroup uint64

// GetSeriesGroup returns the group of a label value.
func GetSeriesGroup(value string) SeriesGroup { return SeriesGroup(xxh3.HashString(value)) }

// SeriesCounts counts series in total and by group. The zero value is empty.
type SeriesCounts struct {
	Total   int
	ByGroup map[SeriesGroup]int // with no zero counts
}

// Add changes the count of a group.
func (c *SeriesCounts) Add(group SeriesGroup, change int) {
	if c.ByGroup == nil {
		c.ByGroup = map[SeriesGroup]int{}
	}
	c.Total += change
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

// nodeSeriesCounts is the sum over the replicas of a Set.
type nodeSeriesCounts struct {
	mutex sync.Mutex
	SeriesCounts
}

func (c *nodeSeriesCounts) merge(other SeriesCounts, sign int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.Merge(other, sign)
}

// CountActiveSeries returns the active series of all open replicas, and those of one group.
func (s *Set) CountActiveSeries(group SeriesGroup) (total, inGroup int) {
	s.activeCounts.mutex.Lock()
	defer s.activeCounts.mutex.Unlock()
	return s.activeCounts.Total, s.activeCounts.ByGroup[group]
}

// GetSeriesLimitLabel returns the name of the label whose values are the groups.
func (s *Set) GetSeriesLimitLabel() string { return s.config.SeriesLimitLabel }

// activePage holds one bit per series and generation, the newest generation first.
type activePage [activeGenerations][activePageWords]uint64

func (p *activePage) getActiveBits(word uint32) (active uint64) {
	for generation := range p {
		active |= p[generation][word]
	}
	return active
}

// activeSeries is the set of active series of one replica. Only apply uses it. It is not
// in checkpoints: it decides no outcome, and the next scrapes restore it.
type activeSeries struct {
	set   *Set
	store *store.Store

	pages      []*activePage // by SeriesID / activePageLength; nil if empty
	generation int64
	// counts is the replica's part of Set.activeCounts, and changes is not yet added to either.
	counts, changes SeriesCounts

	// The last result of findGroup, if it holds for a whole producer.
	cachedProducer store.ProducerID
	cachedGroup    SeriesGroup
}

// findGroup reports false for a series that is no longer in the index.
func (a *activeSeries) findGroup(id store.SeriesID) (group SeriesGroup, isKnown bool) {
	producer, label := a.store.ProducerOf(id), a.set.config.SeriesLimitLabel
	if producer != 0 && producer == a.cachedProducer {
		return a.cachedGroup, true
	}
	value, isKnown := a.store.FindLabelValue(id, label)
	group = GetSeriesGroup(value)
	if isKnown && (label == model.JobLabel || label == model.InstanceLabel) {
		a.cachedProducer, a.cachedGroup = producer, group
	}
	return group, isKnown
}

// countSeries adds change for the series firstID+i of each bit i of mask.
func (a *activeSeries) countSeries(firstID store.SeriesID, mask uint64, change int) (areAllKnown bool) {
	areAllKnown = true
	for ; mask != 0; mask &= mask - 1 {
		group, isKnown := a.findGroup(firstID + uint32(bits.TrailingZeros64(mask)))
		if isKnown {
			a.changes.Add(group, change)
		}
		areAllKnown = areAllKnown && isKnown
	}
	return areAllKnown
}

func (a *activeSeries) publishChanges() {
	if len(a.changes.ByGroup) > 0 {
		a.counts.Merge(a.changes, 1)
		a.set.activeCounts.merge(a.changes, 1)
		clear(a.changes.ByGroup)
		a.changes.Total = 0
	}
}

func (a *activeSeries) observeWrite(write *writeCommand, outcomes []store.Outcome) {
	var page *activePage
	var pageIndex uint32
	for index, id := range write.references {
		if outcomes[index] != store.Saved {
			continue
		}
		if page == nil || id/activePageLength != pageIndex {
			pageIndex = id / activePageLength
			page = getOrCreatePage(&a.pages, pageIndex)
		}
		word, mask := id/64%activePageWords, uint64(1)<<(id%64)
		if write.isStaleMarker(index) {
			a.countSeries(id&^63, mask&page.getActiveBits(word), -1)
			for generation := range page {
				page[generation][word] &^= mask
			}
			continue
		}
		if (page[0][word]|page[1][word])&mask == 0 {
			a.countSeries(id&^63, mask&^page.getActiveBits(word), 1)
		}
		page[0][word] |= mask
	}
	a.publishChanges()
}

// advanceClock starts at most one generation, so an outage expires no series.
func (a *activeSeries) advanceClock(clock int64) {
	if clock/generationWidth == a.generation {
		return
	}
	a.generation = clock / generationWidth
	areAllKnown := true
	for pageIndex, page := range a.pages {
		if page == nil {
			continue
		}
		oldest := page[activeGenerations-1]
		copy(page[1:], page[:])
		clear(page[0][:])
		for word := range uint32(activePageWords) {
			isKnown := a.countSeries(uint32(pageIndex)*activePageLength+64*word, oldest[word]&^page.getActiveBits(word), -1)
			areAllKnown = areAllKnown && isKnown
		}
		if *page == (activePage{}) {
			a.pages[pageIndex] = nil
		}
	}
	a.publishChanges()
	if !areAllKnown {
		a.recountSeries()
	}
}

// recountSeries replaces the counts, after the labels of an active series were removed.
func (a *activeSeries) recountSeries() {
	a.changes.Merge(a.counts, -1)
	for pageIndex, page := range a.pages {
		for word := uint32(0); page != nil && word < activePageWords; word++ {
			a.countSeries(uint32(pageIndex)*activePageLength+64*word, page.getActiveBits(word), 1)
		}
	}
	a.publishChanges()
}

func (a *activeSeries) removeAll() {
	a.pages = nil
	a.recountSeries()
}
