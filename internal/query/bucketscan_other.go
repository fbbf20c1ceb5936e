//go:build !amd64

package query

// compareBucketsVectorized processes no step on this architecture.
func (s *bucketScan) compareBucketsVectorized(_, _ []float64) int { return 0 }
