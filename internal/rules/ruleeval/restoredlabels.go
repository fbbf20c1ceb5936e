package ruleeval

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// RunningRestore describes the samples that a restore may have yet to send.
type RunningRestore struct {
	Labels     RestoredLabels
	NewestTime int64
}

// RestoredLabels holds, for some label names, the sorted values that the series of a backup have. Those include ""
// for a series without the label. A missing name can have any value, so nil stands for any series.
type RestoredLabels map[string][]string

// CanMatch reports whether matchers can select a series of the backup.
func (l RestoredLabels) CanMatch(matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool {
		values, isListed := l[matcher.Name]
		if matcher.Type == labels.MatchEqual {
			_, isFound := slices.BinarySearch(values, matcher.Value)
			return isListed && !isFound
		}
		return isListed && !slices.ContainsFunc(values, matcher.Matches)
	})
}
