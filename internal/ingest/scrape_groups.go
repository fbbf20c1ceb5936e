package ingest

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest/otlp"
	"panedb/internal/topology"
)

// Thousands of agents can scrape one job and instance, such as localhost. So a success that follows another reads only
// its own up, the other scrapes read their neighbors once for each pane, and only a bounded part of those is kept.

// maxNeighborBytes bounds the series that are kept for one scrapeGroup. Beyond that, its scrapes end no other resource.
const maxNeighborBytes = 4 << 20

// scrapeGroup holds the scrapes of one job, instance and pane.
type scrapeGroup struct {
	scrapes    []*scrape
	ups, infos []recentSeries
	sizeBytes  int
}

func (g *scrapeGroup) addSeries(list *[]recentSeries, series recentSeries) (addedBytes int) {
	if g.sizeBytes > maxNeighborBytes {
		return 0
	}
	addedBytes = series.estimateBytes()
	g.sizeBytes, *list = g.sizeBytes+addedBytes, append(*list, series)
	return addedBytes
}

func (s *scrape) selectMetric(name string, minSeriesCount int) recentSelection {
	matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name)}
	for _, label := range []string{model.JobLabel, model.InstanceLabel} {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, label, s.labels.Get(label)))
	}
	return recentSelection{matchers, s.timestamp, minSeriesCount}
}

// removeSteadySuccesses keeps those of a replica, since the other replica can have kept their up alive.
func (s *Service) removeSteadySuccesses(ctx context.Context, id topology.PartitionID, scrapes []*scrape) (kept []*scrape, err error) {
	var successes []*scrape
	var selections []recentSelection
	for _, scrape := range scrapes {
		if scrape.isUp && scrape.sender == 0 {
			successes, selections = append(successes, scrape), append(selections, recentSelection{listEqualMatchers(scrape.labels), scrape.timestamp, 1})
		}
	}
	isSteady := map[*scrape]bool{}
	err = s.readRecentSeries(ctx, id, selections, func(page []recentSeries) error {
		for index := range page {
			if scrape := successes[page[index].selectionIndex]; labels.Equal(page[index].labels, scrape.labels) {
				isSteady[scrape] = followsSuccess(&page[index], scrape.timestamp)
			}
		}
		return nil
	})
	return slices.DeleteFunc(slices.Clone(scrapes), func(scrape *scrape) bool { return isSteady[scrape] }), err
}

// followsSuccess reports whether up has a value in the scrape before timestamp, by the shortest of its earlier gaps.
func followsSuccess(up *recentSeries, timestamp int64) bool {
	count, _ := up.searchSamples(timestamp)
	if count < 2 || resumesAt(up, timestamp) {
		return false
	}
	for index, gap := 1, timestamp-up.samples[count-1].timestamp; index < count; index++ {
		if gap > (up.samples[index].timestamp-up.samples[index-1].timestamp)*3/2 {
			return false
		}
	}
	return true
}

func groupScrapes(scrapes []*scrape) (groups []*scrapeGroup) {
	type groupKey struct {
		job, instance string
		pane          int64
	}
	known := map[groupKey]*scrapeGroup{}
	for _, scrape := range scrapes {
		key := groupKey{scrape.labels.Get(model.JobLabel), scrape.labels.Get(model.InstanceLabel), scrape.timestamp / topology.PaneWidth}
		if known[key] == nil {
			known[key] = new(scrapeGroup)
			groups = append(groups, known[key])
		}
		known[key].scrapes = append(known[key].scrapes, scrape)
	}
	return groups
}

// readNeighbors passes visit each group of scrapes whose job and instance have the up of several resources, with its ups and infos.
func (s *Service) readNeighbors(ctx context.Context, id topology.PartitionID, scrapes []*scrape, visit func(*scrapeGroup) error) error {
	groups := groupScrapes(scrapes)
	selections := make([]recentSelection, len(groups))
	for index, group := range groups {
		// A sole series is that of the scrapes, if they have saved their own up.
		if selections[index] = group.scrapes[0].selectMetric(otlp.UpName, 2); slices.ContainsFunc(group.scrapes, (*scrape).hasOnlyMarkers) {
			selections[index].minSeriesCount = 1
		}
	}
	finishedCount, keptBytes := 0, 0
	finishGroupsBefore := func(end int) error {
		finished := groups[finishedCount:end]
		finishedCount, keptBytes = end, 0
		return s.finishGroups(ctx, id, finished, visit)
	}
	err := s.readRecentSeries(ctx, id, selections, func(page []recentSeries) error {
		for _, series := range page {
			group := groups[series.selectionIndex]
			if len(group.ups) == 0 && keptBytes > maxNeighborBytes {
				if err := finishGroupsBefore(series.selectionIndex); err != nil {
					return err
				}
			}
			keptBytes += group.addSeries(&group.ups, series)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return finishGroupsBefore(len(groups))
}

// finishGroups reads the infos of groups, whose ups are complete. It frees the series of each group after visit.
func (s *Service) finishGroups(ctx context.Context, id topology.PartitionID, groups []*scrapeGroup, visit func(*scrapeGroup) error) error {
	var pending []*scrapeGroup
	var selections []recentSelection
	for _, group := range groups {
		if group.sizeBytes <= maxNeighborBytes && slices.ContainsFunc(group.scrapes, group.hasOtherResource) {
			pending, selections = append(pending, group), append(selections, group.scrapes[0].selectMetric(otlp.TargetInfoName, 1))
		} else {
			*group = scrapeGroup{}
		}
	}
	visitedCount := 0
	visitGroupsBefore := func(end int) (err error) {
		for ; visitedCount < end && err == nil; visitedCount++ {
			group := pending[visitedCount]
			if group.sizeBytes <= maxNeighborBytes {
				err = visit(group)
			}
			*group = scrapeGroup{}
		}
		return err
	}
	err := s.readRecentSeries(ctx, id, selections, func(page []recentSeries) error {
		for _, series := range page {
			if err := visitGroupsBefore(series.selectionIndex); err != nil {
				return err
			}
			group := pending[series.selectionIndex]
			series.samples = nil
			group.addSeries(&group.infos, series)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return visitGroupsBefore(len(pending))
}

// hasOtherResource reports whether one of g.ups may end s, or be ended by it.
func (g *scrapeGroup) hasOtherResource(s *scrape) bool {
	return slices.ContainsFunc(g.ups, func(up recentSeries) bool { return s.mayAffect(&up) && !s.hasResourceOf(up.labels) })
}
