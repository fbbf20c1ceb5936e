package vector

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/matrix"
)

// semiJoin is "and" or "unless". Its result has the rows of the left side.
type semiJoin struct {
	rightSignatures Mapping
	matches         []int32 // per left row: an output of rightSignatures, or -1
}

func bindSemiJoin(signature Transform, left, right Rows) *semiJoin {
	rightSignatures, index := bindIndexedMapping(right, signature)
	s := &semiJoin{rightSignatures: rightSignatures, matches: make([]int32, left.RowCount())}
	var hasher Hasher
	var set []labels.Label
	for row := range s.matches {
		set = signature(left.ReadLabels(set, row))
		s.matches[row] = index.find(hasher.Hash(set))
	}
	return s
}

func (s *semiJoin) RowCount() int { return len(s.matches) }

func (s *semiJoin) ReadLabels(buffer []labels.Label, row int, left, _ Rows) []labels.Label {
	return left.ReadLabels(buffer, row)
}

func (s *semiJoin) Bytes() int { return 4*len(s.matches) + s.rightSignatures.Bytes() }

func (s *semiJoin) Apply(operation Operation, left, right Operand, arena *Arena) (Points, error) {
	output := Points{arena.Allocate(len(left.Values)), left.StepCount}
	s.filter(output, left.Points, right.Points, operation.Op == parser.LAND, arena)
	return output, nil
}

// filter keeps the points of left that have a match if keepMatched is set, else the others.
func (s *semiJoin) filter(output, left, right Points, keepMatched bool, arena *Arena) {
	present := s.rightSignatures.overlay(right, arena, nil).Values
	stepCount := left.StepCount
	for row, match := range s.matches {
		for step := range stepCount {
			isMatched := match >= 0 && !matrix.IsAbsent(present[int(match)*stepCount+step])
			output.Values[row*stepCount+step] = keepIf(isMatched == keepMatched, left.Values[row*stepCount+step])
		}
	}
}

// union is "or": the left side, followed by "right unless left".
type union struct {
	unmatched *semiJoin
	results   Mapping // over the rows of both sides
}

type concatenatedRows struct{ left, right Rows }

func (c concatenatedRows) RowCount() int { return c.left.RowCount() + c.right.RowCount() }

func (c concatenatedRows) ReadLabels(buffer []labels.Label, row int) []labels.Label {
	if leftCount := c.left.RowCount(); row >= leftCount {
		return c.right.ReadLabels(buffer, row-leftCount)
	}
	return c.left.ReadLabels(buffer, row)
}

func bindUnion(signature Transform, left, right Rows) *union {
	return &union{bindSemiJoin(signature, right, left), BindMapping(concatenatedRows{left, right}, KeepAll)}
}

func (u *union) RowCount() int { return u.results.OutputCount }

func (u *union) ReadLabels(buffer []labels.Label, row int, left, right Rows) []labels.Label {
	return concatenatedRows{left, right}.ReadLabels(buffer, u.results.FirstInput(row))
}

func (u *union) Bytes() int { return u.unmatched.Bytes() + u.results.Bytes() }

func (u *union) Apply(_ Operation, left, right Operand, arena *Arena) (Points, error) {
	both := Points{arena.Allocate(len(left.Values) + len(right.Values)), left.StepCount}
	copy(both.Values, left.Values)
	u.unmatched.filter(Points{both.Values[len(left.Values):], left.StepCount}, right.Points, left.Points, false, arena)
	return u.results.Merge(both, arena)
}
