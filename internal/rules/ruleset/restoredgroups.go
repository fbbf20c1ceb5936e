package ruleset

import (
	"context"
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

type restoredHistory struct {
	end          int64
	hasDeletions bool
	// changeTimes holds, by recorded name, the last step time before a change of its rules in the source.
	changeTimes map[string]int64
}

// WithRestoredHistory marks a change of the rule set as that of a restore, whose backup has the recorded points through historyEnd.
// With hasDeletions, the cluster would compute others, since it lacks the samples of the backup's pending deletions.
func WithRestoredHistory(ctx context.Context, historyEnd int64, hasDeletions bool, source RecordingRules) context.Context {
	changeTimes := map[string]int64{}
	for _, definition := range source.Definitions {
		changeTimes[definition.Name] = max(changeTimes[definition.Name], definition.Since, definition.Until)
	}
	return context.WithValue(ctx, restoredHistoryKey{}, restoredHistory{historyEnd, hasDeletions, changeTimes})
}

// continueRestoredHistory follows prepareToReplace. In a change of WithRestoredHistory, the names that are new to previous start
// where the backup ends, if that is earlier than usual or it hasDeletions, and never before their last change in the source.
// A name that a rule of previous reads must not change that rule's points.
func (d *Document) continueRestoredHistory(ctx context.Context, previous *Set) {
	history, _ := ctx.Value(restoredHistoryKey{}).(restoredHistory)
	for i := 0; history.end != 0 && i < len(d.Rules); i++ {
		if definition := &d.Rules[i]; definition.IsRecording && previous.Recordings[definition.Name] == nil && !previous.isReadByRecording(definition.Name) {
			if end := history.end - max(0, definition.QueryOffset.Milliseconds()); end < definition.Since || history.hasDeletions && definition.Since != 0 {
				definition.Since = end
			} else if definition.Since != 0 {
				definition.Since = max(definition.Since, min(history.changeTimes[definition.Name], end))
			}
		}
	}
}

// EncodeFile returns the YAML of a rule file with groups.
func EncodeFile(groups []Group) []byte {
	return marshalYAML(map[string][]Group{"groups": groups})
}
