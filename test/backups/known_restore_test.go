package backups

import (
	"fmt"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
	"panedb/test/harness"
)

// These are expected failures. Each fails once its bug is fixed.

// The backup lacks the input of the alert, so the correct alert fires.
func TestKilledDownloadHoldsAnUnrelatedAlert(t *testing.T) {
	t.Parallel()
	s, rules := newSite(t), harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: High, expr: other > 0}]}]")
	source, target := s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(1, map[string]any{"partitions": 3, "rules": []string{rules}})
	s.writeText(source, "anonymous", "load 1\n")
	s.requireCommand(source, "backup", s3Target)
	require.True(t, s.runKilled(target, true, func(name string, _ bool) bool { return name == chunkReadStep }, "restore", s3Target))
	var reply string
	s.waitForText(func() string {
		s.writeText(target, "anonymous", "other 1\n")
		reply = s.getData(target.URLs()[0], "anonymous", "/api/v1/rules", nil)
		return reply
	}, `"firing"|a backup is being restored`)
	require.NotContains(t, reply, `"firing"`)
}

// The backup in its target makes the cluster defer its first watermark. The correct count is 20.
func TestImportBeforeTheFirstWatermarkSkipsTheStepsOfASender(t *testing.T) {
	t.Parallel()
	s, directory, rules := newSite(t), t.TempDir(), []string{writeTotalRule(t)}
	source := s.startCluster(1, map[string]any{"partitions": 2})
	s.writeText(source, "anonymous", formatScrapes("load", s.end-hour-minute, s.end-hour+1))
	s.queryTenant(source, "anonymous", "load", s.end-hour)
	s.requireCommand(source, "backup", directory)
	target := s.startCluster(1, map[string]any{"partitions": 2, "rules": rules, "backup-target": directory})
	s.writeText(target, "anonymous", formatScrapes("load", s.end-5*minute, s.end+1))
	s.importScrapes(target, s.end-hour, s.end+minute/4, "other")
	require.Empty(t, harness.Query(t, target.URLs()[0], "count_over_time(total[5m])", s.end))
}

// The watermark waits for the sender of load, but the rules skip to the end of the import. The correct count is 20.
func TestPartialImportAfterARestoreSkipsTheStepsOfABacklog(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}}
	source, target, end := s.startCluster(1, options), s.startCluster(1, options), s.end-30*minute
	s.writeText(source, "anonymous", formatScrapes(`load{job="a"}`, end-5*minute, end+1))
	s.queryTenant(source, "anonymous", "total", end)
	s.requireCommand(source, "backup", s3Target)
	s.requireCommand(target, "restore", s3Target)
	s.importScrapes(target, end, s.end+minute/4, `other{job="b"}`)
	s.writeText(target, "anonymous", formatScrapes(`load{job="a"}`, end, s.end+1))
	harness.AdvanceWatermark(t, target, s.end)
	require.Empty(t, harness.Query(t, target.URLs()[0], "count_over_time(total[5m])", s.end))
}

// One sample of a delayed exporter precedes the watermark of the backup. The correct restore exits with 1, and names the rule.
func TestDelayedSampleHidesThePointsThatARestoreFollows(t *testing.T) {
	t.Parallel()
	s, rules := newSite(t), harness.WriteFile(t, "rules.yaml", "groups: [{name: g, interval: 1m, rules: [{record: total, expr: 'sum(count_over_time(load[1h]))'}]}]")
	options := map[string]any{"partitions": 2, "rules": []string{rules}}
	source, target, end := s.startCluster(1, options), s.startCluster(1, options), s.end-30*minute
	s.writeText(source, "anonymous", formatScrapes("load", end-30*minute, end+minute/2))
	s.queryTenant(source, "anonymous", "total", end+minute/4)
	s.requireCommand(source, "backup", s3Target)
	s.writeText(target, "anonymous", fmt.Sprintf("load{job=\"delayed\"} 1 %d\n", end+10_000)+formatScrapes("load", end+minute/2, s.end+1))
	s.queryTenant(target, "anonymous", "load", s.end)
	s.waitUntilStored(target, end+15*minute)
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, 60.0, harness.Query(t, target.URLs()[0], "sum(total)", end+15*minute)["{}"], "the samples give 182")
}

