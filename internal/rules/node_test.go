package rules

import (
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/alerting"
	"panedb/internal/rules/recording"
	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

// nodeIDs gives each data directory a node of its own, because the rule set records loads by node.
var (
	nodeIDs    sync.Map
	startCount atomic.Uint32
)

func getMember(f *rulestest.Fixture, directory string) rulestest.MemberView {
	const nodeCount = 32
	id, _ := nodeIDs.LoadOrStore(directory, topology.NodeID(1+startCount.Add(1)%nodeCount))
	cluster := topology.NewStaticMap(make([]string, nodeCount), 1, 1)
	cluster.ClusterVersion = f.Map().ClusterVersion
	return rulestest.MemberView{Fixture: f, ID: id.(topology.NodeID), ClusterMap: cluster}
}

func startNode(f *rulestest.Fixture) *rulestest.Node { return startNodeWith(f, f.T.TempDir(), f.Path) }

func startNodeWith(f *rulestest.Fixture, directory string, patterns ...string) *rulestest.Node {
	node := f.NewNode(directory, patterns...)
	node.Member.Cluster = getMember(f, directory)
	recordings := recording.New(node.Environment)
	alerts, err := alerting.New(node.Environment, alerting.Config{
		AlertmanagerURLs: node.LoaderConfig.AlertmanagerURLs, ExternalURL: "http://panedb.test", Recordings: recordings, StateTable: f,
	})
	require.NoError(f.T, err)
	node.StartServices(rulestest.Services{
		Catalog: recordings.GetCatalog(), Views: recordings.GetViews(), GetBoundary: recordings.GetBoundary,
		EvaluateAlerts: alerts.EvaluateAndSave, RecordEpoch: recordings.RecordEpoch, CloseAlerts: alerts.Close,
	})
	return node
}
