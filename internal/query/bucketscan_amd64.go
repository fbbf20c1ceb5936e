package query

import "golang.org/x/sys/cpu"

// compareBucketsVectorized is compareBuckets for the first steps, four at a time.
// It returns their number.
func (s *bucketScan) compareBucketsVectorized(lower, upper []float64) int {
	count := len(lower) &^ 3
	if count == 0 || !cpu.X86.HasAVX2 {
		return 0
	}
	compareBucketsAVX2(&lower[0], &upper[:count][0], &s.ranks[:count][0], &s.indexes[:count][0], &s.irregular[:count][0], count)
	return count
}

//go:noescape
func compareBucketsAVX2(lower, upper *float64, ranks, indexes, irregular *int64, count int)
