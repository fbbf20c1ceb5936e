// Package graph maintains the final operators of repeated queries, so that a refresh
// costs what has changed since the last one.
//
// # Contract
//
// A maintained answer has the bytes that the ordinary evaluator of package query gives
// at the same epoch. The graph changes only cost, and may drop any state at any time.
// Whatever it cannot decide, such as an error, it leaves to that evaluator.
//
// # Design
//
// A node is a source, which copies the recent steps of a summary, or an operator. Equal
// subexpressions of all queries share one node. A node's rows are only appended, so an
// operator's mappings are integer arrays that new series extend. Its result at a step
// is an immutable column, memoized on the input columns: if those differ, the operator
// evaluates the groups whose points changed. Operators therefore know nothing of
// epochs, and serve any order of them.
//
// An answer is a root node on one grid of steps. It keeps its whole result. The nodes
// keep only the steps that late samples can still change. The two are placed separately:
// an answer whose nodes were dropped evaluates those steps on temporary ones.
// Concurrent refreshes share the reads of a source, and periodic ones run ahead of their requests.
package graph

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"panedb/internal/budget"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// Summaries is the source of data and of memory. *summary.Service implements it.
type Summaries interface {
	Read(ctx context.Context, epoch topology.Epoch, reads []summary.Read, options summary.ReadOptions) []summary.Result
	// ShareMemory returns the bytes that the graph may hold, and the cores that each must save.
	ShareMemory(graphBytes int64) (limit int64, coresPerByte float64)
	LocateTiles(home compiler.Summary) summary.TileLocation
}

// Config holds the dependencies of a Graph. Budget, Queue and Registerer may be nil.
type Config struct {
	Summaries Summaries
	// MaxReadBytes is the summary.ReadOptions.MaxBytes of the reads of Advance. It also bounds each result.
	MaxReadBytes int64
	// GuessEpoch returns the published epoch that a request would probably get, or the zero epoch.
	GuessEpoch func() topology.Epoch
	Budget     *budget.Budget
	Queue      *work.Queue
	Now        func() time.Time
	Registerer prometheus.Registerer
}

// Graph holds the maintained answers of one node. It is safe for concurrent use.
type Graph struct {
	config                Config
	metrics               *metrics
	account, leaseAccount *budget.Account
	// candidates holds the requests that have no answer.
	candidates *budget.Cache[answerKey, candidate]
	// watermark is that of the last Advance, and limit the last result of shareMemory.
	watermark, limit atomic.Int64
	compacting       sync.Mutex

	mutex   sync.Mutex
	nodes   map[compiler.NodeID]*node
	answers map[answerKey]*answer
	// minValue is the saving, in cores per byte, that the last selectAnswers required.
	minValue   float64
	prefetcher prefetcher
}

// Request asks for the points of a supported plan node.
type Request struct {
	Plan *compiler.Node
	// Steps is not empty, and ends by the watermark of Epoch.
	Steps matrix.Steps
	Epoch topology.Epoch
	// Span is the length of the range that the client asked for, or 0 for an instant
	// query or a rule.
	Span int64
	// IsRule marks a request that repeats at every pane, and that no client waits for.
	IsRule bool
	// IsOneOff marks a request for which nothing is kept.
	IsOneOff bool
	// FetchesSources says that the caller calls Refresh.FetchSources, which shares reads between queries.
	FetchesSources bool
	// IsInternal marks a request that the server makes for itself, so it has no period.
	IsInternal bool
	// A Variant other than 0 identifies the steps of PrependSteps that begin the result. Plan
	// has the same values only from the time ExactFrom.
	Variant   uint64
	ExactFrom int64
	// ReadCost, for BeginAnswer, is the counted work of reading all steps of the summaries.
	ReadCost time.Duration
	// Query is nil unless this node evaluates the request for the whole cluster. Pattern
	// is nil unless the request only repeats those of another node.
	Query   Query
	Pattern *Pattern
	// stored, unless it is nil, has the first steps from the tile store.
	stored *version
}

// answerKey is equal for the refreshes of one panel or rule.
type answerKey struct {
	root                  compiler.NodeID
	interval, phase, span int64
	variant               uint64
}

