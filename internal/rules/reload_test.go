package rules

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

func TestWhichFilesBecomeTheRuleSet(t *testing.T) {
	formatFile := func(name string) string { return "groups:\n- name: a\n  rules:\n  - {alert: " + name + ", expr: up}\n" }
	f, firstDirectory := rulestest.NewFixture(t, formatFile("First")), t.TempDir()
	first := startNodeWith(f, firstDirectory, f.Path)
	requireRule := func(name, reason string) { require.Equal(t, name, first.GetRuleSet().CurrentRules[0].Name, reason) }
	requireRule("First", "a cluster with no rules takes those of any node")

	otherPath := filepath.Join(t.TempDir(), "other.yaml")
	require.NoError(t, os.WriteFile(otherPath, []byte(formatFile("Other")), 0o600))
	other := startNodeWith(f, t.TempDir(), otherPath)
	require.ErrorContains(t, startNodeWith(f, t.TempDir()).Reload(t.Context()), "no --rules")
	requireRule("First", "a new node changes nothing")

	require.NoError(t, other.Reload(t.Context()))
	startNodeWith(f, firstDirectory, f.Path)
	requireRule("Other", "a restart with unchanged files does not undo a reload")

	f.WriteRules(formatFile("Changed"))
	startNodeWith(f, firstDirectory, f.Path)
	requireRule("Changed", "a restart with changed files is a reload")

	f.WriteRules("groups: [")
	require.ErrorIs(t, first.Reload(t.Context()), ruleset.ErrInvalidRules)
	requireRule("Changed", "a bad file changes nothing")

	startNodeWith(f, firstDirectory)
	requireRule("Changed", "a start without --rules changes nothing")

	pattern := filepath.Join(filepath.Dir(f.Path), "*.yaml")
	require.NoError(t, os.Remove(f.Path))
	require.ErrorContains(t, startNodeWith(f, firstDirectory, pattern).Reload(t.Context()), "groups: []")
	requireRule("Changed", "missing files change nothing")
	startNodeWith(f, firstDirectory, pattern, otherPath)
	requireRule("Changed", "one missing directory of two changes nothing")

	f.WriteRules("groups: []")
	startNodeWith(f, firstDirectory, pattern)
	require.Empty(t, first.GetRuleSet().CurrentRules)
}

// countingMember is a MemberView that counts its calls to the coordinator, and publishes an epoch for each wait.
type countingMember struct {
	rulestest.MemberView
	syncCount *int
	onEpoch   func()
}

func (m countingMember) SyncDocuments(ctx context.Context) (topology.Published, error) {
	*m.syncCount++
	return m.Fixture.SyncDocuments(ctx)
}

func (m countingMember) WaitPublished(ctx context.Context, afterNumber uint64) (topology.Published, error) {
	if afterNumber > 0 {
		m.onEpoch()
	}
	return m.WaitEpoch(ctx, 0)
}

func TestOneNodePublishesAtStart(t *testing.T) {
	f, syncCount := rulestest.NewFixture(t, rulestest.FormatAlertRule("", "")), 0
	cluster := topology.NewStaticMap(make([]string, 20), 1, 1)
	// Each node starts while the node after it waits for its turn.
	var startMember func(id topology.NodeID)
	startMember = func(id topology.NodeID) {
		member := countingMember{rulestest.MemberView{Fixture: f, ID: id, ClusterMap: cluster}, &syncCount, sync.OnceFunc(func() { startMember(id - 1) })}
		service, err := New(Config{Patterns: []string{f.Path}, Directory: t.TempDir(), Cluster: member})
		require.NoError(t, err)
		service.loader.PublishAtStart(t.Context())
		require.Len(t, service.GetRuleSet().CurrentRules, 1)
	}
	startMember(20)
	require.Equal(t, 1, syncCount)
}
