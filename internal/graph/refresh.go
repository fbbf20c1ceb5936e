package graph

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/changelist"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
	"panedb/internal/summary"
	"panedb/internal/tilestore"
	"panedb/internal/topology"
	"panedb/internal/work"
)

// ErrNeedsAllSteps reports that a Refresh cannot be finished from the reads that it
// asked for. The caller reads all steps of the summaries instead.
var ErrNeedsAllSteps = errors.New("the maintained answer cannot be refreshed")

// Note is the cause of an annotation at one step: a summary with annotations had a
// point, or a call of histogram_quantile made a repair.
type Note struct {
	Node   compiler.NodeID
	Time   int64
	Repair vector.BucketRepair
}

// version is the result of an answer at one epoch. It is immutable.
type version struct {
	epoch  topology.Epoch
	points *matrix.Matrix
	notes  []Note
	order  rowOrder
	// With isConfirmable, no step reads expired samples, and changes has all settled steps that have changed up to epoch.
	isConfirmable bool
	changes       changelist.List
	// tiles lists the origins of a version from the tile store, which has no epoch of its own.
	tiles []tilestore.Tile
	bytes int64
}

var emptyVersion = &version{points: &matrix.Matrix{}}

// startsBy reports whether v lies on the grid of steps, and begins no later.
func (v *version) startsBy(steps matrix.Steps) bool {
	return v.points.Steps.Start <= steps.Start && (steps.Start-v.points.Steps.Start)%steps.Interval == 0
}

func (v *version) coversRequest(request Request) bool {
	return v.epoch == request.Epoch && v.points.Steps.Count > 0 && v.startsBy(request.Steps) && v.points.Steps.End() >= request.Steps.End()
}

// countSettledSteps returns how many of the first steps of request v supplies, unless the list of changes invalidates them.
func (v *version) countSettledSteps(request Request) int {
	if !v.isConfirmable || !v.startsBy(request.Steps) {
		return 0
	}
	settledTime := topology.GetSettledTime(min(v.epoch.Watermark, request.Epoch.Watermark))
	// The last step is always read, for the changes.
	return min(request.Steps.CountThrough(min(settledTime, v.points.Steps.End())), request.Steps.Count-1)
}

// Refresh is one evaluation of an answer: its reads, and then Finish.
type Refresh struct {
	graph   *Graph
	answer  *answer
	request Request
	// nodes ends with root.
	nodes []*node
	root  *node
	// previous supplies the first settledCount steps.
	previous                    *version
	settledCount                int
	reads                       []*sourceRead
	isDelegated, fetchesSources bool

	// tables holds the results of the nodes for the current chunk of steps.
	tables map[tableKey]table
	notes  []Note
	counts work.Counts
}

type tableKey struct {
	node    *node
	request stepRequest
}

func (g *Graph) newRefresh(answer *answer, nodes []*node, request Request, readsAllSteps bool, addRead func(summary.Read) int) *Refresh {
	r := &Refresh{graph: g, answer: answer, nodes: nodes, root: nodes[len(nodes)-1], request: request, previous: cmp.Or(request.stored, answer.findVersion(request)), tables: map[tableKey]table{}}
	steps := request.Steps
	r.isDelegated = g.config.Now().UnixNano() < answer.delegatedUntil.Load()
	switch {
	case r.isDelegated && len(r.previous.notes) > 0:
	case readsAllSteps:
	case r.previous.coversRequest(request):
		r.settledCount, r.isDelegated = steps.Count, false
		return r
	default:
		r.settledCount = r.previous.countSettledSteps(request)
	}
	r.listSources(r.root, r.getStepRequest(r.settledCount, steps.Count))
	readsAllSteps = readsAllSteps || r.isDelegated
	r.fetchesSources = request.FetchesSources && !readsAllSteps
	if r.fetchesSources {
		return r
	}
	for _, read := range r.reads {
		if !readsAllSteps {
			read.source.mutex.Lock()
			read.findVersions(request.Epoch.Number)
			read.source.mutex.Unlock()
		}
		read.listReads(request.Epoch.Number, addRead)
	}
	return r
}

