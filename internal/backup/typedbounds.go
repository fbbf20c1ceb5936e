package backup

import (
	"context"

	"panedb/internal/topology"
)

const (
	// keptBoundsKey is among the Documents of a backup whose source keepsTypedBounds. No cluster stores it.
	keptBoundsKey = "import-keeps-bounds"
	// rewrittenBoundsKey names a document that is not empty once the cluster has begun to restore any other backup.
	rewrittenBoundsKey = "import-rewrites-bounds"
)

// keepsTypedBounds reports whether an import keeps le and quantile as they are written after a "# TYPE", like the cluster's text writes.
// An earlier cluster can have imported the same file with rewritten ones, and so can the source of a restored backup.
func (s *Service) keepsTypedBounds() bool {
	switchTime, _ := s.config.Coordinator.GetDocument(topology.IdentitySwitchDocument)
	rewritten, _ := s.config.Coordinator.GetDocument(rewrittenBoundsKey)
	return s.config.Coordinator.Map().FoundingVersion >= topology.ClusterVersion8 && len(switchTime)+len(rewritten) == 0
}

// inheritTypedBounds takes the result of listInitialDocuments for a backup that is being restored.
func (s *Service) inheritTypedBounds(ctx context.Context, initialDocuments map[string][]byte) error {
	if len(initialDocuments[keptBoundsKey]) > 0 || !s.keepsTypedBounds() {
		return nil
	}
	return s.updateDocument(ctx, rewrittenBoundsKey, func([]byte) []byte { return []byte{1} })
}
