package rules

import (
	"context"
	"encoding/json"
)

// findRuleWithIgnoredOffset returns the first recording rule whose query offset does not apply yet, or nil.
func (s *ruleSet) findRuleWithIgnoredOffset() *rule {
	for _, member := range s.allRules {
		if s.OffsetsSince == nil && member.IsRecording && member.QueryOffset > 0 {
			return member
		}
	}
	return nil
}

// startQueryOffsets sets document.OffsetsSince after an upgrade, on one node. The next epoch repeats it after an error or a conflict.
func (s *Service) startQueryOffsets(ctx context.Context) {
	current := s.getInstalledRuleSet()
	if first := current.set.findRuleWithIgnoredOffset(); first == nil || s.getAssignment().getOwner(first) != s.config.Cluster.LocalNode() {
		return
	}
	published, err := s.config.Cluster.SyncDocuments(ctx)
	if replacement, decodeErr := decodeDocument(current.encoded); err == nil && decodeErr == nil {
		replacement.OffsetsSince = &published.Watermark
		encoded, _ := json.Marshal(replacement) // Strings, integers and their containers always marshal.
		_, _ = s.config.Cluster.ReplaceDocument(ctx, documentKey, current.encoded, encoded)
	}
}
