package ruleset

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
)

// Alertmanager knows an alert by its labels alone, so the end of a removed rule's alert also resolves an equal
// alert of another rule. Such rules run on one node, where each lane sends the older rule's changes first.

// EqualAlerts relates the alert rules that can have alerts with equal labels.
type EqualAlerts struct {
	// EquallyLabeled holds the current rules with the name and labels of a current rule, itself included, if there are several.
	EquallyLabeled []*Rule
	// ReplacedRules holds those that were removed before the rule, and ReplacingRules those that outlast it.
	ReplacedRules, ReplacingRules []*Rule
	// placedWith is the current rule on whose node a removed one runs, or nil.
	placedWith *Rule
}

// linkReplacements uses the rule set alone, because all nodes must agree on the assignment.
func (s *Set) linkReplacements() {
	byName, placedCounts := map[string][]*Rule{}, map[*Rule]int64{}
	for _, member := range s.AllRules {
		if !member.IsRecording {
			byName[member.Name] = append(byName[member.Name], member)
		}
	}
	for _, removed := range s.AllRules {
		if removed.Until == 0 || removed.IsRecording {
			continue
		}
		for _, other := range byName[removed.Name] {
			// Of rules that were removed at one watermark, the later reload's comes first in the document.
			outlasts := other.Until == 0 || other.Until > removed.Until || other.Until == removed.Until && other.index < removed.index
			if !outlasts || !removed.canShareAlerts(other) {
				continue
			}
			removed.ReplacingRules, other.ReplacedRules = append(removed.ReplacingRules, other), append(other.ReplacedRules, removed)
		}
		candidates := slices.DeleteFunc(slices.Clone(removed.ReplacingRules), func(other *Rule) bool { return other.Until != 0 })
		if len(candidates) == 0 {
			continue
		}
		// Of several rules of one name, each is likeliest to be replaced by a new one over the same series, and otherwise in file order.
		getRank := func(other *Rule) []int64 {
			ranks := map[bool]int64{true: 1}
			return []int64{ranks[other.ShardKey == removed.ShardKey], other.LoadedAt, ranks[fmt.Sprint(other.Selectors) == fmt.Sprint(removed.Selectors)], -placedCounts[other]}
		}
		removed.placedWith = slices.MaxFunc(candidates, func(a, b *Rule) int { return slices.Compare(getRank(a), getRank(b)) })
		placedCounts[removed.placedWith]++
	}
}

// canShareAlerts is false if a constant label distinguishes all alerts of r from those of other, which has the same name.
func (r *Rule) canShareAlerts(other *Rule) bool {
	isConstant := func(text string) bool { return text != "" && !strings.Contains(text, "{{") }
	for name, text := range r.Labels {
		if otherText := other.Labels[name]; name != model.AlertNameLabel && name != model.MetricNameLabel && isConstant(text) && isConstant(otherText) && text != otherText {
			return false
		}
	}
	return true
}

func (s *Set) linkEquallyLabeled() {
	groups := map[string][]*Rule{}
	for _, member := range s.CurrentRules {
		if !member.IsRecording {
			key := computeDigest(member.Name, member.Labels)
			groups[key] = append(groups[key], member)
		}
	}
	for _, group := range groups {
		for i := 0; len(group) > 1 && i < len(group); i++ {
			group[i].EquallyLabeled = group
		}
	}
}
