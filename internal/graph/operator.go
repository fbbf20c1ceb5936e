package graph

import (
	"errors"
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
	"panedb/internal/work"
)

// errUnsupported reports data that only the ordinary evaluator handles: histograms,
// and whatever PromQL may treat as an error or a warning.
var errUnsupported = errors.New("the data needs the ordinary evaluator")

// operator is one PromQL operator with its label work. Its node's mutex guards it.
type operator interface {
	// setInputRows replaces the views of the inputs' rows by newer ones.
	setInputRows(inputs []vector.Rows)
	// updateStep sets step.output to the result for inputs. Unless step.inputs is nil,
	// step.output is the result for those, possibly at another time.
	updateStep(step *stepState, inputs []*column) error
	// getRows returns an immutable view of all output rows so far.
	getRows() vector.Rows
	measureBytes() int64
}

// binder is an operator that depends on the labels of its input rows.
type binder interface {
	// bindRow is called once for each row, before the first step at which it has a point. It may modify set.
	bindRow(input int, row int32, set []labels.Label) error
}

// stepState is the last evaluation of an operator at one time.
type stepState struct {
	time   int64
	inputs []*column
	output *column
	// groupStates has the large groups that have been evaluated at this time.
	groupStates map[int32]groupState
	repairs     map[int32]vector.BucketRepair
	// isCopied reports that inputs and output are still those of another time.
	isCopied bool
	// With isKept, the step stays through the watermark expiry.
	isKept bool
	expiry int64
	bytes  int64
}

// stepOverheadBytes approximates a stepState or a sourceStep, with its map entry.
const stepOverheadBytes = 160

// operatorState is an operator, bound to one numbering of each input, and its recent steps.
type operatorState struct {
	operator operator
	// numbering and revision are those of the last output.
	numbering uint64
	revision  int
	// inputs holds the newest view of each input, and boundRows the rows that bindRow has seen.
	inputs    []rowView
	boundRows []rowMask
	steps     map[int64]*stepState
	// latest is the last new step.
	latest *stepState
	// isUpdating is true after an error or a panic, which may leave the state half updated.
	isUpdating bool
}

func newOperatorState(operator operator, inputs []table) *operatorState {
	state := &operatorState{
		operator: operator, numbering: lastNumbering.Add(1), boundRows: make([]rowMask, len(inputs)),
		steps: map[int64]*stepState{}, latest: &stepState{output: emptyColumn},
	}
	for _, input := range inputs {
		state.inputs = append(state.inputs, input.rowView)
	}
	return state
}

func (s *operatorState) isBoundTo(inputs []table) bool {
	return slices.EqualFunc(s.inputs, inputs, func(bound rowView, input table) bool { return bound.numbering == input.numbering })
}

func (s *operatorState) setInputRows(inputs []table) {
	rows := make([]vector.Rows, len(inputs))
	for i, input := range inputs {
		if input.revision > s.inputs[i].revision { // A concurrent refresh may have set a newer view.
			s.inputs[i] = input.rowView
		}
		rows[i] = s.inputs[i].rows
	}
	s.operator.setInputRows(rows)
}

// maxBindCount is the number of rows that bindRows binds in about maxLockTime.
const maxBindCount = 2048

// bindRows binds rows that have their first point in inputs. It reports whether none is left.
func (s *operatorState) bindRows(inputs []*column, counts *work.Counts) (isDone bool, err error) {
	target, isBinder := s.operator.(binder)
	var set []labels.Label
	limit := counts[work.SeriesBound] + maxBindCount
	for i := 0; isBinder && i < len(inputs); i++ {
		s.boundRows[i] = padTo(s.boundRows[i], len(inputs[i].pages), 0)
		for index, bound := range s.boundRows[i][:len(inputs[i].pages)] {
			for offset := range iterateBits(inputs[i].pages[index].mask &^ bound) {
				row := getRow(index, offset)
				set = s.inputs[i].rows.ReadLabels(slices.Grow(set[:0], labelBufferLength), int(row))
				s.boundRows[i].addRow(row)
				counts[work.SeriesBound]++
				if err := target.bindRow(i, row, set); err != nil || counts[work.SeriesBound] == limit {
					return false, err
				}
			}
		}
	}
	return true, nil
}

// computeStep returns the state of a step, given its input columns. A new one begins as
// a copy of base. It returns nil if it has only bound some of the rows.
func (s *operatorState) computeStep(request stepRequest, time int64, inputs []*column, base *stepState, counts *work.Counts) (*stepState, error) {
	step := s.steps[time]
	isCurrent := step != nil && slices.Equal(step.inputs, inputs)
	if !isCurrent {
		if isDone, err := s.bindRows(inputs, counts); !isDone {
			return nil, err
		}
	}
	if step == nil {
		step = &stepState{time: time, inputs: base.inputs, output: base.output, repairs: maps.Clone(base.repairs), isCopied: true}
		s.latest = step
	}
	if expiry, isKept := request.getExpiry(time); isKept {
		s.steps[time], step.expiry, step.isKept = step, max(step.expiry, expiry), true
	}
	if isCurrent {
		return step, nil
	}
	return step, s.updateStep(step, inputs, counts)
}

func (s *operatorState) updateStep(step *stepState, inputs []*column, counts *work.Counts) error {
	const groupStateBytes = 256
	previous := step.output
	if err := s.operator.updateStep(step, inputs); err != nil {
		return err
	}
	for i, input := range inputs {
		if i >= len(step.inputs) || step.inputs[i] != input {
			counts[work.CellsMerged] += cellsPerPoint * input.ownBytes / 8
		}
	}
	bytes := 8*int64(len(inputs)) + groupStateBytes*int64(len(step.groupStates))
	if step.output != previous && !slices.Contains(inputs, step.output) {
		bytes += step.output.measureBytes()
	}
	step.inputs, step.isCopied, step.bytes = slices.Clone(inputs), false, max(step.bytes, bytes)
	return nil
}

func (s *operatorState) measureBytes() int64 {
	// The oldest step owns the pages that it shared with earlier ones.
	bytes := s.operator.measureBytes() + 8*int64(s.operator.getRows().RowCount())
	for _, step := range s.steps {
		bytes += stepOverheadBytes + step.bytes
	}
	return bytes
}

// stepRequest asks a node for its columns at some steps.
type stepRequest struct {
	matrix.Steps
	watermark int64
	// retention is how far behind the watermark the next refresh will ask for steps.
	retention int64
	isFirst   bool
}

// New panels come together, and those over recorded names need the steps that are not stored
// yet. So a first evaluation leaves its steps up to sharedStepAge for sharedStepTime.
const (
	sharedStepAge  = 16 * 60_000
	sharedStepTime = 60_000
)

// getExpiry returns the last watermark at which a step is useful, and whether to keep
// it. Steps that are not multiples of their interval are unlikely to repeat.
func (r stepRequest) getExpiry(time int64) (expiry int64, isKept bool) {
	expiry = time + r.retention
	if r.isFirst && time >= r.watermark-sharedStepAge {
		expiry = max(expiry, r.watermark+sharedStepTime)
	}
	return expiry, expiry >= r.watermark && time%r.Interval == 0
}
