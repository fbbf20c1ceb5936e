package pair

import (
	"math"
	"slices"

	"panedb/internal/store"
	"panedb/internal/wire"
)

// If a pair has written to a cluster at times that a backup covers too, the stale marker of one side can hide a value of the
// other. Elections and pauses end with the lateness window, so a restore finds such markers from the samples of both sides.

// Spans describes consecutive samples of one series of a backup, whether or not the restore has saved them.
type Spans struct {
	// maxGap is the longest time between two values with no scrape between them.
	maxGap int64
	// values holds the ascending ranges without a stale marker or a longer gap.
	values  []timeRange
	markers []archivedMarker
}

type timeRange struct{ minTime, maxTime int64 }

// archivedMarker has the timestamps of a stale marker and of its neighbors in the backup. nextTime is 0 if that is unknown.
type archivedMarker struct{ previousTime, timestamp, nextTime int64 }

// MinSpanSamples is the least number of samples that shows a scrape interval.
const MinSpanSamples = 3

// NewSpans takes at least MinSpanSamples ascending timestamps.
func NewSpans(timestamps []int64, isMarker func(index int) bool) Spans {
	s := Spans{maxGap: computeMedianGap(timestamps)*3/2 - 1}
	for index := 1; index < len(timestamps); index++ {
		previousTime, timestamp := timestamps[index-1], timestamps[index]
		switch last := len(s.values) - 1; {
		case isMarker(index):
			s.markers = append(s.markers, archivedMarker{previousTime: previousTime, timestamp: timestamp})
			if index+1 < len(timestamps) {
				s.markers[len(s.markers)-1].nextTime = timestamps[index+1]
			}
		case isMarker(index-1) || timestamp-previousTime > s.maxGap:
		case last >= 0 && s.values[last].maxTime == previousTime:
			s.values[last].maxTime = timestamp
		default:
			s.values = append(s.values, timeRange{previousTime, timestamp})
		}
	}
	return s
}

// RefuteMarkersBySpans follows the restore of the samples of spans. DeleteRefutedMarkers must follow it.
func (t *Tracker) RefuteMarkersBySpans(id store.SeriesID, spans *Spans) {
	if t.FindSender(id) == 0 && !t.past.hasOtherSender(id, SeveralSenders, noTime, math.MaxInt64, false) {
		return // Only a series of redundant senders has markers that are not final.
	}
	series := t.findSeries(id)
	if series == nil {
		series = new(election)
	}
	for _, span := range spans.values {
		for _, markerTime := range t.Store.ListStaleMarkers(id, span.minTime, span.maxTime) {
			t.addRefutedMarker(id, series, markerTime)
		}
	}
	for _, marker := range spans.markers {
		if t.isBetweenForeignValues(id, marker, spans.maxGap) {
			t.addRefutedMarker(id, series, marker.timestamp)
		}
	}
}

// isBetweenForeignValues reports whether marker is stored between the values of consecutive scrapes of the other side. Its
// own neighbors do not count: between one of those and a foreign value, the other side may have failed too.
func (t *Tracker) isBetweenForeignValues(id store.SeriesID, marker archivedMarker, maxGap int64) bool {
	stored := slices.DeleteFunc(t.Store.ListTimestamps(id, marker.timestamp-maxGap, marker.timestamp+maxGap), func(timestamp int64) bool {
		return timestamp == marker.previousTime || timestamp == marker.nextTime
	})
	index, isStored := slices.BinarySearch(stored, marker.timestamp)
	if !isStored || index == 0 || index == len(stored)-1 {
		return false
	}
	previousTime, nextTime := stored[index-1], stored[index+1]
	return nextTime-previousTime <= maxGap && slices.Equal(t.Store.ListStaleMarkers(id, previousTime, nextTime), stored[index:index+1])
}

// DeleteRefutedMarkers is retractMarkers for markers of any age.
func (t *Tracker) DeleteRefutedMarkers() { t.removeMarkers(noTime, t.Store.DeleteSamples) }

// Encode appends: maxGap count (minTime maxTime)* count (previousTime timestamp nextTime)*.
func (s *Spans) Encode(encoder *wire.Encoder) {
	encoder.Varint(s.maxGap)
	wire.EncodeList(encoder, s.values, func(encoder *wire.Encoder, span timeRange) {
		encoder.Varint(span.minTime)
		encoder.Varint(span.maxTime)
	})
	wire.EncodeList(encoder, s.markers, func(encoder *wire.Encoder, marker archivedMarker) {
		encoder.Varint(marker.previousTime)
		encoder.Varint(marker.timestamp)
		encoder.Varint(marker.nextTime)
	})
}

// Decode reads what Encode wrote.
func (s *Spans) Decode(decoder *wire.Decoder) {
	if s.maxGap = decoder.Varint(); s.maxGap < 0 || s.maxGap > 2*maxScrapeInterval {
		decoder.Failf("the gap of %d ms is not from 0 to %d", s.maxGap, 2*maxScrapeInterval)
	}
	s.values = wire.DecodeList(decoder, func(decoder *wire.Decoder) timeRange { return timeRange{decoder.Varint(), decoder.Varint()} })
	s.markers = wire.DecodeList(decoder, func(decoder *wire.Decoder) archivedMarker {
		return archivedMarker{decoder.Varint(), decoder.Varint(), decoder.Varint()}
	})
}
