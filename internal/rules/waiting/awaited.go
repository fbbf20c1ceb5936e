package waiting

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/rules/timeline"
)

// AwaitedAlerts is the alerts of a rule, active or not, whose steps are not confirmed. It is for a rule that reads their ALERTS, on any node.
type AwaitedAlerts struct {
	// Groups is keyed by the hash of an alert's labels among Keys.
	Keys   compiler.LabelNames
	Groups map[uint64]AwaitedGroup
}

// AwaitedGroup is the alerts with Labels, which wait from FirstTime on.
type AwaitedGroup struct {
	Labels    labels.Labels
	FirstTime int64
}

func (a AwaitedAlerts) hashKeys(set labels.Labels) (hash uint64) {
	set.Range(func(label labels.Label) {
		if a.Keys.Contains(label.Name) {
			hash = xxh3.HashStringSeed(label.Value, xxh3.HashStringSeed(label.Name, hash))
		}
	})
	return hash
}

// AwaitedSet holds AwaitedAlerts with distinct Keys.
type AwaitedSet []AwaitedAlerts

func (s AwaitedSet) findKeys(keys compiler.LabelNames) (index int) {
	return slices.IndexFunc(s, func(a AwaitedAlerts) bool {
		return a.Keys.IsFinite == keys.IsFinite && slices.Equal(a.Keys.Names, keys.Names)
	})
}

// AddGroup makes the alerts wait that equal added in the labels keys.
func (s *AwaitedSet) AddGroup(keys compiler.LabelNames, added AwaitedGroup) {
	index := s.findKeys(keys)
	if index < 0 {
		index, *s = len(*s), append(*s, AwaitedAlerts{keys, map[uint64]AwaitedGroup{}})
	}
	awaited := (*s)[index]
	hash := awaited.hashKeys(added.Labels)
	if known, found := awaited.Groups[hash]; !found || added.FirstTime < known.FirstTime {
		awaited.Groups[hash] = AwaitedGroup{keys.SelectLabels(added.Labels), added.FirstTime}
	}
}

// AddAllAlerts makes every alert wait from firstTime on.
func (s *AwaitedSet) AddAllAlerts(firstTime int64) {
	s.AddGroup(compiler.LabelNames{IsFinite: true}, AwaitedGroup{FirstTime: firstTime})
}

// AddSet adds the groups of other, by their labels among keys.
func (s *AwaitedSet) AddSet(other AwaitedSet, keys compiler.LabelNames) {
	s.AddMappedSet(other, keys, func(_ compiler.LabelNames, added AwaitedGroup) int64 { return added.FirstTime })
}

// AddMappedSet is AddSet with the times that getTime returns for a group and its own keys. math.MaxInt64 omits the group.
func (s *AwaitedSet) AddMappedSet(other AwaitedSet, keys compiler.LabelNames, getTime func(compiler.LabelNames, AwaitedGroup) int64) {
	for _, awaited := range other {
		common := keys.Intersect(awaited.Keys)
		for _, added := range awaited.Groups {
			if added.FirstTime = getTime(awaited.Keys, added); added.FirstTime != math.MaxInt64 {
				s.AddGroup(common, added)
			}
		}
	}
}

// GetFirstTime returns the first time at which any alert waits, or math.MaxInt64.
func (s AwaitedSet) GetFirstTime() int64 {
	first := int64(math.MaxInt64)
	for _, awaited := range s {
		for _, listed := range awaited.Groups {
			first = min(first, listed.FirstTime)
		}
	}
	return first
}

// IsAdvancedBy reports whether any group of s waits only later in next, or not at all.
func (s AwaitedSet) IsAdvancedBy(next AwaitedSet) bool {
	for _, awaited := range s {
		index := next.findKeys(awaited.Keys)
		if index < 0 {
			return true
		}
		for hash, listed := range awaited.Groups {
			if later, found := next[index].Groups[hash]; !found || later.FirstTime > listed.FirstTime {
				return true
			}
		}
	}
	return false
}

// AppendWaits appends the waits of a row of the reader.
func (s AwaitedSet) AppendWaits(waits []timeline.Wait, row labels.Labels) []timeline.Wait {
	for _, awaited := range s {
		if listed, found := awaited.Groups[awaited.hashKeys(row)]; found {
			waits = append(waits, timeline.Wait{From: listed.FirstTime, Through: math.MaxInt64, Kind: timeline.WaitAlways})
		}
	}
	return waits
}

// FindFirstTime returns the first step at which a row of the reader waits, or math.MaxInt64.
func (s AwaitedSet) FindFirstTime(row labels.Labels) int64 {
	first := int64(math.MaxInt64)
	for _, wait := range s.AppendWaits(nil, row) {
		first = min(first, wait.From)
	}
	return first
}

// ListAwaitedAlerts returns the alerts that can start once their overdue inputs arrive.
func (in Inputs) ListAwaitedAlerts() (set AwaitedSet) {
	for _, input := range in.inputs {
		if in.incompleteFrom != math.MaxInt64 {
			set.AddAllAlerts(in.incompleteFrom + input.MinAge)
		}
		for key, tracked := range input.groups {
			for _, wait := range tracked.waits {
				if listed := input.Groups[key]; listed != nil && holdsInactiveAlert(wait) {
					set.AddGroup(input.Keys, AwaitedGroup{listed.Labels, wait.From})
				}
			}
		}
	}
	return set
}
