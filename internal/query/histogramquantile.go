package query

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator/vector"
)

// bucketRow is one bucket of a classic histogram, at every step.
type bucketRow struct {
	upperBound float64
	counts     []float64
}

// applyHistogramQuantile is histogram_quantile over classic buckets. Steps at
// which a histogram needs no repair are computed here; the others go to
// vector.ComputeBucketQuantile. Both give Prometheus's bits.
func (v *evaluation) applyHistogramQuantile(node *compiler.Node, quantiles []float64, input *matrix.Matrix) (*matrix.Matrix, error) {
	v.checkQuantiles(quantiles, node.Inputs[0].Expression)
	position := node.Inputs[1].Expression.PositionRange()
	histogramLabels, histograms := v.groupBuckets(input, position)
	result := matrix.New(input.Steps, histogramLabels)
	scan := newBucketScan(input.Steps.Count)
	var scratch []vector.Bucket
	for row, buckets := range histograms {
		scan.run(buckets, quantiles)
		points, isRegular := result.Row(row), hasRegularBounds(buckets)
		for step, quantile := range quantiles {
			if isRegular && scan.irregular[step] >= 0 {
				points[step] = interpolateQuantile(buckets, int(scan.indexes[step]), step, math.Float64frombits(uint64(scan.ranks[step])))
				continue
			}
			scratch = appendPresentBuckets(scratch[:0], buckets, step)
			if len(scratch) == 0 {
				continue
			}
			var repair vector.BucketRepair
			points[step], repair = vector.ComputeBucketQuantile(quantile, scratch)
			if repair != (vector.BucketRepair{}) {
				v.addRepair(node, input.Steps.Time(step), repair)
			}
		}
	}
	return vector.Relabel(result, vector.DropName)
}

// applyNativeQuantile is histogram_quantile over an input without floats, and so without classic buckets.
func (v *evaluation) applyNativeQuantile(node *compiler.Node, quantiles []float64, input *matrix.Matrix) (*matrix.Matrix, error) {
	v.checkQuantiles(quantiles, node.Inputs[0].Expression)
	result, position := matrix.New(input.Steps, input.Labels), node.Inputs[1].Expression.PositionRange()
	for row := 0; row < input.RowCount() && v.ctx.Err() == nil; row++ {
		for step, quantile := range quantiles {
			if point := input.Histogram(row, step); point != nil && isPoint(0, point) {
				value, notes := promql.HistogramQuantile(quantile, matrix.NormalizeHistogram(point, nil), "", position)
				result.Row(row)[step] = value
				v.annotations.Merge(notes)
			}
		}
	}
	if err := v.ctx.Err(); err != nil {
		return nil, err
	}
	return vector.Relabel(result, vector.DropName)
}

// addRepair annotates a call of histogram_quantile.
func (v *evaluation) addRepair(call *compiler.Node, time int64, repair vector.BucketRepair) {
	position := call.Inputs[1].Expression.PositionRange()
	v.annotations.Add(annotations.NewHistogramQuantileForcedMonotonicityInfo("", position, time, repair.MinBound, repair.MaxBound, repair.MaxDeficit))
}

// groupBuckets returns the labels of each histogram, and its sorted buckets.
func (v *evaluation) groupBuckets(input *matrix.Matrix, position posrange.PositionRange) (histogramLabels []labels.Labels, histograms [][]bucketRow) {
	indexes, builder := map[string]int{}, labels.NewBuilder(labels.EmptyLabels())
	var key []byte
	var boundText string
	upperBound, err := strconv.ParseFloat(boundText, 64)
	for row, set := range input.Labels {
		if text := set.Get(model.BucketLabel); text != boundText {
			boundText = text
			upperBound, err = strconv.ParseFloat(text, 64)
		}
		if err != nil || math.IsNaN(upperBound) {
			v.annotations.Add(annotations.NewBadBucketLabelWarning("", boundText, position))
			continue
		}
		key = set.BytesWithoutLabels(key, model.BucketLabel)
		index, found := indexes[string(key)]
		if !found {
			builder.Reset(set)
			index, histogramLabels = len(histograms), append(histogramLabels, builder.Del(model.BucketLabel).Labels())
			indexes[string(key)], histograms = index, append(histograms, make([]bucketRow, 0, 16))
		}
		histograms[index] = append(histograms[index], bucketRow{upperBound, input.Row(row)})
	}
	for _, buckets := range histograms {
		slices.SortStableFunc(buckets, func(a, b bucketRow) int { return cmp.Compare(a.upperBound, b.upperBound) })
	}
	return histogramLabels, histograms
}

func appendPresentBuckets(present []vector.Bucket, buckets []bucketRow, step int) []vector.Bucket {
	for _, bucket := range buckets {
		if count := bucket.counts[step]; !matrix.IsAbsent(count) {
			present = append(present, vector.Bucket{UpperBound: bucket.upperBound, Count: count})
		}
	}
	return present
}

// hasRegularBounds reports whether the bounds are distinct, and end in +Inf
// after at least one other.
func hasRegularBounds(buckets []bucketRow) bool {
	for i := 1; i < len(buckets); i++ {
		if buckets[i].upperBound == buckets[i-1].upperBound {
			return false
		}
	}
	return len(buckets) > 1 && math.IsInf(buckets[len(buckets)-1].upperBound, 1)
}

// interpolateQuantile places rank linearly within the bucket with this index.
func interpolateQuantile(buckets []bucketRow, index, step int, rank float64) float64 {
	upper := &buckets[index]
	var lowerBound, lowerCount float64
	if index > 0 {
		lowerBound, lowerCount = buckets[index-1].upperBound, buckets[index-1].counts[step]
	} else if upper.upperBound <= 0 {
		return upper.upperBound
	}
	if index == len(buckets)-1 {
		return lowerBound
	}
	return vector.InterpolateBuckets(vector.Bucket{UpperBound: lowerBound, Count: lowerCount}, vector.Bucket{UpperBound: upper.upperBound, Count: upper.counts[step]}, rank)
}
