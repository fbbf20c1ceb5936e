package graph

import (
	"cmp"
	"slices"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// This file decides which answers are maintained.

const (
	// A request over largePointCount input points runs on the graph when first seen, for
	// its bounded memory, and because reading them again would be expensive.
	largePointCount = 1 << 20
	// minLabeledRowCount is the number of input rows from which kept mappings pay by themselves.
	minLabeledRowCount = 256
	// labelPassCount is how many times the ordinary evaluator hashes, builds or
	// compares the labels of a row in one operator.
	labelPassCount = 5
	// An answer is dropped after idleIntervalCount intervals without a request. An
	// interval is assumedInterval until the second request, and at most maxInterval.
	idleIntervalCount = 3
	assumedInterval   = 30 * time.Second
	maxInterval       = 6 * time.Minute
	// rejectionTime is how long a dropped answer is not maintained again.
	rejectionTime  = 2 * time.Minute
	candidateBytes = 128
)

// usage is the history of the requests with one answerKey.
type usage struct {
	requestedAt time.Time
	// interval is a moving average, or 0 before the second request.
	interval time.Duration
}

func (u *usage) recordRequest(now time.Time) {
	if gap := max(now.Sub(u.requestedAt), time.Millisecond); gap <= maxInterval {
		u.interval = (3*cmp.Or(u.interval, gap) + gap) / 4
	}
	u.requestedAt = now
}

func (u usage) isIdle(now time.Time) bool {
	return now.Sub(u.requestedAt) > idleIntervalCount*max(u.interval, assumedInterval)
}

func (a *answer) recordRequest(request Request, now time.Time) {
	a.usage.recordRequest(now)
	a.lastRequest = request
	a.lastRequest.Plan = nil
}

// candidate is a request that has no answer.
type candidate struct {
	usage      usage
	rejectedAt time.Time
	// isUnsupported reports that the cause of the rejection was the data, not the price.
	isUnsupported bool
}

// chooseCandidate reports whether to run a request on the graph, given its inputs.
func (g *Graph) chooseCandidate(request Request, inputs []summary.Result) (previous usage, isChosen bool) {
	rowCount, pointCount, isConfirmable := 0, 0, request.Steps.Count > 1
	for _, input := range inputs {
		rowCount, pointCount = rowCount+input.Matrix.RowCount(), pointCount+len(input.Matrix.Values)
		isConfirmable = isConfirmable && input.Generation != 0
	}
	key, now := request.getKey(), g.config.Now()
	hasOperators := request.Plan.Kind != compiler.KindSummary
	isLarge := pointCount >= largePointCount
	// The answer of a bare summary spares its roll-up. A large one would only be a second copy.
	if isUseful := hasOperators && rowCount >= minLabeledRowCount || isConfirmable && !request.IsRule && (hasOperators || !isLarge); !isUseful {
		return usage{}, false
	}
	known, _ := g.candidates.Get(key)
	isRejected := now.Sub(known.rejectedAt) < rejectionTime
	if isRejected && known.isUnsupported {
		return usage{}, false
	}
	previous = known.usage
	known.usage.recordRequest(now)
	g.candidates.Put(key, known, candidateBytes)
	limit, _ := g.config.Summaries.ShareMemory(g.account.GetUsedBytes())
	isRepeated := request.IsRule || now.Sub(previous.requestedAt) <= maxInterval
	return previous, isLarge || isRepeated && !isRejected && limit > 0
}

// estimateValue returns the cores that an answer saves per byte. It requires the mutex.
// Besides work, it saves the settled steps of its summaries, which have the given price.
func (a *answer) estimateValue(coresPerByte float64) float64 {
	steps, bytes := a.lastRequest.Steps, a.countedBytes
	settledCount := int64(steps.CountThrough(topology.GetSettledTime(a.lastRequest.Epoch.Watermark)))
	var saved work.Counts
	var savedBytes int64
	for _, member := range a.nodes {
		rowCount := member.rowCount.Load()
		bytes += member.countedBytes / int64(member.answerCount)
		saved.Add(work.Counts{work.SeriesBound: labelPassCount * rowCount, work.CellsMerged: rowCount * int64(steps.Count-1)})
		if member.newOperator == nil {
			savedBytes += 8 * rowCount * settledCount
		}
	}
	savedCores := saved.GetCost().Seconds() / cmp.Or(a.usage.interval, assumedInterval).Seconds()
	return (savedCores + coresPerByte*float64(savedBytes)) / float64(max(bytes, 1))
}

// selectAnswers drops the answers that are idle or not worth their price, and then the
// least valuable ones until the graph is within limit.
func (g *Graph) selectAnswers(limit int64, coresPerByte float64) {
	type rankedAnswer struct {
		*answer
		value float64
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := g.config.Now()
	ranked := make([]rankedAnswer, 0, len(g.answers))
	for _, current := range g.answers {
		if current.usage.isIdle(now) {
			g.removeAnswer(current)
		} else {
			g.countBytes(current)
			ranked = append(ranked, rankedAnswer{current, current.estimateValue(coresPerByte)})
		}
	}
	if g.account.GetUsedBytes() > limit {
		limit -= limit / 16 // The next few answers then cause no sorting.
		slices.SortFunc(ranked, func(a, b rankedAnswer) int { return cmp.Compare(a.value, b.value) })
	}
	for _, current := range ranked {
		// The value of an answer is unknown until its first refresh has finished.
		isTooExpensive := current.value < coresPerByte && current.version.Load().epoch.Number > 0
		if isTooExpensive || g.account.GetUsedBytes() > limit {
			g.removeAnswer(current.answer)
			g.candidates.Put(current.key, candidate{usage: current.usage, rejectedAt: now}, candidateBytes)
			g.metrics.evictions.Inc()
		}
	}
}
