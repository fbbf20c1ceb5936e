package placement

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/summary"
)

func TestStatisticsOfManyLabelNamesAreBounded(t *testing.T) {
	sample := summary.SeriesSample{TotalCount: sampleSize}
	for index := range sampleSize {
		sample.Series = append(sample.Series, labels.FromStrings(fmt.Sprint("label", index), "1", "zone", fmt.Sprint(index%4)))
	}
	statistics := newStatistics(sample)
	require.Less(t, statistics.getBytes(), int64(3<<20))
	require.Len(t, statistics.selectRows([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "zone", "1")}), sampleSize/4)
}