// The import has one of the two metrics of a producer. The correct reply to the backlog of the other is 204.
func TestImportOfOneMetricAfterARestoreEndsTheWaitForItsProducer(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 2}
	source, target, end := s.startCluster(1, options), s.startCluster(1, options), s.end-30*minute
	s.writeText(source, "anonymous", formatScrapes("load", end-5*minute, end+1)+formatScrapes("other", end-5*minute, end+1))
	s.queryTenant(source, "anonymous", "load", end)
	s.requireCommand(source, "backup", s3Target)
	s.requireCommand(target, "restore", s3Target)
	s.importScrapes(target, end, s.end, "other")
	reply, err := harness.Send(http.MethodPost, target.URLs()[0]+"/api/v1/import/prometheus", formatScrapes("load", end, s.end), tenant.Header, resolveTenant("anonymous"))
	require.NoError(t, err)
	require.Contains(t, reply.Body, "sample-too-late")
}

// The sender of blue has yet to return when green is restored from a later backup. The correct reply to its backlog is 204.
func TestRestoreOfAnotherTenantFromALaterBackupEndsTheWaitForSenders(t *testing.T) {
	t.Parallel()
	s, options, directories := newSite(t), map[string]any{"partitions": 2}, map[string]string{}
	for tenantName, end := range map[string]int64{"blue": s.end - 30*minute, "green": s.end} {
		source := s.startCluster(1, options)
		s.writeText(source, tenantName, formatScrapes("load", end-5*minute, end+1))
		s.queryTenant(source, tenantName, "load", end)
		directories[tenantName] = t.TempDir()
		s.requireCommand(source, "backup", directories[tenantName])
	}
	target := s.startCluster(1, options)
	s.requireCommand(target, "restore", directories["blue"], "--tenant", "blue")
	s.requireCommand(target, "restore", directories["green"], "--tenant", "green")
	reply, err := harness.Send(http.MethodPost, target.URLs()[0]+"/api/v1/import/prometheus", formatScrapes("load", s.end-30*minute, s.end), tenant.Header, "blue")
	require.NoError(t, err)
	require.Contains(t, reply.Body, "sample-too-late")
}

// The write path is far slower than an install of files. The correct restore sends no page of samples.
func TestRestoreIntoOtherPartitionsReplaysSamples(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source := s.startCluster(1, map[string]any{"partitions": 2})
	s.writeText(source, "anonymous", formatScrapes("load", s.end-minute, s.end+1))
	s.queryTenant(source, "anonymous", "load", s.end)
	s.requireCommand(source, "backup", s3Target)
	for partitionCount, expectsPages := range map[int]bool{2: false, 3: true} {
		target := s.startCluster(1, map[string]any{"partitions": partitionCount})
		var hasPages atomic.Bool
		output, err := s.newCommand(s.startProxy(target.URLs()[0], func(name string, _ bool) bool {
			if name == "restore" {
				hasPages.Store(true)
			}
			return true
		}), target.AdminToken, "restore", s3Target).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Equal(t, expectsPages, hasPages.Load(), "%d partitions", partitionCount)
	}
}

// A deletion is pending at the backup, and a sender precedes the restore. The correct point keeps the deleted share, and is 2.
func TestOwnRuleOfAReplacementDropsTheShareOfARestoredDeletion(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	s.writeText(source, "anonymous", formatScrapes(`load{host="kept"}`, s.end-5*minute, s.end+1)+formatScrapes(`load{host="deleted"}`, s.end-5*minute, s.end+1))
	s.queryTenant(source, "anonymous", "total", s.end)
	address := source.URLs()[0] + "/api/v1/admin/tsdb/delete_series?" + url.Values{"match[]": {`load{host="deleted"}`}}.Encode()
	reply, err := harness.Send(http.MethodPost, address, "", "Authorization", "Bearer "+source.AdminToken, tenant.Header, resolveTenant("anonymous"))
	require.NoError(t, err)
	require.Contains(t, reply.Body, "deletions-pending")
	require.Equal(t, 2.0, harness.Query(t, source.URLs()[0], "sum(total)", s.end)["{}"])
	s.requireCommand(source, "backup", s3Target)
	s.writeText(target, "anonymous", formatScrapes(`load{host="kept"}`, s.end+minute/4, s.end+minute))
	s.queryTenant(target, "anonymous", "load", s.end+minute/2)
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, 1.0, harness.Query(t, target.URLs()[0], "sum(total)", s.end)["{}"])
}
