package source

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
)

// Samples are the samples of one series in a scan, or of a batch of series with the
// same timestamps. The slices are read-only and valid until the visitor returns.
type Samples struct {
	// SeriesCount is 1 in Reader.Scan, and if Histograms is not nil.
	SeriesCount int
	// Timestamps is strictly ascending and never empty.
	Timestamps []int64
	// Values has one value per timestamp, for each series in turn. It includes
	// stale markers. A histogram sample has the value 0.
	Values []float64
	// Histograms is nil if every sample is a float. Otherwise it is parallel to
	// Timestamps, with nil for a float sample. The visitor may keep the elements.
	Histograms []*histogram.FloatHistogram
	// Token is nonzero. Within one scan, equal tokens imply equal Timestamps.
	Token uint64
	// MayHaveNaN is false only if Values holds no NaN, and so no stale marker.
	MayHaveNaN bool
}

// GetValues returns the values of one series of a batch.
func (s *Samples) GetValues(index int) []float64 {
	return s.Values[index*len(s.Timestamps):][:len(s.Timestamps)]
}

// Split calls visit while s holds, in turn, each single series of the batch.
func (s *Samples) Split(visit func(index int)) {
	values, count, length := s.Values, s.SeriesCount, len(s.Timestamps)
	s.SeriesCount = 1
	for index := range count {
		s.Values = values[index*length:][:length]
		visit(index)
	}
	s.Values, s.SeriesCount = values, count
}

// TimeRange is inclusive. It is empty if MinTime > MaxTime.
type TimeRange struct{ MinTime, MaxTime int64 }

var EmptyTimeRange = TimeRange{math.MaxInt64, math.MinInt64}

func (r *TimeRange) Extend(minTime, maxTime int64) {
	r.MinTime, r.MaxTime = min(r.MinTime, minTime), max(r.MaxTime, maxTime)
}

func (r TimeRange) overlaps(other TimeRange) bool {
	return r.MinTime <= other.MaxTime && r.MaxTime >= other.MinTime
}

// noSeries is an ID that no series has.
const noSeries uint64 = math.MaxUint64
