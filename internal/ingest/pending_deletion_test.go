package ingest

import (
	"math"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/partition/selection"
	"panedb/internal/tenant"
)

func TestLeadersCreateASavepointBeforeTheFirstWriteAfterAGap(t *testing.T) {
	cluster := startCluster(t, clusterOptions{nodeCount: 4, partitionCount: 2, limits: Limits{Timeout: waitTimeout}})
	var elapsed atomic.Int64
	for _, node := range cluster.nodes {
		node.service.config.Now = func() time.Time { return time.UnixMilli(testNow + elapsed.Load()) }
	}
	earlier, _ := newFleetScrape(6, 1, 1)
	requireReply(t, cluster.nodes[0].writeSeries(earlier...), http.StatusNoContent, 6, 0)
	elapsed.Store(60_000)
	later, expected := newFleetScrape(6, 0, 1)
	requireReply(t, cluster.nodes[1].writeSeries(later...), http.StatusNoContent, 6, 0)
	require.NoError(t, cluster.nodes[2].service.BeginDeletions(t.Context(), []TenantDeletion{{Tenant: tenant.Anonymous, Deletion: selection.Deletion{
		ID: 1, CalledAt: testNow + 20_000, IsDirect: true, MinTime: math.MinInt64, MaxTime: math.MaxInt64,
		MatcherSets: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchNotEqual, "instance", "")}},
	}}}))
	require.ElementsMatch(t, expected, cluster.readSamples())
}
