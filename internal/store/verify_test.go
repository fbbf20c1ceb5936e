package store

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store/mapped"
)

func TestVerifyFileDetectsEachFlippedByte(t *testing.T) {
	s := openTestStore(t, Options{})
	s.appendScrape(testStartTime, s.createHost("host", 20), Saved)
	s.advance(testStartTime)
	s.checkpoint()
	require.Len(t, s.files, 2)
	for _, name := range s.files {
		data, err := os.ReadFile(filepath.Join(s.directory, name))
		require.NoError(t, err)
		path := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(path, data, 0o600))
		require.NoError(t, VerifyFile(path))
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(t, err)
		for offset, value := range data {
			_, err := file.WriteAt([]byte{value ^ 1}, int64(offset))
			require.NoError(t, err)
			require.ErrorIs(t, VerifyFile(path), mapped.ErrInvalid, "offset %d of %s", offset, name)
			_, err = file.WriteAt([]byte{value}, int64(offset))
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
}
