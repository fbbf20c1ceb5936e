package repository

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"panedb/internal/backup/bucket"
)

// PruneResult describes what Prune has deleted.
type PruneResult struct {
	BackupCount int
	ChunkBytes  int64
	// IsDeferred reports that another process was using the target, so that the next Prune deletes the chunks.
	IsDeferred bool
}

// Prune deletes the backups of the cluster of committed, which is complete, but the newest keepCount and those that are being restored, and
// then the chunks that no backup has. It keeps those of other clusters, so that a new cluster cannot displace what it is to restore.
func (r *Repository) Prune(ctx context.Context, committed *Manifest, keepCount int) (result PruneResult, err error) {
	if keepCount < 1 {
		return result, fmt.Errorf("the number of backups to keep is %d, expected at least 1", keepCount)
	}
	return r.pruneWhileLocked(ctx, nil, func(lock *Lock, manifests []*Manifest, others []lockRecord) (kept []*Manifest, err error) {
		// A concurrent pruning deletes committed only for a newer backup of its cluster.
		if !slices.ContainsFunc(manifests, func(m *Manifest) bool {
			return m.ClusterID == committed.ClusterID && compareIDs(m.ID, committed.ID) >= 0
		}) {
			return nil, ErrInvalid.Errorf("%s does not list a readable %s, so nothing is deleted; a target must be strongly consistent", r.Bucket, getManifestKey(committed.ID))
		}
		for _, manifest := range slices.Backward(manifests) {
			isOwn := manifest.ClusterID == committed.ClusterID
			if isOwn {
				keepCount--
			}
			if !isOwn || keepCount >= 0 || slices.ContainsFunc(others, func(other lockRecord) bool { return other.BackupID == manifest.ID }) {
				kept = append(kept, manifest)
			} else if err := lock.deleteObject(getManifestKey(manifest.ID)); err != nil {
				return nil, err
			}
		}
		return kept, nil
	})
}

// FreeSpace deletes the chunks that no backup has, but not keptKeys. It deletes no backup, and also works on a target that is too full for a lock.
func (r *Repository) FreeSpace(ctx context.Context, keptKeys []string) (PruneResult, error) {
	keepAll := func(_ *Lock, manifests []*Manifest, _ []lockRecord) ([]*Manifest, error) { return manifests, nil }
	result, err := r.pruneWhileLocked(ctx, keptKeys, keepAll)
	if !errors.Is(err, bucket.ErrRefused) {
		return result, err
	}
	size, deletionErr := r.deleteLargestUnusedChunk(ctx, keptKeys)
	if size == 0 || deletionErr != nil {
		return result, errors.Join(err, deletionErr)
	}
	result, err = r.pruneWhileLocked(ctx, keptKeys, keepAll)
	result.ChunkBytes += size
	return result, err
}

// deleteLargestUnusedChunk needs no lock if none exists, since no backup can write one to a full target either.
func (r *Repository) deleteLargestUnusedChunk(ctx context.Context, keptKeys []string) (size int64, _ error) {
	locks, err := r.listObjects(ctx, lockPrefix, lockKeyPattern)
	if err != nil || len(locks) > 0 {
		return 0, err
	}
	manifests, damage, err := r.readManifests(ctx)
	if err = cmp.Or(err, damage); err != nil {
		return 0, err
	}
	unused, err := r.listUnusedChunks(ctx, manifests, keptKeys)
	if err != nil || len(unused) == 0 {
		return 0, err
	}
	largest := slices.MaxFunc(unused, func(a, b bucket.Object) int { return cmp.Compare(a.Size, b.Size) })
	ctx, cancel := context.WithTimeout(ctx, bucket.RequestTimeout)
	defer cancel()
	return largest.Size, r.Bucket.Delete(ctx, largest.Key)
}

// pruneWhileLocked passes the readable manifests to deleteBackups, oldest first, which returns those that it keeps.
func (r *Repository) pruneWhileLocked(ctx context.Context, keptKeys []string, deleteBackups func(*Lock, []*Manifest, []lockRecord) ([]*Manifest, error)) (result PruneResult, err error) {
	lock, others, err := r.acquireLock(ctx, lockRecord{Kind: pruneLock})
	if err != nil {
		return result, err
	}
	defer lock.Release()
	if result.IsDeferred = hasLock(others, pruneLock); result.IsDeferred {
		return result, nil
	}
	manifests, damage, err := r.readManifests(lock.Context)
	if err != nil {
		return result, err
	}
	kept, err := deleteBackups(lock, manifests, others)
	if err != nil {
		return result, errors.Join(damage, err)
	}
	result.BackupCount = len(manifests) - len(kept)
	if result.IsDeferred = hasLock(others, backupLock); result.IsDeferred || damage != nil {
		return result, damage
	}
	unused, err := r.listUnusedChunks(lock.Context, kept, keptKeys)
	if err != nil {
		return result, err
	}
	for batch := range slices.Chunk(unused, maxRetiredKeys) {
		if err := lock.deleteChunks(batch); err != nil {
			return result, err
		}
		for _, object := range batch {
			result.ChunkBytes += object.Size
		}
	}
	return result, lock.compactRetirements()
}

// readManifests returns the readable ones, oldest first. damage reports another.
func (r *Repository) readManifests(ctx context.Context) (manifests []*Manifest, damage, _ error) {
	ids, err := r.ListBackups(ctx)
	for _, id := range ids {
		manifest, err := r.ReadManifest(ctx, id)
		if errors.Is(err, ErrInvalid) {
			damage = fmt.Errorf("no chunk is deleted while a manifest is unreadable; repair or delete it: %w", err)
		} else if err != nil {
			return nil, nil, err
		} else {
			manifests = append(manifests, manifest)
		}
	}
	return manifests, damage, err
}

// listUnusedChunks also returns what an interrupted bucket.Bucket.Put has left. It fails unless a second listing confirms that manifests are all.
func (r *Repository) listUnusedChunks(ctx context.Context, manifests []*Manifest, keptKeys []string) ([]bucket.Object, error) {
	isUsed, isRead := map[string]bool{}, map[string]bool{}
	for _, key := range keptKeys {
		isUsed[key] = true
	}
	for _, manifest := range manifests {
		isRead[manifest.ID] = true
		for _, file := range manifest.ListFiles() {
			for _, chunk := range file.ListChunks() {
				isUsed[chunk.GetKey()] = true
			}
		}
	}
	ids, err := r.ListBackups(ctx)
	if err != nil {
		return nil, err
	} else if index := slices.IndexFunc(ids, func(id string) bool { return !isRead[id] }); index >= 0 {
		return nil, ErrInvalid.Errorf("two listings of %s differ in %s, so no chunk is deleted; a target must be strongly consistent", r.Bucket, getManifestKey(ids[index]))
	}
	objects, err := r.listObjects(ctx, chunkPrefix, chunkKeyPattern)
	return slices.DeleteFunc(objects, func(object bucket.Object) bool { return isUsed[object.Key] }), err
}

func (l *Lock) deleteObject(key string) error {
	return l.retryWhileHeld(func(ctx context.Context) error { return l.repository.Bucket.Delete(ctx, key) })
}
