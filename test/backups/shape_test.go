package backups

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/repository"
)

// No node has every partition, so the node of the command forwards requests. Long labels give an index of several chunks.
func TestLargeFilesRestoreIntoMoreNodesThanReplicas(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	source := s.startCluster(3, map[string]any{"partitions": 3, "replicas": 1})
	s.writeHistory(source, "anonymous", 32, 5)
	// A checkpoint between the writes divides the index among files, until they are merged.
	const requestsPerBackup, maxRequestCount = 6, 60
	for request := 0; findMaxChunkSize(t, directory) < repository.ChunkBytes; request++ {
		require.Less(t, request, maxRequestCount, "no file has several chunks")
		var text strings.Builder
		for series := range 500 {
			text.WriteString(`load{instance="h1",n="large",path="`)
			for part := range 60 {
				fmt.Fprintf(&text, "%x", sha256.Sum256(fmt.Append(nil, request, " ", series, " ", part)))
			}
			fmt.Fprintf(&text, "\"} 1 %d\n", s.end)
		}
		if s.writeText(source, "anonymous", text.String()); (request+1)%requestsPerBackup == 0 {
			s.requireCommand(source, "backup", directory)
		}
	}
	expected := s.readAnswers(source, "anonymous")
	for _, target := range []string{directory, s3Target} {
		s.requireCommand(source, "backup", target)
		restored := s.startCluster(5, map[string]any{"partitions": 3})
		require.Contains(t, s.requireCommand(restored, "restore", target), "Installed 3 partitions")
		require.Equal(t, expected, s.readAnswers(restored, "anonymous"))
		restored.Stop()
	}
}

func findMaxChunkSize(t *testing.T, directory string) (maxSize int64) {
	chunks, _ := filepath.Glob(filepath.Join(directory, "chunks", "*", "*"))
	for _, path := range chunks {
		info, err := os.Stat(path)
		require.NoError(t, err)
		maxSize = max(maxSize, info.Size())
	}
	return maxSize
}
