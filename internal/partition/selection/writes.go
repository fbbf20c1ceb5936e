package selection

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/store"
	"panedb/internal/store/runs"
)

// pointGuard lists the samples that clients write, while a deletion is pending, in the series of which it removes the points of rules.
type pointGuard struct {
	deletionID  uint64
	matcherSets [][]*labels.Matcher
	// samples is complete in [minTime, maxTime].
	minTime, maxTime int64
	isRestored       bool
	samples          store.SampleSet

	// ids caches the series of matcherSets below nextID.
	ids    runs.List
	nextID store.SeriesID
}

func (g *pointGuard) matchSeries(target *store.Store) runs.List {
	if nextID := target.GetNextSeriesID(); nextID != g.nextID {
		g.ids, g.nextID = runs.Unite([]runs.List{g.ids, target.MatchSeriesFrom(g.matcherSets, g.nextID)}), nextID
	}
	return g.ids
}

func (g *pointGuard) addSamples(added store.SampleSet) {
	for _, timestamp := range added.ListTimestamps() {
		if timestamp >= g.minTime && timestamp <= g.maxTime && !g.samples.AddSamples(timestamp, added[timestamp]) {
			g.maxTime = timestamp - 1
		}
	}
}

// addStoredSamples adds all from minTime on. The deletion's own selection still removes those that preceded its call.
func (g *pointGuard) addStoredSamples(target *store.Store, minTime int64) {
	stored := store.SampleSet{}
	for id := range g.matchSeries(target).All {
		for _, timestamp := range target.ListTimestamps(id, max(minTime, g.minTime), math.MaxInt64/2) {
			stored[timestamp] = stored[timestamp].AppendID(id)
		}
	}
	g.addSamples(stored)
}

// ListGuardedSeries returns the series of which pending deletions will remove the points of rules. isKept
// reports whether a sample of those outlasts all these removals, as one that a client has written meanwhile does.
func (t *Tracker) ListGuardedSeries() (ids runs.List, isKept func(id store.SeriesID, timestamp int64) bool) {
	for _, guard := range t.guards {
		ids = runs.Unite([]runs.List{ids, guard.matchSeries(t.Store)})
	}
	return ids, func(id store.SeriesID, timestamp int64) bool {
		return !slices.ContainsFunc(t.guards, func(guard *pointGuard) bool {
			return guard.ids.Contains(id) && timestamp >= guard.minTime && timestamp <= guard.maxTime && !guard.samples[timestamp].Contains(id)
		})
	}
}

// Write is the result of appending samples that are not the output of a rule. Its slices are parallel.
type Write struct {
	IDs        []store.SeriesID
	Timestamps []int64
	Outcomes   []store.Outcome
	// IsFromArchive marks an import or a restore.
	IsFromArchive bool
}

// collectSamples returns nil if isIncluded holds for none.
func (w Write) collectSamples(isIncluded func(store.SeriesID, store.Outcome) bool) (collected store.SampleSet) {
	for index, outcome := range w.Outcomes {
		if id := w.IDs[index]; isIncluded(id, outcome) {
			if collected == nil {
				collected = store.SampleSet{}
			}
			collected[w.Timestamps[index]] = append(collected[w.Timestamps[index]], runs.Run{Start: id, End: id + 1})
		}
	}
	for timestamp, unordered := range collected {
		collected[timestamp] = runs.Normalize(unordered)
	}
	return collected
}

// ObserveWrite excludes the accepted samples from all deletions that have begun. The outcome of a sample that must stay selected becomes store.Retry.
func (t *Tracker) ObserveWrite(write Write) {
	if t.IsEmpty() {
		return
	}
	t.Arrivals.addWrite(write, t.clock.Load())
	for _, guard := range t.guards {
		if ids := guard.matchSeries(t.Store); len(ids) > 0 && (!guard.isRestored || !write.IsFromArchive) {
			guard.addSamples(write.collectSamples(func(id store.SeriesID, outcome store.Outcome) bool {
				return (outcome == store.Saved || outcome == store.Duplicate) && ids.Contains(id)
			}))
		}
	}
	if !t.Store.HasPendingSelections() {
		return
	}
	resent := write.collectSamples(func(_ store.SeriesID, outcome store.Outcome) bool { return outcome == store.Duplicate })
	if resent == nil {
		return
	}
	selected := t.Store.KeepSamples(resent)
	for index, outcome := range write.Outcomes {
		if outcome == store.Duplicate && selected[write.Timestamps[index]].Contains(write.IDs[index]) {
			write.Outcomes[index] = store.Retry
		}
	}
}
