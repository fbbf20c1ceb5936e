package tenancy

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
		write := func(node *fakeNode, name, content string) { node.writeFiles(map[string]string{name: content}) }
		requireListed := func(expected bool, reason string) {
			t.Helper()
			_, _ = b.ReadEpoch(t.Context()) // A fakeNode gets no document by itself.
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

// listWorkingTokens returns those of tokens that give access once the nodes have polled their files.
func (n *fakeNode) listWorkingTokens(tokens ...string) []string {
	time.Sleep(3 * pollInterval)
	require.NoError(n.coordinator.t, n.RefreshConfig(n.coordinator.t.Context()))
	return slices.DeleteFunc(tokens, func(token string) bool {
		hash := runtimeconfig.HashToken(token)
		return !slices.Contains(n.GetConfig().ListTokens(), hash) || n.IsUnlisted(hash)
	})
}

func TestDeletedTokenFileAffectsOnlyItsOwnTokens(t *testing.T) {
	const twoTenants = "overrides: {a: {write_token_file: a}, b: {write_token_file: b}}"
	// Each scenario starts from two nodes with the tokens a1 and b1, and returns the tokens that must work.
	for name, scenario := range map[string]func(t *testing.T, first, second *fakeNode) []string{
		"rotation of another tenant": func(t *testing.T, first, second *fakeNode) []string {
			first.writeFiles(map[string]string{"a": ""})
			second.writeFiles(map[string]string{"a": ""})
			require.Equal(t, []string{"b1"}, first.listWorkingTokens("a1", "b1"))
			second.restart(true, false)
			second.writeFiles(map[string]string{"b": "b2"})
			require.NoError(t, second.PublishChangedFile(t.Context()))
			require.Contains(t, second.GetConfig().ListTokens(), runtimeconfig.HashToken("b2"))
			return []string{"b2"}
		},
		"reload": func(t *testing.T, first, _ *fakeNode) []string {
			first.writeFiles(map[string]string{"a": "", "b": "b2"})
			require.ErrorContains(t, first.Reload(t.Context()), `tenant "a": write_token_file`)
			require.Contains(t, first.GetConfig().ListTokens(), runtimeconfig.HashToken("b2"))
			return []string{"a1", "b2"}
		},
		"rotation that a node with a lost file has missed": func(_ *testing.T, first, second *fakeNode) []string {
			first.writeFiles(map[string]string{"a": ""})
			second.writeFiles(map[string]string{"a": "a2"})
			time.Sleep(2 * pollInterval)
			first.writeFiles(map[string]string{"b": "b2"})
			return []string{"a2", "b2"}
		},
		"deletion on a node with an old file": func(_ *testing.T, first, second *fakeNode) []string {
			second.writeFiles(map[string]string{"b": "b2"})
			time.Sleep(2 * pollInterval)
			first.writeFiles(map[string]string{"a": ""})
			return []string{"a1", "b2"}
		},
		"replaced token beside a deleted file": func(_ *testing.T, first, second *fakeNode) []string {
			const withToken = "overrides: {a: {write_token_file: a}, b: {write_token_file: b, write_tokens: [%s]}}"
			for _, change := range []map[string]string{{"runtime.yaml": fmt.Sprintf(withToken, "a2")}, {"b": ""}} {
				first.writeFiles(change)
				second.writeFiles(change)
				time.Sleep(2 * pollInterval)
			}
			first.writeFiles(map[string]string{"runtime.yaml": fmt.Sprintf(withToken, "b2")})
			return []string{"a1", "b2"}
		},
		"second deletion after an edit": func(_ *testing.T, first, second *fakeNode) []string {
			for _, change := range []map[string]string{{"a": ""}, {"runtime.yaml": twoTenants + " # comment"}, {"b": ""}} {
				first.writeFiles(change)
				second.writeFiles(change)
				time.Sleep(2 * pollInterval)
			}
			return []string{}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCoordinator(t, topology.ClusterVersion6)
				first, second := cluster.addNode("a1"), cluster.addNode("a1")
				for _, node := range []*fakeNode{first, second} {
					node.writeFiles(map[string]string{"runtime.yaml": twoTenants, "a": "a1", "b": "b1"})
				}
				time.Sleep(2 * pollInterval)
				expected := scenario(t, first, second)
				require.Equal(t, expected, first.listWorkingTokens("a1", "a2", "b1", "b2"))
			})
		})
	}
}

// startThreeNodesWithTokenFiles gives each node the token a1 in the file a, and b1 in b.
func startThreeNodesWithTokenFiles(t *testing.T) []*fakeNode {
	cluster := newFakeCoordinator(t, topology.ClusterVersion6)
	cluster.routing.Nodes[3] = topology.Node{ID: 3, PeerAddress: "3"}
	nodes := []*fakeNode{cluster.addNode("a1"), cluster.addNode("a1"), cluster.addNode("a1")}
	for _, node := range nodes {
		node.writeFiles(map[string]string{"runtime.yaml": "overrides: {a: {write_token_file: a}, b: {write_token_file: b}}", "a": "a1", "b": "b1"})
	}
	time.Sleep(2 * pollInterval)
	return nodes
}

