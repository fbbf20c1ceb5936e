package rules

import (
	"context"
	"encoding/json"
	"time"

	"panedb/internal/syncutil"
)

// The rules of one metric are a shard, which one node evaluates with one scan. A shard
// whose measured alerts are too many for one node is split into parts, each with a scan
// of its own.
const (
	splitDocumentPrefix = "rules-split/"
	// A document without a version has the fields of version 1.
	splitVersion = 1
	// maxPartCount is a power of two, as every part count is, so a further split moves few rules.
	maxPartCount       = 16
	splitCheckInterval = 20 * time.Second
	// A split ends splitLifetime after the last time that a part was a quarter full.
	splitLifetime = time.Hour
)

// splitDocument is the replicated document of one shard. Any of its evaluators may write it.
type splitDocument struct {
	Version int `json:"version"`
	split
}

type split struct {
	PartCount int       `json:"partCount"`
	RenewedAt time.Time `json:"renewedAt"`
}

// getSplit returns one part for a document of a newer version, which this node must not overwrite.
func (s *Service) getSplit(shardKey string) (current split, isReadable bool) {
	var decoded splitDocument
	encoded, _ := s.config.Cluster.GetDocument(splitDocumentPrefix + shardKey)
	if len(encoded) == 0 || json.Unmarshal(encoded, &decoded) != nil || decoded.Version > splitVersion {
		return split{PartCount: 1}, decoded.Version <= splitVersion
	}
	decoded.PartCount = min(max(decoded.PartCount, 1), maxPartCount)
	return decoded.split, true
}

// getNext returns the split that suits a part of alertCount alerts, where maxAlerts fill one.
func (p split) getNext(alertCount, maxAlerts, nodeCount int, now time.Time) split {
	next := split{p.PartCount, now}
	for count := alertCount; count > maxAlerts && next.PartCount < min(maxPartCount, nodeCount); count /= 2 {
		next.PartCount *= 2
	}
	switch age := now.Sub(p.RenewedAt); {
	case next.PartCount > p.PartCount, p.PartCount > 1 && alertCount > maxAlerts/4 && age > splitLifetime/4:
		return next
	case p.PartCount > 1 && age > splitLifetime:
		return split{p.PartCount / 2, now}
	}
	return p
}

func (s *Service) runSplitter(ctx context.Context) {
	for syncutil.Sleep(ctx, splitCheckInterval) {
		s.updateSplits(ctx, time.Now())
	}
}

// updateSplits splits or joins the shards of this node's alert rules.
func (s *Service) updateSplits(ctx context.Context, now time.Time) {
	maxAlerts, owners := s.alertBudget/2, s.getAssignment()
	alertCounts := map[shardPart]int{}
	for _, state := range *s.alertRules.Load() {
		state.mutex.Lock()
		// No split helps a rule that is too large by itself, and a history load is not typical.
		isCurrent := now.Sub(time.UnixMilli(state.evaluatedAt)) < maxWaitDuration+state.rule.QueryOffset+state.rule.Interval
		if isCurrent && state.rowCount <= maxAlerts && owners.getOwner(state.rule) == s.config.Cluster.LocalNode() {
			alertCounts[owners.getPart(state.rule)] += max(state.rowCount, 0)
		}
		state.mutex.Unlock()
	}
	for part, alertCount := range alertCounts {
		current, isReadable := s.getSplit(part.shardKey)
		next := current.getNext(alertCount, maxAlerts, len(owners.cluster.Nodes), now)
		if !isReadable || next == current || current.PartCount != owners.partCounts[part.shardKey] {
			continue
		}
		encoded, _ := json.Marshal(splitDocument{splitVersion, next}) // Integers and the present time always marshal.
		putContext, cancel := context.WithTimeout(ctx, publishTimeout)
		err := s.config.Cluster.PutDocument(putContext, splitDocumentPrefix+part.shardKey, encoded)
		cancel()
		if err == nil && next.PartCount != current.PartCount { // The next check repeats a failed write.
			s.config.Logger.Info("Changed the number of nodes that evaluate the rules of a metric", "metric", part.shardKey, "alerts", alertCount, "parts", next.PartCount)
		}
	}
}
