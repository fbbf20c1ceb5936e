package graph

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
)

// node is a source or an operator. All answers with the same subexpression share it.
type node struct {
	id     compiler.NodeID
	inputs []*node
	// isNameless reports that no row has __name__, __type__ or __unit__.
	isNameless bool
	// reach is how far before a step the node reads steps of summaries.
	reach int64

	// A source has read, without steps. With isAnnotated, it notes the steps that have a point.
	read        summary.Read
	isAnnotated bool
	source      atomic.Pointer[source]

	// An operator has newOperator, and subquery if it reads windows of its input.
	newOperator func() operator
	subquery    *compiler.Subquery
	mutex       sync.Mutex
	// state is nil before the first evaluation. After an input has been renumbered, previousState
	// serves the refreshes with the old numbering, until it has been unused for a pane.
	state, previousState *operatorState
	usesPreviousState    bool

	rowCount, bytes atomic.Int64

	// Graph.mutex guards these.
	answerCount, leaseCount int
	countedBytes            int64
}

// nodeOverheadBytes approximates a node and its empty operator.
const nodeOverheadBytes = 1024

// getInputRequest returns the steps of the inputs that request depends on.
func (n *node) getInputRequest(request stepRequest) stepRequest {
	if n.subquery != nil && request.Count > 0 {
		request.Steps = n.subquery.GetInputSteps(request.Steps)
		request.retention += n.subquery.Offset + n.subquery.Range
	}
	return request
}

// maxLockTime is how long a load or a pane close delays the refreshes that share a node with it.
const maxLockTime = time.Millisecond

// evaluateOperator returns the node's table, given those of its inputs.
func (n *node) evaluateOperator(ctx context.Context, run *Refresh, request stepRequest, inputs []table) (table, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	state, columns := n.findState(inputs), make([]*column, 0, request.Count)
	state.isUpdating = true
	state.setInputRows(inputs)
	for base, lockedAt := state.latest, time.Now(); len(columns) < request.Count; {
		if err := ctx.Err(); err != nil {
			state.isUpdating = false // Every step is complete.
			return table{}, err
		}
		stepTime := request.Time(len(columns))
		if state.steps[stepTime] == nil && time.Since(lockedAt) > maxLockTime {
			if err := n.yieldMutex(state); err != nil {
				return table{}, err
			}
			lockedAt = time.Now()
		}
		step, err := state.computeStep(request, stepTime, n.listStepInputs(request, inputs, len(columns)), base, &run.counts)
		if err != nil {
			return table{}, err
		} else if step == nil {
			continue
		}
		base, columns = step, append(columns, step.output)
		for _, repair := range step.repairs {
			run.notes = append(run.notes, Note{n.id, step.time, repair})
		}
	}
	state.isUpdating = false
	state.revision++
	n.bytes.Store(state.measureBytes())
	return table{rowView{state.operator.getRows(), state.numbering, state.revision}, columns}, nil
}

// findState returns the state for inputs, which may be a new one. It requires the mutex.
func (n *node) findState(inputs []table) *operatorState {
	for _, state := range []*operatorState{n.state, n.previousState} {
		if state != nil && !state.isUpdating && state.isBoundTo(inputs) {
			n.usesPreviousState = n.usesPreviousState || state != n.state
			return state
		}
	}
	n.state, n.previousState, n.usesPreviousState = newOperatorState(n.newOperator(), inputs), n.state, true
	return n.state
}

// yieldMutex lets waiting refreshes run. It fails if one of them has left state half updated.
func (n *node) yieldMutex(state *operatorState) error {
	state.isUpdating = false
	n.mutex.Unlock()
	syncutil.Yield()
	n.mutex.Lock()
	if state.isUpdating {
		return ErrNeedsAllSteps
	}
	state.isUpdating = true
	return nil
}

func (n *node) listStepInputs(request stepRequest, inputs []table, index int) []*column {
	if n.subquery != nil {
		window := n.subquery.GetInputSteps(request.Slice(index, index+1))
		first := n.subquery.GetInputSteps(request.Steps).CountThrough(window.Start - 1)
		return inputs[0].columns[first:][:window.Count]
	}
	columns := make([]*column, len(inputs))
	for i, input := range inputs {
		columns[i] = input.columns[index]
	}
	return columns
}

// dropSteps removes the steps that expire before watermark.
func (n *node) dropSteps(watermark int64) {
	if source := n.source.Load(); source != nil {
		source.dropSteps(watermark)
		n.bytes.Store(source.measureBytes())
		return
	}
	if !n.mutex.TryLock() { // A pane close must not wait for a first evaluation.
		return
	}
	defer n.mutex.Unlock()
	if !n.usesPreviousState {
		n.previousState = nil
	}
	n.usesPreviousState = false
	if n.state != nil {
		maps.DeleteFunc(n.state.steps, func(_ int64, step *stepState) bool { return step.expiry < watermark })
		n.bytes.Store(n.state.measureBytes())
	}
}

func countRows(nodes []*node) (rowCount, sourceRowCount int64) {
	for _, member := range nodes {
		rowCount += member.rowCount.Load()
		if member.newOperator == nil {
			sourceRowCount += member.rowCount.Load()
		}
	}
	return rowCount, sourceRowCount
}

func sumNodeBytes(nodes []*node) (bytes int64) {
	for _, member := range nodes {
		bytes += nodeOverheadBytes + member.bytes.Load()
	}
	return bytes
}
