package replica

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/disk"
)

func acceptFile(string) error { return nil }

func TestFilesOfAFailedCheckpointAreDeleted(t *testing.T) {
	directory := groupDirectory{path: t.TempDir()}
	statePath := directory.getStatePath(0)
	require.NoError(t, disk.CreateDirectory(statePath))
	for _, name := range []string{"kept", "merged", "replaced"} {
		require.NoError(t, os.WriteFile(filepath.Join(statePath, name), []byte(name), disk.FileMode))
	}

	// A directory at the descriptor's path makes its replacement fail.
	descriptorPath := filepath.Join(directory.path, descriptorFileName)
	require.NoError(t, disk.CreateDirectory(descriptorPath))
	require.Error(t, directory.commitCheckpoint(descriptor{}, Snapshot{Files: []string{"kept", "replaced"}}, acceptFile))
	require.FileExists(t, filepath.Join(statePath, "replaced"))

	require.NoError(t, os.Remove(descriptorPath))
	require.NoError(t, directory.commitCheckpoint(descriptor{}, Snapshot{Files: []string{"kept", "merged"}}, acceptFile))
	paths, err := filepath.Glob(filepath.Join(statePath, "*"))
	require.NoError(t, err)
	require.Equal(t, []string{filepath.Join(statePath, "kept"), filepath.Join(statePath, "merged")}, paths)
}
