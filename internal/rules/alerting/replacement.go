package alerting

import (
	"maps"
	"slices"

	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
)

// getReplacements uses the newest rule set, which the rule of a running state can precede.
func (s *Service) getReplacements(state *alertRule) ruleset.Replacements {
	state.mutex.Lock()
	id := state.rule.RuleID
	state.mutex.Unlock()
	if definition := s.GetRuleSet().AlertsByID[id]; definition != nil {
		return definition.Replacements
	}
	return ruleset.Replacements{}
}

// waitsForReplacedRules reports whether the lane must send the changes of another rule of this node before those of state.
func (d *lane) waitsForReplacedRules(state *alertRule) bool {
	states := *d.service.alertRules.Load()
	return slices.ContainsFunc(d.service.getReplacements(state).ReplacedRules, func(replaced *ruleset.Rule) bool {
		return states[replaced.RuleID] != nil && states[replaced.RuleID].hasUnsentEnds(d)
	})
}

// hasUnsentEnds reports whether a removed rule has, or will soon have, changes for a lane.
// It does not wait for a rule whose state cannot be read or saved.
func (r *alertRule) hasUnsentEnds(target *lane) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isRestored || r.isRetired.Load() {
		return r.health.Err == nil
	}
	isResolved := r.rule.Until != 0 && len(r.active) == 0 && r.outbox.releasedSequence == r.outbox.getNextSequence()
	return r.outbox.hasUnsent(target.sender) || !isResolved && r.health.Err == nil
}

// replaceEndsOfFiringAlerts turns an end among the changes of state into a resend, if a rule that outlasts it has already sent that alert as firing.
func (d *lane) replaceEndsOfFiringAlerts(state *alertRule, changes []notification) {
	states := *d.service.alertRules.Load()
	for _, replacing := range d.service.getReplacements(state).ReplacingRules {
		if states[replacing.RuleID] == nil || replacing.Until != 0 {
			continue
		}
		indexes := map[serieskey.Hash][]int{}
		for i := range changes {
			indexes[changes[i].key] = append(indexes[changes[i].key], i)
		}
		for _, resent := range states[replacing.RuleID].appendResends(nil, d, slices.Collect(maps.Keys(indexes))) {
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
	for _, replacing := range s.getReplacements(state).ReplacingRules {
		other := states[replacing.RuleID]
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
	for _, definition := range []*ruleset.Rule{r.rule, ended.rule} {
		for name := range definition.Labels {
			if r.external.Value().Has(name) || ended.external.Value().Has(name) {
				return true
			}
		}
	}
	current := r.active[ended.key]
	return !r.isRestored || r.isRetired.Load() || r.evaluatedAt < r.restoredAt || current != nil && current.state == StateFiring || r.recentEnds[ended.key] != nil
}
