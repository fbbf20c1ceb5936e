package graph

import (
	"math"
	"slices"

	"panedb/internal/operator/order"
	"panedb/internal/operator/vector"
)

// rankOperator is topk or bottomk for a positive constant k. Its rows are those of its input.
type rankOperator struct {
	grouping
	k            int
	isDescending bool
	order        labelOrder
	keys         []order.Key
}

func (o *rankOperator) getRows() vector.Rows { return o.output.input }

func (o *rankOperator) updateStep(step *stepState, inputs []*column) error {
	return updateGroups(o, step, inputs)
}

// getKey is lower for a better point. The two zeros tie, and NaN is last.
func (o *rankOperator) getKey(point float64) order.Key {
	if point == 0 {
		point = 0
	} else if !o.isDescending {
		point = -point
	}
	return ^order.NewKey(point)
}

func (o *rankOperator) evaluateGroup(group int32, update *stepUpdate) (groupState, error) {
	members := o.listGroupMembers(group, update)
	o.clearGroup(group, update.output)
	if len(members) <= o.k {
		update.output.selectMembers(update.inputs[0], members...)
		return nil, nil
	}
	threshold := o.findKey(members, o.k, func(member member) order.Key { return o.getKey(member.point) })
	tied, freeCount := members[:0], o.k
	for _, member := range members {
		if key := o.getKey(member.point); key < threshold {
			update.output.selectMembers(update.inputs[0], member)
			freeCount--
		} else if key == threshold {
			tied = append(tied, member)
		}
	}
	update.output.selectMembers(update.inputs[0], o.selectLowestLabels(tied, freeCount)...)
	if len(members) < largeGroupSize {
		return nil, nil
	}
	return &rankState{o, threshold}, nil
}

// findKey returns the highest of the count lowest keys of members.
func (o *rankOperator) findKey(members []member, count int, getKey func(member) order.Key) order.Key {
	// The buffer is reduced to the lowest keys whenever it is full, so most keys fail one comparison.
	keys, limit, capacity := o.keys[:0], order.Key(math.MaxUint64), 2*count+largeGroupSize
	for _, member := range members {
		if key := getKey(member); key < limit || len(keys) < count {
			keys = append(keys, key)
		}
		if len(keys) == capacity {
			order.SortRange(keys, count-1, count)
			keys, limit = keys[:count], keys[count-1]
		}
	}
	order.SortRange(keys, count-1, count)
	o.keys = keys
	return keys[count-1]
}

func (o *rankOperator) selectLowestLabels(tied []member, count int) []member {
	switch {
	case len(tied) == count:
		return tied
	case len(tied) < largeGroupSize:
		slices.SortFunc(tied, func(a, b member) int { return o.order.compareRows(o.output.input, a.row, b.row) })
		return tied[:count]
	}
	ranks := o.order.getRanks(o.output.input, tied)
	lastRank := o.findKey(tied, count, func(member member) order.Key { return order.Key(ranks[member.row]) })
	return slices.DeleteFunc(tied, func(member member) bool { return ranks[member.row] > int32(lastRank) })
}

func (o *rankOperator) measureBytes() int64 {
	return o.grouping.measureBytes() + 8*int64(cap(o.order.ranks)+cap(o.keys))
}

// rankState holds a key that separates the selected rows of a group from the others.
// A point that stays on its side leaves the selection as it is.
type rankState struct {
	operator  *rankOperator
	threshold order.Key
}

func (s *rankState) applyChanges(changes []change, update *stepUpdate) bool {
	for _, change := range changes {
		// The key of a missing point is that of NaN, which is never below the threshold.
		key, isSelected := s.operator.getKey(change.newPoint), isPresent(update.output.getPoint(change.row))
		if isSelected && key < s.threshold {
			update.output.setPoint(change.row, change.newPoint)
		} else if isSelected || isPresent(change.newPoint) && key <= s.threshold {
			return false
		}
	}
	return true
}
