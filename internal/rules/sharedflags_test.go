package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
	"panedb/internal/topology"
)

func TestNodesShareTheirAlertmanagersAndExternalLabelsWithoutRuleFiles(t *testing.T) {
	f, cluster := rulestest.NewFixture(t, ""), topology.NewStaticMap(make([]string, 4), 1, 1)
	startMember := func(id topology.NodeID, site string) *Service {
		config := Config{Directory: t.TempDir(), Cluster: rulestest.MemberView{Fixture: f, ID: id, ClusterMap: cluster}}
		if site != "" {
			config.AlertmanagerURLs, config.ExternalLabels = []string{"http://" + site}, map[string]string{"site": site}
		}
		service, err := New(config)
		require.NoError(t, err)
		service.loader.PublishFlags(t.Context())
		return service
	}
	joined := startMember(4, "")
	requireSite := func(site, reason string) {
		require.Equal(t, site, joined.GetExternalLabels()["site"], reason)
		require.Equal(t, map[bool][]string{true: {"http://" + site}}[site != ""], joined.GetAlertmanagerURLs(), reason)
	}
	cluster.ClusterVersion = topology.ClusterVersion5
	first := startMember(1, "a")
	requireSite("", "the nodes of an earlier release would use other labels")
	cluster.ClusterVersion = topology.ClusterVersion6
	first.loader.PublishFlags(t.Context())
	requireSite("a", "a node without the flags uses those of another")

	second := startMember(2, "b")
	requireSite("a", "the source stays while it is alive")
	startMember(1, "c")
	requireSite("c", "the source has changed its flags")

	source := cluster.Nodes[1]
	source.Alive = false
	cluster.Nodes[1] = source
	second.loader.PublishFlags(t.Context())
	require.Equal(t, "c", joined.GetExternalLabels()["site"], "the labels stay while their source restarts")
	require.Equal(t, []string{"http://b"}, joined.GetAlertmanagerURLs())
	startMember(2, "")
	source.Alive = true
	cluster.Nodes[1] = source
	startMember(1, "c")

	delete(cluster.Nodes, 1)
	joined.loader.PublishFlags(t.Context())
	requireSite("c", "the loss of a node silences no alert")
	first.loader.PublishFlags(t.Context())
	requireSite("c", "a removed node publishes nothing")
	second.loader.PublishFlags(t.Context())
	requireSite("b", "a member succeeds a source that has left")

	startMember(2, "")
	require.Equal(t, "b", joined.GetExternalLabels()["site"], "the labels stay until the other nodes have had their turn")
	require.Empty(t, joined.GetAlertmanagerURLs(), "a removed Alertmanager gets no further alert")
	startMember(3, "b")
	joined.loader.ClearReleasedFlags(t.Context())
	requireSite("b", "another node has the flags")

	startMember(3, "")
	joined.loader.ClearReleasedFlags(t.Context())
	requireSite("", "no node has the flags any more")
}
