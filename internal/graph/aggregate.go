package graph

import (
	"math"
	"sync"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/exactsum"
	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
)

// sumOperator is sum, avg, count or group.
type sumOperator struct {
	grouping
	function parser.ItemType
	scratch  sumState
}

func (o *sumOperator) updateStep(step *stepState, inputs []*column) error {
	return updateGroups(o, step, inputs)
}

func (o *sumOperator) evaluateGroup(group int32, update *stepUpdate) (kept groupState, err error) {
	members := o.listGroupMembers(group, update)
	state := &o.scratch
	if len(members) >= largeGroupSize {
		state = new(sumState)
		kept = state
	}
	state.function, state.count = o.function, int64(len(members))
	state.sum.Reset()
	for _, member := range members {
		state.sum.Add(member.point)
	}
	update.output.setPoint(group, state.getPoint())
	return kept, nil
}

// sumBuffer is the scratch space of sumOperator.evaluateRows. Between uses its sums are empty.
type sumBuffer struct {
	sums   exactsum.Vector
	points []float64
}

var sumBuffers = sync.Pool{New: func() any { return new(sumBuffer) }}

func (o *sumOperator) evaluateRows(update *stepUpdate) (isDone bool, err error) {
	if o.function != parser.SUM && o.function != parser.AVG {
		return false, nil
	}
	buffer, groupCount := sumBuffers.Get().(*sumBuffer), o.getGroupCount()
	if missingCount := groupCount - len(buffer.points); missingCount > 0 {
		buffer.sums.Grow(missingCount)
		buffer.points = matrix.Extend(buffer.points, missingCount)
	}
	var pagePoints [pageLength]float64
	for index, current := range update.inputs[0].pages {
		if points := current.readPoints(&pagePoints); len(points) > 0 {
			buffer.sums.AddScattered(0, 1, o.groups[index*pageLength:][:len(points)], points)
		}
	}
	if o.function == parser.SUM {
		buffer.sums.Round(buffer.points[:groupCount], 0, 1)
	} else {
		buffer.sums.Mean(buffer.points[:groupCount], 0, 1)
	}
	update.output.reservePages(countPages(groupCount))
	for index := range countPages(groupCount) {
		update.output.setPoints(index, getPageElements(buffer.points[:groupCount], index), [2]page{update.step.output.getPage(index), update.inputs[0].getPage(index)})
	}
	buffer.sums.Clear(0, groupCount)
	sumBuffers.Put(buffer)
	return true, nil
}

// sumState retracts old points, which an exact sum permits (invariant I6).
type sumState struct {
	function parser.ItemType
	sum      exactsum.Sum
	count    int64
}

func (s *sumState) getPoint() float64 {
	switch {
	case s.count == 0:
		return matrix.Absent
	case s.function == parser.SUM:
		return s.sum.Round()
	case s.function == parser.AVG:
		return s.sum.Mean(s.count)
	case s.function == parser.COUNT:
		return float64(s.count)
	}
	return 1
}

func (s *sumState) applyChanges(changes []change, update *stepUpdate) bool {
	for _, change := range changes {
		if isPresent(change.oldPoint) {
			s.sum.Retract(change.oldPoint)
			s.count--
		}
		if isPresent(change.newPoint) {
			s.sum.Add(change.newPoint)
			s.count++
		}
	}
	update.output.setPoint(changes[0].group, s.getPoint())
	return true
}

// extremeOperator is min or max. Its output is all the state that a group needs.
type extremeOperator struct {
	grouping
	isMinimum bool
}

func (o *extremeOperator) updateStep(step *stepState, inputs []*column) error {
	return updateGroups(o, step, inputs)
}

func (o *extremeOperator) evaluateGroup(group int32, update *stepUpdate) (groupState, error) {
	members := o.listGroupMembers(group, update)
	extreme := matrix.Absent
	for _, member := range members {
		extreme = vector.MergeExtreme(extreme, member.point, o.isMinimum)
	}
	update.output.setPoint(group, extreme)
	if len(members) < largeGroupSize {
		return nil, nil
	}
	return o, nil
}

func (o *extremeOperator) applyChanges(changes []change, update *stepUpdate) bool {
	previous := update.output.getPoint(changes[0].group)
	extreme := previous
	for _, change := range changes {
		if change.oldPoint == previous || math.IsNaN(previous) {
			return false
		}
		extreme = vector.MergeExtreme(extreme, change.newPoint, o.isMinimum)
	}
	update.output.setPoint(changes[0].group, extreme)
	return true
}
