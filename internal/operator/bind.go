package operator

import (
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/operator/dictionary"
	"panedb/internal/operator/local"
	"panedb/internal/operator/vector"
	"panedb/internal/operator/window"
	"panedb/internal/store"
	"panedb/internal/store/runs"
	"panedb/internal/syncutil"
	"panedb/internal/work"
)

// binding is the rows of one shape in one shard. It holds no labels, and is
// immutable except for a resultShape.
type binding struct {
	rowCount int
	// indexes has, for a selector, the position in the shard of each row, or nil
	// if the rows are the whole shard. For a group it has each row's number in
	// the dictionary, unless narrowNumbers can hold them. For a result it has that
	// number plus one, or 0 until the row is first returned.
	indexes       []int32
	narrowNumbers []uint16
	dictionary    *dictionary.Dictionary
	mapping       vector.Mapping
	binary        vector.Binding
	err           error
}

// identityBindings holds, by row count, the binding of every shape whose rows are those
// of its input, or of the shard. Sharing them spares the garbage collector millions of objects.
var identityBindings = func() (bindings [maxShardSeries + 1]binding) {
	for rowCount := range bindings {
		bindings[rowCount] = binding{rowCount: rowCount, mapping: vector.Mapping{OutputCount: rowCount}}
	}
	return bindings
}()

// emptyBinding stands for every shape without rows.
var emptyBinding = &identityBindings[0]

func getIdentityBinding(rowCount int) *binding {
	if rowCount < len(identityBindings) {
		return &identityBindings[rowCount]
	}
	return &binding{rowCount: rowCount, mapping: vector.Mapping{OutputCount: rowCount}}
}

func (b *binding) measureBytes() int64 {
	const bindingBytes = 160
	if b.rowCount < len(identityBindings) && b == &identityBindings[b.rowCount] {
		return 0
	}
	total := bindingBytes + 4*len(b.indexes) + 2*len(b.narrowNumbers) + b.mapping.Bytes()
	if b.binary != nil {
		total += bindingBytes + b.binary.Bytes()
	}
	return int64(total)
}

// getPosition returns the position in the shard of a row of a selector.
func (b *binding) getPosition(row int) int {
	if b.indexes == nil {
		return row
	}
	return int(b.indexes[row])
}

// binder gives the bindings and the labels of the shapes of a program in one shard.
type binder struct {
	program   *program
	reader    *store.Reader
	ids       []store.SeriesID
	bindings  []*binding
	selectors indexedSelectors
	// idRange holds ids if there are selectors.
	idRange runs.Run
	// interrupt is closed when the call has failed. Selectors and kernels then stop, with undefined results.
	interrupt <-chan struct{}
	progress  rowProgress
	// The bindings have grown by addedBytes, and the dictionaries by addedGroupBytes.
	addedBytes, addedGroupBytes int64
	// job is being evaluated, and reserves the labels of new groups.
	job *job
	// work counts for the job that is being evaluated. Between jobs it is sharedWork.
	work       *workCounter
	sharedWork workCounter

	rows                        []shapeRows
	buffer                      []labels.Label
	hashes                      []local.Identity
	groupBuffers                dictionary.Buffers
	encodedLabels               []byte
	hasher                      vector.Hasher
	labelTable                  store.LabelTable
	labelColumns                []labelColumn
	positions, numbers, newRows []int32
	// labelRows has all labels of the shard, or none. Those of a series end at labelEnds[position].
	labelRows []labels.Label
	labelEnds []int32
	// singleReadCount counts the label sets that were read one by one.
	singleReadCount int
	// expectedReadCount is the number of rows in the running loop over readLabels, if that is known.
	expectedReadCount int
	isMatched         []bool
}

// rowProgress is the part of a call that one pass is, and the row that a kernel is at.
type rowProgress struct {
	work.Part
	row, rowCount int
	reportRow     func(fraction float64)
}

// attachKernel makes kernel stop with the call, and report its progress.
func (b *binder) attachKernel(kernel *window.Kernel) {
	if p := &b.progress; p.reportRow == nil {
		p.reportRow = func(fraction float64) { p.ReportProgress((float64(p.row) + fraction) / float64(p.rowCount)) }
	}
	kernel.Interrupt, kernel.ReportProgress = b.interrupt, b.progress.reportRow
}

// shapeRows is the vector.Rows of one shape.
type shapeRows struct {
	binder *binder
	index  int
}

func (r *shapeRows) RowCount() int { return r.binder.getBinding(r.index).rowCount }

func (r *shapeRows) ReadLabels(buffer []labels.Label, row int) []labels.Label {
	return r.binder.readLabels(buffer, r.index, row)
}

