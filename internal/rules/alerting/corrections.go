package alerting

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"

	"panedb/internal/ingest"
	"panedb/internal/rules/alertseries"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// maxCorrectedPoints bounds the points whose stored samples one read compares.
const maxCorrectedPoints = 5000

// writeCorrections writes the points of the steps that batch marks as corrected, and returns the rest. It fails only when ctx ends.
func (s *Service) writeCorrections(ctx context.Context, batch stateBatch, related namesakes) (stateBatch, error) {
	remaining, points, markers := batch.separateCorrections()
	if len(markers) == 0 {
		return batch, nil
	}
	// The markers come first, so that a reader which notices a correction also applies it.
	if err := s.SaveSamples(ctx, markers); err != nil {
		return nil, err
	}
	for chunk := range slices.Chunk(points, maxCorrectedPoints) {
		var samples []ingest.Sample
		// Only a later watermark shows earlier corrections.
		err := s.readAtNewEpoch(ctx, chunk[len(chunk)-1].Time+1, func(published topology.Published) (err error) {
			samples, err = alertseries.ListCorrections(ctx, s.Environment, published, related.addEqualPoints(chunk))
			return err
		})
		if err = cmp.Or(err, s.SaveSamples(ctx, samples)); err != nil {
			return nil, err
		}
	}
	return remaining, nil
}

// readAtNewEpoch calls read with an epoch that has all earlier writes and at least minWatermark, until it succeeds or ctx ends.
func (s *Service) readAtNewEpoch(ctx context.Context, minWatermark int64, read func(topology.Published) error) error {
	return ruleeval.RetryPolicy.Run(ctx, func() error {
		published, err := s.Config.Cluster.WaitEpoch(ctx, minWatermark)
		if err != nil {
			return err
		}
		return read(published)
	})
}

// separatePostponed moves the corrections of the step at watermark out of b, with the markers that declare them written.
// They lie after their steps, so no epoch shows them, or earlier ones to compare them with, before the next pane. It modifies no output of b.
func (b stateBatch) separatePostponed(watermark int64) (current, postponed stateBatch) {
	isCorrected := map[*alertRule]bool{}
	for _, output := range b {
		for _, marker := range output.Markers {
			if marker.Timestamp >= watermark && marker.Labels.Get(model.MetricNameLabel) == ruleeval.CorrectedMetric {
				isCorrected[output.state] = true
			}
		}
	}
	for _, output := range b {
		output.state.mutex.Lock()
		id := output.state.rule.RuleID
		hasPostponed := slices.ContainsFunc(output.state.postponed, func(earlier alertstore.Output) bool { return earlier.Markers[0].Timestamp >= watermark })
		output.state.mutex.Unlock()
		if !isCorrected[output.state] && !hasPostponed {
			current = append(current, output)
			continue
		}
		later := ruleOutput{state: output.state, Output: alertstore.Output{Sequence: output.Sequence}, isPostponed: true}
		output.Points, later.Points = splitElements(output.Points, func(point alertstore.Point) bool { return point.Time >= watermark })
		output.Markers, later.Markers = splitElements(output.Markers, func(marker ingest.Sample) bool {
			return marker.Timestamp >= watermark && marker.Labels.Get(model.MetricNameLabel) == ruleeval.EvaluatedMetric
		})
		if current = append(current, output); len(later.Points)+len(later.Markers) > 0 {
			isCorrectedAt := map[int64]bool{watermark: true}
			for _, point := range later.Points { // The last step of a removed rule can be just after the watermark.
				isCorrectedAt[point.Time] = true
			}
			for index, time := range slices.Sorted(maps.Keys(isCorrectedAt)) {
				later.Markers = slices.Insert(later.Markers, index, ruleeval.NewMarker(ruleeval.CorrectedMetric, id, time, 1))
			}
			postponed = append(postponed, later)
		}
	}
	return current, postponed
}

func splitElements[T any](list []T, isSelected func(T) bool) (others, selected []T) {
	for _, element := range list {
		if isSelected(element) {
			selected = append(selected, element)
		} else {
			others = append(others, element)
		}
	}
	return others, selected
}

// separateCorrections modifies no output of b. points ascends by time, and has the last point of each alert at each corrected step.
func (b stateBatch) separateCorrections() (remaining stateBatch, points []rulePoint, markers []ingest.Sample) {
	type ruleStep struct {
		state *alertRule
		time  int64
	}
	byStep := map[ruleStep]map[serieskey.Hash]rulePoint{}
	for _, output := range b {
		for _, marker := range output.Markers {
			if marker.Labels.Get(model.MetricNameLabel) == ruleeval.CorrectedMetric {
				byStep[ruleStep{output.state, marker.Timestamp}], markers = map[serieskey.Hash]rulePoint{}, append(markers, marker)
			}
		}
	}
	for i := 0; len(markers) > 0 && i < len(b); i++ {
		output := b[i]
		output.Points = slices.DeleteFunc(slices.Clone(output.Points), func(point alertstore.Point) bool {
			corrected, found := byStep[ruleStep{output.state, point.Time}]
			if found {
				corrected[point.Key] = rulePoint{output.state, point}
			}
			return found
		})
		remaining = append(remaining, output)
	}
	for _, corrected := range byStep {
		points = slices.AppendSeq(points, maps.Values(corrected))
	}
	slices.SortFunc(points, func(a, b rulePoint) int { return cmp.Compare(a.Time, b.Time) })
	return remaining, points, markers
}
