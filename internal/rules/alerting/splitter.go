package alerting

import (
	"context"
	"encoding/json"
	"time"

	"panedb/internal/rules/ruleset"
	"panedb/internal/syncutil"
)

func (s *Service) runSplitter(ctx context.Context) {
	for syncutil.Sleep(ctx, ruleset.SplitCheckInterval) {
		s.updateSplits(ctx, time.Now())
	}
}

// updateSplits splits or joins the shards of this node's alert rules.
func (s *Service) updateSplits(ctx context.Context, now time.Time) {
	maxAlerts, owners := s.alertBudget/2, s.GetAssignment()
	alertCounts := map[ruleset.ShardPart]int{}
	for _, state := range *s.alertRules.Load() {
		state.mutex.Lock()
		// No split helps a rule that is too large by itself, and a history load is not typical.
		isCurrent := now.Sub(time.UnixMilli(state.evaluatedAt)) < maxWaitDuration+state.rule.QueryOffset+state.rule.Interval
		if isCurrent && state.rowCount <= maxAlerts && owners.GetOwner(state.rule) == s.Config.Cluster.LocalNode() {
			alertCounts[owners.GetPart(state.rule)] += max(state.rowCount, 0)
		}
		state.mutex.Unlock()
	}
	for part, alertCount := range alertCounts {
		current, isReadable := s.GetSplit(part.ShardKey)
		next := current.GetNext(alertCount, maxAlerts, len(owners.ClusterMap.Nodes), now)
		if !isReadable || next == current || current.PartCount != owners.PartCounts[part.ShardKey] {
			continue
		}
		encoded, _ := json.Marshal(ruleset.SplitDocument{Version: ruleset.SplitVersion, Split: next}) // Integers and the present time always marshal.
		putContext, cancel := context.WithTimeout(ctx, ruleset.PublishTimeout)
		err := s.Config.Cluster.PutDocument(putContext, ruleset.SplitDocumentPrefix+part.ShardKey, encoded)
		cancel()
		if err == nil && next.PartCount != current.PartCount { // The next check repeats a failed write.
			s.Config.Logger.Info("Changed the number of nodes that evaluate the rules of a metric", "metric", part.ShardKey, "alerts", alertCount, "parts", next.PartCount)
		}
	}
}
