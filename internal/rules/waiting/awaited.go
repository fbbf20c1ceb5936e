package waiting

import (
	"cmp"
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/compiler"
	"panedb/internal/rules/timeline"
)

// AwaitedAlerts is the alerts of a rule, active or not, that await an input. It is for a rule that reads their ALERTS, on any node.
type AwaitedAlerts struct {
	// FirstTimes holds the first awaited time by the hash of an alert's labels among Keys.
	Keys       compiler.LabelNames
	FirstTimes map[uint64]int64
}

func (a AwaitedAlerts) hashKeys(set labels.Labels) (hash uint64) {
	set.Range(func(label labels.Label) {
		if a.Keys.Contains(label.Name) {
			hash = xxh3.HashStringSeed(label.Value, xxh3.HashStringSeed(label.Name, hash))
		}
	})
	return hash
}

func (a AwaitedAlerts) addTime(set labels.Labels, time int64) {
	hash := a.hashKeys(set)
	a.FirstTimes[hash] = min(cmp.Or(a.FirstTimes[hash], time), time)
}

// AppendWaits appends the wait of a row of the reader, if it has one.
func (a AwaitedAlerts) AppendWaits(waits []timeline.Wait, row labels.Labels) []timeline.Wait {
	if time, found := a.FirstTimes[a.hashKeys(row)]; found {
		return append(waits, timeline.Wait{From: time, Through: math.MaxInt64, Kind: timeline.WaitAlways})
	}
	return waits
}

// ListAwaitedAlerts distinguishes alerts only by the labels among keys.
func (in Inputs) ListAwaitedAlerts(keys compiler.LabelNames) (lists []AwaitedAlerts) {
	for _, input := range in.inputs {
		awaited := AwaitedAlerts{keys.Intersect(input.Keys), map[uint64]int64{}}
		if in.incompleteFrom != math.MaxInt64 {
			awaited.Keys = compiler.LabelNames{IsFinite: true}
			awaited.addTime(labels.EmptyLabels(), in.incompleteFrom+input.MinAge)
		}
		for key, tracked := range input.groups {
			for _, wait := range tracked.waits {
				if listed := input.Groups[key]; listed != nil && wait.Kind != timeline.WaitIfEnding {
					awaited.addTime(listed.Labels, wait.From)
				}
			}
		}
		if len(awaited.FirstTimes) > 0 {
			lists = append(lists, awaited)
		}
	}
	return lists
}
