package rules

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rpc/rpctest"
	"panedb/internal/topology"
)

// restartedMember has no documents until it has reached the coordinator.
type restartedMember struct {
	*fixture
	isReachable, hasDocuments bool
}

func (m *restartedMember) GetDocument(key string) ([]byte, <-chan struct{}) {
	if !m.hasDocuments {
		return nil, nil
	}
	return m.fixture.GetDocument(key)
}

func (m *restartedMember) SyncDocuments(ctx context.Context) (topology.Published, error) {
	if !m.isReachable {
		return topology.Published{}, context.DeadlineExceeded
	}
	m.hasDocuments = true
	return m.fixture.SyncDocuments(ctx)
}

func (m *restartedMember) WaitPublished(ctx context.Context, _ uint64) (topology.Published, error) {
	return m.SyncDocuments(ctx)
}

func TestRestartedNodeListsNoAlertsWithoutCurrentRules(t *testing.T) {
	f := newFixture(t, formatAlertRule("", ""))
	f.startNode()
	service, err := New(Config{Directory: t.TempDir(), Cluster: &restartedMember{fixture: f}})
	require.NoError(t, err)
	_, err = service.ListAlerts(t.Context())
	require.ErrorIs(t, err, ErrStateUnavailable)
}

func TestReloadOfARestartedNodeKeepsTheRulesOfAMissingDirectory(t *testing.T) {
	f := newFixture(t, formatAlertRule("", ""))
	node := f.startNode()
	require.NoError(t, os.Remove(f.path))
	service, err := New(Config{Patterns: []string{filepath.Join(filepath.Dir(f.path), "*")}, Directory: t.TempDir(), Cluster: &restartedMember{fixture: f, isReachable: true}})
	require.NoError(t, err)
	require.ErrorIs(t, service.Reload(t.Context()), ErrInvalidRules)
	require.Len(t, node.getRuleSet().rules, 1)
}

func (m *restartedMember) ReadEpoch(ctx context.Context) (topology.Published, error) {
	return m.SyncDocuments(ctx)
}

// outdatedMember has had current documents, and has missed a reload since.
type outdatedMember struct{ *restartedMember }

func (m outdatedMember) WaitPublished(ctx context.Context, afterNumber uint64) (topology.Published, error) {
	return m.fixture.WaitPublished(ctx, afterNumber)
}

func TestNodeThatMissedAReloadListsNoOutdatedAlerts(t *testing.T) {
	f := newFixture(t, formatAlertRule("", ""))
	f.startNode()
	member := outdatedMember{&restartedMember{fixture: f}}
	service, err := New(Config{Directory: t.TempDir(), Cluster: member, Transport: rpctest.NewTransport(t)})
	require.NoError(t, err)
	_, err = service.ListAlerts(t.Context())
	require.ErrorIs(t, err, ErrStateUnavailable)

	member.isReachable = true
	groups, err := service.ListRules(t.Context(), Filter{})
	require.NoError(t, err)
	require.Len(t, groups, 1)
}

func TestLatePublicationAtStartUndoesNoReloadOfTheSameFiles(t *testing.T) {
	f, directory := newFixture(t, formatAlertRules("first")), t.TempDir()
	node := f.startNodeWith(directory, f.path)
	f.writeRules(formatAlertRules("second"))
	restarted, err := New(Config{Patterns: []string{f.path}, Directory: directory, Cluster: f})
	require.NoError(t, err)
	f.writeRules(formatAlertRules("third"))
	require.NoError(t, node.Reload(t.Context()))
	restarted.publishAtStart(t.Context())
	require.Equal(t, "third", node.getRuleSet().rules[0].query)
}

func TestRestartPublishesFilesThatChangedDuringTheFirstStart(t *testing.T) {
	f, directory := newFixture(t, formatAlertRules("first")), t.TempDir()
	node := f.startNode()
	config := node.config
	config.Directory = directory
	added, err := New(config)
	require.NoError(t, err)
	f.writeRules(formatAlertRules("second"))
	added.publishAtStart(t.Context())
	require.Equal(t, "first", node.getRuleSet().rules[0].query)
	f.startNodeWith(directory, f.path)
	require.Equal(t, "second", node.getRuleSet().rules[0].query)
}

