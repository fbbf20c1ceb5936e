package rules

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rpc/rpctest"
	"panedb/internal/rules/alerting"
	"panedb/internal/rules/alertstore"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/ruleset"
	"panedb/internal/rules/rulestest"
	"panedb/internal/rules/timeline"
	"panedb/internal/topology"
)

// restartedMember has no documents until it has reached the coordinator.
type restartedMember struct {
	*rulestest.Fixture
	isReachable, hasDocuments bool
}

func (m *restartedMember) GetDocument(key string) ([]byte, <-chan struct{}) {
	if !m.hasDocuments {
		return nil, nil
	}
	return m.Fixture.GetDocument(key)
}

func (m *restartedMember) SyncDocuments(ctx context.Context) (topology.Published, error) {
	if !m.isReachable {
		return topology.Published{}, context.DeadlineExceeded
	}
	m.hasDocuments = true
	return m.Fixture.SyncDocuments(ctx)
}

func (m *restartedMember) WaitPublished(ctx context.Context, _ uint64) (topology.Published, error) {
	return m.SyncDocuments(ctx)
}

func TestRestartedNodeListsNoAlertsWithoutCurrentRules(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	startNode(f)
	service, err := New(Config{Directory: t.TempDir(), Cluster: &restartedMember{Fixture: f}})
	require.NoError(t, err)
	_, err = service.ListAlerts(t.Context())
	require.ErrorIs(t, err, alertstore.ErrStateUnavailable)
}

func TestReloadOfARestartedNodeKeepsTheRulesOfAMissingDirectory(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	node := startNode(f)
	require.NoError(t, os.Remove(f.Path))
	service, err := New(Config{Patterns: []string{filepath.Join(filepath.Dir(f.Path), "*")}, Directory: t.TempDir(), Cluster: &restartedMember{Fixture: f, isReachable: true}})
	require.NoError(t, err)
	require.ErrorIs(t, service.Reload(t.Context()), ruleset.ErrInvalidRules)
	require.Len(t, node.GetRuleSet().CurrentRules, 1)
}

func (m *restartedMember) ReadEpoch(ctx context.Context) (topology.Published, error) {
	return m.SyncDocuments(ctx)
}

// outdatedMember has had current documents, and has missed a reload since.
type outdatedMember struct{ *restartedMember }

func (m outdatedMember) WaitPublished(ctx context.Context, afterNumber uint64) (topology.Published, error) {
	return m.Fixture.WaitPublished(ctx, afterNumber)
}

func TestNodeThatMissedAReloadListsNoOutdatedAlerts(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRule("", ""))
	startNode(f)
	member := outdatedMember{&restartedMember{Fixture: f}}
	service, err := New(Config{Directory: t.TempDir(), Cluster: member, Transport: rpctest.NewTransport(t)})
	require.NoError(t, err)
	_, err = service.ListAlerts(t.Context())
	require.ErrorIs(t, err, alertstore.ErrStateUnavailable)

	member.isReachable = true
	listed, err := service.ListRules(t.Context(), Filter{})
	require.NoError(t, err)
	require.Len(t, listed.Groups, 1)
}

func TestLatePublicationAtStartUndoesNoReloadOfTheSameFiles(t *testing.T) {
	f, directory := rulestest.NewFixture(t, rulestest.FormatAlertRules("first")), t.TempDir()
	node := startNodeWith(f, directory, f.Path)
	f.WriteRules(rulestest.FormatAlertRules("second"))
	restarted, err := New(Config{Patterns: []string{f.Path}, Directory: directory, Cluster: getMember(f, directory)})
	require.NoError(t, err)
	f.WriteRules(rulestest.FormatAlertRules("third"))
	require.NoError(t, node.Reload(t.Context()))
	require.NoError(t, restarted.loader.PublishAtStart(t.Context()))
	require.Equal(t, "third", node.GetRuleSet().CurrentRules[0].Query)
}

func TestRestartPublishesFilesThatChangedDuringTheFirstStart(t *testing.T) {
	f, directory := rulestest.NewFixture(t, rulestest.FormatAlertRules("first")), t.TempDir()
	node := startNode(f)
	config := node.LoaderConfig
	config.Directory = directory
	added := ruleset.NewLoader(ruleset.NewStore(getMember(f, directory), node.Config.Logger), config)
	f.WriteRules(rulestest.FormatAlertRules("second"))
	require.NoError(t, added.PublishAtStart(t.Context()))
	require.Equal(t, "first", node.GetRuleSet().CurrentRules[0].Query)
	startNodeWith(f, directory, f.Path)
	require.Equal(t, "second", node.GetRuleSet().CurrentRules[0].Query)
}

