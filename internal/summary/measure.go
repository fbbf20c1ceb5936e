package summary

import (
	"context"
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

// Measure evaluates summaries at the watermark of epoch, with the priority and
// the memory allowance of a warm-up. It records no Usage.
func (s *Service) Measure(ctx context.Context, epoch topology.Epoch, summaries []compiler.Summary) []Measurement {
	batch := evaluation{class: classWarmUp, epoch: epoch}
	for _, summary := range summaries {
		batch.requests = append(batch.requests, operator.Request{
			Summary: summary, Steps: matrix.Steps{Start: epoch.Watermark, Interval: topology.PaneWidth, Count: 1},
			Partitions: s.router.getNeed(s.config.View.Map(), summary).partitions, MaxBytes: s.getAllowance(classWarmUp, 0),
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
