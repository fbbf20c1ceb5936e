package inputs

import (
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
)

// hole is the Gap of one series behind newer samples.
type hole struct{ due, end int64 }

// timeline is what the timestamps of a series say about its completeness. Its slices are immutable.
type timeline struct {
	lastTime int64
	// interval predicts the sample after lastTime. It is 0 after a stale marker, and for a single sample.
	interval int64
	holes    []hole
	// ends lists the times of stale markers.
	ends []int64
	// isReturning marks the result of listReturningSeries, whose other fields only give its due time.
	isReturning bool
}

// distanceCount is the number of distances between samples from which the interval follows.
const distanceCount = 8

// jitterDivisor gives the part of an interval by which a scheduled sample may be early or late.
const jitterDivisor = 8

// isHole reports whether two samples are too far apart for jitter.
func isHole(distance, interval int64) bool { return interval > 0 && 2*distance > 3*interval }

// newTimeline ignores the holes that end by settledTime. ends lists the timestamps that are stale markers.
func newTimeline(timestamps, ends []int64, settledTime int64) timeline {
	last := len(timestamps) - 1
	result := timeline{lastTime: timestamps[last], ends: ends}
	if !slices.Contains(ends, result.lastTime) {
		result.interval = findInterval(timestamps)
	}
	if distances := measureDistances(timestamps); distances.IsEmpty() || !isHole(distances.MaxTime, distances.MinTime) {
		return result
	}
	for i, before := range timestamps[:last] {
		if after := timestamps[i+1]; after > settledTime && !slices.Contains(ends, before) {
			// Before a series has that many distances, the later ones count too.
			first := max(i-distanceCount, 0)
			if interval := findInterval(timestamps[first : min(first+distanceCount, last)+1]); isHole(after-before, interval) {
				result.holes = append(result.holes, hole{before + interval, after})
			}
		}
	}
	return result
}

// findInterval predicts the distance to the sample after timestamps. It returns 0 for a single one.
//
// A scrape schedule makes the distances multiples of one interval, however many samples are missing, except at a change of senders.
// A series without a schedule, such as one whose exporter sets its timestamps, gets its second longest distance.
func findInterval(timestamps []int64) int64 {
	var buffer [distanceCount]int64
	timestamps = timestamps[max(len(timestamps)-1-distanceCount, 0):]
	distances := buffer[:len(timestamps)-1]
	for i := range distances {
		distances[i] = timestamps[i+1] - timestamps[i]
	}
	slices.Sort(distances)
	for _, candidate := range distances {
		if isSchedule(candidate, distances) {
			return candidate
		}
	}
	return buffer[max(len(distances)-2, 0)]
}

// isSchedule reports that three quarters of distances are about multiples of interval. Among more than three, it must also repeat.
func isSchedule(interval int64, distances []int64) bool {
	jitter, equalCount, multipleCount := interval/jitterDivisor, 0, 0
	for _, distance := range distances {
		switch {
		case distance < interval:
		case distance <= interval+jitter:
			equalCount++
		case (distance+jitter)%interval <= 2*jitter:
			multipleCount++
		}
	}
	return 4*(equalCount+multipleCount) >= 3*len(distances) && (equalCount > 1 || len(distances) <= 3)
}

// measureDistances returns the least and the greatest distance between timestamps, or EmptyRange.
func measureDistances(timestamps []int64) TimeRange {
	distances := EmptyRange
	for i, after := range timestamps[1:] {
		distances = distances.Unite(TimeRange{after - timestamps[i], after - timestamps[i]})
	}
	return distances
}

// followsInterval reports that distances differ from interval only by jitter.
func followsInterval(distances TimeRange, interval int64) bool {
	return distances.MinTime >= interval-interval/jitterDivisor && distances.MaxTime <= interval+interval/jitterDivisor
}

func (t timeline) isSingleSample() bool { return t.interval == 0 && len(t.ends) == 0 }

func (t timeline) hasEnded() bool { return t.interval == 0 && len(t.ends) > 0 }

func (t timeline) getDueTime() int64 { return t.lastTime + t.interval }

// trimThrough returns t without the holes and ends up to time.
func (t timeline) trimThrough(time int64) timeline {
	for len(t.holes) > 0 && t.holes[0].end <= time {
		t.holes = t.holes[1:]
	}
	for len(t.ends) > 0 && t.ends[0] <= time {
		t.ends = t.ends[1:]
	}
	return t
}

// isOverdue reports that the sample after lastTime is due, and can still be saved.
func (t timeline) isOverdue(window TimeRange) bool {
	return t.interval > 0 && t.getDueTime() >= window.MinTime && t.getDueTime() <= window.MaxTime
}

// listStaleMarkers returns the timestamps of the stale markers of one series. histograms may be nil.
func listStaleMarkers(timestamps []int64, values []float64, histograms []*histogram.FloatHistogram) (ends []int64) {
	for i, sample := range values {
		if value.IsStaleNaN(sample) || histograms != nil && histograms[i] != nil && value.IsStaleNaN(histograms[i].Sum) {
			ends = append(ends, timestamps[i])
		}
	}
	return ends
}
