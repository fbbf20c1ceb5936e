package store

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
)

func TestMergesOfSegmentsHaveBoundedLabelNames(t *testing.T) {
	const segmentCount, seriesCount, labelCount = 4, 100, 200
	s := openTestStore(t, Options{})
	for segment := range segmentCount {
		ids := make([]SeriesID, seriesCount)
		for series := range ids {
			builder := labels.NewBuilder(labels.FromStrings("__name__", "metric"))
			for label := range labelCount {
				builder.Set(fmt.Sprintf("name_%d_%d_%d", segment, series, label), "1")
			}
			ids[series] = s.CreateSeries(serieskey.Append(nil, builder.Labels()))
		}
		s.appendScrape(testStartTime, ids, Saved)
		s.isCompacting = true // The test runs the merges.
		s.checkpoint()
	}
	current := s.acquireView()
	defer current.Release()
	require.Len(t, current.segments, segmentCount)
	require.Len(t, findSimilarSegments(current.segments, activeSizeRatio, 0), maxMergedNames/(seriesCount*labelCount))
}