func (r *Refresh) getStepRequest(from, to int) stepRequest {
	steps, watermark := r.request.Steps, r.request.Epoch.Watermark
	if r.request.IsRule || r.request.IsOneOff { // It never asks for a step again.
		return stepRequest{steps.Slice(from, to), watermark, topology.PaneWidth, false}
	}
	// The next refresh begins at the settled time of this one, usually a pane later.
	return stepRequest{steps.Slice(from, to), watermark, min(watermark-steps.Start, topology.MaxLateness+topology.PaneWidth) + topology.PaneWidth, r.IsFirst() && steps.Count > 1}
}

// listSources sets r.reads.
func (r *Refresh) listSources(current *node, request stepRequest) {
	for _, input := range current.inputs {
		r.listSources(input, current.getInputRequest(request))
	}
	isListed := func(read *sourceRead) bool { return read.node == current && read.request == request }
	if current.newOperator == nil && !slices.ContainsFunc(r.reads, isListed) {
		r.reads = append(r.reads, &sourceRead{
			node: current, source: current.source.Load(), request: request,
			versions: make([]columnVersion, request.Count), stamp: &readStamp{epoch: r.request.Epoch.Number},
		})
	}
}

// IsFirst reports that the answer has no result yet.
func (r *Refresh) IsFirst() bool { return r.previous == emptyVersion }

// LacksPrefix reports that the kept result does not have the steps of PrependSteps.
func (r *Refresh) LacksPrefix() bool {
	return r.request.Variant != 0 && r.settledCount < max(r.request.Steps.CountThrough(r.request.ExactFrom-1), 1)
}

// EstimateCost returns the work of Finish, and the memory that it allocates.
func (r *Refresh) EstimateCost(results []summary.Result) (counts work.Counts, bytes int64) {
	const boundRowBytes = 64
	var columnBytes int64
	for _, read := range r.reads {
		if !r.fetchesSources {
			read.measureResults(results)
			columnBytes += 8 * read.pointCount
		}
		counts.Add(work.Counts{work.SeriesBound: read.newRowCount, work.CellsMerged: cellsPerPoint * read.pointCount})
		bytes += boundRowBytes*read.newRowCount + 8*read.pointCount*minChunkStepCount/int64(max(read.request.Count, minChunkStepCount))
	}
	// Each source passes through about as many nodes as the answer has per source.
	factor := int64(len(r.nodes) / max(len(r.reads), 1))
	return counts.Scale(float64(factor)), columnBytes + bytes*factor + r.estimateSettledBytes()
}

// estimateSettledBytes returns the size of the copy of the settled steps.
func (r *Refresh) estimateSettledBytes() int64 {
	held := r.previous.points
	if held.Steps == r.request.Steps.Slice(0, r.settledCount) {
		return 0
	}
	return 8 * int64(held.RowCount()) * int64(r.settledCount)
}

// Finish returns the points of the request, in label order, given the results of all
// reads, none of which has failed.
func (r *Refresh) Finish(ctx context.Context, results []summary.Result) (*matrix.Matrix, []Note, error) {
	steps := r.request.Steps
	if r.settledCount < steps.Count {
		// The viewers of one panel often ask together, and the first computes for all.
		select {
		case r.answer.computing <- struct{}{}:
			defer func() { <-r.answer.computing }()
		case <-ctx.Done():
			return nil, nil, ctx.Err()
		}
	}
	if current := r.answer.findVersion(r.request); current.coversRequest(r.request) {
		r.previous, r.settledCount = current, steps.Count
	} else if count := current.countSettledSteps(r.request); count > 0 && r.IsFirst() && r.fetchesSources {
		r.previous, r.settledCount = current, count // A slow first request has ended since this one began.
	}
	var parts []*matrix.Matrix
	if r.settledCount > 0 {
		settled := steps.Slice(0, r.settledCount)
		parts = append(parts, r.previous.points.SelectSteps(settled))
		r.notes = selectNotes(r.previous.notes, settled)
		r.graph.metrics.reusedSteps.Add(float64(r.settledCount))
	}
	if r.settledCount == steps.Count {
		r.graph.metrics.countRefresh(r, true)
		r.recordSettledSteps(ctx)
		return parts[0], r.notes, nil
	}
	next, err := r.computeVersion(ctx, results, parts)
	work.Record(ctx, r.counts)
	r.graph.finishRefresh(r, r.getStoredVersion(next), err, slices.ContainsFunc(r.reads, func(read *sourceRead) bool { return read.isRebuilt }))
	if errors.Is(err, errUnsupported) {
		return nil, nil, ErrNeedsAllSteps
	} else if err != nil {
		return nil, nil, err
	}
	r.recordSettledSteps(ctx)
	return next.points, next.notes, nil
}