func (r Request) getKey() answerKey {
	if r.Span == 0 {
		return answerKey{root: r.Plan.ID, interval: r.Steps.Interval}
	}
	return answerKey{r.Plan.ID, r.Steps.Interval, r.Steps.Start % r.Steps.Interval, r.Span, r.Variant}
}

// answer is one maintained result.
type answer struct {
	key  answerKey
	plan *compiler.Node
	// planBytes is the result of measurePlan.
	planBytes int64
	// home is the Request.findHome.
	home *compiler.Summary
	// version has the newest epoch so far. Until a request gets that epoch, olderVersion may have the published one.
	version, olderVersion atomic.Pointer[version]
	// computing has an element while a Refresh evaluates nodes.
	computing chan struct{}
	// delegatedUntil is the Unix time, in nanoseconds, until which the nodes are not tried.
	delegatedUntil atomic.Int64

	// Graph.mutex guards the rest. lastRequest has no Plan.
	lastRequest      Request
	usage            usage
	history          arrivalHistory
	prefetchDuration time.Duration
	// stepReadCost is the Request.ReadCost of the first refresh, per step.
	stepReadCost time.Duration
	// savedSteps are in the tile store, or on their way.
	savedSteps matrix.Steps
	// nodes lists the distinct nodes, with the root last. It is nil since detachedAt.
	// detachedValue is then the value of the last temporary ones.
	nodes         []*node
	detachedAt    time.Time
	detachedValue float64
	// rowCount is the total of all nodes at the last refresh, and sourceRowCount that of the sources.
	rowCount, sourceRowCount int64
	// nodeBytes is the size of those nodes.
	nodeBytes  int64
	isMeasured bool
	// hasSlowInputs reports that the last refresh computed summaries from raw samples, or
	// that Advance could not read them in time.
	hasSlowInputs bool
	countedBytes  int64
}

func (a *answer) storeVersion(next *version) {
	switch current := a.version.Load(); {
	case next.epoch.Number < current.epoch.Number:
		a.olderVersion.Store(next)
		return
	case next.epoch.Number > max(current.epoch.Number, a.lastRequest.Epoch.Number):
		a.olderVersion.Store(current)
	}
	a.version.Store(next)
}

// findVersion returns a version that covers request, or else the newest.
func (a *answer) findVersion(request Request) *version {
	if older := a.olderVersion.Load(); older != nil && older.coversRequest(request) {
		return older
	}
	return a.version.Load()
}

// New returns an empty Graph.
func New(config Config) *Graph {
	g := &Graph{config: config, nodes: map[compiler.NodeID]*node{}, answers: map[answerKey]*answer{}}
	g.candidates = budget.NewCache[answerKey, candidate](config.Budget, "graph-candidates", config.Budget.GetLimit()/256)
	// ShareMemory bounds it. As a cache it would give way to tiles that are far less valuable.
	g.account = config.Budget.NewAccount("graph", budget.ClassRead)
	g.leaseAccount = config.Budget.NewAccount("graph-leases", budget.ClassRead)
	g.prefetcher.nextAdvance = make(chan struct{})
	g.metrics = newMetrics(config.Registerer, g)
	return g
}

// BeginRefresh returns nil unless the request has an answer, or should have one at once. It may
// call addRead, which returns the index of a read's result, for what has changed. storedMemory grows by the steps that it loads from tiles.
func (g *Graph) BeginRefresh(request Request, storedMemory *budget.Reservation, addRead func(summary.Read) int) *Refresh {
	g.mutex.Lock()
	existing := g.answers[request.getKey()]
	hasAnswer := existing != nil && !request.IsOneOff
	hasLargeSource := !hasAnswer && g.hasLargeSource(request.Plan)
	g.mutex.Unlock()
	if !hasAnswer || existing.version.Load() == emptyVersion {
		request.stored = g.loadVersion(request, storedMemory)
	}
	if !hasAnswer && request.stored == nil {
		// The size of a new source is unknown, and only the graph shares its read.
		mayShareReads := hasLargeSource || request.FetchesSources && g.acceptsAnswer(request.getKey())
		if request.Plan.Kind == compiler.KindSummary || !mayShareReads {
			return nil
		}
	}
	return g.beginRequest(g.registerRequest(request, usage{}, hasAnswer || request.stored == nil || g.acceptsAnswer(request.getKey())), request, false, addRead)
}

