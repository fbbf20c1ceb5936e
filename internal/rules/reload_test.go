package rules

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleeval"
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
		require.NoError(t, service.loader.PublishAtStart(t.Context()))
		require.Len(t, service.GetRuleSet().CurrentRules, 1)
	}
	startMember(20)
	require.Equal(t, 1, syncCount)
}

// crashingMember applies a change of the rule set, and then fails every call, as if its node had crashed before the reply.
type crashingMember struct{ ruleeval.Cluster }

func (m crashingMember) ReplaceDocument(ctx context.Context, key string, previous, value []byte) (bool, error) {
	if key == ruleset.DocumentKey {
		_, _ = m.Cluster.ReplaceDocument(ctx, key, previous, value)
	}
	return false, context.Canceled
}

func TestRestartAfterAnInterruptedReloadUndoesNoLaterReload(t *testing.T) {
	for _, changesFlag := range []bool{false, true} {
		f := rulestest.NewFixture(t, rulestest.FormatAlertRules("initial"))
		directory := filepath.Join(t.TempDir(), "missing") // As on a read-only disk, no file can be written.
		node, other := startNodeWith(f, directory, f.Path), startNode(f)
		node.ReloadRules(rulestest.FormatAlertRules("confirmed"))
		node.Member.Cluster = crashingMember{node.Member.Cluster}
		f.WriteRules(rulestest.FormatAlertRules("earlier"))
		require.Error(t, node.Reload(t.Context()))
		require.Equal(t, "earlier", other.GetRuleSet().CurrentRules[0].Query)
		other.ReloadRules(rulestest.FormatAlertRules("later"))

		f.WriteRules(rulestest.FormatAlertRules("earlier"))
		if changesFlag {
			f.ExternalLabels = map[string]string{"site": "a"}
		}
		startNodeWith(f, directory, f.Path)
		require.Equal(t, "later", other.GetRuleSet().CurrentRules[0].Query)
		require.Equal(t, f.ExternalLabels, other.GetRuleSet().ExternalLabels)
	}
}

func TestReloadOfTheClustersRulesIsRecordedWithoutReplacingThem(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("initial"))
	node, other := startNode(f), startNode(f)
	other.ReloadRules(rulestest.FormatAlertRules("shared"))
	shared := other.GetRuleSet()
	require.NoError(t, node.Reload(t.Context()))
	require.Same(t, shared, other.GetRuleSet())

	other.ReloadRules(rulestest.FormatAlertRules("later"))
	f.WriteRules(rulestest.FormatAlertRules("shared"))
	startNodeWith(f, node.LoaderConfig.Directory, f.Path)
	require.Equal(t, "later", other.GetRuleSet().CurrentRules[0].Query)
}

func TestInvalidFilesStopOnlyANodeOfAClusterWithoutRules(t *testing.T) {
	f := rulestest.NewFixture(t, "groups: [")
	service, err := New(Config{Patterns: []string{f.Path}, Directory: t.TempDir(), Cluster: f})
	require.NoError(t, err)
	require.ErrorIs(t, service.loader.PublishAtStart(t.Context()), ruleset.ErrInvalidRules)

	f.WriteRules(rulestest.FormatAlertRules("load > 1"))
	directory := startNode(f).LoaderConfig.Directory
	f.WriteRules("groups: [")
	node := startNodeWith(f, directory, f.Path)
	require.ErrorIs(t, node.Loader.GetLoadError(), ruleset.ErrInvalidRules)
	require.Equal(t, "load > 1", node.GetRuleSet().CurrentRules[0].Query)
	node.ReloadRules(rulestest.FormatAlertRules("corrected"))
	require.NoError(t, node.Loader.GetLoadError())
}

func TestRestartWithOtherFlagsKeepsTheRulesOfAReload(t *testing.T) {
	f, directory := rulestest.NewFixture(t, `groups: [{name: a, rules: [{alert: Old, expr: up}]}]`), t.TempDir()
	startNodeWith(f, directory, f.Path)
	otherPath := filepath.Join(t.TempDir(), "rules.yaml")
	require.NoError(t, os.WriteFile(otherPath, []byte(`groups: [{name: a, rules: [{alert: New, expr: up}]}]`), 0o600))
	require.NoError(t, startNodeWith(f, t.TempDir(), otherPath).Reload(t.Context()))
	f.OtherAlertmanagerURLs = []string{"http://127.0.0.1:1"}
	set := startNodeWith(f, directory, f.Path).GetRuleSet()
	require.Equal(t, "New", set.CurrentRules[0].Name)
	require.Len(t, set.AlertmanagerURLs, 2)
}

func TestSignalToANodeWithoutRuleFilesIsNoFailedReload(t *testing.T) {
	node, signals := startNodeWith(rulestest.NewFixture(t, ""), t.TempDir()), make(chan os.Signal)
	node.StartLoops(func(ctx context.Context) { node.Loader.RunReloads(ctx, signals) })
	signals <- os.Interrupt
	signals <- os.Interrupt // The first has been handled.
	require.NoError(t, node.Loader.GetLoadError())
}
