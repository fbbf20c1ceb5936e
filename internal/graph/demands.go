package graph

import (
	"slices"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/wire"
)

// Query is a client's query that this node evaluates for the whole cluster. Another node takes
// its answers over by repeating it.
type Query interface {
	// GetHome returns the summary whose owner evaluates the query.
	GetHome() compiler.Summary
	Encode() []byte
}

// Pattern says when the requests of a Query arrive.
type Pattern struct {
	interval, period time.Duration
	// arrivalTimes has one request of each viewer, in Unix nanoseconds.
	arrivalTimes []int64
}

// Encode appends p to a message.
func (p Pattern) Encode(encoder *wire.Encoder) {
	encoder.Varint(int64(p.interval))
	encoder.Varint(int64(p.period))
	wire.EncodeList(encoder, p.arrivalTimes, (*wire.Encoder).Varint)
}

// DecodePattern reads the result of Pattern.Encode.
func DecodePattern(decoder *wire.Decoder) *Pattern {
	return &Pattern{time.Duration(decoder.Varint()), time.Duration(decoder.Varint()), wire.DecodeList(decoder, (*wire.Decoder).Varint)}
}

// ListQueries returns the queries whose next request is expected. A new one is presumed to repeat as most others do.
func (g *Graph) ListQueries() map[Query]Pattern {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	patterns, now := map[Query]Pattern{}, g.config.Now()
	for _, current := range g.answers {
		pattern := Pattern{interval: current.usage.interval, period: current.history.period}
		isNew := pattern.period == 0 && g.prefetcher.expectsRepeats() && now.Sub(current.usage.requestedAt) <= g.prefetcher.commonPeriod+periodTolerance
		if current.lastRequest.Query == nil || !current.usage.isExpected(now) && !isNew {
			continue
		} else if isNew {
			pattern.period = g.prefetcher.commonPeriod
		}
		for _, known := range current.history.arrivals {
			if time.Since(known.time) < pattern.period+periodTolerance {
				pattern.arrivalTimes = append(pattern.arrivalTimes, known.time.UnixNano())
			}
		}
		patterns[current.lastRequest.Query] = pattern
	}
	return patterns
}

// DropQueries removes the answers of the queries whose home isMoved accepts.
func (g *Graph) DropQueries(isMoved func(home compiler.Summary) bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, current := range g.answers {
		if query := current.lastRequest.Query; query != nil && isMoved(query.GetHome()) {
			g.removeAnswer(current)
		}
	}
}

// restorePattern gives an answer without requests those that another node had, and schedules their prefetches. It requires the mutex.
func (g *Graph) restorePattern(restored *answer, pattern *Pattern) {
	if len(restored.history.arrivals) > 0 {
		return
	}
	restored.usage = usage{g.config.Now(), pattern.interval}
	if pattern.period < minPeriod || g.prefetcher.ctx == nil || !restored.lastRequest.canPrefetch() {
		return
	}
	restored.history.period = pattern.period
	if pattern.interval > 0 { // A node that has just started would otherwise expect no new request to repeat.
		g.prefetcher.countVote(pattern.period)
		g.prefetcher.countRepeat()
	}
	for _, unixTime := range pattern.arrivalTimes[:min(len(pattern.arrivalTimes), maxArrivalCount)] {
		age := max(time.Since(time.Unix(0, unixTime)), 0) % pattern.period
		restored.history.arrivals = append(restored.history.arrivals, arrival{time.Now().Add(-age), restored.lastRequest.Steps.Start})
		g.startPrefetchTimer(restored, prediction{period: pattern.period - age, stride: pattern.period.Milliseconds()})
	}
	slices.SortFunc(restored.history.arrivals, func(a, b arrival) int { return a.time.Compare(b.time) })
}
