package tenancy

import (
	"context"
	"time"

	"panedb/internal/syncutil"
)

// The nodes of a new cluster start together, and only one may have --runtime-config. So a new node without a file
// serves only once no peer is about to publish the cluster's first configuration.

// The messages of isPublishingMethod:
//
//	request = empty
//	reply   = one byte if the receiver has a file that it has not applied since its start; otherwise empty
const isPublishingMethod = "tenancy.is-publishing"

const (
	// foundingTimeout bounds the wait for a peer that is down, or of a release without isPublishingMethod.
	foundingTimeout      = 5 * time.Second
	foundingPollInterval = 20 * time.Millisecond
)

func (s *Service) serveIsPublishing(context.Context, []byte) ([]byte, error) {
	if s.config.ConfigFile != "" && !s.loader.isSettled.Get() {
		return []byte{1}, nil
	}
	return nil, nil
}

// waitForFirstConfig returns once the node has any configuration that a member had to publish at its start.
func (s *Service) waitForFirstConfig(ctx context.Context) error {
	if !s.config.IsFirstStart || s.config.ConfigFile != "" {
		return nil
	}
	callCtx, cancel := context.WithTimeout(ctx, foundingTimeout)
	defer cancel()
	for id, node := range s.config.Cluster.Map().Nodes {
		for id != s.config.Cluster.LocalNode() && s.getState().configDocument == nil {
			reply, err := s.callPeer(callCtx, node.PeerAddress, isPublishingMethod, nil)
			if err == nil && len(reply) == 0 || !syncutil.Sleep(callCtx, foundingPollInterval) {
				break
			}
		}
	}
	return s.renewLease(ctx)
}
