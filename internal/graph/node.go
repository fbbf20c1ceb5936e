package graph

import (
	"maps"
	"sync"
	"sync/atomic"

	"panedb/internal/compiler"
	"panedb/internal/summary"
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
	// state is nil before the first evaluation and after a failed one.
	state *operatorState

	rowCount, bytes atomic.Int64

	// Graph.mutex guards these.
	answerCount  int
	countedBytes int64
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

// evaluateOperator returns the node's table, given those of its inputs.
func (n *node) evaluateOperator(run *Refresh, request stepRequest, inputs []table) (table, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	state := n.state
	if state == nil || !state.isBoundTo(inputs) {
		state = newOperatorState(n.newOperator(), inputs)
	}
	n.state = nil // An error or a panic may leave it half updated.
	if err := state.bindInputs(inputs, &run.counts); err != nil {
		return table{}, err
	}
	steps, err := state.updateSteps(request, func(index int) []*column { return n.listStepInputs(request, inputs, index) }, &run.counts)
	if err != nil {
		return table{}, err
	}
	n.state = state
	result := table{rows: state.operator.getRows(), numbering: state.numbering, columns: make([]*column, len(steps))}
	for index, step := range steps {
		result.columns[index] = step.output
		for _, repair := range step.repairs {
			run.notes = append(run.notes, Note{n.id, step.time, repair})
		}
	}
	n.bytes.Store(state.measureBytes())
	return result, nil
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

// dropSteps removes the steps that expire before watermark, and ended rows.
func (n *node) dropSteps(watermark int64) {
	if source := n.source.Load(); source != nil {
		source.dropSteps(watermark)
		source = source.compactRows()
		n.source.Store(source)
		n.bytes.Store(source.measureBytes())
		return
	}
	if !n.mutex.TryLock() { // A pane close must not wait for a first evaluation.
		return
	}
	defer n.mutex.Unlock()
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
