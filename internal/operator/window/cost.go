package window

import "panedb/internal/store"

// ScanSize counts what scans have read. A batch is series with equal timestamps,
// which are decoded once for all of them.
type ScanSize struct {
	SeriesCount, SampleCount, BatchCount, TimestampCount int
	// RollupCount counts the rollups that were offered in place of samples.
	RollupCount int
	lastToken   uint64
}

// AddSeries counts one series of a scan that splits its batches.
func (s *ScanSize) AddSeries(series *store.Samples) {
	if series.Token == s.lastToken {
		s.SeriesCount, s.SampleCount = s.SeriesCount+1, s.SampleCount+len(series.Values)
		return
	}
	s.AddBatch(series)
	s.lastToken = series.Token
}

// AddBatch counts one batch.
func (s *ScanSize) AddBatch(batch *store.Samples) {
	s.SeriesCount += batch.SeriesCount
	s.SampleCount += len(batch.Values)
	s.BatchCount++
	s.TimestampCount += len(batch.Timestamps)
}

// Cost is the work of a Kernel for one series, in multiples of one step of rate.
type Cost struct {
	PerStep float64
	// PerSample counts each scanned sample once, and PerWindowSample once for each window that holds it.
	PerSample, PerWindowSample float64
}

// GetCost returns the Cost of f. BenchmarkPartition in package operator checks the figures.
func (f Function) GetCost() Cost {
	switch f {
	case Rate, Increase, Delta:
		return Cost{PerStep: 0.7, PerSample: 0.1}
	case Sum:
		return Cost{PerStep: 8, PerSample: 2}
	case Average:
		return Cost{PerStep: 5, PerSample: 2}
	case Minimum, Maximum, Changes, Resets:
		return Cost{PerStep: 3, PerSample: 2}
	case Quantile:
		return Cost{PerStep: 35, PerSample: 20}
	case Derivative, PredictLinear, StandardDeviation, StandardVariance:
		return Cost{PerStep: 10, PerSample: 5, PerWindowSample: 1}
	}
	return Cost{PerStep: 1.5}
}
