package backups

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// damageFiles flips a bit in each chunk of a directory, and keeps its size and its modification time.
func damageFiles(t *testing.T, directory string) {
	paths, _ := filepath.Glob(filepath.Join(directory, "chunks", "*", "*"))
	require.NotEmpty(t, paths)
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		content[len(content)/2] ^= 1
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, os.Chtimes(path, info.ModTime(), info.ModTime()))
	}
}

// damageObjects makes serveDamaged answer the reads of each chunk in S3 until it is written again. The listings stay.
func (s *site) damageObjects(serveDamaged func(w http.ResponseWriter, content []byte)) {
	var writtenPaths sync.Map
	s.server.SetMiddleware(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodPut {
			writtenPaths.Store(r.URL.Path, true)
		}
		if _, isWritten := writtenPaths.Load(r.URL.Path); isWritten || r.Method != http.MethodGet || !strings.Contains(r.URL.Path, "/chunks/") {
			next.ServeHTTP(w, r)
			return
		}
		recorder := httptest.NewRecorder()
		next.ServeHTTP(recorder, r)
		serveDamaged(w, recorder.Body.Bytes())
	})
}

func TestBackupReplacesDamagedChunks(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	source := s.startCluster(1, map[string]any{"partitions": 1})
	s.writeHistory(source, "anonymous", 32, 10)
	expected := s.readAnswers(source, "anonymous")
	for _, test := range []struct {
		target string
		damage func()
	}{
		{directory, func() { damageFiles(t, directory) }},
		{s3Target, func() {
			s.damageObjects(func(w http.ResponseWriter, content []byte) {
				content[len(content)/2] ^= 1
				_, _ = w.Write(content) // The client reports a short reply.
			})
		}},
		{s3Target, func() {
			s.damageObjects(func(w http.ResponseWriter, _ []byte) {
				w.WriteHeader(http.StatusForbidden)
				fmt.Fprint(w, "<Error><Code>InvalidObjectState</Code></Error>")
			})
		}},
	} {
		s.requireCommand(source, "backup", test.target)
		test.damage()
		s.requireFailure(source, "restore", test.target, "--verify-only")
		s.requireCommand(source, "backup", test.target)
		target := s.startCluster(1, map[string]any{"partitions": 1})
		s.requireCommand(target, "restore", test.target)
		require.Equal(t, expected, s.readAnswers(target, "anonymous"))
	}
}

func TestScheduledBackupReplacesDamagedChunks(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	source := s.startCluster(1, map[string]any{"partitions": 1, "backup-target": directory, "backup-interval": "1s", "backup-keep": 0})
	s.writeHistory(source, "anonymous", 32, 10)
	s.readAnswers(source, "anonymous")
	s.waitForBackups(source, directory, 2)
	source.Nodes[0].Kill()
	damageFiles(t, directory)
	require.NoError(t, source.Nodes[0].Start())
	s.waitForBackups(source, directory, 1)
	s.requireCommand(source, "restore", directory, "--verify-only")
}
