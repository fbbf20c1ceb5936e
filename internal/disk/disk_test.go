package disk

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplaceFileInNewDirectories(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "parent", "child")
	require.NoError(t, CreateDirectory(directory+"/"))
	require.NoError(t, CreateDirectory(directory))

	path := filepath.Join(directory, "file")
	for _, expected := range []string{"first contents", "second"} {
		require.NoError(t, ReplaceFile(path, []byte(expected), PrivateFileMode))
		contents, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, string(contents))
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
	info, err := entries[0].Info()
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(PrivateFileMode), info.Mode())
}
