package rules

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"

	"panedb/internal/serieskey"
)

// Alertmanager knows an alert by its labels alone, so the end of a removed rule's alert also resolves an equal
// alert of another rule. Such rules run on one node, where each lane sends the older rule's changes first.

// replacements relates the alert rules that can have equal alerts, if one of them is removed.
type replacements struct {
	// replacedRules holds those that were removed before the rule, and replacingRules those that outlast it.
	replacedRules, replacingRules []*rule
	// placedWith is the current rule on whose node a removed one runs, or nil.
	placedWith *rule
}

// linkReplacements uses the rule set alone, because all nodes must agree on the assignment.
func (s *ruleSet) linkReplacements() {
	byName, placedCounts := map[string][]*rule{}, map[*rule]int64{}
	for _, member := range s.allRules {
		if !member.IsRecording {
			byName[member.Name] = append(byName[member.Name], member)
		}
	}
	for _, removed := range s.allRules {
		if removed.Until == 0 || removed.IsRecording {
			continue
		}
		for _, other := range byName[removed.Name] {
			// Of rules that were removed at one watermark, the later reload's comes first in the document.
			outlasts := other.Until == 0 || other.Until > removed.Until || other.Until == removed.Until && other.index < removed.index
			if !outlasts || !removed.canShareAlerts(other) {
				continue
			}
			removed.replacingRules, other.replacedRules = append(removed.replacingRules, other), append(other.replacedRules, removed)
		}
		candidates := slices.DeleteFunc(slices.Clone(removed.replacingRules), func(other *rule) bool { return other.Until != 0 })
		if len(candidates) == 0 {
			continue
		}
		// Of several rules of one name, each is likeliest to be replaced by a new one over the same series, and otherwise in file order.
		getRank := func(other *rule) []int64 {
			ranks := map[bool]int64{true: 1}
			return []int64{ranks[other.shardKey == removed.shardKey], other.LoadedAt, ranks[fmt.Sprint(other.selectors) == fmt.Sprint(removed.selectors)], -placedCounts[other]}
		}
		removed.placedWith = slices.MaxFunc(candidates, func(a, b *rule) int { return slices.Compare(getRank(a), getRank(b)) })
		placedCounts[removed.placedWith]++
	}
}

// canShareAlerts is false if a constant label distinguishes all alerts of r from those of other, which has the same name.
func (r *rule) canShareAlerts(other *rule) bool {
	isConstant := func(text string) bool { return text != "" && !strings.Contains(text, "{{") }
	for name, text := range r.Labels {
		if otherText := other.Labels[name]; name != model.AlertNameLabel && name != model.MetricNameLabel && isConstant(text) && isConstant(otherText) && text != otherText {
			return false
		}
	}
	return true
}

// getReplacements uses the newest rule set, which the rule of a running state can precede.
func (s *Service) getReplacements(state *alertRule) replacements {
	state.mutex.Lock()
	id := state.rule.id
	state.mutex.Unlock()
	if definition := s.getRuleSet().alertsByID[id]; definition != nil {
		return definition.replacements
	}
	return replacements{}
}

// waitsForReplacedRules reports whether the lane must send the changes of another rule of this node before those of state.
func (d *lane) waitsForReplacedRules(state *alertRule) bool {
	states := *d.service.alertRules.Load()
	return slices.ContainsFunc(d.service.getReplacements(state).replacedRules, func(replaced *rule) bool {
		return states[replaced.id] != nil && states[replaced.id].hasUnsentEnds(d)
	})
}

// hasUnsentEnds reports whether a removed rule has, or will soon have, changes for a lane.
// It does not wait for a rule whose state cannot be read or saved.
func (r *alertRule) hasUnsentEnds(target *lane) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isRestored || r.isRetired.Load() {
		return r.health.err == nil
	}
	isResolved := r.rule.Until != 0 && len(r.active) == 0 && r.outbox.releasedSequence == r.outbox.getNextSequence()
	return r.outbox.hasUnsent(target.sender) || !isResolved && r.health.err == nil
}

// replaceEndsOfFiringAlerts turns an end among the changes of state into a resend, if a rule that outlasts it has already sent that alert as firing.
func (d *lane) replaceEndsOfFiringAlerts(state *alertRule, changes []notification) {
	states := *d.service.alertRules.Load()
	for _, replacing := range d.service.getReplacements(state).replacingRules {
		if states[replacing.id] == nil || replacing.Until != 0 {
			continue
		}
		indexes := map[serieskey.Hash][]int{}
		for i := range changes {
			indexes[changes[i].key] = append(indexes[changes[i].key], i)
		}
		for _, resent := range states[replacing.id].appendResends(nil, d, slices.Collect(maps.Keys(indexes))) {
			for _, i := range indexes[resent.key] {
				if ended := &changes[i]; resent.resolvedAt == 0 && ended.resolvedAt != 0 && ended.external == resent.external {
					ended.change, ended.rule = resent.change, resent.rule
				}
			}
		}
	}
}

// removeReplacedEnds removes the resent ends of state that could resolve the alert of a rule that outlasts it.
// A start that follows this call takes the same lane, and so arrives later.
func (s *Service) removeReplacedEnds(state *alertRule, resends []notification) []notification {
	states := *s.alertRules.Load()
	for _, replacing := range s.getReplacements(state).replacingRules {
		other := states[replacing.id]
		if other == nil {
			return nil
		}
		other.mutex.Lock()
		resends = slices.DeleteFunc(resends, func(sent notification) bool { return sent.resolvedAt != 0 && other.canHaveAlert(&sent) })
		other.mutex.Unlock()
	}
	return resends
}

// canHaveAlert is false if the rule has sent no recent start with the labels of ended. It requires the mutex.
func (r *alertRule) canHaveAlert(ended *notification) bool {
	// Alerts with different keys are equal in Alertmanager if an external label stands in for a rule's.
	for _, definition := range []*rule{r.rule, ended.rule} {
		for name := range definition.Labels {
			if r.external.Value().Has(name) || ended.external.Value().Has(name) {
				return true
			}
		}
	}
	current := r.active[ended.key]
	return !r.isRestored || r.isRetired.Load() || r.evaluatedAt < r.restoredAt || current != nil && current.state == stateFiring || r.recentEnds[ended.key] != nil
}
