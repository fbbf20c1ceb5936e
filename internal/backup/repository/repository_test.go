package repository

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/bucket"
)

// memoryStore holds the objects that several memoryBuckets share.
type memoryStore struct {
	mutex    sync.Mutex
	contents map[string][]byte
	times    map[string]time.Time
}

func newMemoryStore() *memoryStore {
	return &memoryStore{contents: map[string][]byte{}, times: map[string]time.Time{}}
}

// memoryBucket is the connection of one process.
type memoryBucket struct {
	*memoryStore
	// beforeRequest, optional, can delay or fail a request.
	beforeRequest func(key string) error
}

func (b memoryBucket) String() string { return "memory" }

func (b memoryBucket) runRequest(key string, apply func() error) error {
	if b.beforeRequest != nil {
		if err := b.beforeRequest(key); err != nil {
			return err
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return apply()
}

func (b memoryBucket) Put(_ context.Context, key string, content []byte) error {
	return b.runRequest(key, func() error {
		b.contents[key], b.times[key] = slices.Clone(content), time.Now()
		return nil
	})
}

func (b memoryBucket) Get(_ context.Context, key string, buffer []byte) (content []byte, err error) {
	err = b.runRequest(key, func() error {
		if content = append(buffer, b.contents[key]...); b.contents[key] == nil {
			return bucket.ErrNotFound
		}
		return nil
	})
	return content, err
}

func (b memoryBucket) List(_ context.Context, prefix, _ string) (objects []bucket.Object, nextToken string, err error) {
	err = b.runRequest(prefix, func() error {
		for key, content := range b.contents {
			if strings.HasPrefix(key, prefix) {
				objects = append(objects, bucket.Object{Key: key, Size: int64(len(content)), ModifiedAt: b.times[key]})
			}
		}
		return nil
	})
	return objects, "", err
}

func (b memoryBucket) Delete(_ context.Context, key string) error {
	return b.runRequest(key, func() error {
		delete(b.contents, key)
		return nil
	})
}

func (s *memoryStore) openRepository(beforeRequest func(key string) error) *Repository {
	return &Repository{Bucket: memoryBucket{s, beforeRequest}}
}

func (s *memoryStore) countObjects(prefix string) int {
	objects, _, _ := memoryBucket{memoryStore: s}.List(context.Background(), prefix, "")
	return len(objects)
}

// createBackup stores one file for each of contents, and reuses the chunks that the target has.
func createBackup(ctx context.Context, r *Repository, clusterID string, contents ...string) (id string, err error) {
	lock, err := r.LockForBackup(ctx)
	if err != nil {
		return "", err
	}
	defer lock.Release()
	stored, err := r.ListChunks(lock.Context)
	manifest := &Manifest{ClusterID: clusterID, Partitions: make([]Partition, 1)}
	for _, content := range contents {
		file := File{Name: content, Size: int64(len(content)), Checksums: []Checksum{sha256.Sum256([]byte(content))}}
		lock.AssignKeys(&file)
		if chunk := file.ListChunks()[0]; err == nil && !stored.HasChunk(chunk) {
			err = r.PutChunk(lock.Context, chunk, []byte(content))
		}
		manifest.Partitions[0].Files = append(manifest.Partitions[0].Files, file)
	}
	if err == nil {
		err = r.CommitBackup(lock, manifest)
	}
	return manifest.ID, err
}

func readBackup(ctx context.Context, r *Repository, id string) error {
	manifest, err := r.ReadManifest(ctx, id)
	if err != nil {
		return err
	}
	for _, file := range manifest.ListFiles() {
		if _, err := r.GetChunk(ctx, file.ListChunks()[0]); err != nil {
			return err
		}
	}
	return nil
}

// requireCompleteBackups returns the IDs.
func requireCompleteBackups(t *testing.T, store *memoryStore) []string {
	r := store.openRepository(nil)
	ids, err := r.ListBackups(t.Context())
	require.NoError(t, err)
	for _, id := range ids {
		require.NoError(t, readBackup(t.Context(), r, id))
	}
	return ids
}

func TestPruneKeepsTheNewestBackupsAndThoseOfOtherClusters(t *testing.T) {
	store := newMemoryStore()
	r, ids := store.openRepository(nil), []string{}
	for _, contents := range [][]string{{"other", "a"}, {"own", "a", "b"}, {"own", "b", "c"}, {"own", "c", "d"}, {"own", "d", "e"}} {
		id, err := createBackup(t.Context(), r, contents[0], contents[1:]...)
		require.NoError(t, err)
		ids = append(ids, id)
	}
	leftover := Chunk{Checksum: sha256.Sum256([]byte("e"))}.GetKey() + ".123.tmp"
	for _, key := range []string{leftover, "chunks/notes.txt"} {
		require.NoError(t, r.Bucket.Put(t.Context(), key, []byte("12")))
	}
	result, err := r.Prune(t.Context(), &Manifest{ClusterID: "own", ID: ids[4]}, 2)
	require.NoError(t, err)
	require.Equal(t, PruneResult{BackupCount: 2, ChunkBytes: 3}, result)
	require.Equal(t, []string{ids[0], ids[3], ids[4]}, requireCompleteBackups(t, store))
	require.Equal(t, []int{5, 0}, []int{store.countObjects(chunkPrefix), store.countObjects(lockPrefix)})
}

func TestPruneDeletesNoChunkBesideADamagedManifest(t *testing.T) {
	store := newMemoryStore()
	r := store.openRepository(nil)
	first, err := createBackup(t.Context(), r, "own", "a")
	require.NoError(t, err)
	second, err := createBackup(t.Context(), r, "own", "b")
	require.NoError(t, err)
	store.contents[getManifestKey(second)][100] ^= 1
	_, err = r.Prune(t.Context(), &Manifest{ClusterID: "own", ID: second}, 1)
	require.ErrorIs(t, err, ErrInvalid)
	require.NoError(t, readBackup(t.Context(), r, first))
	require.Equal(t, 2, store.countObjects(chunkPrefix))
}

// A killed process makes no further request, so its lock stays until it expires.
func TestKillAtEachRequestLeavesOnlyCompleteBackups(t *testing.T) {
	for limit, isComplete := 0, false; !isComplete; limit++ {
		synctest.Test(t, func(t *testing.T) {
			store := newMemoryStore()
			runCycle := func(r *Repository, contents ...string) error {
				id, err := createBackup(t.Context(), r, "own", contents...)
				if err == nil {
					_, err = r.Prune(t.Context(), &Manifest{ClusterID: "own", ID: id}, 1)
				}
				return err
			}
			require.NoError(t, runCycle(store.openRepository(nil), "a", "b", "c"))
			var mutex sync.Mutex
			requestCount := 0
			_ = runCycle(store.openRepository(func(string) error {
				mutex.Lock()
				defer mutex.Unlock()
				if requestCount++; requestCount > limit {
					return bucket.ErrRefused
				}
				return nil
			}), "c", "d", "e")
			isComplete = requestCount <= limit
			require.NotEmpty(t, requireCompleteBackups(t, store))
			require.NoError(t, runCycle(store.openRepository(nil), "a", "d"))
			requireCompleteBackups(t, store)
			time.Sleep(2 * lockLifetime)
			require.NoError(t, runCycle(store.openRepository(nil), "a", "d"))
			require.Len(t, requireCompleteBackups(t, store), 1)
			require.Len(t, store.contents, 3+store.countObjects(retiredPrefix))
			time.Sleep(2 * retirementLifetime)
			require.NoError(t, runCycle(store.openRepository(nil), "a", "d"))
			require.Len(t, requireCompleteBackups(t, store), 1)
			require.Len(t, store.contents, 3, "%v", slices.Collect(maps.Keys(store.contents)))
		})
	}
}

// The backups draw from few contents, so that each reuses chunks that a pruning is about to delete.
func TestConcurrentBackupsRestoresAndPruningsLoseNoChunk(t *testing.T) {
	for seed := range uint64(200) {
		synctest.Test(t, func(t *testing.T) {
			store := newMemoryStore()
			var processes sync.WaitGroup
			for process := range uint64(5) {
				var mutex sync.Mutex
				random := rand.New(rand.NewPCG(seed, process))
				drawNumber := func(limit int) int {
					mutex.Lock()
					defer mutex.Unlock()
					return random.IntN(limit)
				}
				r := store.openRepository(func(string) error {
					if time.Sleep(time.Duration(drawNumber(20_000)) * time.Millisecond); drawNumber(30) == 0 {
						return bucket.ErrUnavailable
					}
					return nil
				})
				processes.Go(func() {
					for range 10 {
						time.Sleep(time.Duration(drawNumber(1200)) * time.Second)
						var err error
						switch drawNumber(3) {
						case 0:
							_, err = createBackup(t.Context(), r, "own", fmt.Sprint(drawNumber(4)), fmt.Sprint(4+drawNumber(4)))
						case 1:
							err = pruneAfterOldestBackup(t.Context(), r)
						default:
							err = restoreOldestBackup(t.Context(), r)
						}
						if err != nil {
							t.Errorf("seed %d: %v", seed, err)
						}
					}
				})
			}
			processes.Wait()
			requireCompleteBackups(t, store)
		})
	}
}

func pruneAfterOldestBackup(ctx context.Context, r *Repository) error {
	ids, err := r.ListBackups(ctx)
	if err == nil && len(ids) > 0 {
		_, err = r.Prune(ctx, &Manifest{ClusterID: "own", ID: ids[0]}, 1)
	}
	return err
}

// restoreOldestBackup fails if that disappears after its manifest was read under the lock.
func restoreOldestBackup(ctx context.Context, r *Repository) error {
	ids, err := r.ListBackups(ctx)
	if err != nil || len(ids) == 0 {
		return err
	}
	lock, err := r.LockForRestore(ctx, ids[0])
	if err != nil {
		return err
	}
	defer lock.Release()
	if _, err := r.ReadManifest(ctx, ids[0]); err != nil {
		return nil //nolint:nilerr // It was pruned before the lock.
	}
	time.Sleep(2 * lockLifetime)
	return readBackup(ctx, r, ids[0])
}

func TestBackupWhoseLockHasExpiredDoesNotCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, start := newMemoryStore(), time.Now()
		r := store.openRepository(func(key string) error {
			if strings.HasPrefix(key, lockPrefix) && time.Since(start) > 0 {
				return bucket.ErrRefused
			}
			return nil
		})
		lock, err := r.LockForBackup(t.Context())
		require.NoError(t, err)
		defer lock.Release()
		time.Sleep(lockLifetime)
		require.ErrorIs(t, r.CommitBackup(lock, new(Manifest)), ErrLockExpired)
		require.Zero(t, store.countObjects(manifestPrefix))
	})
}

