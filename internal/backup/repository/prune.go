package repository

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"panedb/internal/backup/bucket"
)

// maxConcurrentDeletions bounds the requests of Prune.
const maxConcurrentDeletions = 16

// PruneResult describes what Prune has deleted.
type PruneResult struct {
	BackupCount int
	ChunkBytes  int64
	// IsDeferred reports that another process was using the target, so that the next Prune deletes the chunks.
	IsDeferred bool
}

// Prune deletes the backups of a cluster but the newest keepCount and those that are being restored, and then the
// chunks that no backup has. It keeps those of other clusters, so that a new cluster cannot displace what it is to restore.
func (r *Repository) Prune(ctx context.Context, clusterID string, keepCount int) (result PruneResult, err error) {
	if keepCount < 1 {
		return result, fmt.Errorf("the number of backups to keep is %d, expected at least 1", keepCount)
	}
	lock, others, err := r.acquireLock(ctx, lockRecord{Kind: pruneLock})
	if err != nil {
		return result, err
	}
	defer lock.Release()
	if result.IsDeferred = hasLock(others, pruneLock); result.IsDeferred {
		return result, nil
	}
	ids, err := r.ListBackups(lock.Context)
	if err != nil {
		return result, err
	}
	var damage error
	referenced := map[Checksum]bool{}
	for _, id := range slices.Backward(ids) {
		manifest, err := r.ReadManifest(lock.Context, id)
		if errors.Is(err, ErrInvalid) {
			damage = fmt.Errorf("no chunk is deleted while a manifest is unreadable; repair or delete it: %w", err)
			continue
		} else if err != nil {
			return result, err
		}
		isBeingRestored := slices.ContainsFunc(others, func(other lockRecord) bool { return other.BackupID == id })
		if manifest.ClusterID == clusterID {
			if keepCount--; keepCount < 0 && !isBeingRestored {
				if err := lock.deleteObject(getManifestKey(id)); err != nil {
					return result, err
				}
				result.BackupCount++
				continue
			}
		}
		for _, file := range manifest.ListFiles() {
			for _, checksum := range file.Checksums {
				referenced[checksum] = true
			}
		}
	}
	if result.IsDeferred = hasLock(others, backupLock); result.IsDeferred || damage != nil {
		return result, damage
	}
	result.ChunkBytes, err = r.deleteUnreferencedChunks(lock, referenced)
	return result, err
}

func (l *Lock) deleteObject(key string) error {
	return l.retryWhileHeld(func(ctx context.Context) error { return l.repository.Bucket.Delete(ctx, key) })
}

// deleteUnreferencedChunks also deletes what an interrupted bucket.Bucket.Put has left, but no object of another name.
func (r *Repository) deleteUnreferencedChunks(lock *Lock, referenced map[Checksum]bool) (size int64, err error) {
	objects, err := r.listObjects(lock.Context, chunkPrefix)
	objects = slices.DeleteFunc(objects, func(object bucket.Object) bool {
		var checksum Checksum
		name, _, isTemporary := strings.Cut(path.Base(object.Key), ".")
		return checksum.UnmarshalText([]byte(name)) != nil || referenced[checksum] && !isTemporary
	})
	group, ctx := errgroup.WithContext(lock.Context)
	group.SetLimit(maxConcurrentDeletions)
	for index := 0; index < len(objects) && ctx.Err() == nil; index++ {
		size += objects[index].Size
		group.Go(func() error { return lock.deleteObject(objects[index].Key) })
	}
	return size, errors.Join(err, group.Wait(), context.Cause(lock.Context))
}
