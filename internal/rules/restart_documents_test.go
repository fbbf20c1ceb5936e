package rules

import (
	"context"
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
	groups, err := service.ListRules(t.Context(), Filter{})
	require.NoError(t, err)
	require.Len(t, groups, 1)
}

func TestLatePublicationAtStartUndoesNoReloadOfTheSameFiles(t *testing.T) {
	f, directory := rulestest.NewFixture(t, rulestest.FormatAlertRules("first")), t.TempDir()
	node := startNodeWith(f, directory, f.Path)
	f.WriteRules(rulestest.FormatAlertRules("second"))
	restarted, err := New(Config{Patterns: []string{f.Path}, Directory: directory, Cluster: f})
	require.NoError(t, err)
	f.WriteRules(rulestest.FormatAlertRules("third"))
	require.NoError(t, node.Reload(t.Context()))
	restarted.loader.PublishAtStart(t.Context())
	require.Equal(t, "third", node.GetRuleSet().CurrentRules[0].Query)
}

func TestRestartPublishesFilesThatChangedDuringTheFirstStart(t *testing.T) {
	f, directory := rulestest.NewFixture(t, rulestest.FormatAlertRules("first")), t.TempDir()
	node := startNode(f)
	config := node.LoaderConfig
	config.Directory = directory
	added, err := ruleset.NewLoader(node.Store, config)
	require.NoError(t, err)
	f.WriteRules(rulestest.FormatAlertRules("second"))
	added.PublishAtStart(t.Context())
	require.Equal(t, "first", node.GetRuleSet().CurrentRules[0].Query)
	startNodeWith(f, directory, f.Path)
	require.Equal(t, "second", node.GetRuleSet().CurrentRules[0].Query)
}

// A crash during a write in place leaves an empty digest, which the next start takes for changed rule files.
func TestReloadDoesNotOverwriteDigestFilesInPlace(t *testing.T) {
	node := startNode(rulestest.NewFixture(t, rulestest.FormatAlertRules("first")))
	previousDigests := map[string][]byte{}
	for _, path := range []string{node.Loader.GetDigestPath(), node.Loader.GetFilesDigestPath()} {
		digest, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Link(path, path+".link"))
		previousDigests[path] = digest
	}
	node.ReloadRules(rulestest.FormatAlertRules("second"))
	for path, previous := range previousDigests {
		linked, err := os.ReadFile(path + ".link")
		require.NoError(t, err)
		require.Equal(t, previous, linked, path)
		current, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotEqual(t, previous, current, path)
	}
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

// Release f86673b updates only one of the two digest files.
func TestUpgradeAfterARollbackPublishesChangedFiles(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("upgraded"))
	node := startNode(f)
	filesDigest, err := os.ReadFile(node.Loader.GetFilesDigestPath())
	require.NoError(t, err)
	node.ReloadRules(rulestest.FormatAlertRules("released"))
	require.NoError(t, os.WriteFile(node.Loader.GetFilesDigestPath(), filesDigest, 0o600))
	f.WriteRules(rulestest.FormatAlertRules("upgraded"))
	startNodeWith(f, node.LoaderConfig.Directory, f.Path)
	require.Equal(t, "upgraded", node.GetRuleSet().CurrentRules[0].Query)
}

func TestRestartAfterAReloadOnAFullDiskUndoesNoLaterReload(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("initial"))
	node, other := startNodeWith(f, t.TempDir(), f.Path), startNodeWith(f, t.TempDir(), f.Path)
	for _, path := range []string{node.Loader.GetDigestPath(), node.Loader.GetFilesDigestPath()} {
		require.NoError(t, os.Mkdir(path+".tmp", 0o700)) // As on a full disk, the temporary file cannot be written.
	}
	node.ReloadRules(rulestest.FormatAlertRules("earlier"))
	other.ReloadRules(rulestest.FormatAlertRules("later"))
	f.WriteRules(rulestest.FormatAlertRules("earlier"))
	startNodeWith(f, node.LoaderConfig.Directory, f.Path)
	require.Equal(t, "later", other.GetRuleSet().CurrentRules[0].Query)
}

// After a crash between the two writes, a newer digest of the rule files would look like changed files.
func TestFilesDigestIsNotWrittenBeforeTheDigest(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("first"))
	node := startNode(f)
	expected, err := os.ReadFile(node.Loader.GetFilesDigestPath())
	require.NoError(t, err)
	require.NoError(t, os.Remove(node.Loader.GetDigestPath()))
	require.NoError(t, os.Mkdir(node.Loader.GetDigestPath(), 0o700))
	f.WriteRules(rulestest.FormatAlertRules("second"))
	require.Error(t, node.Reload(t.Context()))
	actual, err := os.ReadFile(node.Loader.GetFilesDigestPath())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// Expected failure: the correct rule set is "later".
func TestRestartAfterAReloadOnAReadOnlyDiskUndoesALaterReload(t *testing.T) {
	f, directory := rulestest.NewFixture(t, rulestest.FormatAlertRules("initial")), t.TempDir()
	node, other := startNodeWith(f, directory, f.Path), startNodeWith(f, t.TempDir(), f.Path)
	require.NoError(t, os.Rename(directory, directory+".moved")) // No digest can be written.
	f.WriteRules(rulestest.FormatAlertRules("earlier"))
	require.Error(t, node.Reload(t.Context()))
	require.NoError(t, os.Rename(directory+".moved", directory))
	other.ReloadRules(rulestest.FormatAlertRules("later"))
	f.WriteRules(rulestest.FormatAlertRules("earlier"))
	startNodeWith(f, directory, f.Path)
	require.Equal(t, "earlier", other.GetRuleSet().CurrentRules[0].Query, "unexpected pass if the value is \"later\"")
}

// An expected failure: the correct rule set is "later".
func TestChangedFlagAfterACrashBetweenDigestWritesUndoesAReload(t *testing.T) {
	f := rulestest.NewFixture(t, rulestest.FormatAlertRules("earlier"))
	node, other := startNodeWith(f, t.TempDir(), f.Path), startNodeWith(f, t.TempDir(), f.Path)
	filesDigest, err := os.ReadFile(node.Loader.GetFilesDigestPath())
	require.NoError(t, err)
	other.ReloadRules(rulestest.FormatAlertRules("later"))
	f.WriteRules(rulestest.FormatAlertRules("earlier"))
	restartWithSite := func(site string) string {
		config := node.LoaderConfig
		config.ExternalLabels = map[string]string{"site": site}
		restarted, err := ruleset.NewLoader(node.Store, config)
		require.NoError(t, err)
		restarted.PublishAtStart(t.Context())
		return other.GetRuleSet().CurrentRules[0].Query
	}
	require.Equal(t, "later", restartWithSite("a"))
	require.NoError(t, os.WriteFile(node.Loader.GetFilesDigestPath(), filesDigest, 0o600))
	require.Equal(t, "earlier", restartWithSite("b"))
}

func TestRuleWithUnknownAlertsHasAnUnknownState(t *testing.T) {
	groups := appendRuleStatus(nil, alerting.IncompleteRule, 1, ruleeval.Evaluation{State: alerting.StateInactive.String(), IsStateUnknown: true})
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
