package backup

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/compiler"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleset"
	"panedb/internal/topology"
)

// rangeMatcher finds samples in some ranges.
type rangeMatcher struct {
	ranges []recording.SampleRange
	// matcherSets is parallel to ranges.
	matcherSets [][][]*labels.Matcher
}

func newRangeMatcher(ranges []recording.SampleRange) (created rangeMatcher, err error) {
	created = rangeMatcher{ranges, make([][][]*labels.Matcher, len(ranges))}
	for index := 0; err == nil && index < len(ranges); index++ {
		created.matcherSets[index], err = compiler.Parser().ParseMetricSelectors(ranges[index].Selectors)
	}
	return created, err
}

func (m rangeMatcher) overlapsFile(file File) bool {
	return slices.ContainsFunc(m.ranges, func(r recording.SampleRange) bool { return r.MinTime <= file.NewestTime && r.MaxTime >= file.MinTime })
}

// findSamples returns the indexes [start, end) of the first consecutive samples of series in one range, and that range. It is nil if there are none.
func (m rangeMatcher) findSamples(series Series) (start, end int, found *recording.SampleRange) {
	for index, r := range m.ranges {
		isInRange := func(time int64) bool { return time >= r.MinTime && time <= r.MaxTime }
		if !ruleset.MatchesAny(m.matcherSets[index], series.Labels.Get) {
			continue
		} else if first := slices.IndexFunc(series.Timestamps, isInRange); first >= 0 && (found == nil || first < start) {
			start, end, found = first, first, &m.ranges[index]
			for end < len(series.Timestamps) && isInRange(series.Timestamps[end]) {
				end++
			}
		}
	}
	return start, end, found
}

// checkSeries returns ErrImportPremature if series has a sample in the ranges.
func (m rangeMatcher) checkSeries(series Series) error {
	if start, _, found := m.findSamples(series); found != nil {
		return ErrImportPremature.Errorf("nothing is sent, because of the sample of %.500s at %s: %s", series.Labels, topology.FormatTime(series.Timestamps[start]), found.Reason)
	}
	return nil
}

// filterPage calls send with pages that have the samples of page outside the ranges.
func (m rangeMatcher) filterPage(page []byte, send func([]byte) error) error {
	pages := pageSplitter{emit: func(filtered exportReply) error { return send(filtered.page) }}
	err := decodePage(page, func(series Series) error {
		for start, end, found := m.findSamples(series); found != nil; start, end, found = m.findSamples(series) {
			if err := pages.addSeries(series.slice(0, start)); err != nil {
				return err
			}
			series = series.slice(end, len(series.Timestamps))
		}
		return pages.addSeries(series)
	})
	if err != nil {
		return err
	}
	return pages.flush()
}
