package tenancy

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"

	"panedb/internal/tenant/runtimeconfig"
)

// The file of a new node is no change, since it can be an old one. But a change can also be rolled out by replacing the nodes.
// So a file that the cluster has never had replaces the configuration once no node's file has that any more.

// The messages of hasConfigMethod, from topology.ClusterVersion6 on:
//
//	request = the result of hashConfig
//	reply   = empty if the receiver has no file, or a complete one that is neither that configuration nor an unpublished change; otherwise one byte
const hasConfigMethod = "tenancy.has-config"

func hashConfig(config *runtimeconfig.Config) string {
	return fmt.Sprintf("%x", sha256.Sum256(config.Encode()))
}

func (s *Service) serveHasConfig(_ context.Context, request []byte) ([]byte, error) {
	if s.config.ConfigFile == "" {
		return nil, nil
	}
	content, err := s.loadContent()
	if record := s.loader.savedRecord.Load(); err != nil || content.DeletionError != nil || record.hash == string(request) || record.isPending || hashConfig(content.Config) != record.hash {
		return []byte{1}, nil
	}
	return nil, nil
}

// succeedsConfig reports whether content, which is the node's unpublished file, must replace the cluster's. It requires the loader's semaphore.
func (s *Service) succeedsConfig(ctx context.Context, content *runtimeconfig.Content) bool {
	cluster, current, record := s.config.Cluster, s.getState(), s.loader.record
	if !s.hasVersion6() || record.changedAt == 0 || content.DeletionError != nil || bytes.Equal(content.Config.Encode(), current.config.Encode()) ||
		record.isOutdated(decodePublications(current.configDocument), cluster.GetClusterTime().UnixMilli()) {
		return false
	}
	request := []byte(hashConfig(current.config))
	for id, node := range cluster.Map().Nodes {
		if id == cluster.LocalNode() {
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, usageTimeout)
		reply, err := s.callPeer(callCtx, node.PeerAddress, hasConfigMethod, request)
		if cancel(); err != nil || len(reply) > 0 {
			return false
		}
	}
	return true
}
