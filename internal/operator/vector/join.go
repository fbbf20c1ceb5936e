package vector

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
)

// maxPairCount bounds the rows of a join. Only a group_left or group_right whose
// included labels take many values in one match group can exceed its inputs.
const maxPairCount = 1 << 25

// Binding is a bound vector-vector operator. It depends only on the operands'
// labels, the matching, and the class of the operation that ClassifyOperation gives.
// Its methods take the same Rows as the call that bound it.
type Binding interface {
	// RowCount returns the number of result rows.
	RowCount() int
	// ReadLabels is Rows.ReadLabels for a result row.
	ReadLabels(buffer []labels.Label, row int, left, right Rows) []labels.Label
	// Apply is the run phase.
	Apply(operation Operation, left, right Operand, arena *Arena) (Points, error)
	// Bytes returns the size of the arrays.
	Bytes() int
}

// Operand is one side of a vector-vector operator.
type Operand struct {
	// Rows is read only to format errors.
	Rows Rows
	Points
	// IsPartial means that rows of other match groups exist elsewhere.
	IsPartial bool
}

// ErrUndecided is returned by Apply when it depends on rows outside a partial
// operand whether a duplicate match is an error.
var ErrUndecided = errors.New("a duplicate match needs both complete operands")

// ClassifyOperation returns a name that is equal for the operations that can share a Binding.
func ClassifyOperation(operation Operation) string {
	switch {
	case operation.Op == parser.LOR:
		return "union"
	case operation.Op.IsSetOperator():
		return "intersection"
	case operation.DropsName():
		return "arithmetic"
	}
	return "filter"
}

// BindBinary is the bind phase of a vector-vector operator.
func BindBinary(operation Operation, matching *parser.VectorMatching, left, right Rows) (Binding, error) {
	signature := NewGrouping(matching.MatchingLabels, !matching.On)
	switch {
	case operation.Op == parser.LOR:
		return bindUnion(signature, left, right), nil
	case operation.Op.IsSetOperator():
		return bindSemiJoin(signature, left, right), nil
	}
	return bindJoin(operation, matching, signature, left, right)
}

// join pairs each row of the "many" side with each class of the "one" side that
// has its signature. A class is the rows with equal signature and included labels.
type join struct {
	matching  *parser.VectorMatching
	dropsName bool

	oneSignatures, oneClasses Mapping
	// manyRows and classes are indexed by pair; nil stands for 0, 1, 2, ...
	manyRows, classes []int32
	pairCount         int
	// conflicts groups the pairs that may not match at the same step.
	conflicts, results Mapping
}

// OrderSides returns the "many" side and the "one" side.
func OrderSides[T any](matching *parser.VectorMatching, left, right T) (many, one T) {
	if matching.Card == parser.CardOneToMany {
		return right, left
	}
	return left, right
}

func bindJoin(operation Operation, matching *parser.VectorMatching, signature Transform, left, right Rows) (*join, error) {
	many, one := OrderSides(matching, left, right)
	j := &join{matching: matching, dropsName: operation.DropsName()}
	var index *LabelIndex
	j.oneSignatures, index = bindIndexedMapping(one, signature)
	classOffsets := j.bindClasses(one)

	var hasher Hasher
	var set []labels.Label
	var signatures []int32
	for row := range many.RowCount() {
		set = signature(many.ReadLabels(set, row))
		match := index.find(hasher.Hash(set))
		if match < 0 {
			continue
		}
		for class := classOffsets[match]; class < classOffsets[match+1]; class++ {
			j.manyRows, j.classes = append(j.manyRows, int32(row)), append(j.classes, class)
			signatures = append(signatures, match)
		}
		if len(signatures) > maxPairCount {
			return nil, ErrJoinTooLarge.Errorf("a binary operator matches more than %d pairs of series", maxPairCount)
		}
	}
	j.pairCount = len(signatures)
	j.manyRows, j.classes = compactIndexes(j.manyRows, many.RowCount()), compactIndexes(j.classes, j.oneClasses.OutputCount)
	j.bindResults(signatures, many, one)
	return j, nil
}

