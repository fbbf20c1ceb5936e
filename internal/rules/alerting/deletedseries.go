package alerting

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// The end of an alert is a stale marker. After a deletion of its series, that would store the deleted labels again.

// maxCheckedSeries bounds the selectors of one search.
const maxCheckedSeries = 500

// mayEndDeletedSeries reports a stale marker whose series can have lost its last points to a recent deletion.
func mayEndDeletedSeries(sample ingest.Sample, deletions []ruleeval.RecentDeletion) bool {
	return matrix.IsAbsent(sample.Value) && slices.ContainsFunc(deletions, func(deletion ruleeval.RecentDeletion) bool {
		return sample.Timestamp > deletion.MinTime && sample.Timestamp-topology.LookbackDelta <= min(deletion.MaxTime, deletion.Watermark) &&
			(len(deletion.MatcherSets) == 0 || ruleset.MatchesAny(deletion.MatcherSets, sample.Labels.Get))
	})
}

// selectEffectiveMarkers returns the stale markers whose series have a sample within the lookback. It fails only when ctx ends.
func (s *Service) selectEffectiveMarkers(ctx context.Context, markers []ingest.Sample) (effective []ingest.Sample, _ error) {
	for chunk := range slices.Chunk(markers, maxCheckedSeries) {
		var matcherSets [][]*labels.Matcher
		minTime := chunk[0].Timestamp
		for _, marker := range chunk {
			var matchers []*labels.Matcher
			marker.Labels.Range(func(label labels.Label) {
				matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, label.Name, label.Value))
			})
			matcherSets, minTime = append(matcherSets, matchers), min(minTime, marker.Timestamp)
		}
		var stored []labels.Labels
		if err := s.readAtNewEpoch(ctx, 0, func(published topology.Published) (err error) {
			selection := s.NewSelection(published, minTime-topology.LookbackDelta)
			selection.MatcherSets = matcherSets
			stored, err = s.Config.Summaries.ListSeries(ctx, published.Epoch, selection)
			return err
		}); err != nil {
			return nil, err
		}
		for _, marker := range chunk {
			if slices.ContainsFunc(stored, func(set labels.Labels) bool { return labels.Equal(set, marker.Labels) }) {
				effective = append(effective, marker)
			}
		}
	}
	return effective, nil
}
