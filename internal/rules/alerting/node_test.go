package alerting

import (
	"math"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/alertviews"
	"panedb/internal/rules/ledger"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/ruleeval"
	"panedb/internal/rules/rulestest"
)

const pane, startTime = rulestest.Pane, rulestest.StartTime

type (
	alertService     = Service
	recordingService = recording.Service
)

// testNode is a node with access to the internals of this package.
type testNode struct {
	*rulestest.Node
	*ruleeval.Environment
	*alertService
	*recordingService
	ledger *ledger.Ledger
}

func startNode(f *rulestest.Fixture) *testNode { return startNodeWith(f, f.T.TempDir(), f.Path) }

func startNodeWith(f *rulestest.Fixture, directory string, patterns ...string) *testNode {
	node := f.NewNode(directory, patterns...)
	recordings := recording.New(node.Environment)
	recordings.Deleter = rulestest.StoreDeleter{Fixture: f}
	tenants := &ledger.Ledger{}
	alerts, err := New(node.Environment, Config{
		AlertmanagerURLs: node.LoaderConfig.AlertmanagerURLs, ExternalURL: "http://panedb.test", Recordings: recordings, StateTable: f, Ledger: tenants,
		MaxStartDelay: math.MaxInt64, // The tests compare true times.
	})
	require.NoError(f.T, err)
	node.StartServices(rulestest.Services{
		Catalog: recordings.GetCatalog(), Views: alertviews.Views{Views: recordings.GetViews(), Environment: node.Environment}, GetBoundary: recordings.GetBoundary,
		EvaluateAlerts: alerts.EvaluateAndSave, RecordEpoch: recordings.RecordEpoch, CloseAlerts: alerts.Close,
	})
	return &testNode{node, node.Environment, alerts, recordings, tenants}
}
