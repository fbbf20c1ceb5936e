package checker

import (
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"panedb/internal/loadgen/fleet"
)

// ListLabelSets returns the matching series of f that have a sample or a stale marker in the scrapes
// numbered firstScrape to lastScrape.
func ListLabelSets(f *fleet.Fleet, matchers []*labels.Matcher, firstScrape, lastScrape int64) (sets []labels.Labels) {
	selector := f.NewSelector(matchers)
	for index := range f.Targets {
		target := &f.Targets[index]
		for _, series := range selector.AppendSeries(nil, []fleet.Scrape{f.GetScrape(target, firstScrape), f.GetScrape(target, lastScrape)}) {
			sets = append(sets, series.Labels)
		}
	}
	return sets
}

// ListSamples returns, by label set, the float samples in (start, end] of the matching series of f,
// from the scrape numbered firstScrape on and without stale markers.
func ListSamples(f *fleet.Fleet, matchers []*labels.Matcher, firstScrape, start, end int64) map[string][]promql.FPoint {
	selector, points := f.NewSelector(matchers), map[string][]promql.FPoint{}
	for index := range f.Targets {
		target := &f.Targets[index]
		if selector.CountSeries(target) == 0 {
			continue
		}
		first, last := f.ScrapeRange(target, start, end)
		for _, series := range selector.AppendSeries(nil, f.ListScrapes(target, max(first, firstScrape), last)) {
			name := series.Labels.String()
			timestamps, values := series.AppendSamples(nil, nil)
			for i, timestamp := range timestamps {
				if timestamp > start && timestamp <= end && !value.IsStaleNaN(values[i]) {
					points[name] = append(points[name], promql.FPoint{T: timestamp, F: values[i]})
				}
			}
		}
	}
	return points
}
