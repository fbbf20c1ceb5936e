package local

import (
	"math"

	"panedb/internal/matrix"
	"panedb/internal/store"
)

// TimeRange is an inclusive range of timestamps.
type TimeRange struct{ MinTime, MaxTime int64 }

var EmptyRange, UnboundedRange = TimeRange{MinTime: math.MaxInt64, MaxTime: math.MinInt64}, TimeRange{MinTime: math.MinInt64, MaxTime: math.MaxInt64}

// GetLength returns the number of milliseconds, and at least 1.
func (r TimeRange) GetLength() int64 {
	if r.IsEmpty() {
		return 1
	}
	return r.MaxTime - r.MinTime + 1
}

func (r TimeRange) Intersect(other TimeRange) TimeRange {
	return TimeRange{MinTime: max(r.MinTime, other.MinTime), MaxTime: min(r.MaxTime, other.MaxTime)}
}

func (r TimeRange) IsEmpty() bool { return r.MinTime > r.MaxTime }

func (r TimeRange) Unite(other TimeRange) TimeRange {
	return TimeRange{MinTime: min(r.MinTime, other.MinTime), MaxTime: max(r.MaxTime, other.MaxTime)}
}

// SelectSteps returns the steps within r.
func (r TimeRange) SelectSteps(steps matrix.Steps) matrix.Steps {
	from := steps.CountThrough(r.MinTime - 1)
	return steps.Slice(from, max(from, steps.CountThrough(r.MaxTime)))
}

func GetStepRange(steps matrix.Steps) TimeRange {
	return TimeRange{MinTime: steps.Start, MaxTime: steps.End()}
}

// AgeRange bounds the time of a step minus the timestamp of a sample that it reads.
type AgeRange struct{ MinAge, MaxAge int64 }

var EmptyAges = AgeRange{MinAge: math.MaxInt64, MaxAge: math.MinInt64}

func (a AgeRange) Unite(other AgeRange) AgeRange {
	return AgeRange{MinAge: min(a.MinAge, other.MinAge), MaxAge: max(a.MaxAge, other.MaxAge)}
}

func (a AgeRange) Include(leaves []*Node) AgeRange {
	for _, leaf := range leaves {
		a = a.Unite(leaf.ages)
	}
	return a
}

// GetSampleRange returns the timestamps that steps read.
func (a AgeRange) GetSampleRange(steps matrix.Steps) TimeRange {
	return TimeRange{MinTime: steps.Start - a.MaxAge, MaxTime: steps.End() - a.MinAge}
}

// SelectAffected returns the steps that read any timestamp in samples.
func (a AgeRange) SelectAffected(steps matrix.Steps, samples TimeRange) matrix.Steps {
	return TimeRange{MinTime: samples.MinTime + a.MinAge, MaxTime: samples.MaxTime + a.MaxAge}.SelectSteps(steps)
}

// GetStoredRange returns the part of samples in which reader can have any.
func GetStoredRange(reader *store.Reader, samples TimeRange) TimeRange {
	return samples.Intersect(TimeRange{MinTime: reader.GetOldestTime(), MaxTime: reader.Epoch().Watermark})
}
