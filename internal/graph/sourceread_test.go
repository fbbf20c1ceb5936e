package graph

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/matrix"
)

// newRandomPart returns rows in a random order, with gaps between them, whose points begin at firstStep.
func newRandomPart(rowCount, stepCount, firstStep int) matrixPart {
	random := rand.New(rand.NewPCG(1, 2))
	part := matrixPart{Matrix: matrix.New(matrix.Steps{Interval: 1, Count: stepCount}, make([]labels.Labels, rowCount))}
	for index, row := range random.Perm(rowCount + rowCount/50)[:rowCount] {
		part.rows = append(part.rows, int32(row))
		for step := firstStep; step < stepCount; step++ {
			part.Row(index)[step] = random.Float64()
		}
	}
	return part
}

func TestReplaceColumnsKeepsEveryPoint(t *testing.T) {
	part := newRandomPart(150, 2*transposedStepCount+3, 5)
	columns := make([]*column, part.Steps.Count)
	part.replaceColumns(columns, emptyColumn)
	for step, points := range columns {
		for row, index := range invertRows(part.rows) {
			expected := matrix.Absent
			if index != noRow {
				expected = part.Row(int(index))[step]
			}
			if actual := points.getPoint(int32(row)); !isSamePoint(actual, expected) {
				t.Fatalf("row %d, step %d: got %v, expected %v", row, step, actual, expected)
			}
		}
	}
}

func BenchmarkReplaceColumns(b *testing.B) {
	for _, size := range [][3]int{{20_000, 240, 0}, {20_000, 240, 160}, {200_000, 1, 0}} {
		b.Run(fmt.Sprintf("rows=%d/steps=%d/absent=%d", size[0], size[1], size[2]), func(b *testing.B) {
			part := newRandomPart(size[0], size[1], size[2])
			for b.Loop() {
				part.replaceColumns(make([]*column, part.Steps.Count), emptyColumn)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(part.Values)), "ns/point")
		})
	}
}
