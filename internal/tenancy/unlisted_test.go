package tenancy

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant/runtimeconfig"
	"panedb/internal/topology"
)

func TestTokenGivesAccessOnlyWhileSomeFileListsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion6)
		a, b := cluster.addNode("token"), cluster.addNode("token")
		write := func(node *fakeNode, name, content string) {
			require.NoError(t, os.WriteFile(filepath.Join(node.directory, name), []byte(content), 0o600))
		}
		requireListed := func(expected bool, reason string) {
			t.Helper()
			time.Sleep(3 * pollInterval)
			a.requireToken("token")
			require.Equal(t, expected, !a.IsUnlisted(runtimeconfig.HashToken("token")), reason)
		}
		for _, node := range []*fakeNode{a, b} {
			write(node, "token", "token")
			write(node, "runtime.yaml", "overrides: {a: {write_token_file: token}}")
		}
		requireListed(true, "both nodes list it")
		require.NoError(t, os.Remove(filepath.Join(a.directory, "token")))
		requireListed(true, "one node lists it")
		b.stop()
		requireListed(true, "that node is down")
		write(b, "token", "")
		b.restart(true, false)
		requireListed(false, "its file is empty")
		write(b, "token", "token")
		requireListed(true, "its file is restored")
		write(b, "runtime.yaml", "overrides: {a: {write_token_file: typo}}")
		requireListed(true, "an invalid edit changes nothing")
		b.restart(true, false)
		requireListed(true, "nor does it after a restart")
		write(b, "other", "other")
		write(b, "runtime.yaml", "overrides: {a: {write_token_file: token}, b: {write_token_file: other}}")
		requireListed(true, "another tenant is added")
		write(b, "other", "")
		write(b, "token", "")
		requireListed(false, "both files are empty")
		write(b, "token", "token")
		requireListed(true, "one of them is restored")

		b.editFile("token")
		a.restart(false, false)
		requireListed(true, "one node has the flag")
		b.restart(false, false)
		requireListed(false, "no node has the flag")
		a.restart(true, false)
		a.editFile("token")
		requireListed(true, "one node has it again")
	})
}