func (r *Refresh) recordSettledSteps(ctx context.Context) {
	if count := r.settledCount * max(len(r.reads), 1); r.previous.tiles != nil {
		summary.RecordSteps(ctx, summary.StepSources{Disk: count})
	} else {
		summary.RecordSteps(ctx, summary.StepSources{Memory: count})
	}
}

// getStoredVersion returns what the answer keeps after computing next, which may be nil.
// The consecutive slices of one query make one version.
func (r *Refresh) getStoredVersion(next *version) *version {
	if next == nil {
		return nil
	}
	stored, held, steps := *next, r.previous.points.Steps, r.request.Steps
	if r.request.Span > 0 && held.Count > 0 && r.previous.epoch == next.epoch && held.End()+steps.Interval == steps.Start && r.previous.isConfirmable == next.isConfirmable {
		points, err := r.concatenateParts(held.Unite(steps), r.previous.points, next.points)
		if err == nil { // Otherwise the query fails when it joins its slices.
			stored.points, stored.notes = points, slices.Concat(r.previous.notes, next.notes)
		}
	}
	const noteBytes, labeledRowBytes = 48, 24
	stored.bytes = stored.points.MeasureBytes() + int64(noteBytes*cap(stored.notes)+labeledRowBytes*cap(stored.order.rows))
	return &stored
}

// A long range passes through the nodes in chunks of about chunkPointCount points, so
// their columns are garbage before the next chunk begins.
const (
	chunkPointCount   = 1 << 21
	minChunkStepCount = 8
)

func (r *Refresh) computeVersion(ctx context.Context, results []summary.Result, parts []*matrix.Matrix) (*version, error) {
	steps, rowCount := r.request.Steps, 1
	for _, read := range r.reads {
		if !r.fetchesSources {
			read.acceptResults(results, r.request.Epoch.Number)
		}
		if read.rows.rows == nil {
			return nil, errUnsupported
		}
		rowCount += read.rows.rows.RowCount() * read.request.Count / (steps.Count - r.settledCount)
	}
	next, err := r.beginVersion()
	if err != nil {
		return nil, err
	}
	// The windows of adjacent chunks overlap by at most a third.
	chunkStepCount := max(chunkPointCount/rowCount, minChunkStepCount, int(2*r.root.reach/steps.Interval))
	for from := r.settledCount; from < steps.Count; from += chunkStepCount {
		request := r.getStepRequest(from, min(from+chunkStepCount, steps.Count))
		result, err := r.evaluateNode(ctx, r.root, request)
		if err != nil {
			return nil, err
		}
		clear(r.tables)
		next.order = next.order.selectPresentRows(result)
		part := next.order.collectPoints(result, request.Steps)
		if 8*int64(part.RowCount())*int64(steps.Count) > r.graph.config.MaxReadBytes {
			return nil, r.newLimitError(steps)
		}
		parts = append(parts, part)
	}
	next.points, err = r.concatenateParts(steps, parts...)
	if err != nil {
		return nil, err
	}
	next.notes = r.notes
	return next, nil
}

// concatenateParts is matrix.Concatenate within Config.MaxReadBytes.
func (r *Refresh) concatenateParts(steps matrix.Steps, parts ...*matrix.Matrix) (*matrix.Matrix, error) {
	if matrix.ExceedsBytes(steps, parts, r.graph.config.MaxReadBytes) {
		return nil, r.newLimitError(steps)
	}
	return matrix.Concatenate(steps, parts), nil
}

func (r *Refresh) newLimitError(steps matrix.Steps) error {
	return summary.ErrMemoryLimit.Errorf("a result of %d steps needs more memory than the limit of %d bytes; select fewer series or steps, or raise --query-max-memory",
		steps.Count, r.graph.config.MaxReadBytes)
}

