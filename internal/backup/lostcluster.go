package backup

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
	"sync"
	"time"

	"panedb/internal/api"
	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/rules/recording"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// foundingCheckInterval is short, since the first sender can give a new cluster its watermark at once.
const foundingCheckInterval = 50 * time.Millisecond

// targetReadTimeout bounds WaitUntilTargetIsRead, so that a failing store keeps no new cluster from taking writes.
const targetReadTimeout = 30 * time.Second

// targetCallTimeout bounds the time in which that wait misses a watermark, or the failure of a node.
const targetCallTimeout = time.Second

// targetReadMethod, from topology.ClusterVersion8 on, returns once a node has read its Schedule.Target.
// Its request is empty, and so is the reply of a node without one.
const targetReadMethod = "backup.target-read"

// WaitUntilTargetIsRead follows the call of Run, and precedes the first write of a new node. That write could otherwise
// give the cluster a current watermark before it awaits the senders of the backup in the target of any live node.
func (s *Service) WaitUntilTargetIsRead(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, targetReadTimeout)
	defer cancel()
	cluster := s.config.Coordinator
	var calls sync.WaitGroup
	defer calls.Wait()
	for id := range cluster.Map().Nodes {
		if id == cluster.LocalNode() || cluster.Map().ClusterVersion >= topology.ClusterVersion8 {
			calls.Go(func() { s.waitForTargetOf(ctx, id) })
		}
	}
}

// waitForTargetOf returns early once the cluster has a watermark, or the node has failed.
func (s *Service) waitForTargetOf(ctx context.Context, id topology.NodeID) {
	cluster := s.config.Coordinator
	for ctx.Err() == nil && cluster.GuessEpoch().Watermark == 0 && (id == cluster.LocalNode() || cluster.Map().Nodes[id].Alive) {
		callCtx, cancel := context.WithTimeout(ctx, targetCallTimeout)
		reply, err := s.config.Transport.Call(callCtx, cluster.Map().Nodes[id].PeerAddress, targetReadMethod, nil)
		if err == nil && len(reply) > 0 && id != cluster.LocalNode() { // The first write needs the switches that it has saved.
			_, err = cluster.SyncDocuments(callCtx)
		}
		if cancel(); err == nil {
			return
		}
		syncutil.Sleep(ctx, foundingCheckInterval) // A node that is still starting lacks the method.
	}
}

func (s *Service) handlePeerTargetRead(ctx context.Context, _ []byte) ([]byte, error) {
	if s.config.Schedule.Target == "" {
		return nil, nil
	}
	select {
	case <-s.isTargetRead:
		return []byte{1}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// awaitLostSenders makes a new cluster await the senders of the newest backup in its Schedule.Target, which can be one of
// the cluster that it replaces. Those senders retry by themselves, and so can arrive long before the restore starts.
// The cluster also gives their samples the labels that they had in the backup.
func (s *Service) awaitLostSenders(ctx context.Context) error {
	cluster := s.config.Coordinator
	if s.config.Schedule.Target == "" {
		return nil
	}
	backup, err := s.readNewestBackup(ctx)
	if backup == nil {
		return err
	}
	senders, _ := describeSenders(backup)
	if senders.Restore == (watermark.Restore{}) {
		return nil
	}
	awaited := recording.AwaitedBackup{NewestTime: describeBackup(backup).NewestTime, Retention: cluster.GetMinRetention().Milliseconds()}
	for _, listed := range backup.Tenants {
		awaited.Tenants = append(awaited.Tenants, listed.Name)
	}
	senders.IsPresumed = true
	encoded, _ := json.Marshal(senders) // Integers and their containers always marshal.
	for syncutil.Sleep(ctx, foundingCheckInterval) {
		published := cluster.GuessEpoch()
		claims, _ := cluster.GetDocument(claimsKey)
		current, _ := cluster.GetDocument(metadata.RestoreKey)
		if published.Number == 0 {
			continue
		} else if published.Watermark != 0 || len(claims)+len(current) > 0 || cluster.Map().ClusterVersion < topology.ClusterVersion6 {
			break
		} else if s.saveInitialDocuments(ctx, listInitialDocuments(backup, nil)) != nil || s.config.Rules.AwaitBackup(ctx, awaited) != nil {
			continue
		} else if isReplaced, err := cluster.ReplaceDocument(ctx, metadata.RestoreKey, nil, encoded); err == nil && isReplaced {
			s.config.Logger.Info("The new cluster awaits the senders of the newest backup in its --backup-target", "backup_watermark", formatTime(senders.Watermark))
			break
		}
	}
	return nil
}

// readNewestBackup returns the newest readable one in Schedule.Target, or nil.
func (s *Service) readNewestBackup(ctx context.Context) (*repository.Manifest, error) {
	target, err := openTarget(ctx, api.Client{}, TargetOptions{Target: s.config.Schedule.Target}, new(Progress))
	if err != nil {
		return nil, err
	}
	ids, err := target.repository.ListBackups(ctx)
	for _, id := range slices.Backward(ids) {
		if backup, err := target.repository.ReadManifest(ctx, id); err == nil {
			return backup, nil
		} else if !errors.Is(err, ErrInvalid) && !errors.Is(err, bucket.ErrNotFound) {
			return nil, err
		}
	}
	return nil, err
}
