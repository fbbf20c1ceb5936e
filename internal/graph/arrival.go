package graph

import (
	"slices"
	"time"
)

const (
	// Requests are periodic if two consecutive gaps, of minPeriod to maxInterval, differ by at most periodTolerance.
	minPeriod       = 4 * time.Second
	periodTolerance = 100 * time.Millisecond
	// maxArrivalCount covers two periods of 32 viewers. More find the result of their epoch anyway.
	maxArrivalCount = 64
	// statisticsWindow is about the number of recent requests that an arrivalPredictor follows.
	statisticsWindow = 256
)

// arrival is a client's request.
type arrival struct {
	time time.Time
	// start is the time of its first step.
	start int64
}

// prediction describes the next request of a viewer. Its period is 0 if none is expected.
type prediction struct {
	period time.Duration
	// stride is the expected increase of arrival.start.
	stride int64
	// isSpeculative reports that the request has not repeated yet.
	isSpeculative bool
}

func isSamePeriod(a, b time.Duration) bool { return (a - b).Abs() <= periodTolerance }

// arrivalHistory holds the requests of one answer, which may have several viewers.
type arrivalHistory struct {
	arrivals []arrival
	period   time.Duration
}

// findPeriod returns the gap of three equidistant requests that end with added, or 0.
func (h *arrivalHistory) findPeriod(added arrival) (period time.Duration) {
	for _, other := range slices.Backward(h.arrivals) {
		gap := added.time.Sub(other.time)
		// Requests of different viewers can be equidistant, but only the real period recurs.
		isCandidate := gap >= minPeriod && gap <= maxInterval && (period == 0 || isSamePeriod(gap, h.period))
		if isCandidate && h.findArrival(other.time.Add(-gap)) != nil {
			period = gap
		}
	}
	return period
}

func (h *arrivalHistory) findArrival(expected time.Time) *arrival {
	index, _ := slices.BinarySearchFunc(h.arrivals, expected.Add(-periodTolerance), func(a arrival, earliest time.Time) int { return a.time.Compare(earliest) })
	if index == len(h.arrivals) || h.arrivals[index].time.Sub(expected) > periodTolerance {
		return nil
	}
	return &h.arrivals[index]
}

// arrivalPredictor applies the most common period of a node to the requests that have none yet.
// Their second and third refreshes are the slowest, because their tiles are not maintained yet.
type arrivalPredictor struct {
	// commonPeriod is the winner of a Boyer-Moore majority vote, by voteCount.
	commonPeriod time.Duration
	voteCount    int
	// repeatShare approximates the fraction of new requests that recur after commonPeriod.
	repeatShare float64
}

func (p *arrivalPredictor) expectsRepeats() bool { return p.repeatShare > 0.5 }

// predictArrival adds a request to history.
func (p *arrivalPredictor) predictArrival(history *arrivalHistory, added arrival) (next prediction) {
	period := history.findPeriod(added)
	if period == 0 {
		period = p.commonPeriod
	} else {
		p.countVote(period)
	}
	if previous := history.findArrival(added.time.Add(-period)); previous != nil && period > 0 {
		if history.period == 0 {
			p.countRepeat()
		}
		next, history.period = prediction{period: period, stride: added.start - previous.start}, period
	} else if len(history.arrivals) == 0 {
		next = prediction{period, period.Milliseconds(), true}
		p.repeatShare *= 1 - 1.0/statisticsWindow
	}
	if len(history.arrivals) == maxArrivalCount {
		history.arrivals = slices.Delete(history.arrivals, 0, 1)
	}
	history.arrivals = append(history.arrivals, added)
	return next
}

func (p *arrivalPredictor) countRepeat() { p.repeatShare = min(p.repeatShare+1.0/statisticsWindow, 1) }

func (p *arrivalPredictor) countVote(period time.Duration) {
	switch {
	case isSamePeriod(period, p.commonPeriod):
		p.voteCount = min(p.voteCount+1, statisticsWindow)
	case p.voteCount > 0:
		p.voteCount--
	default:
		p.commonPeriod = period.Round(time.Second)
	}
}
