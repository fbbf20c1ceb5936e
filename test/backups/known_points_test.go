package backups

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// These are expected failures. In each, the backup has unstored points that lack the last 4 minutes of a delayed host.

const hostCountGroup = "{name: g, rules: [{record: hosts, expr: 'count(count_over_time(load[1m]))'}]}"

// writeBeforeDelayedHost writes the scrapes of one host through end, and those of another through 4 minutes earlier.
func (s *site) writeBeforeDelayedHost(cluster *localcluster.Cluster, tenantName string, end int64) {
	s.writeText(cluster, tenantName, formatScrapes(`load{host="current"}`, end-8*minute, end+1)+formatScrapes(`load{host="delayed"}`, end-8*minute, end-4*minute))
	s.queryTenant(cluster, tenantName, "load", end)
}

// formatBacklog returns the scrapes that follow those of writeBeforeDelayedHost, through newEnd.
func formatBacklog(end, newEnd int64) string {
	return formatScrapes(`load{host="delayed"}`, end-4*minute, newEnd+1) + formatScrapes(`load{host="current"}`, end, newEnd+1)
}

// The correct count is 2.
func TestLateSampleMissesThePointsOfATenantThatIsRestoredSecond(t *testing.T) {
	t.Parallel()
	if resolveTenant("anonymous") != "anonymous" {
		t.Skip("the bug needs rule files")
	}
	s, options := newSite(t), map[string]any{"partitions": 2, "rules": []string{harness.WriteFile(t, "rules.yaml", "groups: ["+hostCountGroup+"]")}}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	s.writeBeforeDelayedHost(source, "anonymous", s.end)
	s.writeText(source, "blue", formatScrapes("other", s.end-minute, s.end+1))
	s.requireCommand(source, "backup", s3Target)
	for _, tenantName := range []string{"blue", "anonymous"} {
		s.requireCommand(target, "restore", s3Target, "--tenant", tenantName)
	}
	s.writeText(target, "anonymous", formatBacklog(s.end, s.end))
	require.Equal(t, 2.0, harness.Query(t, target.URLs()[0], "count(count_over_time(load[1m]))", s.end)["{}"])
	require.Equal(t, 1.0, harness.Query(t, target.URLs()[0], "sum(hosts)", s.end)["{}"])
}

// The backlog has removed the points of missing, so the correct answer stays empty.
func TestRestoreOfItsOwnBackupGivesAClusterItsDisprovedPointsAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	cluster := s.startCluster(1, map[string]any{"partitions": 2})
	s.sendAsAdmin(cluster, http.MethodPost, rulerPath+"/team", "{name: g, rules: [{record: missing, expr: 'count(count_over_time(load[1m])) < 2'}]}", "anonymous")
	s.writeBeforeDelayedHost(cluster, "anonymous", s.end)
	s.requireCommand(cluster, "backup", s3Target)
	s.writeText(cluster, "anonymous", formatBacklog(s.end, s.end+5*minute))
	s.waitUntilStored(cluster, s.end+5*minute)
	require.Empty(t, harness.Query(t, cluster.URLs()[0], "missing", s.end))
	s.requireCommand(cluster, "restore", s3Target)
	require.Equal(t, 1.0, harness.Query(t, cluster.URLs()[0], "sum(missing)", s.end)["{}"])
}
