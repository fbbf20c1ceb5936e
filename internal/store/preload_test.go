package store

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The pages of an import arrive in any order, and are resent after a timeout.
func TestSearchForDuplicatesIsNotQuadratic(t *testing.T) {
	const pageLength, pageCount = 5_000, 4
	s := openTestStore(t, Options{})
	ids, values, outcomes := slices.Repeat(s.createHost("host", 1), pageLength), make([]float64, pageLength), make([]Outcome, pageLength)
	sendPages := func(expected Outcome) {
		for page := int64(pageCount - 1); page >= 0; page-- {
			timestamps := listTimestamps(testStartTime+page*pageLength*minute, minute, pageLength)
			for index, timestamp := range timestamps {
				values[index] = computeValue(ids[0], timestamp)
			}
			s.PreloadSamples(ids, timestamps)
			s.AppendBatch(timestamps, ids, values, outcomes, BypassLateness|Imported)
			s.ReleasePreloadedSamples()
			require.Equal(t, []Outcome{expected}, slices.Compact(slices.Clone(outcomes)))
		}
		require.Less(t, s.writer.head.SearchSteps, pageLength*pageCount)
	}
	sendPages(Saved)
	sendPages(Duplicate)
	s.checkpoint()
	sendPages(Duplicate)
	s.advance(testStartTime + pageCount*pageLength*minute)
	s.requireSampleCount(pageLength * pageCount)
}
