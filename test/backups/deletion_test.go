package backups

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/internal/tenant"
	"panedb/test/harness"
)

func formatDeletionPath(selector string) string {
	return "/api/v1/admin/tsdb/delete_series?" + url.Values{"match[]": {selector}}.Encode()
}

// commitDeletion leaves a deletion pending.
func (s *site) commitDeletion(cluster *localcluster.Cluster, tenantName, selector string) {
	s.waitForText(func() string {
		reply, _ := harness.Send(http.MethodPost, cluster.URLs()[0]+formatDeletionPath(selector), "", "Authorization", "Bearer "+cluster.AdminToken, tenant.Header, resolveTenant(tenantName))
		return reply.Body
	}, "the deletion is committed;")
}

// finishDeletions moves the watermark past end until the cluster has applied its pending deletions.
func (s *site) finishDeletions(cluster *localcluster.Cluster, end int64) {
	watermark := end + 15*minute
	harness.WaitUntil(s.t, func() error {
		watermark += minute / 4
		harness.AdvanceWatermark(s.t, cluster, watermark)
		if status := s.readStatus(cluster); strings.Contains(status, "Pending deletion") {
			return fmt.Errorf("the status has a pending deletion: %s", status)
		}
		return nil
	})
}

// The sender's series and the rule's both match the deletion, and have samples at its watermark.
func TestRestoreKeepsWhatASenderWroteUnderARecordedNameDuringADeletion(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	rules := []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: total, expr: sum by (instance) (load)}]}]")}
	source := s.startCluster(1, map[string]any{"partitions": 2, "rules": rules})
	s.writeHistory(source, "anonymous", 4, 5)
	s.readAnswers(source, "anonymous")
	s.commitDeletion(source, "anonymous", `{instance="h1"}`)
	s.writeText(source, "anonymous", fmt.Sprintf("total{instance=\"h1\",site=\"remote\"} 7 %d\n", s.end-minute))
	s.requireCommand(source, "backup", s3Target)
	for _, kind := range []string{"source", "by files", "by samples", "beside samples", "beside an install"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s, target, expected := s.forSubtest(t), source, map[string]float64{`{instance="h1", site="remote"}`: 7}
			if kind != "source" {
				target = s.startCluster(1, map[string]any{"partitions": map[bool]int{false: 2, true: 3}[kind == "by samples"], "rules": rules})
			}
			switch kind {
			case "beside samples":
				s.writeText(target, "anonymous", fmt.Sprintf("other 1 %d\n", s.end))
				s.queryTenant(target, "anonymous", "other", s.end)
			case "beside an install": // The sample of this sender precedes the begin of the restored deletion.
				require.True(t, s.runKilled(target, false, func(name string, _ bool) bool { return name == "lastEpoch" }, "restore", s3Target))
				output, err := s.runPaused(target, "install", func() {
					s.writeText(target, "anonymous", fmt.Sprintf("total{instance=\"h1\",site=\"new\"} 8 %d\n", s.end-minute))
				}, "restore", s3Target)
				require.NoError(t, err, output)
				expected[`{instance="h1", site="new"}`] = 8
			}
			if kind != "source" && kind != "beside an install" {
				s.requireCommand(target, "restore", s3Target)
			}
			s.finishDeletions(target, s.end)
			require.Equal(t, expected, harness.Query(t, target.URLs()[0], `sum_over_time(total{instance="h1"}[1h])`, s.end))
		})
	}
}

// Deletions that run at once take more IDs than epochs, and the target has had more epochs than the source.
func TestDeletionAfterAnInstallExceedsTheIDsOfTheSource(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 1}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	s.writeHistory(source, "anonymous", 4, 2)
	s.readAnswers(source, "anonymous")
	var calls sync.WaitGroup
	for index := range 400 {
		calls.Go(func() { // A refused call only takes no ID.
			_, _ = harness.Send(http.MethodPost, source.URLs()[0]+formatDeletionPath(fmt.Sprint("absent", index)), "", "Authorization", "Bearer "+source.AdminToken)
		})
	}
	calls.Wait()
	s.requireCommand(source, "backup", s3Target)
	for minEpoch := readEpoch(s, source) + 1; readEpoch(s, target) <= minEpoch; {
		s.sendAsAdmin(target, http.MethodPost, "/api/v1/admin/backup/epoch?min_watermark=0", "", "anonymous")
	}
	require.Contains(t, s.requireCommand(target, "restore", s3Target), "Installed 1 partition")
	s.sendAsAdmin(target, http.MethodPost, formatDeletionPath(`{instance="h1"}`), "", "anonymous")
	require.Equal(t, map[string]float64{"{}": 3}, harness.Query(t, target.URLs()[0], "count(load)", s.end))
}

// A sender takes the partition of the deleted host before its install, and that partition then begins a deletion of the new cluster.
func TestRestoredDeletionAppliesAfterOneOfTheNewCluster(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 4, "rules": []string{writeTotalRule(t)}}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	s.writeHistory(source, "anonymous", 32, 5)
	s.readAnswers(source, "anonymous")
	s.commitDeletion(source, "anonymous", `load{n=~"1.*"}`)
	s.writeText(source, "anonymous", formatHosts(`load{instance="h%d",n="1late"} 5`, s.end-minute))
	s.requireCommand(source, "backup", s3Target)
	output, err := s.runPaused(target, "install", func() {
		s.writeText(target, "anonymous", fmt.Sprintf("live{instance=\"h1\"} 1 %d\n", s.end))
		_, err := harness.Send(http.MethodPost, target.URLs()[0]+formatDeletionPath("absent"), "", "Authorization", "Bearer "+target.AdminToken)
		require.NoError(t, err)
	}, "restore", s3Target)
	require.NoError(t, err, output)
	require.Contains(t, output, "Installed 3 partitions")
	s.finishDeletions(source, s.end)
	s.finishDeletions(target, s.end)
	require.Equal(t, s.readAnswers(source, "anonymous"), s.readAnswers(target, "anonymous"))
}