// BeginAnswer is called after all steps of the plan's summaries have been read, as inputs.
// It returns nil if the ordinary evaluator is the better choice. Otherwise it calls
// findRead for those same reads.
func (g *Graph) BeginAnswer(request Request, inputs []summary.Result, findRead func(summary.Read) int) *Refresh {
	previous, isChosen := g.chooseCandidate(request, inputs)
	if !isChosen {
		return nil
	}
	return g.beginRequest(g.registerRequest(request, previous, true), request, true, findRead)
}

// registerRequest returns the answer of request. A new one begins with the usage previous, and stays only if isKept.
func (g *Graph) registerRequest(request Request, previous usage, isKept bool) *answer {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	requested := g.answers[request.getKey()]
	if requested == nil || request.IsOneOff {
		requested = &answer{key: request.getKey(), plan: request.Plan, planBytes: measurePlan(request.Plan), home: request.findHome(), usage: previous, prefetchDuration: maxPrefetchLead, computing: make(chan struct{}, 1)}
		requested.version.Store(emptyVersion)
	}
	if isKept && !request.IsOneOff {
		g.answers[requested.key] = requested
	}
	if request.stored != nil {
		newest := request.stored.tiles[len(request.stored.tiles)-1]
		requested.savedSteps, requested.stepReadCost = request.stored.points.Steps, newest.Cost/time.Duration(newest.Steps.Count)
	}
	g.recordRequest(requested, request)
	return requested
}

// measurePlan returns the memory that an answer holds for the long expressions of plan: their copies, their patterns and the query's text.
func measurePlan(plan *compiler.Node) (bytes int64) {
	const bytesPerCharacter = 12
	plan.Walk(func(member *compiler.Node) {
		if length := member.Summary.MeasureTextBytes(); length > nodeOverheadBytes {
			bytes += bytesPerCharacter * int64(length)
		}
	})
	return bytes
}

// PrependSteps extends the result of a request that has just been evaluated by the steps before it.
func (g *Graph) PrependSteps(request Request, points *matrix.Matrix) {
	g.mutex.Lock()
	extended := g.answers[request.getKey()]
	if extended != nil { // Advance and prefetches repeat the last request, and must keep the prefix.
		extended.lastRequest.Steps = points.Steps.Unite(extended.lastRequest.Steps)
	}
	g.mutex.Unlock()
	if extended == nil || points.Histograms != nil {
		return
	}
	if current := extended.version.Load(); current.startsBy(request.Steps) && current.points.Steps.End() >= request.Steps.End() && current.confirms(request.Epoch.Number, points.Steps) {
		held, next := current.points.Steps, *current
		held = held.Slice(held.CountThrough(points.Steps.End()), held.Count)
		next.points = matrix.Concatenate(points.Steps.Unite(held), []*matrix.Matrix{points, current.points.SelectSteps(held)})
		next.bytes += next.points.MeasureBytes() - current.points.MeasureBytes()
		extended.version.CompareAndSwap(current, &next)
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.scheduleSave(extended, &next, saveInterval)
	}
}

// hasLargeSource requires the mutex.
func (g *Graph) hasLargeSource(plan *compiler.Node) bool {
	if shared := g.nodes[plan.ID]; shared != nil && plan.Kind == compiler.KindSummary {
		return shared.rowCount.Load() >= minLabeledRowCount
	}
	return slices.ContainsFunc(plan.Inputs, g.hasLargeSource)
}

func (g *Graph) beginRequest(requested *answer, request Request, readsAllSteps bool, addRead func(summary.Read) int) *Refresh {
	g.mutex.Lock()
	nodes := requested.nodes
	g.mutex.Unlock()
	if nodes == nil {
		var b builder
		root := b.buildNode(request.Plan)
		if b.err != nil {
			return nil
		}
		nodes = g.placeNodes(requested, root)
	}
	return g.newRefresh(requested, nodes, request, readsAllSteps, addRead)
}

