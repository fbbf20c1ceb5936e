package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
)

// NewCommand returns a panedb command that calls the node at nodeURL with token. It runs in a temporary
// directory of its own. All commands of a test share one TMPDIR, so that one can resume the work of another.
func NewCommand(t testing.TB, nodeURL, token string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), Executable, slices.Concat(arguments, []string{"--url", nodeURL, "--token-file", WriteFile(t, "token", token)})...)
	command.Dir = t.TempDir()
	command.Env = append(os.Environ(), "TMPDIR="+filepath.Dir(command.Dir))
	return command
}

// RunCommand runs panedb against the first node of cluster, with the admin token.
func RunCommand(t testing.TB, cluster *localcluster.Cluster, arguments ...string) (output string, err error) {
	content, err := NewCommand(t, cluster.Nodes[0].URL, cluster.AdminToken, arguments...).CombinedOutput()
	return string(content), err
}

// RequireCommand is RunCommand for a command that must succeed.
func RequireCommand(t testing.TB, cluster *localcluster.Cluster, arguments ...string) (output string) {
	t.Helper()
	output, err := RunCommand(t, cluster, arguments...)
	require.NoError(t, err, output)
	return output
}
