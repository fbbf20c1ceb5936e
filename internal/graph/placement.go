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
	// From largePointCount input points, a request runs on the graph even if nothing may
	// be kept, for its bounded memory.
	largePointCount = 1 << 20
	// From expensivePointCount, it is kept when first seen, to avoid a second read.
	expensivePointCount = 1 << 17
	// minLabeledRowCount is the number of input rows from which kept mappings pay by themselves.
	minLabeledRowCount = 256
	// labelPassCount is how many times the ordinary evaluator hashes, builds or
	// compares the labels of a row in one operator.
	labelPassCount = 5
	// cellsPerPoint converts the points that an operator evaluates to work.CellsMerged.
	cellsPerPoint = 6
	// The part of a client's refresh above slowRefreshCost counts slowRefreshWeight times.
	slowRefreshCost   = 5 * time.Millisecond
	slowRefreshWeight = 3
	// prefetchBenefit is the work that equals a client's wait for a read. Without it, the small
	// answers lose their nodes, and so their prefetches.
	prefetchBenefit = 500 * time.Microsecond
	// prefetchedResultDivisor gives the share of the limit in which such results outrank all nodes.
	prefetchedResultDivisor = 2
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

// isExpected reports that the request has repeated, and that the next one is not overdue.
func (u usage) isExpected(now time.Time) bool {
	return u.interval > 0 && now.Sub(u.requestedAt) <= max(3*u.interval/2, assumedInterval)
}

func (u usage) isIdle(now time.Time) bool {
	return now.Sub(u.requestedAt) > idleIntervalCount*max(u.interval, assumedInterval)
}

// recordRequest requires the mutex.
func (g *Graph) recordRequest(requested *answer, request Request) {
	requested.lastRequest = request
	requested.lastRequest.Plan, requested.lastRequest.stored, requested.lastRequest.Pattern = nil, nil, nil
	if older := requested.olderVersion.Load(); older != nil && older.epoch.Number < request.Epoch.Number {
		requested.olderVersion.Store(nil)
	}
	if request.Pattern != nil {
		g.restorePattern(requested, request.Pattern)
		return
	}
	requested.usage.recordRequest(g.config.Now())
	g.schedulePrefetch(requested)
}

// candidate is a request that has no answer.
type candidate struct {
	usage      usage
	rejectedAt time.Time
}

// chooseCandidate reports whether to run a request on the graph, given its inputs.
func (g *Graph) chooseCandidate(request Request, inputs []summary.Result) (previous usage, isChosen bool) {
	rowCount, pointCount, isConfirmable := 0, 0, request.Steps.Count > 1
	for _, input := range inputs {
		rowCount, pointCount = rowCount+input.Matrix.RowCount(), pointCount+len(input.Matrix.Values)
		isConfirmable = isConfirmable && input.IsKnown
	}
	key, now := request.getKey(), g.config.Now()
	hasOperators := request.Plan.Kind != compiler.KindSummary
	isLarge := pointCount >= largePointCount
	// The answer of a bare summary spares its roll-up. A large one would only be a second copy.
	savesWork := hasOperators && rowCount >= minLabeledRowCount || isConfirmable && !request.IsRule && (hasOperators || !isLarge)
	canPrefetch := request.canPrefetch() && !isLarge
	if !savesWork && !canPrefetch {
		return usage{}, false
	}
	if request.IsOneOff {
		return usage{}, hasOperators && rowCount >= minLabeledRowCount
	}
	known, _ := g.candidates.Get(key)
	previous = known.usage
	known.usage.recordRequest(now)
	g.candidates.Put(key, known, candidateBytes)
	mayRepeat := canPrefetch && g.expectsRepeats() || request.Pattern != nil || request.IsRule || pointCount >= expensivePointCount || now.Sub(previous.requestedAt) <= maxInterval
	return previous, isLarge || mayRepeat && g.acceptsAnswer(key)
}

// acceptsAnswer reports false if the graph may hold nothing, or has recently dropped that answer.
func (g *Graph) acceptsAnswer(key answerKey) bool {
	known, _ := g.candidates.Get(key)
	limit, _ := g.shareMemory()
	return limit > 0 && g.config.Now().Sub(known.rejectedAt) >= rejectionTime
}

func (a *answer) countSettledSteps() int64 {
	steps := a.lastRequest.Steps
	if a.lastRequest.Span == 0 {
		return 0
	}
	return int64(min(steps.CountThrough(topology.GetSettledTime(a.lastRequest.Epoch.Watermark)), steps.Count-1))
}

// estimateSteps returns the cost of reading and evaluating that many steps.
func (a *answer) estimateSteps(count int64) time.Duration {
	return work.Counts{work.CellsMerged: cellsPerPoint * a.rowCount * count}.GetCost() + a.stepReadCost*time.Duration(count)
}

