package summary

import (
	"context"
	"math"
	"slices"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/operator"
	"panedb/internal/topology"
)

// Measurement is the size of a summary at one step.
type Measurement struct {
	SeriesCount, GroupCount int
	CPU                     time.Duration
	Err                     error
}

const (
	// sampleDivisor gives the share of the partitions in a sample.
	sampleDivisor = 16
	// minSampleSeries is the size below which a sample is too rough, and all partitions are cheap to read.
	minSampleSeries = 5000
)

// Measure evaluates summaries at the watermark of epoch, with the priority
// of a warm-up or, if isUrgent, of a rule. It extrapolates the size of an expensive
// summary from a sample of the partitions. It records no Usage.
func (s *Service) Measure(ctx context.Context, epoch topology.Epoch, summaries []compiler.Summary, isUrgent bool) []Measurement {
	call := evaluation{class: classProbe, epoch: epoch}
	if isUrgent {
		call.class = classRecurring
	}
	cluster := s.config.View.Map()
	sampleCount := len(cluster.Partitions) / sampleDivisor
	isPinned := func(summary compiler.Summary) bool { return s.router.getNeed(cluster, summary).partitions != nil }
	if sampleCount < 2 || slices.ContainsFunc(summaries, isPinned) {
		return s.measurePartitions(ctx, call, summaries, 0)
	}
	measurements := s.measurePartitions(ctx, call, summaries, sampleCount)
	var cheap, expensive []int
	for i, sample := range measurements {
		if sample.Err == nil && sample.SeriesCount < minSampleSeries {
			cheap = append(cheap, i)
		} else if sample.Err == nil {
			expensive = append(expensive, i)
		}
	}
	measureAgain := func(indexes []int, sampleCount int, combine func(sample, second Measurement) Measurement) {
		var selected []compiler.Summary
		for _, i := range indexes {
			selected = append(selected, summaries[i])
		}
		for position, second := range s.measurePartitions(ctx, call, selected, sampleCount) {
			sample := &measurements[indexes[position]]
			second.CPU += sample.CPU
			*sample = combine(*sample, second)
		}
	}
	measureAgain(cheap, 0, func(_, exact Measurement) Measurement { return exact })
	measureAgain(expensive, sampleCount/2, func(sample, half Measurement) Measurement {
		return extrapolateSample(sample, half, float64(len(cluster.Partitions))/float64(sampleCount))
	})
	return measurements
}

// extrapolateSample scales a sample by factor. Groups are assumed to keep growing
// by the power of the partition count that they show between half and sample.
func extrapolateSample(sample, half Measurement, factor float64) Measurement {
	exponent := min(max(math.Log2(float64(sample.GroupCount+1)/float64(half.GroupCount+1)), 0), 1)
	half.SeriesCount = int(factor * float64(sample.SeriesCount))
	half.GroupCount = int(math.Pow(factor, exponent) * float64(sample.GroupCount))
	return half
}

// measurePartitions reads the first sampleCount partitions or, with 0, all that a summary can be in.
// It adds the requests to its copy of batch.
func (s *Service) measurePartitions(ctx context.Context, batch evaluation, summaries []compiler.Summary, sampleCount int) []Measurement {
	if len(summaries) == 0 {
		return nil
	}
	for _, summary := range summaries {
		partitions := s.router.getNeed(s.config.View.Map(), summary).partitions
		for partition := range sampleCount {
			partitions = append(slices.Clip(partitions), topology.PartitionID(partition))
		}
		batch.requests = append(batch.requests, operator.Request{
			Summary: summary, Steps: matrix.Steps{Start: batch.epoch.Watermark, Interval: topology.PaneWidth, Count: 1},
			Partitions: partitions, MaxBytes: s.getAllowance(batch.class, 0),
		})
	}
	measurements := make([]Measurement, len(summaries))
	for i, result := range s.evaluate(ctx, batch).results {
		if measurements[i] = (Measurement{SeriesCount: result.SeriesCount, CPU: result.CPU, Err: result.Err}); result.Err == nil {
			measurements[i].GroupCount = result.Table.GroupCount()
		}
	}
	return measurements
}
