package recording

import (
	"context"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"panedb/internal/rules/ruleset"
	"panedb/internal/store/index"
	"panedb/internal/tenant"
	"panedb/internal/topology"
)

// Watch tells which recorded names clients write, so that no query searches the partitions for the others. The zero value tells nothing.
type Watch struct {
	// SetList is partition.Set.WatchMetrics, and GetTimes is coordinator.Service.GetWatchedTimes.
	SetList  func(*topology.WatchList)
	GetTimes func(epochNumber uint64) *topology.WatchedTimes
}

// runWatch keeps the list of the local partitions equal to the recorded names.
func (s *Service) runWatch(ctx context.Context) {
	var listed *ruleset.Set
	s.VisitEpochs(ctx, func(topology.Published) {
		set := s.GetRuleSet()
		if set == listed || s.Watch.SetList == nil {
			return
		}
		listed = set
		if list, previous := newWatchList(set.RecordedNames), s.watchList.Load(); list == nil || previous == nil || list.Digest != previous.Digest {
			s.watchList.Store(list)
			s.Watch.SetList(list)
		}
	})
}

// newWatchList returns nil for no names.
func newWatchList(names []string) *topology.WatchList {
	// Partitions do not note the writes of rules, and alert rules write these names too.
	names = slices.DeleteFunc(slices.Sorted(slices.Values(names)), IsRuleMetric)
	if len(names) == 0 {
		return nil
	}
	list := &topology.WatchList{Digest: xxh3.HashString(fmt.Sprintf("%q", names)) | 1, Names: map[uint32][]string{}}
	for _, name := range names {
		metric := index.HashMetricName(tenant.Anonymous, name)
		list.Names[metric] = append(list.Names[metric], name)
	}
	return list
}

// isKnownEmpty reports that the partitions' reports leave a check for samples nothing to find.
func (s *Service) isKnownEmpty(requested check) bool {
	list, metric := s.watchList.Load(), index.HashMetricName(tenant.Anonymous, requested.name)
	return requested.rule == nil && list != nil && slices.Contains(list.Names[metric], requested.name) &&
		s.Watch.GetTimes(requested.epochNumber).ExcludesSamples(list, metric, requested.steps.Start-requested.steps.Interval)
}