// placeNodes returns the nodes of a built tree, or their shared equivalents. It attaches
// them to user, unless they were recently found not to be worth their memory.
func (g *Graph) placeNodes(user *answer, root *node) (nodes []*node) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	nodes = g.listSharedNodes(root)
	now := g.config.Now()
	mayAttach := user.detachedAt.IsZero() || now.Sub(user.detachedAt) > rejectionTime && user.detachedValue > g.minValue
	if mayAttach && now.UnixNano() >= user.delegatedUntil.Load() && user.nodes == nil && g.answers[user.key] == user {
		user.nodes = nodes
		for _, member := range nodes {
			member.answerCount++
			g.nodes[member.id] = member
		}
	}
	return nodes
}

// listSharedNodes returns the distinct nodes of a built tree, with existing ones in place of their equals. It requires the mutex.
func (g *Graph) listSharedNodes(root *node) (nodes []*node) {
	listed := map[compiler.NodeID]*node{}
	var listNode func(built *node) *node
	listNode = func(built *node) *node {
		if listed[built.id] == nil {
			for i, input := range built.inputs {
				built.inputs[i] = listNode(input)
			}
			listed[built.id] = cmp.Or(g.nodes[built.id], built)
			nodes = append(nodes, listed[built.id])
		}
		return listed[built.id]
	}
	listNode(root)
	return nodes
}

// detachNodes requires the mutex. A refresh in progress is not affected.
func (g *Graph) detachNodes(user *answer) {
	for _, member := range user.nodes {
		member.answerCount--
		g.removeIfUnused(member)
	}
	user.nodes = nil
}

// removeAnswer requires the mutex. It may be called again.
func (g *Graph) removeAnswer(removed *answer) {
	g.scheduleSave(removed, removed.version.Load(), 1)
	g.detachNodes(removed)
	delete(g.answers, removed.key)
	g.account.Release(removed.countedBytes)
	removed.countedBytes = 0
	removed.version.Store(emptyVersion) // The timer of a prefetch may still refer to the answer.
	removed.olderVersion.Store(nil)
}

// countBytes updates the account with the sizes of an answer and its nodes. It requires the mutex.
func (g *Graph) countBytes(counted *answer) {
	var addedBytes int64
	for _, member := range counted.nodes {
		bytes := nodeOverheadBytes + member.bytes.Load()
		addedBytes += bytes - member.countedBytes
		member.countedBytes = bytes
	}
	bytes := nodeOverheadBytes + counted.planBytes + counted.version.Load().bytes + cmp.Or(counted.olderVersion.Load(), emptyVersion).bytes
	if query := counted.lastRequest.Query; query != nil {
		bytes += int64(cap(query.Encode()))
	}
	g.account.Add(addedBytes + bytes - counted.countedBytes)
	counted.countedBytes = bytes
}

// finishRefresh stores the result of a refresh, which is nil after a failure.
func (g *Graph) finishRefresh(run *Refresh, next *version, err error, isRebuilt bool) {
	g.metrics.countRefresh(run, next != nil)
	g.mutex.Lock()
	if finished := run.answer; g.answers[finished.key] == finished {
		finished.rowCount, finished.sourceRowCount = countRows(run.nodes)
		finished.isMeasured, finished.nodeBytes = true, sumNodeBytes(run.nodes)
		if errors.Is(err, errUnsupported) {
			g.detachNodes(finished)
			finished.delegatedUntil.Store(g.config.Now().Add(rejectionTime).UnixNano())
		}
		if next != nil {
			finished.storeVersion(next)
			finished.hasSlowInputs = isRebuilt
		}
		if run.IsFirst() {
			finished.stepReadCost = run.request.ReadCost / time.Duration(run.request.Steps.Count)
		}
		if finished.nodes == nil && next != nil {
			finished.detachedValue = finished.estimateNodeValue(run.nodes)
		}
		g.countBytes(finished)
	}
	if run.IsFirst() {
		run.answer.savedSteps = matrix.Steps{}
	}
	g.scheduleSave(run.answer, cmp.Or(next, emptyVersion), saveInterval)
	g.mutex.Unlock()
	if g.account.GetUsedBytes() > g.limit.Load() {
		g.selectAnswers(g.shareMemory())
	}
}

// shareMemory takes a busy lock of the summaries, so an ordinary refresh does not call it.
func (g *Graph) shareMemory() (limit int64, coresPerByte float64) {
	limit, coresPerByte = g.config.Summaries.ShareMemory(g.account.GetUsedBytes())
	g.limit.Store(limit)
	return limit, coresPerByte
}
