package backup

import (
	"context"
	"encoding/json"
	"errors"
	"slices"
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

// WaitUntilTargetIsRead follows the call of Run, and precedes the first write of a new node. That write could
// otherwise give the cluster a current watermark before it awaits the senders of the backup in its target.
func (s *Service) WaitUntilTargetIsRead(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, targetReadTimeout)
	defer cancel()
	for s.config.Schedule.Target != "" && s.config.Coordinator.GuessEpoch().Watermark == 0 {
		select {
		case <-s.isTargetRead:
			return
		case <-ctx.Done():
			return
		case <-time.After(foundingCheckInterval):
		}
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
