package graph

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/summary"
)

func TestRowsKeepTheirNumbersAfterManyNumberings(t *testing.T) {
	s := newSource()
	points := &matrix.Matrix{Labels: []labels.Labels{labels.FromStrings("a", "1"), labels.FromStrings("a", "2")}, Numbering: 1, Numbers: []int32{5, 3}}
	for range 2 {
		require.Equal(t, []int32{0, 1}, s.findRows(points))
		for numbering := range uint64(10) {
			s.findRows(&matrix.Matrix{Numbering: numbering})
		}
	}
}

func TestReadStatesTheEpochsOfItsHeldSteps(t *testing.T) {
	read := sourceRead{node: &node{}, request: stepRequest{Steps: matrix.Steps{Interval: 1, Count: 4}}, versions: make([]columnVersion, 4)}
	for index, epoch := range []uint64{5, 3, 9} {
		read.versions[index] = columnVersion{emptyColumn, &readStamp{epoch: epoch}}
	}
	var actual []summary.HeldSteps
	read.listReads(9, func(added summary.Read) int {
		actual = append(actual, added.Held)
		return 0
	})
	require.Equal(t, []summary.HeldSteps{{Count: 3, Epoch: 3, NewestEpoch: 5}}, actual)
}
