package backup

import (
	"context"
	"strconv"

	"panedb/internal/backup/repository"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/topology"
)

// switchDocumentKeys name the times from which an upgraded cluster gives OTLP points their new labels and identities.
// Its restored copy needs the same times, or a resent point would count twice.
var switchDocumentKeys = []string{topology.LabelSwitchDocument, topology.IdentitySwitchDocument, topology.MergeSwitchDocument, topology.PodSwitchDocument}

// getSwitchVersion returns the founding version from which a cluster takes one of switchDocumentKeys from a backup.
func getSwitchVersion(key string) topology.ClusterVersion {
	switch key {
	case topology.PodSwitchDocument:
		return topology.ClusterVersion8
	case topology.MergeSwitchDocument:
		return topology.ClusterVersion7
	}
	return topology.ClusterVersion6
}

// listInitialDocuments returns those that a cluster without a watermark takes from a backup.
func listInitialDocuments(backup *repository.Manifest, states ruleStates) map[string][]byte {
	values := map[string][]byte{}
	for _, key := range switchDocumentKeys {
		if value := backup.Documents[key]; len(value) > 0 {
			values[key] = value
		} else if key != topology.LabelSwitchDocument && backup.ClusterVersion < getSwitchVersion(key) {
			values[key] = strconv.AppendInt(nil, describeBackup(backup).NewestTime+1, 10)
		}
	}
	for _, state := range states {
		if len(state.Definitions) > 0 {
			values[metadata.MinSettledTimeKey] = strconv.AppendInt(nil, backup.Watermark-backup.Lateness, 10)
		}
	}
	return values
}

// saveInitialDocuments also deletes those that values lacks, which a replaced restore can have left. An upgraded cluster keeps its own switches.
func (s *Service) saveInitialDocuments(ctx context.Context, values map[string][]byte) error {
	keys := []string{metadata.MinSettledTimeKey}
	for _, key := range switchDocumentKeys {
		if s.config.Coordinator.Map().FoundingVersion >= getSwitchVersion(key) {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		if err := s.updateDocument(ctx, key, func([]byte) []byte { return values[key] }); err != nil {
			return err
		}
	}
	return nil
}