// formatHosts returns a sample of each host of writeHistory. format has a verb for its number.
func formatHosts(format string, timestamp int64) string {
	var text strings.Builder
	for host := range 16 {
		fmt.Fprintf(&text, format+" %d\n", host, timestamp)
	}
	return text.String()
}

// The second backup lacks the tenant of the deletion.
func TestAbandonedRestoreLeavesNoDeletionPending(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	source, other, target := s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(1, map[string]any{"partitions": 3})
	s.sendAsAdmin(source, http.MethodPost, rulerPath+"/team", "{name: g, rules: [{record: total, expr: sum(load)}]}", "blue")
	s.writeHistory(source, "blue", 4, 5)
	s.readAnswers(source, "blue")
	s.commitDeletion(source, "blue", `{instance="h1"}`)
	s.requireCommand(source, "backup", s3Target)
	s.writeHistory(other, "green", 4, 5)
	s.requireCommand(other, "backup", directory)
	require.True(t, s.runKilled(target, false, func(name string, isDone bool) bool { return name == "deletion" && isDone }, "restore", s3Target))
	s.writeText(target, "blue", fmt.Sprintf("load{instance=\"h1\",n=\"live\"} 1 %d\n", s.end))
	s.requireCommand(target, "restore", directory, "--abandon", s.listBackups(source, s3Target)[0])
	s.finishDeletions(target, s.end)
	require.Contains(t, s.queryTenant(target, "blue", `load{n="live"}`, s.end), `"1"`)
}

// The command is killed after its last write. The cluster then finishes the deletion, and stores the later points without its share.
func TestRerunAfterTheLastWriteOfARestoreKeepsThePointsThatTheClusterHasComputed(t *testing.T) {
	t.Parallel()
	s, rules := newSite(t), []string{writeTotalRule(t)}
	source := s.startCluster(1, map[string]any{"partitions": 2, "rules": rules})
	s.writeHistory(source, "anonymous", 4, 5)
	s.readAnswers(source, "anonymous")
	s.commitDeletion(source, "anonymous", `{instance="h1"}`)
	s.end += 3 * minute
	harness.AdvanceWatermark(t, source, s.end)
	s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	s.finishDeletions(source, s.end)
	expected := s.readAnswers(source, "anonymous")
	for _, partitionCount := range []int{2, 3} {
		t.Run(fmt.Sprint(partitionCount, " partitions"), func(t *testing.T) {
			t.Parallel()
			s := s.forSubtest(t)
			target := s.startCluster(1, map[string]any{"partitions": partitionCount, "rules": rules})
			require.True(t, s.runKilled(target, false, func(name string, isDone bool) bool { return name == "finish" && isDone }, "restore", s3Target))
			s.finishDeletions(target, s.end)
			s.waitUntilStored(target, s.end)
			s.requireCommand(target, "restore", s3Target)
			require.Equal(t, expected, s.readAnswers(target, "anonymous"))
		})
	}
}

// The target is past the backup, and has no rules. The source has one replica of each partition, so it reads them from other nodes.
func TestRestoredPointsLackTheShareOfAPendingDeletion(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source, target := s.startCluster(3, map[string]any{"partitions": 6, "replicas": 1, "rules": []string{writeTotalRule(t)}}), s.startCluster(1, map[string]any{"partitions": 2})
	s.writeHistory(source, "anonymous", 32, 5)
	s.readAnswers(source, "anonymous")
	s.commitDeletion(source, "anonymous", `load{n=~"1.*"}`)
	s.end += 3 * minute
	harness.AdvanceWatermark(t, source, s.end)
	shown := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	s.writeText(target, "anonymous", fmt.Sprintf("other 1 %d\n", s.end))
	s.queryTenant(target, "anonymous", "other", s.end)
	s.requireCommand(target, "restore", s3Target)
	s.finishDeletions(source, s.end)
	expected := s.readAnswers(source, "anonymous")
	require.NotEqual(t, shown[2], expected[2])
	require.Equal(t, expected, s.readAnswers(target, "anonymous"))
}

// waitUntilStored moves the watermark until the recording rules of the default tenant have stored their points through a time.
func (s *site) waitUntilStored(cluster *localcluster.Cluster, through int64) {
	watermark := max(through+15*minute, s.end)
	harness.WaitUntil(s.t, func() error {
		watermark += minute / 4
		harness.AdvanceWatermark(s.t, cluster, watermark)
		if boundary := harness.Query(s.t, cluster.URLs()[0], "min(max_over_time(timestamp(panedb_rule_stored)[6h:15s]))", watermark)["{}"]; 1000*boundary < float64(through) {
			return fmt.Errorf("the boundary is %.0f s, expected at least %d s", boundary, through/1000)
		}
		return nil
	})
}
