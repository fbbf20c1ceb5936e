package operator

import (
	"math"

	"panedb/internal/matrix"
	"panedb/internal/store"
)

// timeRange is an inclusive range of timestamps.
type timeRange struct{ minTime, maxTime int64 }

var emptyRange, unboundedRange = timeRange{math.MaxInt64, math.MinInt64}, timeRange{math.MinInt64, math.MaxInt64}

// getLength returns the number of milliseconds, and at least 1.
func (r timeRange) getLength() int64 {
	if r.isEmpty() {
		return 1
	}
	return r.maxTime - r.minTime + 1
}

func (r timeRange) intersect(other timeRange) timeRange {
	return timeRange{max(r.minTime, other.minTime), min(r.maxTime, other.maxTime)}
}

func (r timeRange) isEmpty() bool { return r.minTime > r.maxTime }

func (r timeRange) unite(other timeRange) timeRange {
	return timeRange{min(r.minTime, other.minTime), max(r.maxTime, other.maxTime)}
}

// selectSteps returns the steps within r.
func (r timeRange) selectSteps(steps matrix.Steps) matrix.Steps {
	from := steps.CountThrough(r.minTime - 1)
	return steps.Slice(from, max(from, steps.CountThrough(r.maxTime)))
}

func getStepRange(steps matrix.Steps) timeRange { return timeRange{steps.Start, steps.End()} }

// ageRange bounds the time of a step minus the timestamp of a sample that it reads.
type ageRange struct{ minAge, maxAge int64 }

var emptyAges = ageRange{math.MaxInt64, math.MinInt64}

func (a ageRange) unite(other ageRange) ageRange {
	return ageRange{min(a.minAge, other.minAge), max(a.maxAge, other.maxAge)}
}

func (a ageRange) include(leaves []*node) ageRange {
	for _, leaf := range leaves {
		a = a.unite(leaf.ages)
	}
	return a
}

// getSampleRange returns the timestamps that steps read.
func (a ageRange) getSampleRange(steps matrix.Steps) timeRange {
	return timeRange{steps.Start - a.maxAge, steps.End() - a.minAge}
}

// selectAffected returns the steps that read any timestamp in samples.
func (a ageRange) selectAffected(steps matrix.Steps, samples timeRange) matrix.Steps {
	return timeRange{samples.minTime + a.minAge, samples.maxTime + a.maxAge}.selectSteps(steps)
}

// getStoredRange returns the part of samples in which reader can have any.
func getStoredRange(reader *store.Reader, samples timeRange) timeRange {
	return samples.intersect(timeRange{reader.GetOldestTime(), reader.Epoch().Watermark})
}
