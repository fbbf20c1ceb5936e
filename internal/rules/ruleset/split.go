package ruleset

import (
	"encoding/json"
	"time"
)

// The rules of one metric are a shard, which one node evaluates with one scan. A shard
// whose measured alerts are too many for one node is split into parts, each with a scan
// of its own.
const (
	SplitDocumentPrefix = "rules-split/"
	// A document without a version has the fields of version 1.
	SplitVersion = 1
	// MaxPartCount is a power of two, as every part count is, so a further split moves few rules.
	MaxPartCount       = 16
	SplitCheckInterval = 20 * time.Second
	// A split ends SplitLifetime after the last time that a part was a quarter full.
	SplitLifetime = time.Hour
)

// SplitDocument is the replicated document of one shard. Any of its evaluators may write it.
type SplitDocument struct {
	Version int `json:"version"`
	Split
}

type Split struct {
	PartCount int       `json:"partCount"`
	RenewedAt time.Time `json:"renewedAt"`
}

// GetSplit returns one part for a document of a newer version, which this node must not overwrite.
func (s *Store) GetSplit(shardKey string) (current Split, isReadable bool) {
	var decoded SplitDocument
	encoded, _ := s.documents.GetDocument(SplitDocumentPrefix + shardKey)
	if len(encoded) == 0 || json.Unmarshal(encoded, &decoded) != nil || decoded.Version > SplitVersion {
		return Split{PartCount: 1}, decoded.Version <= SplitVersion
	}
	decoded.PartCount = min(max(decoded.PartCount, 1), MaxPartCount)
	return decoded.Split, true
}

// GetNext returns the split that suits a part of alertCount alerts, where maxAlerts fill one.
func (p Split) GetNext(alertCount, maxAlerts, nodeCount int, now time.Time) Split {
	next := Split{p.PartCount, now}
	for count := alertCount; count > maxAlerts && next.PartCount < min(MaxPartCount, nodeCount); count /= 2 {
		next.PartCount *= 2
	}
	switch age := now.Sub(p.RenewedAt); {
	case next.PartCount > p.PartCount, p.PartCount > 1 && alertCount > maxAlerts/4 && age > SplitLifetime/4:
		return next
	case p.PartCount > 1 && age > SplitLifetime:
		return Split{p.PartCount / 2, now}
	}
	return p
}