// beginVersion returns a version without points, unless the settled steps have changed.
func (r *Refresh) beginVersion() (*version, error) {
	next := &version{epoch: r.request.Epoch, order: r.previous.order, isConfirmable: true}
	for _, read := range r.reads {
		next.isConfirmable = next.isConfirmable && read.stamp.IsKnown && read.stamp.MinTime <= r.request.Steps.Start-r.root.reach
		changes := read.stamp.Changes.ConvertToSteps(0, r.root.reach)
		if r.request.Variant != 0 { // The prefix reads other metrics, with unknown windows.
			changes = changes.ConvertToSteps(0, changelist.MaxTime/2).Add(changelist.NewUnknownChange(read.stamp.RewriteEpoch))
		}
		next.changes = next.changes.Add(changes...)
	}
	settled := r.request.Steps.Slice(0, r.settledCount)
	switch {
	case r.settledCount == 0:
	case r.previous.tiles != nil:
		if !r.confirmTiles(next) {
			return nil, ErrNeedsAllSteps
		}
	case !next.isConfirmable || !next.confirms(r.previous.epoch.Number, settled) && !r.previous.confirms(next.epoch.Number, settled):
		r.answer.version.CompareAndSwap(r.previous, emptyVersion)
		return nil, ErrNeedsAllSteps
	}
	return next, nil
}

// confirms reports whether steps that were settled at the epoch with that number are equal at the epoch of v, apart from retention.
func (v *version) confirms(epoch uint64, steps matrix.Steps) bool {
	return epoch == v.epoch.Number || epoch < v.epoch.Number && v.isConfirmable && !v.changes.HasChange(epoch, v.epoch.Number, steps.Start, steps.End())
}

func (r *Refresh) evaluateNode(ctx context.Context, current *node, request stepRequest) (result table, err error) {
	key := tableKey{current, request}
	if cached, found := r.tables[key]; found {
		return cached, nil
	}
	inputs := make([]table, len(current.inputs))
	for i, input := range current.inputs {
		if inputs[i], err = r.evaluateNode(ctx, input, current.getInputRequest(request)); err != nil {
			return table{}, err
		}
	}
	if err := ctx.Err(); err != nil {
		return table{}, err
	}
	if current.newOperator == nil {
		result = r.evaluateSource(current, request)
	} else if result, err = current.evaluateOperator(ctx, r, request, inputs); err != nil {
		return table{}, err
	}
	current.rowCount.Store(int64(result.rows.RowCount()))
	r.tables[key] = result
	return result, nil
}

func (r *Refresh) evaluateSource(current *node, request stepRequest) table {
	read := r.reads[slices.IndexFunc(r.reads, func(read *sourceRead) bool {
		return read.node == current && (request.Count == 0 || read.request.retention == request.retention && read.coversSteps(request.Steps))
	})]
	result := table{read.rows, read.selectColumns(listColumns(read.versions), request.Steps)}
	for index, points := range result.columns {
		if current.isAnnotated && !points.isEmpty() {
			r.notes = append(r.notes, Note{Node: current.id, Time: request.Time(index)})
		}
	}
	return result
}

// rowOrder lists the rows of an answer's root that recently had a point, in label order.
// It is immutable.
type rowOrder struct {
	numbering uint64
	rows      []labeledRow
}

// selectPresentRows returns the order of the rows of result that have a point. It
// computes labels only for the rows that o lacks.
func (o rowOrder) selectPresentRows(result table) rowOrder {
	if o.numbering != result.numbering {
		o.rows = nil
	}
	present := findPresentRows(result.columns)
	kept := make([]labeledRow, 0, len(o.rows))
	for _, known := range o.rows {
		if present.hasRow(known.row) {
			present.removeRow(known.row)
			kept = append(kept, known)
		}
	}
	added := sortByLabels(result.rows, slices.Collect(present.iterateRows))
	if len(added) == 0 {
		return rowOrder{result.numbering, kept}
	}
	merged := make([]labeledRow, 0, len(kept)+len(added))
	for _, next := range added {
		count, _ := slices.BinarySearchFunc(kept, next, func(a, b labeledRow) int { return labels.Compare(a.labels, b.labels) })
		merged, kept = append(append(merged, kept[:count]...), next), kept[count:]
	}
	return rowOrder{result.numbering, append(merged, kept...)}
}

func (o rowOrder) collectPoints(result table, steps matrix.Steps) *matrix.Matrix {
	points := &matrix.Matrix{Steps: steps, Labels: make([]labels.Labels, len(o.rows)), Values: make([]float64, 0, len(o.rows)*steps.Count)}
	for i, known := range o.rows {
		points.Labels[i] = known.labels
		for _, step := range result.columns {
			points.Values = append(points.Values, step.getPoint(known.row))
		}
	}
	return points
}
