package rules

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

// newVersion2Fixture returns a cluster whose nodes record their loads in files.
func newVersion2Fixture(t *testing.T, ruleFile string) *rulestest.Fixture {
	f := rulestest.NewFixture(t, ruleFile)
	f.Map().ClusterVersion = topology.ClusterVersion2
	return f
}

func getDigestPath(node *rulestest.Node) string {
	return filepath.Join(node.LoaderConfig.Directory, "rules-digest")
}

func getFilesDigestPath(node *rulestest.Node) string {
	return filepath.Join(node.LoaderConfig.Directory, "rule-files-digest")
}

func TestDigestFilesDecideTheFirstStartAfterAnUpgrade(t *testing.T) {
	for content, expected := range map[string]string{"earlier": "later", "changed": "changed"} {
		f := newVersion2Fixture(t, rulestest.FormatAlertRules("earlier"))
		node := startNode(f)
		startNode(f).ReloadRules(rulestest.FormatAlertRules("later"))
		require.Empty(t, node.GetRuleSet().Loads)
		f.Map().ClusterVersion = topology.ClusterVersion3
		f.WriteRules(rulestest.FormatAlertRules(content))
		startNodeWith(f, node.LoaderConfig.Directory, f.Path)
		require.Equal(t, expected, node.GetRuleSet().CurrentRules[0].Query)
	}
}

// A crash during a write in place leaves an empty digest, which the next start takes for changed rule files.
func TestReloadDoesNotOverwriteDigestFilesInPlace(t *testing.T) {
	node := startNode(newVersion2Fixture(t, rulestest.FormatAlertRules("first")))
	previousDigests := map[string][]byte{}
	for _, path := range []string{getDigestPath(node), getFilesDigestPath(node)} {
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

// Release 0.3.0 updates only one of the two digest files.
func TestUpgradeAfterARollbackPublishesChangedFiles(t *testing.T) {
	f := newVersion2Fixture(t, rulestest.FormatAlertRules("upgraded"))
	node := startNode(f)
	filesDigest, err := os.ReadFile(getFilesDigestPath(node))
	require.NoError(t, err)
	node.ReloadRules(rulestest.FormatAlertRules("released"))
	require.NoError(t, os.WriteFile(getFilesDigestPath(node), filesDigest, 0o600))
	f.WriteRules(rulestest.FormatAlertRules("upgraded"))
	startNodeWith(f, node.LoaderConfig.Directory, f.Path)
	require.Equal(t, "upgraded", node.GetRuleSet().CurrentRules[0].Query)
}

func TestRestartAfterAReloadOnAFullDiskUndoesNoLaterReload(t *testing.T) {
	f := newVersion2Fixture(t, rulestest.FormatAlertRules("initial"))
	node, other := startNodeWith(f, t.TempDir(), f.Path), startNodeWith(f, t.TempDir(), f.Path)
	for _, path := range []string{getDigestPath(node), getFilesDigestPath(node)} {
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
	f := newVersion2Fixture(t, rulestest.FormatAlertRules("first"))
	node := startNode(f)
	expected, err := os.ReadFile(getFilesDigestPath(node))
	require.NoError(t, err)
	require.NoError(t, os.Remove(getDigestPath(node)))
	require.NoError(t, os.Mkdir(getDigestPath(node), 0o700))
	f.WriteRules(rulestest.FormatAlertRules("second"))
	require.Error(t, node.Reload(t.Context()))
	actual, err := os.ReadFile(getFilesDigestPath(node))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