func newTestManifest() *Manifest {
	return &Manifest{ID: "000001-20270101T000000Z-abcd", Epoch: 7, Documents: map[string][]byte{"key": {1}},
		Partitions: []Partition{{Node: 2, Files: []File{{Name: "a.block", Size: ChunkBytes + 1, Checksums: []Checksum{{1}, {2}}}}}},
		Tenants:    []Tenant{{Name: "anonymous", Rules: []byte(`{"names":{}}`)}},
	}
}

func TestManifestDetectsEveryChangedBit(t *testing.T) {
	content, err := encodeManifest(newTestManifest())
	require.NoError(t, err)
	decoded, err := decodeManifest(slices.Concat([]byte("\ufeff"), content, []byte("\r\n")))
	require.NoError(t, err)
	require.Equal(t, newTestManifest(), decoded)
	for bit := range 8 * len(content) {
		damaged := slices.Clone(content)
		damaged[bit/8] ^= 1 << (bit % 8)
		if decoded, err := decodeManifest(damaged); err == nil {
			require.Equal(t, newTestManifest(), decoded, "only the case of a key or a digit may change unnoticed")
		}
		_, err := decodeManifest(content[:bit/8])
		require.Error(t, err)
	}
}

func FuzzDecodeManifest(f *testing.F) {
	f.Add([]byte(`{"partitions":[{"files":[{"name":"../a","size":0}]}]}`))
	f.Add([]byte(`{"tenants":[{"recorded":{"name":"a","size":9000000,"chunks":[]}}]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		manifest, err := decodeManifest(fmt.Appendf(nil, `{"version":%d,"sha256":"%x","backup":%s}`, manifestVersion, sha256.Sum256(body), body))
		if err != nil {
			return
		}
		for _, file := range manifest.ListFiles() {
			size := int64(0)
			for _, chunk := range file.ListChunks() {
				require.Positive(t, chunk.Size)
				size += chunk.Size
			}
			require.Equal(t, file.Size, size)
			require.NotContains(t, file.Name, "/")
		}
	})
}
