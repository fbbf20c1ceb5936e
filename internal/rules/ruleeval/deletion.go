package ruleeval

import "github.com/prometheus/prometheus/model/labels"

// RecentDeletion is the removal of the samples from MinTime to MaxTime, inclusive, which the steps through Watermark can have read.
type RecentDeletion struct {
	// ID is the number of an epoch just before it. EpochWatermark is the watermark of that epoch, or 0 if it is unknown.
	ID             uint64
	EpochWatermark int64
	// MatcherSets is empty if it can have selected any series.
	MatcherSets                 [][]*labels.Matcher
	MinTime, MaxTime, Watermark int64
}
