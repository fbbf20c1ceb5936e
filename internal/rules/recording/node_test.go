package recording

import (
	"runtime/debug"
	"slices"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/alerting"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
	"panedb/internal/tenant"
)

const pane, startTime = rulestest.Pane, rulestest.StartTime

// testNode is a node with access to the internals of this package.
type testNode struct {
	*rulestest.Node
	*ruleeval.Environment
	*Service
}

func startNode(f *rulestest.Fixture) *testNode { return startNodeWith(f, f.T.TempDir(), f.Path) }

func startNodeWith(f *rulestest.Fixture, directory string, patterns ...string) *testNode {
	node := f.NewNode(directory, patterns...)
	recordings := New(node.Environment)
	recordings.Deleter = rulestest.StoreDeleter{Fixture: f}
	recordings.GetTenantService = func(tenant.ID) *Service { return recordings }
	alerts, err := alerting.New(node.Environment, alerting.Config{
		AlertmanagerURLs: node.LoaderConfig.AlertmanagerURLs, ExternalURL: "http://panedb.test", Recordings: recordings, StateTable: f,
	})
	require.NoError(f.T, err)
	node.StartServices(rulestest.Services{
		Catalog: recordings.GetCatalog(), Views: recordings.GetViews(), GetBoundary: recordings.GetBoundary,
		EvaluateAlerts: alerts.EvaluateAndSave, RecordEpoch: recordings.RecordEpoch, CloseAlerts: alerts.Close,
	})
	return &testNode{node, node.Environment, recordings}
}

// scaleSeedCount returns fewer seeds under the race detector. Seeds vary the data, and not the goroutines.
func scaleSeedCount(count uint64) uint64 {
	if info, found := debug.ReadBuildInfo(); found && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		return 1 + count/12
	}
	return count
}