func (a *answer) convertToCores(costPerRequest time.Duration) float64 {
	if !a.lastRequest.IsRule {
		costPerRequest += (slowRefreshWeight - 1) * max(costPerRequest-slowRefreshCost, 0)
	}
	return costPerRequest.Seconds() / cmp.Or(a.usage.interval, assumedInterval).Seconds()
}

// estimateNodeCost returns what a refresh on new nodes costs more than one on kept ones.
func (a *answer) estimateNodeCost() time.Duration {
	return work.Counts{work.SeriesBound: labelPassCount * a.rowCount}.GetCost() + a.estimateSteps(int64(a.lastRequest.Steps.Count-1)-a.countSettledSteps())
}

// estimateNodeValue returns the cores that the nodes of an answer save per byte: the
// label work and the unsettled steps. The new step counts if it can be prefetched.
func (a *answer) estimateNodeValue(nodes []*node) float64 {
	var bytes int64
	for _, member := range nodes {
		userCount := member.answerCount
		if a.nodes == nil {
			userCount++
		}
		bytes += (nodeOverheadBytes + member.bytes.Load()) / int64(userCount)
	}
	saved := a.estimateNodeCost()
	if a.lastRequest.canPrefetch() {
		saved += a.estimateSteps(1) + prefetchBenefit
	}
	return a.convertToCores(saved) / float64(max(bytes, 1))
}

// estimateResultValue returns the cores that the kept result saves per byte: the settled
// steps, the memory that its summaries would need for them, and the wait that a prefetch spares.
func (a *answer) estimateResultValue(coresPerByte float64) float64 {
	count := a.countSettledSteps()
	saved := a.estimateSteps(count)
	if a.lastRequest.canPrefetch() {
		saved += prefetchBenefit + max(a.estimateNodeCost()-slowRefreshCost, 0)
	}
	return (a.convertToCores(saved) + coresPerByte*float64(8*a.sourceRowCount*count)) / float64(a.countedBytes)
}

// selectAnswers drops idle answers, whatever is not worth its price, and then the least
// valuable nodes and results until the graph is within limit.
func (g *Graph) selectAnswers(limit int64, coresPerByte float64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := g.config.Now()
	parts := g.listParts(now, coresPerByte)
	if g.account.GetUsedBytes() > limit {
		limit -= limit / 16 // The next few answers then cause no sorting.
		slices.SortFunc(parts, func(a, b answerPart) int { return cmp.Compare(a.value, b.value) })
		parts = omitPrefetchedResults(parts, limit/prefetchedResultDivisor)
	} else if g.account.GetUsedBytes() < limit-limit/4 {
		g.minValue = coresPerByte
	}
	for _, part := range parts {
		if part.value >= coresPerByte && g.account.GetUsedBytes() <= limit {
			continue
		}
		if part.isResult {
			g.removeAnswer(part.answer)
			g.candidates.Put(part.answer.key, candidate{usage: part.answer.usage, rejectedAt: now}, candidateBytes)
		} else {
			g.detachNodes(part.answer)
			part.answer.detachedAt, part.answer.detachedValue = now, part.value
		}
		if part.value >= coresPerByte {
			g.minValue = part.value
			g.metrics.evictions.Inc()
		}
	}
}

// omitPrefetchedResults removes from sorted parts the most valuable results that can be prefetched, up to maxBytes. Without
// its nodes an answer leases them, which takes only CPU. Without its result it has no prefetch, and its client waits for all that work.
func omitPrefetchedResults(parts []answerPart, maxBytes int64) []answerPart {
	slices.Reverse(parts)
	parts = slices.DeleteFunc(parts, func(part answerPart) bool {
		isKept := part.isResult && part.answer.lastRequest.canPrefetch() && part.answer.countedBytes <= maxBytes
		if isKept {
			maxBytes -= part.answer.countedBytes
		}
		return isKept
	})
	slices.Reverse(parts)
	return parts
}

// answerPart is the nodes of an answer, or its result.
type answerPart struct {
	answer   *answer
	isResult bool
	value    float64
}

// listParts removes the idle answers, and values the others. It requires the mutex.
func (g *Graph) listParts(now time.Time, coresPerByte float64) []answerPart {
	parts := make([]answerPart, 0, 2*len(g.answers))
	for _, current := range g.answers {
		if current.usage.isIdle(now) {
			g.removeAnswer(current)
			continue
		}
		g.countBytes(current)
		if !current.isMeasured { // Its first refresh has not ended, so only the limit can drop it.
			current.rowCount, current.sourceRowCount = countRows(current.nodes)
			parts = append(parts, answerPart{current, current.nodes == nil, max(current.estimateNodeValue(current.nodes), coresPerByte)})
			continue
		}
		resultValue := current.estimateResultValue(coresPerByte)
		if current.nodes != nil {
			nodeValue := current.estimateNodeValue(current.nodes)
			// The nodes cannot stay without the result.
			parts, resultValue = append(parts, answerPart{current, false, nodeValue}), max(resultValue, nodeValue)
		}
		parts = append(parts, answerPart{current, true, resultValue})
	}
	return parts
}