// bindClasses sets oneClasses, numbered so that the classes of signature s are
// offsets[s] to offsets[s+1].
func (j *join) bindClasses(one Rows) (offsets []int32) {
	offsets = make([]int32, 1, j.oneSignatures.OutputCount+1)
	if j.oneSignatures.IsIdentity() || len(j.matching.Include) == 0 {
		j.oneClasses = j.oneSignatures
		for signature := range j.oneSignatures.OutputCount {
			offsets = append(offsets, int32(signature+1))
		}
		return offsets
	}
	j.oneClasses.offsets = []int32{0}
	included := NewGrouping(j.matching.Include, false)
	var single [1]int32
	for signature := range j.oneSignatures.OutputCount {
		rows := j.oneSignatures.listInputs(signature, &single)
		classes := BindMapping(rowSubset{one, rows}, included)
		for class := range classes.OutputCount {
			for _, member := range classes.listInputs(class, &single) {
				j.oneClasses.members = append(j.oneClasses.members, rows[member])
			}
			j.oneClasses.offsets = append(j.oneClasses.offsets, int32(len(j.oneClasses.members)))
		}
		j.oneClasses.OutputCount += classes.OutputCount
		offsets = append(offsets, int32(j.oneClasses.OutputCount))
	}
	return offsets
}

type rowSubset struct {
	all  Rows
	rows []int32
}

func (s rowSubset) RowCount() int { return len(s.rows) }

func (s rowSubset) ReadLabels(buffer []labels.Label, row int) []labels.Label {
	return s.all.ReadLabels(buffer, int(s.rows[row]))
}

// bindResults sets results and conflicts from the signature number of each pair.
func (j *join) bindResults(signatures []int32, many, one Rows) {
	var hasher Hasher
	var set []labels.Label
	results, conflicts := make([]int32, j.pairCount), make([]int32, j.pairCount)
	resultIndex, conflictIndex := newLabelIndex(j.pairCount), newLabelIndex(j.pairCount)
	for pair, signature := range signatures {
		set = j.readPairLabels(set, pair, many, one)
		hash := hasher.Hash(set)
		results[pair] = resultIndex.Insert(hash)
		if j.matching.Card == parser.CardOneToOne {
			hash.Lo, hash.Hi = 0, 0
		}
		hash.Lo += uint64(signature)
		conflicts[pair] = conflictIndex.Insert(hash)
	}
	j.results, j.conflicts = newMapping(results, len(resultIndex.hashes)), newMapping(conflicts, len(conflictIndex.hashes))
}

// compactIndexes returns nil if indexes is 0 to count-1, else a copy without spare capacity.
func compactIndexes(indexes []int32, count int) []int32 {
	isSequence := len(indexes) == count
	for i, index := range indexes {
		isSequence = isSequence && int(index) == i
	}
	if isSequence {
		return nil
	}
	return append(make([]int32, 0, len(indexes)), indexes...)
}

func lookUpIndex(indexes []int32, position int) int {
	if indexes == nil {
		return position
	}
	return int(indexes[position])
}

// GatherRows returns the given rows of input; nil stands for all of them.
func GatherRows(input Points, rows []int32, arena *Arena) Points {
	if rows == nil {
		return input
	}
	output := Points{arena.Allocate(len(rows) * input.StepCount), input.StepCount}
	if input.StepCount == 1 {
		for i, row := range rows {
			output.Values[i] = input.Values[row]
		}
		return output
	}
	for i, row := range rows {
		copy(output.Row(i), input.Row(int(row)))
	}
	return output
}

func (j *join) readPairLabels(buffer []labels.Label, pair int, many, one Rows) []labels.Label {
	set := many.ReadLabels(buffer, lookUpIndex(j.manyRows, pair))
	return JoinLabels(set, j.matching, j.dropsName, one, j.oneClasses.FirstInput(lookUpIndex(j.classes, pair)))
}

// JoinLabels turns the labels of a "many" row into those of its match with a row of one.
func JoinLabels(set []labels.Label, matching *parser.VectorMatching, dropsName bool, one Rows, oneRow int) []labels.Label {
	if dropsName {
		set = DropName(set)
	}
	if matching.Card == parser.CardOneToOne {
		set = filterNames(set, matching.MatchingLabels, matching.On)
	}
	if len(matching.Include) == 0 {
		return set
	}
	// The spare capacity of set holds source, until SetLabel overwrites it.
	set = slices.Grow(set, 16)
	source, values := one.ReadLabels(set[len(set):], oneRow), make([]string, 0, 8)
	for _, name := range matching.Include {
		values = append(values, labelset.GetLabel(source, name))
	}
	for i, name := range matching.Include {
		set = SetLabel(set, name, values[i])
	}
	return set
}

