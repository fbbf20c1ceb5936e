package query

import (
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
)

// For Prometheus's operators, histograms are equal only if they list the same empty buckets. Its storage hides
// that, since it gives the samples of a chunk one layout. The store keeps the layout that each sample was sent with.

func comparesHistograms(node *compiler.Node) bool {
	binary, isBinary := node.Expression.(*parser.BinaryExpr)
	return node.IsCallOf("changes") || isBinary && (binary.Op == parser.EQLC || binary.Op == parser.NEQ)
}

// removeEmptyBuckets replaces the histograms of operands that have any by copies.
func (v *evaluation) removeEmptyBuckets(operands []promql.Matrix) error {
	for _, series := range slices.Concat(operands...) {
		for index, point := range series.Histograms {
			if !slices.Contains(point.H.PositiveBuckets, 0) && !slices.Contains(point.H.NegativeBuckets, 0) {
				continue
			} else if err := v.reserveMemory(int64(point.H.Size())); err != nil {
				return err
			}
			series.Histograms[index].H = point.H.Copy().Compact(0)
		}
	}
	return nil
}
