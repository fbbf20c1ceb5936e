package secretfile

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCreatedSecretIsPrivateAndStable(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	created, err := ReadOrCreate(path)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(created), 26)
	reread, err := ReadOrCreate(path)
	require.NoError(t, err)
	require.Equal(t, created, reread)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
}

func TestReadTrimsEditorBytesAndRefusesEmptyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(path, []byte("\ufeffsecret\r\n"), 0o600))
	secret, err := Read(path)
	require.NoError(t, err)
	require.Equal(t, "secret", secret)

	require.NoError(t, os.WriteFile(path, []byte("\n"), 0o600))
	_, err = Read(path)
	require.ErrorContains(t, err, "is empty")
}

func TestSecretKeepsItsLastValueWhileItsFileIsUnusable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "token")
		secret, err := OpenOrCreate(path)
		require.NoError(t, err)
		for _, content := range []string{"rotated", ""} {
			require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			time.Sleep(reloadInterval)
			require.Equal(t, "rotated", secret.GetValue())
		}
	})
}
