package repository

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/bucket"
)

// faultyBucket replaces the methods of a bucket whose functions are set.
type faultyBucket struct {
	bucket.Bucket
	checkPut    func(key string, size int) error
	checkDelete func(key string) error
	editPage    func(prefix, token string, objects []bucket.Object) (_ []bucket.Object, nextToken string, _ error)
}

func (b faultyBucket) Put(ctx context.Context, key string, content []byte) error {
	if b.checkPut != nil {
		if err := b.checkPut(key, len(content)); err != nil {
			return err
		}
	}
	return b.Bucket.Put(ctx, key, content)
}

func (b faultyBucket) Delete(ctx context.Context, key string) error {
	if b.checkDelete != nil {
		if err := b.checkDelete(key); err != nil {
			return err
		}
	}
	return b.Bucket.Delete(ctx, key)
}

func (b faultyBucket) List(ctx context.Context, prefix, token string) ([]bucket.Object, string, error) {
	objects, _, err := b.Bucket.List(ctx, prefix, "")
	if b.editPage == nil || err != nil {
		return objects, "", err
	}
	slices.SortFunc(objects, func(a, b bucket.Object) int { return strings.Compare(a.Key, b.Key) })
	return b.editPage(prefix, token, objects)
}

func (s *memoryStore) openFaultyRepository(faulty faultyBucket) *Repository {
	faulty.Bucket = memoryBucket{memoryStore: s}
	return &Repository{Bucket: faulty}
}

func (s *memoryStore) mustCreateBackup(t *testing.T, clusterID string, contents ...string) *Manifest {
	id, err := createBackup(t.Context(), s.openRepository(nil), clusterID, contents...)
	require.NoError(t, err)
	return &Manifest{ClusterID: clusterID, ID: id}
}

func getChunkKey(content string) string {
	return Chunk{Checksum: sha256.Sum256([]byte(content))}.GetKey()
}

func TestPruneDeletesNoChunkAfterAnIncompleteListing(t *testing.T) {
	for _, listedRange := range [][2]int{{0, 0}, {0, 1}, {1, 2}} {
		store, isFirst := newMemoryStore(), true
		store.mustCreateBackup(t, "own", "a")
		committed := store.mustCreateBackup(t, "own", "b")
		r := store.openFaultyRepository(faultyBucket{editPage: func(prefix, _ string, objects []bucket.Object) ([]bucket.Object, string, error) {
			if prefix == manifestPrefix && isFirst {
				objects, isFirst = objects[listedRange[0]:listedRange[1]], false
			}
			return objects, "", nil
		}})
		_, err := r.Prune(t.Context(), committed, 24)
		require.ErrorIs(t, err, ErrInvalid)
		require.Len(t, requireCompleteBackups(t, store), 2)
	}
}

func TestObjectsOfOtherProgramsStay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newMemoryStore()
		r, checksum := store.openRepository(nil), fmt.Sprintf("%x", sha256.Sum256(nil))
		keys := []string{"locks/inventory.csv", "locks/2026/audit.log", "locks/backup-notes", "retired/list.txt", "chunks/" + checksum, getChunkKey("") + ".tar.gz", "chunks/x/y/" + checksum}
		for _, key := range keys {
			require.NoError(t, r.Bucket.Put(t.Context(), key, []byte("other")))
		}
		start := time.Now()
		store.mustCreateBackup(t, "own", "a")
		require.Equal(t, start, time.Now(), "a backup does not wait for them")
		time.Sleep(2 * retirementLifetime)
		_, err := r.Prune(t.Context(), store.mustCreateBackup(t, "own", "b"), 1)
		require.NoError(t, err)
		for _, key := range keys {
			require.Contains(t, store.contents, key)
		}
	})
}

func TestLateDeletionMissesLaterBackups(t *testing.T) {
	// After ErrUnavailable the repetition succeeds. ErrRefused ends the pruning, as a kill does.
	for _, failure := range []error{bucket.ErrUnavailable, bucket.ErrRefused} {
		synctest.Test(t, func(t *testing.T) {
			store := newMemoryStore()
			var delayedKeys sync.Map
			r := store.openFaultyRepository(faultyBucket{checkDelete: func(key string) error {
				if _, isRepeated := delayedKeys.LoadOrStore(key, nil); strings.HasPrefix(key, chunkPrefix) && !isRepeated {
					return failure
				}
				return nil
			}})
			store.mustCreateBackup(t, "own", "a", "b")
			for range 3 {
				_, _ = r.Prune(t.Context(), store.mustCreateBackup(t, "own", "c"), 1)
				store.mustCreateBackup(t, "own", "a", "b", "c")
			}
			_, err := store.openRepository(nil).FreeSpace(t.Context(), nil)
			require.NoError(t, err)
			require.Equal(t, 1, store.countObjects(retiredPrefix))
			store.mustCreateBackup(t, "own", "a", "b")
			for key := range delayedKeys.Range {
				delete(store.contents, key.(string))
			}
			require.Len(t, requireCompleteBackups(t, store), 3)
		})
	}
}

func TestListingRepeatsOnlyTheFailedPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, requestCount := newMemoryStore(), 0
		store.mustCreateBackup(t, "own", strings.Split("abcdefghij", "")...)
		r := store.openFaultyRepository(faultyBucket{editPage: func(_, token string, objects []bucket.Object) ([]bucket.Object, string, error) {
			index, _ := strconv.Atoi(token)
			if requestCount++; requestCount%3 == 0 {
				return nil, "", bucket.ErrUnavailable
			} else if index == len(objects) {
				return nil, "", nil
			}
			return objects[index : index+1], strconv.Itoa(index + 1), nil
		}})
		chunks, err := r.ListChunks(t.Context())
		require.NoError(t, err)
		require.Len(t, chunks, 10)
	})
}

func TestRestoreLockIsRefusedByAStoreThatFailsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, start := newMemoryStore().openFaultyRepository(faultyBucket{checkPut: func(string, int) error { return bucket.ErrUnavailable }}), time.Now()
		_, err := r.LockForRestore(t.Context(), "id")
		require.ErrorIs(t, err, bucket.ErrRefused)
		require.LessOrEqual(t, time.Since(start), restoreLockTimeout)
	})
}

func TestTargetThatIsTooFullForALockIsFreed(t *testing.T) {
	store, large := newMemoryStore(), strings.Repeat("a", 1000)
	dropped := store.mustCreateBackup(t, "former", large, "b", "c", "d")
	store.mustCreateBackup(t, "own", "c")
	delete(store.contents, getManifestKey(dropped.ID))
	countBytes := func() (count int) {
		for _, content := range store.contents {
			count += len(content)
		}
		return count
	}
	quota := countBytes()
	r := store.openFaultyRepository(faultyBucket{checkPut: func(_ string, size int) error {
		if countBytes()+size > quota {
			return bucket.ErrRefused
		}
		return nil
	}})
	result, err := r.FreeSpace(t.Context(), []string{getChunkKey("d")})
	require.NoError(t, err)
	require.Equal(t, PruneResult{ChunkBytes: 1001}, result)
	require.Len(t, requireCompleteBackups(t, store), 1)
	require.Equal(t, 2, store.countObjects(chunkPrefix))
}