func (j *join) RowCount() int { return j.results.OutputCount }

func (j *join) ReadLabels(buffer []labels.Label, row int, left, right Rows) []labels.Label {
	many, one := OrderSides(j.matching, left, right)
	return j.readPairLabels(buffer, j.results.FirstInput(row), many, one)
}

func (j *join) Bytes() int {
	return 4*(len(j.manyRows)+len(j.classes)) + j.oneSignatures.Bytes() + j.oneClasses.Bytes() + j.conflicts.Bytes() + j.results.Bytes()
}

func (j *join) Apply(operation Operation, left, right Operand, arena *Arena) (Points, error) {
	many, one := OrderSides(j.matching, left, right)
	if err := j.checkOneSide(many, one, arena); err != nil {
		return Points{}, err
	}
	manyPoints := GatherRows(many.Points, j.manyRows, arena)
	onePoints := GatherRows(j.oneClasses.overlay(one.Points, arena, nil), j.classes, arena)
	if err := j.checkConflicts(manyPoints, onePoints, arena); err != nil {
		return Points{}, err
	}
	leftPoints, rightPoints := OrderSides(j.matching, manyPoints, onePoints)
	pairs := Points{arena.Allocate(len(manyPoints.Values)), left.StepCount}
	operation.ApplyPairs(pairs.Values, leftPoints.Values, rightPoints.Values)
	return j.results.Merge(pairs, arena)
}

// checkOneSide fails if a signature occurs twice on the "one" side at a step at
// which the "many" side has any point.
func (j *join) checkOneSide(many, one Operand, arena *Arena) (err error) {
	if j.oneSignatures.IsIdentity() {
		return nil
	}
	var isEmptyStep []bool
	j.oneSignatures.overlay(one.Points, arena, func(signature, step int) bool {
		if isEmptyStep == nil {
			isEmptyStep = findEmptySteps(many.Points)
		}
		if !isEmptyStep[step] {
			err = j.formatDuplicate(one, signature, step)
			return false
		}
		if many.IsPartial {
			err = ErrUndecided
		}
		return true
	})
	return err
}

func findEmptySteps(points Points) []bool {
	isEmpty := slices.Repeat([]bool{true}, points.StepCount)
	for i, point := range points.Values {
		if !matrix.IsAbsent(point) {
			isEmpty[i%points.StepCount] = false
		}
	}
	return isEmpty
}

func (j *join) formatDuplicate(one Operand, signature, step int) error {
	var texts []string
	var set []labels.Label
	for _, row := range j.oneSignatures.listInputs(signature, nil) {
		if !matrix.IsAbsent(one.Row(int(row))[step]) {
			set = one.Rows.ReadLabels(set, int(row))
			texts = append(texts, labels.New(set...).String())
		}
	}
	slices.Sort(texts)
	group := labels.New(NewGrouping(j.matching.MatchingLabels, !j.matching.On)(set)...)
	_, side := OrderSides(j.matching, "left", "right")
	return ErrDuplicateMatch.Errorf("found duplicate series for the match group %s on the %s hand-side of the operation: [%s, %s]"+
		";many-to-many matching not allowed: matching labels must be unique on one side", group, side, texts[0], texts[1])
}

// checkConflicts fails if two conflicting pairs match at the same step, whether
// or not a comparison would keep them.
func (j *join) checkConflicts(manyPoints, onePoints Points, arena *Arena) error {
	if j.conflicts.IsIdentity() {
		return nil
	}
	matched := Points{arena.Allocate(len(manyPoints.Values)), manyPoints.StepCount}
	for i, point := range manyPoints.Values {
		matched.Values[i] = unlessAbsent(onePoints.Values[i], point)
	}
	if _, err := j.conflicts.Merge(matched, arena); err == nil {
		return nil
	}
	if j.matching.Card == parser.CardOneToOne {
		return ErrDuplicateMatch.Errorf("multiple matches for labels: many-to-one matching must be explicit (group_left/group_right)")
	}
	return ErrDuplicateMatch.Errorf("multiple matches for labels: grouping labels must ensure unique matches")
}
