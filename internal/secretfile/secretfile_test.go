package secretfile

import (
	"os"
	"path/filepath"
	"slices"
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

func TestSecretHasExactlyTheTokensOfItsFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "token")
		secret, err := OpenOrCreate(path)
		require.NoError(t, err)
		listAccepted := func() []string {
			return slices.DeleteFunc([]string{"", "old", "new", "# note"}, func(token string) bool { return !secret.Contains(token) })
		}
		for _, step := range []struct {
			content  string
			expected []string
		}{{"old", []string{"old"}}, {"old\r\n\r\nnew\r\n", []string{"old", "new"}}, {"# note\nnew", []string{}}, {"new", []string{"new"}}, {"", []string{}}} {
			require.NoError(t, os.WriteFile(path, []byte(step.content), 0o600))
			time.Sleep(reloadInterval)
			require.Equal(t, step.expected, listAccepted(), step.content)
		}
		require.NoError(t, os.WriteFile(path, []byte("new"), 0o600))
		require.Equal(t, []string{"new"}, listAccepted(), "the moment in which a file is rewritten must not last")
		require.NoError(t, os.Remove(path))
		time.Sleep(reloadInterval)
		require.Empty(t, listAccepted())
	})
}