func TestNodeWithRuleFilesIsReadyOnlyOnceTheClusterHasRules(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("first"))
	newLoader := func(patterns ...string) *ruleset.Loader {
		directory := t.TempDir()
		return ruleset.NewLoader(ruleset.NewStore(getMember(f, directory), slog.New(slog.DiscardHandler)), ruleset.LoaderConfig{Patterns: patterns, Directory: directory})
	}
	waiting := newLoader(f.Path)
	require.ErrorContains(t, waiting.Ready(), "--rules")
	require.NoError(t, newLoader().Ready())
	removedPath := filepath.Join(t.TempDir(), "rules.yaml")
	require.NoError(t, os.WriteFile(removedPath, []byte(rulestest.FormatAlertRules("removed")), 0o600))
	withoutFile := newLoader(removedPath)
	require.NoError(t, os.Remove(removedPath))
	require.NoError(t, withoutFile.PublishAtStart(t.Context()))
	require.NoError(t, withoutFile.Ready(), "it has nothing to publish")
	require.NoError(t, startNode(f).Loader.Ready())
	require.NoError(t, waiting.Ready(), "another node has published its files")
}

func TestReloadOfUnchangedFilesOverridesADelayedProposal(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("delayed"))
	node := startNode(f)
	delayed, _ := f.GetDocument(ruleset.DocumentKey)
	node.ReloadRules(rulestest.FormatAlertRules("running"))
	isProposed := false
	node.Member.Cluster = rulestest.ObservedMember{Fixture: f, Observe: sync.OnceFunc(func() {
		isProposed = true
		require.NoError(t, f.PutDocument(t.Context(), ruleset.DocumentKey, delayed))
	})}
	require.NoError(t, node.Reload(t.Context()))
	require.True(t, isProposed)
	require.Equal(t, "running", node.GetRuleSet().CurrentRules[0].Query)
}

func TestRuleWithUnknownAlertsHasAnUnknownState(t *testing.T) {
	groups := appendRuleStatus(nil, alerting.IncompleteRule, 1, ruleeval.Evaluation{State: timeline.Inactive.String(), IsStateUnknown: true})
	require.True(t, groups[0].Rules[0].IsStateUnknown)
	require.Equal(t, unknownState, groups[0].Rules[0].State)
}

func TestReloadKeepsTheRulesOfAMissingDirectory(t *testing.T) {
	f, mounted := rulestest.NewFixture(t, "groups: []"), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(mounted, "a.yaml"), []byte(rulestest.FormatAlertRule("", "")), 0o600))
	node := startNodeWith(f, t.TempDir(), f.Path, filepath.Join(mounted, "*.yaml"))
	require.NoError(t, os.RemoveAll(mounted))
	require.ErrorIs(t, node.Reload(t.Context()), ruleset.ErrInvalidRules)
	require.Len(t, node.GetRuleSet().CurrentRules, 1)
}

func TestFilesOfNewNodesReplaceRulesThatNoMemberHas(t *testing.T) {
	f, restartedDirectory := rulestest.NewFixture(t, rulestest.FormatAlertRules("first")), t.TempDir()
	reloaded := startNode(f)
	startNodeWith(f, restartedDirectory, f.Path)
	reloaded.ReloadRules(rulestest.FormatAlertRules("second"))
	f.WriteRules(rulestest.FormatAlertRules("first"))
	added, restarted := startNode(f), startNodeWith(f, restartedDirectory, f.Path)
	members := added.Member.Map().Nodes
	getRunningQuery := func() string {
		for _, node := range []*rulestest.Node{restarted, added} {
			node.Member.Map().Nodes = members
			require.NoError(t, node.Loader.PublishCommonFiles(t.Context()))
		}
		return added.GetRuleSet().CurrentRules[0].Query
	}
	require.Equal(t, "second", getRunningQuery())
	delete(members, reloaded.Member.LocalNode())
	require.Equal(t, "second", getRunningQuery(), "a member has had its files since before the reload")
	delete(members, restarted.Member.LocalNode())
	require.Equal(t, "first", getRunningQuery())
}