// A crash during a write in place leaves an empty digest, which the next start takes for changed rule files.
func TestReloadDoesNotOverwriteDigestFilesInPlace(t *testing.T) {
	node := newFixture(t, formatAlertRules("first")).startNode()
	previousDigests := map[string][]byte{}
	for _, path := range []string{node.getDigestPath(), node.getFilesDigestPath()} {
		digest, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.Link(path, path+".link"))
		previousDigests[path] = digest
	}
	node.reloadRules(formatAlertRules("second"))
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
	f := newFixture(t, formatAlertRules("delayed"))
	node := f.startNode()
	delayed, _ := f.GetDocument(documentKey)
	node.reloadRules(formatAlertRules("running"))
	isProposed := false
	node.config.Cluster = observedMember{f, sync.OnceFunc(func() {
		isProposed = true
		require.NoError(t, f.PutDocument(t.Context(), documentKey, delayed))
	})}
	require.NoError(t, node.Reload(t.Context()))
	require.True(t, isProposed)
	require.Equal(t, "running", node.getRuleSet().rules[0].query)
}

// Release f86673b updates only one of the two digest files.
func TestUpgradeAfterARollbackPublishesChangedFiles(t *testing.T) {
	f := newFixture(t, formatAlertRules("upgraded"))
	node := f.startNode()
	filesDigest, err := os.ReadFile(node.getFilesDigestPath())
	require.NoError(t, err)
	node.reloadRules(formatAlertRules("released"))
	require.NoError(t, os.WriteFile(node.getFilesDigestPath(), filesDigest, 0o600))
	f.writeRules(formatAlertRules("upgraded"))
	f.startNodeWith(node.config.Directory, f.path)
	require.Equal(t, "upgraded", node.getRuleSet().rules[0].query)
}

func TestRestartAfterAReloadOnAFullDiskUndoesNoLaterReload(t *testing.T) {
	f := newFixture(t, formatAlertRules("initial"))
	node, other := f.startNodeWith(t.TempDir(), f.path), f.startNodeWith(t.TempDir(), f.path)
	for _, path := range []string{node.getDigestPath(), node.getFilesDigestPath()} {
		require.NoError(t, os.Mkdir(path+".tmp", 0o700)) // As on a full disk, the temporary file cannot be written.
	}
	node.reloadRules(formatAlertRules("earlier"))
	other.reloadRules(formatAlertRules("later"))
	f.writeRules(formatAlertRules("earlier"))
	f.startNodeWith(node.config.Directory, f.path)
	require.Equal(t, "later", other.getRuleSet().rules[0].query)
}

// After a crash between the two writes, a newer digest of the rule files would look like changed files.
func TestFilesDigestIsNotWrittenBeforeTheDigest(t *testing.T) {
	f := newFixture(t, formatAlertRules("first"))
	node := f.startNode()
	expected, err := os.ReadFile(node.getFilesDigestPath())
	require.NoError(t, err)
	require.NoError(t, os.Remove(node.getDigestPath()))
	require.NoError(t, os.Mkdir(node.getDigestPath(), 0o700))
	f.writeRules(formatAlertRules("second"))
	require.Error(t, node.Reload(t.Context()))
	actual, err := os.ReadFile(node.getFilesDigestPath())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// Expected failure: the correct rule set is "later".
func TestRestartAfterAReloadOnAReadOnlyDiskUndoesALaterReload(t *testing.T) {
	f, directory := newFixture(t, formatAlertRules("initial")), t.TempDir()
	node, other := f.startNodeWith(directory, f.path), f.startNodeWith(t.TempDir(), f.path)
	require.NoError(t, os.Rename(directory, directory+".moved")) // No digest can be written.
	f.writeRules(formatAlertRules("earlier"))
	require.Error(t, node.Reload(t.Context()))
	require.NoError(t, os.Rename(directory+".moved", directory))
	other.reloadRules(formatAlertRules("later"))
	f.writeRules(formatAlertRules("earlier"))
	f.startNodeWith(directory, f.path)
	require.Equal(t, "earlier", other.getRuleSet().rules[0].query, "unexpected pass if the value is \"later\"")
}

// An expected failure: the correct rule set is "later".
func TestChangedFlagAfterACrashBetweenDigestWritesUndoesAReload(t *testing.T) {
	f := newFixture(t, formatAlertRules("earlier"))
	node, other := f.startNodeWith(t.TempDir(), f.path), f.startNodeWith(t.TempDir(), f.path)
	filesDigest, err := os.ReadFile(node.getFilesDigestPath())
	require.NoError(t, err)
	other.reloadRules(formatAlertRules("later"))
	f.writeRules(formatAlertRules("earlier"))
	restartWithSite := func(site string) string {
		config := node.config
		config.ExternalLabels = map[string]string{"site": site}
		restarted, err := New(config)
		require.NoError(t, err)
		restarted.publishAtStart(t.Context())
		return other.getRuleSet().rules[0].query
	}
	require.Equal(t, "later", restartWithSite("a"))
	require.NoError(t, os.WriteFile(node.getFilesDigestPath(), filesDigest, 0o600))
	require.Equal(t, "earlier", restartWithSite("b"))
}
