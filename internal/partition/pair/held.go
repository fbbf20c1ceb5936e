package pair

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/store"
	"panedb/internal/store/runs"
)

// A standby's value is dropped while the elected sender may still deliver its own. If that one has
// stopped instead, the value belongs in the gap. So an election holds the newest such value, until
// a nearby one is saved, a later one is, or the elected sender is silent.

// maxHeldBytes bounds the held histograms of a partition from topology.ClusterVersion6 on. It decides which samples
// are saved, so it cannot depend on the memory of a node.
const maxHeldBytes = 256 << 10

func (s *Sample) getHistogramBytes() int {
	if s.Histogram == nil {
		return 0
	}
	return s.Histogram.Size()
}

func (t *Tracker) canHold(sample *Sample) bool {
	return sample.Histogram == nil || !t.HasVersion6 || t.heldBytes+sample.Histogram.Size() <= maxHeldBytes
}

// heldValue is empty if its timestamp is 0. Otherwise that is after election.newest.
type heldValue struct {
	timestamp int64
	valueBits uint64 // value.StaleNaN for one in Tracker.heldHistograms
}

// updateHeldValue follows the election of a value. previousTime is its sender's
// lastTime, and previousNewest that of the series, before the election.
func (t *Tracker) updateHeldValue(series *election, sample *Sample, isSaved bool, previousTime, previousNewest int64) {
	timestamp, heldTime, spacing := sample.Timestamp, series.held.timestamp, series.getMinSpacing()
	// Consecutive values of one sender are distinct, however close they are.
	isDistinctFrom := func(earlierTime int64) bool {
		return timestamp > earlierTime+spacing || (timestamp > earlierTime && previousTime == earlierTime)
	}
	switch {
	case !isSaved:
		if timestamp > heldTime && series.interval != 0 && t.canHold(sample) && (isDistinctFrom(previousNewest) || previousTime == heldTime) {
			t.holdValue(series, sample)
		}
	case heldTime == 0:
	case isDistinctFrom(heldTime):
		t.releaseHeldValue(sample.Series, series, previousNewest, timestamp)
	case timestamp >= heldTime-spacing:
		t.dropHeldValue(sample.Series, series)
	}
}

func (t *Tracker) holdValue(series *election, sample *Sample) {
	t.dropHeldValue(sample.Series, series)
	series.held = heldValue{sample.Timestamp, math.Float64bits(sample.Value)}
	if sample.Histogram != nil {
		if t.heldHistograms == nil {
			t.heldHistograms = map[store.SeriesID]*histogram.FloatHistogram{}
		}
		series.held.valueBits, t.heldHistograms[sample.Series] = value.StaleNaN, sample.Histogram
		t.heldBytes += sample.Histogram.Size()
	}
	t.pages.Find(sample.Series / electionPageLength).mayHavePending = true
}

func (t *Tracker) dropHeldValue(id store.SeriesID, series *election) {
	if series.held.valueBits == value.StaleNaN {
		t.heldBytes -= t.heldHistograms[id].Size()
		delete(t.heldHistograms, id)
	}
	series.held = heldValue{}
}

func (t *Tracker) getHeldSample(id store.SeriesID, series *election) Sample {
	return Sample{Series: id, Timestamp: series.held.timestamp, Value: math.Float64frombits(series.held.valueBits), Histogram: t.heldHistograms[id]}
}

// releasedValue is due unless the store has a value from minTime to maxTime, which a later sample of the same write can be.
type releasedValue struct {
	Sample
	minTime, maxTime int64
}

// releaseHeldValue makes the held value due. It lies between the saved values at previousTime and nextTime.
func (t *Tracker) releaseHeldValue(id store.SeriesID, series *election, previousTime, nextTime int64) {
	held, spacing := t.getHeldSample(id, series), series.getMinSpacing()
	t.released = append(t.released, releasedValue{held, max(held.Timestamp-spacing, previousTime+1), min(held.Timestamp+spacing, nextTime-1)})
	t.dropHeldValue(id, series)
	series.recordSavedValue(1, held.Timestamp)
}

// resolveHeldValue decides on a held value if the series has ended, or its elected sender is silent at now.
func (t *Tracker) resolveHeldValue(id store.SeriesID, series *election, now int64) {
	switch {
	case series.held.timestamp == 0:
	case series.isEnded:
		t.dropHeldValue(id, series)
	case series.isSilentAt(0, now):
		t.releaseHeldValue(id, series, series.newest, math.MaxInt64)
	}
}

// DeleteHeldValues accompanies a deletion from the series ids.
func (t *Tracker) DeleteHeldValues(ids runs.List, minTime, maxTime int64) {
	for _, held := range t.ListHeldValues() {
		if ids.Contains(held.Series) && held.Timestamp >= minTime && held.Timestamp <= maxTime {
			t.dropHeldValue(held.Series, t.findSeries(held.Series))
		}
	}
	for id := range t.heldDeltas {
		t.removeHeldDeltas(id, func(held *Sample) bool {
			return ids.Contains(id) && held.Timestamp >= minTime && held.Timestamp <= maxTime
		})
	}
}

// GetHeldBytes returns the memory of the held histograms and deltas, and of the pauses.
func (t *Tracker) GetHeldBytes() int {
	return t.heldBytes + t.heldDeltaCount*heldDeltaBytes + t.pauseCount*pauseBytes
}

// ListHeldValues returns them for a checkpoint, by series.
func (t *Tracker) ListHeldValues() (samples []Sample) {
	for pageIndex, page := range t.pages.All {
		if !page.mayHavePending {
			continue
		}
		for position, series := range page.iterateElections() {
			if series.held.timestamp != 0 {
				samples = append(samples, t.getHeldSample(pageIndex*electionPageLength+position, series))
			}
		}
	}
	return samples
}

// RestoreHeldValue follows Decode, for each result of ListHeldValues.
func (t *Tracker) RestoreHeldValue(sample *Sample) {
	if series := t.findSeries(sample.Series); series != nil {
		t.holdValue(series, sample)
	}
}
