package backup

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/api"
	"panedb/internal/backup/bucket/buckettest"
	"panedb/internal/backup/repository"
)

func TestScrubSelectsEachChunkWithinTheSliceCount(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		chunk, firstRound, isSelected := repository.Chunk{Checksum: repository.Checksum{byte(random.Uint32())}}, random.Uint64N(1000), false
		require.True(t, scrubSelection{firstRound, scrubSliceBytes}.hasChunk(chunk))
		for round := range uint64(maxScrubSliceCount) {
			isSelected = isSelected || scrubSelection{firstRound + round, 1 << random.IntN(45)}.hasChunk(chunk)
		}
		require.True(t, isSelected)
	}
}

// reuseTest backs up one chunk to S3, as a part of a backup with maxScrubSliceCount slices. The first rounds do not scrub it.
type reuseTest struct {
	t       *testing.T
	target  *targetSession
	content []byte
	chunk   repository.Chunk
	// corruptsReads changes the replies of the store, and not its listings.
	corruptsReads atomic.Bool
	readCount     atomic.Int64
}

func newReuseTest(t *testing.T) *reuseTest {
	server, test := buckettest.StartServer(t), &reuseTest{t: t, content: []byte("content")}
	test.chunk = repository.Chunk{Checksum: sha256.Sum256(test.content), Size: int64(len(test.content))}
	buckettest.SetVariables(t, server.URL)
	server.SetMiddleware(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/chunks/") {
			if test.readCount.Add(1); test.corruptsReads.Load() {
				fmt.Fprint(w, "damaged")
				return
			}
		}
		next.ServeHTTP(w, r)
	})
	var err error
	test.target, err = openTarget(t.Context(), api.Client{}, TargetOptions{Target: "s3://" + buckettest.BucketName}, new(Progress))
	require.NoError(t, err)
	return test
}

// runBackup calls beforeCommit after the chunk is stored, and reports whether it was uploaded.
func (test *reuseTest) runBackup(verifiesChunks bool, beforeCommit func()) bool {
	t, ctx, target := test.t, test.t.Context(), test.target.repository
	run, manifest := &createRun{targetSession: test.target, verifiesChunks: verifiesChunks}, new(repository.Manifest)
	lock, err := target.LockForBackup(ctx)
	require.NoError(t, err)
	defer lock.Release()
	require.NoError(t, run.readPreviousBackups(ctx, ""))
	run.scrub.backupBytes = maxScrubSliceCount * scrubSliceBytes
	run.storedChunks, err = target.ListChunks(ctx)
	require.NoError(t, err)
	require.NoError(t, run.storeChunk(ctx, test.chunk, func() error { return target.PutChunk(ctx, test.chunk, test.content) }))
	beforeCommit()
	require.NoError(t, run.setFingerprints(ctx, manifest))
	require.NoError(t, target.CommitBackup(lock, manifest))
	return run.uploadedBytes.Load() > 0
}

func TestLargeBackupReadsOnlyTheChangedChunksOfS3(t *testing.T) {
	test := newReuseTest(t)
	overwriteChunk := func() {
		require.NoError(t, test.target.repository.Bucket.Put(t.Context(), test.chunk.GetKey(), []byte("damaged")))
	}
	require.True(t, test.runBackup(false, func() {}))
	require.False(t, test.runBackup(false, func() {}))
	require.False(t, test.runBackup(false, overwriteChunk))
	require.Zero(t, test.readCount.Load())
	require.True(t, test.runBackup(false, func() {}))
	require.False(t, test.runBackup(false, func() {}))
	require.EqualValues(t, 1, test.readCount.Load())
	test.corruptsReads.Store(true)
	require.True(t, test.runBackup(true, func() {}))
}

// This is an expected failure. The correct second backup uploads the chunk again.
func TestLargeBackupFindsDamageUnderAnUnchangedETagOnlyInItsScrubRound(t *testing.T) {
	test := newReuseTest(t)
	require.True(t, test.runBackup(false, func() {}))
	test.corruptsReads.Store(true)
	for range test.chunk.Checksum[0]%maxScrubSliceCount - 1 {
		require.False(t, test.runBackup(false, func() {}))
	}
	require.True(t, test.runBackup(false, func() {}))
}
