package ruleset

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
)

// ListGroups yields each group with its namespace, by the name of that.
func (n Namespaces) ListGroups() iter.Seq2[string, Group] {
	return func(yield func(string, Group) bool) {
		for _, namespace := range slices.Sorted(maps.Keys(n)) {
			for _, group := range n[namespace] {
				if !yield(namespace, group) {
					return
				}
			}
		}
	}
}

// HashGroup identifies the content of a group in a namespace.
func HashGroup(namespace string, group Group) string { return computeDigest(namespace, group) }

// HasEqualGroup reports whether a namespace has a group with the content of group.
func (n Namespaces) HasEqualGroup(namespace string, group Group) bool {
	index := n.FindGroup(namespace, group.Name)
	return index >= 0 && HashGroup(namespace, n[namespace][index]) == HashGroup(namespace, group)
}

type restoredHistoryKey struct{}

// RestoredHistory describes the recorded points of a backup.
type RestoredHistory struct {
	// End is the time through which the backup has them.
	End int64
	// With HasDeletions, the cluster would compute others, since it lacks the samples of the backup's pending deletions.
	HasDeletions bool
	// HasLateSamples reports that the cluster has samples at the backup's unstored steps, which its points may lack, and can compute those again.
	HasLateSamples bool
	Rules          RecordingRules
	Names          map[string]RestoredName
}

// WithRestoredHistory marks a change of the rule set as that of a restore.
func WithRestoredHistory(ctx context.Context, history RestoredHistory) context.Context {
	return context.WithValue(ctx, restoredHistoryKey{}, history)
}

// listChangeTimes returns, by recorded name, the time after which its current rules give its points. A move to another group is no change.
func listChangeTimes(definitions []Definition) map[string]int64 {
	formatKey := func(d *Definition) string {
		return fmt.Sprint(d.Name, " ", d.getPointsKey(), " ", d.QueryOffset, d.LaterRules)
	}
	isCurrent, firstTimes := map[string]bool{}, map[string]int64{}
	for i := range definitions {
		key := formatKey(&definitions[i])
		isCurrent[key] = isCurrent[key] || definitions[i].Until == 0
		if first, found := firstTimes[key]; !found || definitions[i].Since < first {
			firstTimes[key] = definitions[i].Since
		}
	}
	changeTimes := map[string]int64{}
	for i := range definitions {
		definition := &definitions[i]
		changeTime := definition.Until
		if key := formatKey(definition); isCurrent[key] {
			changeTime = firstTimes[key]
		}
		changeTimes[definition.Name] = max(changeTimes[definition.Name], changeTime)
	}
	return changeTimes
}

// continueRestoredHistory follows prepareToReplace. In a change of WithRestoredHistory, the names that are new to previous start where the
// backup ends, if that is earlier than usual or it HasDeletions. With HasLateSamples they compute its unstored steps again. None starts
// before its last change in the source. A name that a rule of previous reads must not change that rule's points.
func (d *Document) continueRestoredHistory(ctx context.Context, previous *Set) {
	history, _ := ctx.Value(restoredHistoryKey{}).(RestoredHistory)
	changeTimes := listChangeTimes(history.Rules.Definitions)
	for i := 0; history.End != 0 && i < len(d.Rules); i++ {
		definition := &d.Rules[i]
		if !definition.IsRecording || definition.Since == 0 || previous.Recordings[definition.Name] != nil || previous.isReadByRecording(definition.Name) {
			continue
		}
		end := history.End - max(0, definition.QueryOffset.Milliseconds())
		since := min(definition.Since, end)
		if boundary := history.Names[definition.Name].Boundary; history.HasDeletions {
			since = end
		} else if history.HasLateSamples && boundary > 0 {
			since = min(since, boundary)
		}
		definition.Since = max(since, min(changeTimes[definition.Name], end))
	}
}

// EncodeFile returns the YAML of a rule file with groups.
func EncodeFile(groups []Group) []byte {
	return marshalYAML(map[string][]Group{"groups": groups})
}
