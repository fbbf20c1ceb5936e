package store

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
)

// The postings of the metric are long enough that a search starts from those of the listed instances.
func TestListOfInstancesSelectsTheSameSeriesAsAPattern(t *testing.T) {
	s := openTestStore(t, Options{})
	for host := range 600 {
		s.appendScrape(1000, s.createHost(fmt.Sprint("host-", host), 14), Saved)
	}
	for range 2 {
		s.advance(15_000)
		reader, err := s.OpenReader(s.epoch, tenant.Anonymous)
		require.NoError(t, err)
		selectSeries := func(pattern string) []SeriesID {
			return reader.Select([]*labels.Matcher{
				labels.MustNewMatcher(labels.MatchEqual, "__name__", "metric_3"), labels.MustNewMatcher(labels.MatchRegexp, "instance", pattern),
				labels.MustNewMatcher(labels.MatchNotEqual, "index", "3"),
			}, 0, math.MaxInt64)
		}
		for pattern, expectedCount := range map[string]int{"host-7|host-599|unknown": 2, "host-0|": 1, "unknown|other": 0} {
			require.Len(t, selectSeries(pattern), expectedCount, pattern)
			require.Equal(t, selectSeries(pattern+"|x+"), selectSeries(pattern), pattern)
		}
		reader.Close()
		s.checkpoint()
	}
}
