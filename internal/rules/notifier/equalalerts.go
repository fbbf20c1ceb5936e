package notifier

import (
	"slices"

	"panedb/internal/rules/ruleset"
	"panedb/internal/serieskey"
)

// Alertmanager identifies an alert by its labels alone, so the end of one rule's alert also resolves an equal alert of
// another rule. Such rules have one name, so they take one lane, and ruleset.Assignment keeps them on one node where it can.

// waitsForReplacedRules reports whether the changes of a removed rule must precede those of pending.
func (n *Notifier) waitsForReplacedRules(pending *delivery) bool {
	return slices.ContainsFunc(n.getEqualAlerts(pending.outbox).ReplacedRules, func(replaced *ruleset.Rule) bool {
		other := n.findOutbox(replaced.RuleID)
		if other == nil {
			return false
		}
		progress := other.config.Source.GetProgress()
		other.mutex.Lock()
		defer other.mutex.Unlock()
		return progress.PrecedesReplacements || progress.canSend() && other.getCursor(pending.sender) < other.releasedSequence
	})
}

// getEqualAlerts uses the newest rule set, which the rule of an evaluator can precede.
func (n *Notifier) getEqualAlerts(outbox *Outbox) ruleset.EqualAlerts {
	if newest := n.config.GetRuleSet().AlertsByID[outbox.config.RuleID]; newest != nil {
		return newest.EqualAlerts
	}
	return ruleset.EqualAlerts{}
}

// protectEqualAlerts returns the notifications of pending without the ends that would resolve the alert of another rule.
// A change becomes a resend of that alert. A start that the other rule adds later takes the same lane, and so arrives later.
func (n *Notifier) protectEqualAlerts(pending *delivery, listed []notification) []notification {
	related := n.getEqualAlerts(pending.outbox)
	if len(related.ReplacingRules)+len(related.EquallyLabeled) == 0 {
		return listed
	}
	var endedKeys []serieskey.Hash
	for i := range listed {
		if listed[i].isEnd() {
			endedKeys = append(endedKeys, listed[i].Key)
		}
	}
	if len(endedKeys) == 0 {
		return listed
	}
	rules := slices.Concat(related.ReplacingRules, related.EquallyLabeled)
	if slices.ContainsFunc(rules, n.isClaiming) { // The rules of one node commit their states one by one, and its alerts are unknown until then.
		return listed[:slices.IndexFunc(listed, func(next notification) bool { return next.isEnd() })]
	}
	others := n.findOtherStates(pending, rules, endedKeys)
	mayHaveAnyAlert := slices.ContainsFunc(related.ReplacingRules, func(replacing *ruleset.Rule) bool { return n.hidesEqualAlerts(replacing, &listed[0]) })
	kept := listed[:0]
	for _, candidate := range listed {
		switch other, found := others[candidate.Key]; {
		case !candidate.isEnd():
		case candidate.isChange():
			if found && !other.isEnd() && other.External == candidate.External {
				candidate.Change, candidate.rule = other.Change, other.rule
			}
		case mayHaveAnyAlert || found && other.outlasts(&candidate.Alert):
			pending.acknowledge(&candidate)
			continue
		}
		kept = append(kept, candidate)
	}
	return kept
}

func (n *Notifier) isClaiming(related *ruleset.Rule) bool {
	other := n.findOutbox(related.RuleID)
	return other != nil && other.config.Source.GetProgress().IsClaiming
}

func (a *Alert) outlasts(other *Alert) bool {
	return other.isEnd() && (!a.isEnd() || a.ResolvedAt > other.ResolvedAt)
}

// findOtherStates returns, for each of keys, the longest-lasting state that the Alertmanager of pending has from the other rules.
func (n *Notifier) findOtherStates(pending *delivery, rules []*ruleset.Rule, keys []serieskey.Hash) map[serieskey.Hash]notification {
	states := map[serieskey.Hash]notification{}
	for _, related := range rules {
		other := n.findOutbox(related.RuleID)
		if other == nil || other == pending.outbox || !other.config.Source.GetProgress().canSend() {
			continue
		}
		other.visitStates(pending.sender, keys, func(key serieskey.Hash, state *Change) {
			if best, found := states[key]; state != nil && (!found || state.outlasts(&best.Alert)) {
				states[key] = notification{Change: *state, rule: related}
			}
		})
	}
	return states
}

// hidesEqualAlerts reports whether findOtherStates can miss an alert of replacing that equals one of the rule of ended.
func (n *Notifier) hidesEqualAlerts(replacing *ruleset.Rule, ended *notification) bool {
	// Alerts with different keys are equal in Alertmanager if an external label stands in for a rule's.
	external := n.config.GetExternalLabels()
	for _, related := range []*ruleset.Rule{replacing, ended.rule} {
		for name := range related.Labels {
			if external[name] != "" || ended.External.Value().Has(name) {
				return true
			}
		}
	}
	other := n.findOutbox(replacing.RuleID)
	return other == nil || !other.config.Source.GetProgress().canSend()
}
