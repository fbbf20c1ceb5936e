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
)

// maxCorrectedPoints bounds the points whose stored samples one read compares.
const maxCorrectedPoints = 5000

// writeCorrections writes the points of the steps that batch marks as corrected, and returns the rest. It fails only when ctx ends.
func (s *Service) writeCorrections(ctx context.Context, batch stateBatch) (stateBatch, error) {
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
		err := ruleeval.RetryPolicy.Run(ctx, func() error {
			published, err := s.Config.Cluster.WaitEpoch(ctx, chunk[len(chunk)-1].Time+1) // Only a later watermark shows earlier corrections.
			if err == nil {
				samples, err = alertseries.ListCorrections(ctx, s.Environment, published, chunk)
			}
			return err
		})
		if err = cmp.Or(err, s.SaveSamples(ctx, samples)); err != nil {
			return nil, err
		}
	}
	return remaining, nil
}

// separateCorrections modifies no output of b. points ascends by time, and has the last point of each alert at each corrected step.
func (b stateBatch) separateCorrections() (remaining stateBatch, points []alertstore.Point, markers []ingest.Sample) {
	type ruleStep struct {
		state *alertRule
		time  int64
	}
	byStep := map[ruleStep]map[serieskey.Hash]alertstore.Point{}
	for _, output := range b {
		for _, marker := range output.Markers {
			if marker.Labels.Get(model.MetricNameLabel) == ruleeval.CorrectedMetric {
				byStep[ruleStep{output.state, marker.Timestamp}], markers = map[serieskey.Hash]alertstore.Point{}, append(markers, marker)
			}
		}
	}
	for i := 0; len(markers) > 0 && i < len(b); i++ {
		output := b[i]
		output.Points = slices.DeleteFunc(slices.Clone(output.Points), func(point alertstore.Point) bool {
			corrected, found := byStep[ruleStep{output.state, point.Time}]
			if found {
				corrected[point.Key] = point
			}
			return found
		})
		remaining = append(remaining, output)
	}
	for _, corrected := range byStep {
		points = slices.AppendSeq(points, maps.Values(corrected))
	}
	slices.SortFunc(points, func(a, b alertstore.Point) int { return cmp.Compare(a.Time, b.Time) })
	return remaining, points, markers
}
