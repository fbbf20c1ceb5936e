package transfer

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/repository"
	"panedb/internal/rpc/rpctest"
)

func TestSessionsExpireWithoutRenewalOrSpace(t *testing.T) {
	const fileBytes = 1000
	s, replicaPath := &Service{config: Config{Directory: t.TempDir()}}, filepath.Join(t.TempDir(), "a.block")
	findReason := func(session string, freeBytes int64) string {
		return findExpiryReason(filepath.Join(s.config.Directory, session), freeBytes)
	}
	for session, lifetime := range map[string]time.Duration{"backup-1": backupLifetime, "restore-1": restoreLifetime} {
		require.NoError(t, os.MkdirAll(s.getDirectory(session, 0), 0o700))
		for age, isExpired := range map[time.Duration]bool{lifetime / 2: false, 2 * lifetime: true} {
			require.NoError(t, os.Chtimes(filepath.Join(s.config.Directory, session), time.Time{}, time.Now().Add(-age)))
			require.Equal(t, isExpired, findReason(session, 0) != "", "%s after %s", session, age)
		}
		s.renewSession(session)
		require.Empty(t, findReason(session, 0))
	}
	require.NoError(t, os.WriteFile(replicaPath, make([]byte, fileBytes), 0o600))
	require.NoError(t, os.Link(replicaPath, filepath.Join(s.getDirectory("backup-1", 0), "a.block")))
	require.Empty(t, findReason("backup-1", 0), "a file that the replica still has takes no space")
	require.NoError(t, os.Remove(replicaPath))
	require.Empty(t, findReason("backup-1", fileBytes))
	require.NotEmpty(t, findReason("backup-1", fileBytes-1))
}

func FuzzRequestNamesOnlyFilesOfItsSession(f *testing.F) {
	for _, name := range []string{"a.block", "../a", "/a", ".", ""} {
		f.Add(EncodeMessage(Request{Session: "backup-1", File: repository.File{Name: name, Size: 10}, Chunk: repository.Chunk{Offset: 5, Size: 5}}, []byte("payload")))
	}
	s := &Service{config: Config{Directory: "/data"}}
	f.Fuzz(func(t *testing.T, message []byte) {
		request, _, err := DecodeMessage[Request](message)
		if err != nil || !sessionPattern.MatchString(request.Session) {
			return
		}
		if path, err := s.getFilePath(request); err == nil {
			require.Equal(t, s.getDirectory(request.Session, request.Partition), filepath.Dir(path))
			require.LessOrEqual(t, request.Chunk.Offset+request.Chunk.Size, request.File.Size)
		}
	})
}

// The Service has no Coordinator, so each request panics.
func TestPanicInAPeerRequestIsAnError(t *testing.T) {
	server := rpctest.NewTransport(t)
	NewService(Config{Transport: server})
	_, err := rpctest.NewTransport(t).Call(t.Context(), server.Address(), peerMethod, EncodeMessage(Request{Operation: Prepare, Session: "restore-1"}, nil))
	require.ErrorContains(t, err, "nil pointer")
}
