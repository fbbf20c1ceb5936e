package ruleset

import (
	"context"
	"encoding/json"
)

// findRuleWithIgnoredOffset returns the first recording rule whose query offset does not apply yet, or nil.
func (s *Set) findRuleWithIgnoredOffset() *Rule {
	for _, member := range s.AllRules {
		if s.OffsetsSince == nil && member.IsRecording && member.QueryOffset > 0 {
			return member
		}
	}
	return nil
}

// StartQueryOffsets sets document.OffsetsSince after an upgrade, on one node. The next epoch repeats it after an error or a conflict.
func (s *Store) StartQueryOffsets(ctx context.Context) {
	current := s.GetInstalledRuleSet()
	if first := current.Set.findRuleWithIgnoredOffset(); first == nil || s.GetAssignment().GetOwner(first) != s.documents.LocalNode() {
		return
	}
	published, err := s.documents.SyncDocuments(ctx)
	if replacement, decodeErr := decodeDocument(current.encoded); err == nil && decodeErr == nil {
		replacement.OffsetsSince = &published.Watermark
		encoded, _ := json.Marshal(replacement) // Strings, integers and their containers always marshal.
		_, _ = s.documents.ReplaceDocument(ctx, DocumentKey, current.encoded, encoded)
	}
}
