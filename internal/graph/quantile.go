package graph

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/labelset"
	"panedb/internal/matrix"
	"panedb/internal/operator/order"
	"panedb/internal/operator/vector"
)

// quantileOperator is the quantile aggregation, for a valid constant quantile.
type quantileOperator struct {
	grouping
	quantile float64
	keys     []order.Key
}

// bandRadius is the number of ranks that a quantileState keeps on each side of the quantile.
const bandRadius = 24

func (o *quantileOperator) updateStep(step *stepState, inputs []*column) error {
	return updateGroups(o, step, inputs)
}

func (o *quantileOperator) evaluateGroup(group int32, update *stepUpdate) (groupState, error) {
	members := o.listGroupMembers(group, update)
	o.keys = o.keys[:0]
	for _, member := range members {
		o.keys = append(o.keys, order.NewKey(member.point))
	}
	switch {
	case len(o.keys) == 0:
		update.output.setPoint(group, matrix.Absent)
		return nil, nil
	case len(o.keys) < largeGroupSize:
		update.output.setPoint(group, order.ComputeQuantile(o.quantile, o.keys))
		return nil, nil
	}
	rank, weight := order.LocateQuantile(o.quantile, len(o.keys))
	from, to := max(rank-bandRadius, 0), min(rank+bandRadius, len(o.keys))
	order.SortRange(o.keys, from, to)
	update.output.setPoint(group, order.InterpolateRanks(o.keys[rank:], weight))
	return &quantileState{quantile: o.quantile, count: len(o.keys), firstRank: from, band: slices.Clone(o.keys[from:to])}, nil
}

// quantileState keeps the values of the ranks near the quantile. A change outside them
// only shifts their ranks.
type quantileState struct {
	quantile         float64
	count, firstRank int
	// band is sorted and not empty.
	band []order.Key
}

func (s *quantileState) applyChanges(changes []change, update *stepUpdate) bool {
	for _, change := range changes {
		if isPresent(change.newPoint) {
			s.insertKey(order.NewKey(change.newPoint))
		}
		if isPresent(change.oldPoint) {
			s.removeKey(order.NewKey(change.oldPoint))
		}
		if len(s.band) == 0 || len(s.band) > 4*bandRadius {
			return false
		}
	}
	rank, weight := order.LocateQuantile(s.quantile, s.count)
	if rank < s.firstRank || rank+int(math.Ceil(weight)) >= s.firstRank+len(s.band) {
		return false
	}
	update.output.setPoint(changes[0].group, order.InterpolateRanks(s.band[rank-s.firstRank:], weight))
	return true
}

func (s *quantileState) insertKey(key order.Key) {
	hasLowestRank, hasHighestRank := s.firstRank == 0, s.firstRank+len(s.band) == s.count
	index, _ := slices.BinarySearch(s.band, key)
	if key < s.band[0] && !hasLowestRank {
		s.firstRank++
	} else if index < len(s.band) || hasHighestRank {
		s.band = slices.Insert(s.band, index, key)
	}
	s.count++
}

func (s *quantileState) removeKey(key order.Key) {
	if index, found := slices.BinarySearch(s.band, key); found {
		s.band = slices.Delete(s.band, index, index+1)
	} else if index == 0 {
		s.firstRank--
	}
	s.count--
}

// bucketOperator is histogram_quantile over classic buckets, for a valid constant
// quantile. Its rows still have their metric names.
type bucketOperator struct {
	grouping
	quantile float64
	// upperBounds is indexed by input row.
	upperBounds []float64
	buckets     []vector.Bucket
}

func dropBucketLabel(set []labels.Label) []labels.Label {
	return vector.SetLabel(set, model.BucketLabel, "")
}

func (o *bucketOperator) bindRow(input int, row int32, set []labels.Label) error {
	upperBound, err := strconv.ParseFloat(labelset.GetLabel(set, model.BucketLabel), 64)
	if err != nil || math.IsNaN(upperBound) {
		return errUnsupported
	}
	o.upperBounds = padTo(o.upperBounds, int(row)+1, 0)
	o.upperBounds[row] = upperBound
	return o.grouping.bindRow(input, row, set)
}

func (o *bucketOperator) updateStep(step *stepState, inputs []*column) error {
	return updateGroups(o, step, inputs)
}

func (o *bucketOperator) evaluateGroup(group int32, update *stepUpdate) (groupState, error) {
	delete(update.step.repairs, group)
	members := o.listGroupMembers(group, update)
	o.buckets = o.buckets[:0]
	if len(members) == 0 {
		update.output.setPoint(group, matrix.Absent)
		return nil, nil
	}
	slices.SortFunc(members, func(a, b member) int {
		if order := cmp.Compare(o.upperBounds[a.row], o.upperBounds[b.row]); order != 0 {
			return order
		}
		// The counts of "1" and "1.0" are added in label order.
		return new(labelOrder).compareRows(o.output.input, a.row, b.row)
	})
	for _, member := range members {
		o.buckets = append(o.buckets, vector.Bucket{UpperBound: o.upperBounds[member.row], Count: member.point})
	}
	point, repair := vector.ComputeBucketQuantile(o.quantile, o.buckets)
	update.output.setPoint(group, point)
	if repair != (vector.BucketRepair{}) {
		if update.step.repairs == nil {
			update.step.repairs = map[int32]vector.BucketRepair{}
		}
		update.step.repairs[group] = repair
	}
	return nil, nil
}

func (o *bucketOperator) measureBytes() int64 {
	return o.grouping.measureBytes() + 8*int64(cap(o.upperBounds))
}
