package alerting

import (
	"slices"
	"time"

	"panedb/internal/rules/ruleset"
)

// Alertmanager waits group_wait from an alert's start time for the alerts that inhibit it, so it notifies a late start
// at once. Its inhibit rules are unknown here. In its example configuration, critical alerts inhibit those of lower severity.
const (
	severityLabel = "severity"
	// defaultGroupWait is Alertmanager's.
	defaultGroupWait = 30 * time.Second
	// inhibitorDelay is the time in which all nodes send the critical starts of the steps that one fault has held.
	inhibitorDelay = 5 * time.Second
)

func hasCriticalRule(s *ruleset.Set) bool {
	return slices.ContainsFunc(s.CurrentRules, func(member *ruleset.Rule) bool {
		return !member.IsRecording && member.Labels[severityLabel] == "critical"
	})
}

// delayLateWarnings sets sendAt in the starts that the dispatcher has not seen before. It requires the mutex.
func (r *alertRule) delayLateWarnings(round dispatchRound) {
	if severity := r.rule.Labels[severityLabel]; severity != "warning" && severity != "info" {
		return
	}
	for i := len(r.outbox.changes) - 1; i >= 0 && r.outbox.changes[i].expiresAt.IsZero(); i-- {
		added := &r.outbox.changes[i]
		if added.resolvedAt == 0 && round.clusterTime.Sub(r.rule.GetReportedTime(added.firedAt)) > defaultGroupWait-inhibitorDelay {
			added.sendAt = round.warningsSendAt
		}
	}
}