func TestDeletedTokenFileWhileAMemberIsDown(t *testing.T) {
	deleteFile := func(nodes ...*fakeNode) {
		for _, node := range nodes {
			require.NoError(node.coordinator.t, os.Remove(filepath.Join(node.directory, "a")))
		}
	}
	// Each scenario leaves nodes[1] running, and returns the tokens that must work.
	for name, scenario := range map[string]func(t *testing.T, nodes []*fakeNode) []string{
		"on all nodes": func(t *testing.T, nodes []*fakeNode) []string {
			nodes[2].stop()
			deleteFile(nodes...)
			require.Equal(t, []string{"b1"}, nodes[1].listWorkingTokens("a1", "b1"))
			nodes[2].restart(true, false)
			return []string{"b1"}
		},
		"without the member with the least ID": func(_ *testing.T, nodes []*fakeNode) []string {
			nodes[0].stop()
			deleteFile(nodes...)
			return []string{"b1"}
		},
		"on the only node with the flag": func(_ *testing.T, nodes []*fakeNode) []string {
			nodes[0].restart(false, false)
			nodes[2].stop()
			deleteFile(nodes[1])
			return []string{"b1"}
		},
		"on one of two live nodes": func(_ *testing.T, nodes []*fakeNode) []string {
			nodes[2].stop()
			deleteFile(nodes[1])
			return []string{"a1", "b1"}
		},
		"beside an invalid file": func(_ *testing.T, nodes []*fakeNode) []string {
			nodes[2].stop()
			nodes[0].writeFiles(map[string]string{"runtime.yaml": "typo"})
			deleteFile(nodes...)
			return []string{"a1", "b1"}
		},
		"beside a live member that does not answer": func(_ *testing.T, nodes []*fakeNode) []string {
			nodes[2].stop()
			nodes[1].routing.Store(nodes[1].Map())
			nodes[0].stop()
			deleteFile(nodes[1])
			return []string{"a1", "b1"}
		},
		"on a minority": func(_ *testing.T, nodes []*fakeNode) []string {
			nodes[0].stop()
			nodes[2].stop()
			deleteFile(nodes[1])
			return []string{"a1", "b1"}
		},
		"after a rotation through the member that is down": func(t *testing.T, nodes []*fakeNode) []string {
			nodes[2].writeFiles(map[string]string{"a": "a2", "b": "b2"})
			require.Equal(t, []string{"a2"}, nodes[1].listWorkingTokens("a1", "a2"))
			nodes[2].stop()
			deleteFile(nodes[:2]...)
			return []string{"a2", "b2"}
		},
		"that returns with the file": func(t *testing.T, nodes []*fakeNode) []string {
			nodes[2].stop()
			deleteFile(nodes[:2]...)
			require.Empty(t, nodes[1].listWorkingTokens("a1"))
			nodes[2].restart(true, false)
			return []string{"a1", "b1"}
		},
		"and restored": func(t *testing.T, nodes []*fakeNode) []string {
			nodes[2].stop()
			deleteFile(nodes...)
			require.Empty(t, nodes[1].listWorkingTokens("a1"))
			nodes[1].writeFiles(map[string]string{"a": "a1"})
			return []string{"a1", "b1"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				nodes := startThreeNodesWithTokenFiles(t)
				expected := scenario(t, nodes)
				require.Equal(t, expected, nodes[1].listWorkingTokens("a1", "a2", "b1", "b2"))
			})
		})
	}
}

func TestTokenEndsWithTheRemovalOfTheLastNodeThatListsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion6)
		listing, other := cluster.addNode("token"), cluster.addNode("")
		listing.stop()
		require.Equal(t, []string{"token"}, other.listWorkingTokens("token"), "that node is only down")
		other.routing.Store(&topology.Map{ClusterVersion: topology.ClusterVersion6, Nodes: map[topology.NodeID]topology.Node{other.id: {ID: other.id}}})
		require.Empty(t, other.listWorkingTokens("token"))
	})
}

func TestTokenEndsWhenAllNodesAreReplacedWithAnEarlierFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion6)
		first, second := cluster.addNode("team"), cluster.addNode("team")
		first.editFile("team, guest")
		require.Equal(t, []string{"team", "guest"}, first.listWorkingTokens("team", "guest"))
		first.stop()
		first = cluster.addNode("team")
		second.stop()
		cluster.addNode("team")
		require.Equal(t, []string{"team"}, first.listWorkingTokens("team", "guest"))
	})
}

func TestRewriteOfAFileInPlaceUnlistsNoToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCoordinator(t, topology.ClusterVersion6)
		other, listing := cluster.addNode(""), cluster.addNode("first, second")
		for range 100 {
			listing.writeFile("first")
			time.Sleep(settleDelay / 3)
			listing.writeFile("first, second")
			time.Sleep(2*settleDelay + time.Millisecond)
			require.False(t, other.IsUnlisted(runtimeconfig.HashToken("second")))
		}
	})
}