func (b *binder) attach(p *program, reader *store.Reader, ids []store.SeriesID, bindings []*binding) {
	b.program, b.reader, b.ids, b.bindings, b.addedBytes = p, reader, ids, bindings, 0
	b.work, b.sharedWork, b.addedGroupBytes = &b.sharedWork, workCounter{}, 0
	for len(b.rows) < len(p.shapes) {
		b.rows = append(b.rows, shapeRows{b, len(b.rows)})
	}
}

// detach drops every reference to the reader and to its labels.
func (b *binder) detach() {
	b.program, b.reader, b.ids, b.bindings, b.selectors, b.interrupt = nil, nil, nil, nil, nil, nil
	b.progress.Part, b.job = work.Part{}, nil
	clear(b.buffer[:cap(b.buffer)])
	for _, column := range b.labelColumns {
		clear(column.Values)
	}
	clear(b.labelRows)
	b.labelColumns, b.labelRows, b.labelEnds, b.singleReadCount = b.labelColumns[:0], b.labelRows[:0], b.labelEnds[:0], 0
	b.labelTable.Clear()
}

// readLabels is vector.Rows.ReadLabels for a shape.
func (b *binder) readLabels(buffer []labels.Label, shapeIndex, row int) []labels.Label {
	s, bound := &b.program.shapes[shapeIndex], b.getBinding(shapeIndex)
	switch s.Kind {
	case local.SelectShape:
		return b.appendSeriesLabels(buffer[:0], bound.getPosition(row))
	case local.BinaryShape:
		return bound.binary.ReadLabels(buffer, row, &b.rows[s.inputIndexes[0]], &b.rows[s.inputIndexes[1]])
	}
	if s.StoredNames != nil {
		return b.readStoredLabels(buffer, s, bound.mapping.FirstInput(row))
	}
	return s.Transform(b.readLabels(buffer, s.inputIndexes[0], bound.mapping.FirstInput(row)))
}

// expectLabelReads sets b.expectedReadCount, and returns its previous value.
func (b *binder) expectLabelReads(rowCount int) (previous int) {
	previous, b.expectedReadCount = b.expectedReadCount, rowCount
	return previous
}

// copyLabels returns the labels of a row in memory of their own.
func (b *binder) copyLabels(shapeIndex, row int) labels.Labels {
	b.buffer = b.readLabels(b.buffer, shapeIndex, row)
	return labels.New(b.buffer...)
}

func (b *binder) getBinding(shapeIndex int) *binding {
	s := &b.program.shapes[shapeIndex]
	if bound := b.bindings[s.slot]; bound != nil && bound.dictionary == s.dictionary {
		return bound
	}
	return b.bindShape(shapeIndex)
}

func (b *binder) bindShape(shapeIndex int) *binding {
	s := &b.program.shapes[shapeIndex]
	b.work[work.OperatorCalls] += shapeWeight
	var bound *binding
	switch s.Kind {
	case local.SelectShape:
		if matched, isIndexed := b.selectors[shapeIndex]; isIndexed {
			bound = b.bindSeries(matched)
		} else {
			bound = b.bindSelector(s.filter)
		}
		if syncutil.IsClosed(b.interrupt) {
			return emptyBinding // It is not kept, and evaluateShard starts no pass.
		}
	case local.RelabelShape:
		bound = b.bindRelabel(s)
	case local.BinaryShape:
		bound = b.bindBinary(s)
	case local.GroupShape:
		if bound = b.bindGroups(shapeIndex); bound.err != nil {
			b.bindings[s.slot] = nil // Another call may have the memory.
			return bound
		}
	case local.ResultShape:
		bound = b.bindResults(s)
	}
	if bound.rowCount == 0 && bound.err == nil && bound.binary == nil && bound.dictionary == nil {
		bound = emptyBinding
	}
	b.bindings[s.slot] = bound
	b.addedBytes += bound.measureBytes()
	return bound
}

func (b *binder) bindRelabel(s *programShape) *binding {
	input := &b.rows[s.inputIndexes[0]]
	if s.IsOneToOne() || input.RowCount() <= 1 {
		return getIdentityBinding(input.RowCount())
	}
	var mapping vector.Mapping
	if s.StoredNames != nil {
		mapping = vector.BindMapping(storedRows{b, s}, vector.KeepAll)
	} else {
		defer b.expectLabelReads(b.expectLabelReads(input.RowCount()))
		mapping = vector.BindMapping(input, s.Transform)
	}
	return &binding{rowCount: mapping.OutputCount, mapping: mapping}
}

func (b *binder) bindBinary(s *programShape) *binding {
	binary, err := vector.BindBinary(s.Operation, s.Matching, &b.rows[s.inputIndexes[0]], &b.rows[s.inputIndexes[1]])
	if err != nil {
		return &binding{err: err}
	}
	return &binding{rowCount: binary.RowCount(), binary: binary}
}
