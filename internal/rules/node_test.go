package rules

import (
	"github.com/stretchr/testify/require"

	"panedb/internal/rules/alerting"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/rulestest"
)

func startNode(f *rulestest.Fixture) *rulestest.Node { return startNodeWith(f, f.T.TempDir(), f.Path) }

func startNodeWith(f *rulestest.Fixture, directory string, patterns ...string) *rulestest.Node {
	node := f.NewNode(directory, patterns...)
	recordings := recording.New(node.Environment, f)
	alerts, err := alerting.New(node.Environment, alerting.Config{
		AlertmanagerURLs: node.LoaderConfig.AlertmanagerURLs, ExternalURL: "http://panedb.test", Recordings: recordings, Producers: f, StateTable: f,
	})
	require.NoError(f.T, err)
	node.StartServices(rulestest.Services{
		Catalog: recordings.GetCatalog(), Views: recordings.GetViews(), GetBoundary: recordings.GetBoundary,
		EvaluateAlerts: alerts.EvaluateAndSave, RecordEpoch: recordings.RecordEpoch, CloseAlerts: alerts.Close,
	})
	return node
}
