package rules

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/rulestest"
	"panedb/internal/syncutil"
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

// tickingMember has a new epoch each second.
type tickingMember struct{ rulestest.MemberView }

func (m tickingMember) WaitPublished(ctx context.Context, after uint64) (topology.Published, error) {
	syncutil.Sleep(ctx, time.Second)
	return topology.Published{Epoch: topology.Epoch{Number: after + 1}}, ctx.Err()
}

func TestPublisherRemovesExternalLabelsThatHaveHadNoSourceForAMinute(t *testing.T) {
	f, cluster := rulestest.NewFixture(t, ""), topology.NewStaticMap(make([]string, 2), 1, 1)
	cluster.ClusterVersion = topology.ClusterVersion6
	newMember := func(id topology.NodeID, externalLabels map[string]string) *Service {
		service, err := New(Config{Directory: t.TempDir(), ExternalLabels: externalLabels, Cluster: tickingMember{rulestest.MemberView{Fixture: f, ID: id, ClusterMap: cluster}}})
		require.NoError(t, err)
		return service
	}
	site := map[string]string{"site": "a"}
	newMember(1, site).loader.PublishFlags(t.Context())
	first, second, secondWithoutFlag := newMember(1, nil), newMember(2, site), newMember(2, nil)
	synctest.Test(t, func(t *testing.T) {
		requireLabels := func(expected map[string]string, seconds int) {
			for second := range seconds {
				time.Sleep(time.Second)
				synctest.Wait()
				require.Equal(t, expected, first.GetExternalLabels(), "after %d s", second+1)
			}
		}
		secondContext, stopSecond := context.WithCancel(t.Context())
		go first.loader.RunFlagPublisher(t.Context())
		go second.loader.RunFlagPublisher(secondContext)
		requireLabels(site, 180)

		stopSecond()
		go secondWithoutFlag.loader.RunFlagPublisher(t.Context())
		requireLabels(site, 60)
		time.Sleep(10 * time.Second)
		requireLabels(nil, 1)
	})
}
