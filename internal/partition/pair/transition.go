package pair

import (
	"math"

	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/store"
)

// The series of one scrape mostly have equal elections, apart from their held values. If a value changes its election
// without reading the store or the pauses, the same sender and timestamp change every equal election in the same way.

// Transition is the effect of the last such value. It is valid within one write. The zero value is none.
type Transition struct {
	sender        SenderID
	timestamp     int64
	before, after election
	verdict       Verdict
	// isPending is set if after has a new held value or a pending marker.
	isPending bool
}

// findPlainElection returns nil if a value of the series may need more than its election.
func (t *Tracker) findPlainElection(id store.SeriesID) (*electionPage, *election) {
	page := t.pages.Find(id / electionPageLength)
	series := page.findElection(id % electionPageLength)
	if series == nil || len(page.pauses) > 0 || series.held.valueBits == value.StaleNaN {
		return nil, nil
	}
	return page, series
}

// ElectAndRecord is Elect. It sets last if RepeatTransition can repeat the effect.
func (t *Tracker) ElectAndRecord(last *Transition, sample *Sample, flush func()) Verdict {
	_, series := t.findPlainElection(sample.Series)
	if series == nil || !t.HasVersion3 || sample.IsMarker || sample.Histogram != nil || sample.Delta != 0 || !series.isSteady(sample.Sender) {
		return t.Elect(sample, flush)
	}
	before, releasedCount, hasReadStore := *series, len(t.released), false
	verdict := t.Elect(sample, func() {
		hasReadStore = true
		flush()
	})
	if !hasReadStore && len(t.released) == releasedCount {
		_, isPending := series.findPendingMarker()
		isHeld := series.held.timestamp != 0 && series.held.timestamp != before.held.timestamp
		*last = Transition{sample.Sender, sample.Timestamp, before, *series, verdict, isPending || isHeld}
	}
	return verdict
}

// isSteady reports whether the election has an interval, a live sender with id, and no pending marker.
func (e *election) isSteady(id SenderID) bool {
	if _, isPending := e.findPendingMarker(); isPending || e.interval == 0 {
		return false
	}
	for _, sender := range e.listSenders() {
		if sender.id == id {
			return sender.lastTime != noTime && !sender.hasEnded()
		}
	}
	return false
}

// RepeatTransition is Elect for a float that is no delta. If last does not apply to it, it changes nothing and returns false.
func (t *Tracker) RepeatTransition(last *Transition, id store.SeriesID, sender SenderID, timestamp int64, sample float64) (_ Verdict, isRepeated bool) {
	if sender != last.sender || timestamp != last.timestamp || value.IsStaleNaN(sample) {
		return 0, false
	}
	page, series := t.findPlainElection(id)
	if series == nil {
		return 0, false
	}
	heldBits := series.held.valueBits
	if last.before.held.valueBits = heldBits; *series != last.before {
		return 0, false
	}
	switch *series = last.after; series.held.timestamp {
	case 0:
	case last.before.held.timestamp:
		series.held.valueBits = heldBits
	default:
		series.held.valueBits = math.Float64bits(sample)
	}
	page.mayHavePending = page.mayHavePending || last.isPending
	return last.verdict, true
}
