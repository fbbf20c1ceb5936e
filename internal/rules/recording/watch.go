package recording

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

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

	list atomic.Pointer[topology.WatchList]
	// mutex guards names, the sorted names of each tenant that has any.
	mutex sync.Mutex
	names map[tenant.ID][]string
}

// runWatch keeps the tenant's part of the list of the local partitions equal to its recorded names.
func (s *Service) runWatch(ctx context.Context) {
	var listed *ruleset.Set
	s.VisitEpochs(ctx, func(topology.Published) {
		if set := s.GetRuleSet(); set != listed && s.Watch.SetList != nil {
			listed = set
			s.Watch.setNames(s.Config.Tenant, set.RecordedNames)
		}
	})
}

func (w *Watch) setNames(id tenant.ID, names []string) {
	// Partitions do not note the writes of rules, and alert rules write these names too.
	names = slices.DeleteFunc(slices.Sorted(slices.Values(names)), IsRuleMetric)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if slices.Equal(names, w.names[id]) {
		return
	} else if w.names == nil {
		w.names = map[tenant.ID][]string{}
	}
	w.names[id] = names
	w.list.Store(newWatchList(w.names))
	w.SetList(w.list.Load())
}

// newWatchList returns nil for no names. Its names are results of tenant.ID.QualifyName.
func newWatchList(namesByTenant map[tenant.ID][]string) *topology.WatchList {
	list := &topology.WatchList{Names: map[uint32][]string{}}
	var all []string
	for _, id := range slices.SortedFunc(maps.Keys(namesByTenant), tenant.Compare) {
		for _, name := range namesByTenant[id] {
			metric, qualified := index.HashMetricName(id, name), id.QualifyName(name)
			list.Names[metric], all = append(list.Names[metric], qualified), append(all, qualified)
		}
	}
	if len(all) == 0 {
		return nil
	}
	// With the seed 0, releases up to topology.ClusterVersion5 report times that omit tenants' samples.
	list.Digest = xxh3.HashStringSeed(fmt.Sprintf("%q", all), 1) | 1
	return list
}

// isKnownEmpty reports that the partitions' reports leave a check for samples nothing to find.
func (s *Service) isKnownEmpty(requested check) bool {
	list, metric := s.Watch.list.Load(), index.HashMetricName(s.Config.Tenant, requested.name)
	return requested.rule == nil && list != nil && slices.Contains(list.Names[metric], s.Config.Tenant.QualifyName(requested.name)) &&
		s.Watch.GetTimes(requested.epochNumber).ExcludesSamples(list, metric, requested.steps.Start-requested.steps.Interval)
}
