package backups

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/disk"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

const rulerPath = "/prometheus/config/v1/rules"

// formatScrapes returns a sample of series for each 15 s in [start, end).
func formatScrapes(series string, start, end int64) string {
	var text strings.Builder
	for timestamp := start; timestamp < end; timestamp += minute / 4 {
		fmt.Fprintf(&text, "%s 1 %d\n", series, timestamp)
	}
	return text.String()
}

func (s *site) sendAsAdmin(cluster *localcluster.Cluster, method, path, body, tenantName string) string {
	return s.send(method, cluster.URLs()[0]+path, body, tenantName, "Authorization", "Bearer "+cluster.AdminToken).Body
}

// queryTenant waits until the watermark has reached queryTime.
func (s *site) queryTenant(cluster *localcluster.Cluster, tenantName, expression string, queryTime int64) string {
	form := url.Values{"query": {expression}, "time": {harness.FormatTime(queryTime)}, "min_watermark": {harness.FormatTime(queryTime)}}
	return s.getData(cluster.URLs()[0], tenantName, "/api/v1/query", form)
}

func (s *site) requireFailure(cluster *localcluster.Cluster, arguments ...string) string {
	output, err := s.runCommand(cluster, arguments...)
	require.Error(s.t, err, output)
	return output
}

func TestRestoreDoesNotTakeTheBackupOfTheReplacementCluster(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	lost := s.startCluster(1, map[string]any{"partitions": 2})
	s.writeHistory(lost, "anonymous", 32, 10)
	expected := s.readAnswers(lost, "anonymous")
	s.requireCommand(lost, "backup", directory)
	lostID := s.listBackups(lost, directory)[0]

	replacement := s.startCluster(1, map[string]any{"partitions": 2, "backup-target": directory})
	s.writeText(replacement, "anonymous", fmt.Sprintf("retried 1 %d\n", s.end))
	s.waitForText(func() string { return fmt.Sprint(len(s.listBackups(lost, directory))) }, "^2$")
	next := s.startCluster(1, map[string]any{"partitions": 2})
	for _, cluster := range []*localcluster.Cluster{replacement, next} {
		require.Regexp(t, "(?s)--backup "+lostID+".*backup-ambiguous", s.requireFailure(cluster, "restore", directory))
	}
	s.requireFailure(next, "restore", directory, "--export-rules", t.TempDir())
	s.requireCommand(replacement, "restore", directory, "--backup", lostID)
	s.requireCommand(replacement, "backup", directory)
	s.requireCommand(next, "restore", directory)
	require.Equal(t, expected, s.readAnswers(next, "anonymous"))
	require.Len(t, harness.Query(t, next.URLs()[0], "retried", s.end), 1)
}

// The cluster was lost for half an hour. A sender without a queue is the first to reach the new one.
func TestCurrentSampleAfterARestoreRefusesNoBacklog(t *testing.T) {
	t.Parallel()
	s, options, now := newSite(t), map[string]any{"partitions": 2}, time.Now().UnixMilli()/minute*minute
	source, target, end := s.startCluster(1, options), s.startCluster(1, options), now-30*minute
	s.writeText(source, "blue", formatScrapes(`up{instance="a"}`, end-10*minute, end))
	s.queryTenant(source, "blue", "up", end-minute)
	s.requireCommand(source, "backup", s3Target)
	// The first copy is lost too, before any sender has reached it.
	firstCopy := s.startCluster(1, options)
	for _, command := range []string{"restore", "backup"} {
		s.requireCommand(firstCopy, command, s3Target)
	}
	s.requireCommand(target, "restore", s3Target)
	s.writeText(target, "green", "jobs 1\n")
	s.waitForText(func() string { return s.readStatus(target, "--json") }, `"watermarkWait": ?"restored-senders"`)
	s.writeText(target, "blue", formatScrapes(`up{instance="a"}`, end, now+1))
	require.Contains(t, s.queryTenant(target, "blue", "count_over_time(up[1h])", now), `"161"`)
}

// The gap since a backup is imported for one job, and then for the other, or its sender delivers it.
func TestImportAfterARestoreRefusesNoBacklog(t *testing.T) {
	t.Parallel()
	s, options, now := newSite(t), map[string]any{"partitions": 2}, time.Now().UnixMilli()/minute*minute
	source, end := s.startCluster(1, options), now-30*minute
	s.writeText(source, "blue", formatScrapes(`up{job="a"}`, end-5*minute, end)+formatScrapes(`up{job="b"}`, end-5*minute, end))
	s.queryTenant(source, "blue", "up", end-minute)
	s.requireCommand(source, "backup", s3Target)
	importGap := func(target *localcluster.Cluster, job string) string {
		var text strings.Builder
		for timestamp := end; timestamp <= now; timestamp += minute / 4 {
			fmt.Fprintf(&text, "up{job=%q} 1 %d\n", job, timestamp/1000)
		}
		path := harness.WriteFile(t, "gap.om", text.String()+"# EOF\n")
		return s.requireCommand(target, "import", path, "--tenant", "blue", "--state-file", path+".state")
	}
	for _, hasSender := range []bool{true, false} {
		target := s.startCluster(1, options)
		s.requireCommand(target, "restore", s3Target)
		output := importGap(target, "a")
		if hasSender {
			s.writeText(target, "blue", formatScrapes(`up{job="b"}`, end, now+1))
			harness.AdvanceWatermark(t, target, now)
		} else {
			require.NotContains(t, importGap(target, "b"), "Warning")
		}
		require.Contains(t, output, "/api/v1/admin/watermark?time=")
		require.Contains(t, s.queryTenant(target, "blue", "sum(count_over_time(up[1h]))", now), `"282"`)
	}
}

// The watermark of the source waits for a sender of one tenant, and those of another are ahead.
func TestRestoredWatermarkAcceptsTheSenderThatTheSourceAwaited(t *testing.T) {
	t.Parallel()
	for _, lead := range []int64{13 * minute, 40 * minute} {
		for _, partitionCount := range []int{2, 3} {
			t.Run(fmt.Sprintf("lead %d ms, %d partitions", lead, partitionCount), func(t *testing.T) {
				t.Parallel()
				s := newSite(t)
				target, source := s.startCluster(1, map[string]any{"partitions": partitionCount}), s.startCluster(1, map[string]any{"partitions": 2})
				for start := s.end - 15*minute; start < s.end; start += 5 * minute {
					s.writeText(source, "blue", formatScrapes(`load{instance="slow"}`, start, start+5*minute))
				}
				s.writeText(source, "green", formatScrapes(`load{instance="ahead"}`, s.end, s.end+lead))
				if lead < 20*minute { // The other backup usually precedes the first watermark.
					s.queryTenant(source, "blue", "load", s.end+9*minute)
				}
				s.requireCommand(source, "backup", s3Target)
				s.requireCommand(target, "restore", s3Target)
				s.writeText(target, "blue", formatScrapes(`load{instance="slow"}`, s.end, s.end+minute))
			})
		}
	}
}

func TestRestoredRuleContinuesWhereTheBackupEnds(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 2}
	source, target, end := s.startCluster(1, options), s.startCluster(1, options), s.end+30*minute
	s.sendAsAdmin(source, http.MethodPost, rulerPath+"/team", "{name: g, rules: [{record: total, expr: count(up)}]}", "blue")
	s.writeText(source, "blue", formatScrapes("up", s.end-10*minute, s.end))
	s.queryTenant(source, "blue", "up", s.end-minute)
	s.requireCommand(source, "backup", s3Target)
	s.writeText(target, "blue", formatScrapes("up", s.end, end+1))
	s.queryTenant(target, "blue", "up", end)
	s.requireCommand(target, "restore", s3Target)
	require.Contains(t, s.queryTenant(target, "blue", "count_over_time(total[1h])", end), `"161"`)
}

func TestRestoreAddsMissingGroupsAndNamesDifferentOnes(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 1}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	for _, namespace := range []string{"checkout", "payments"} {
		s.sendAsAdmin(source, http.MethodPost, rulerPath+"/"+namespace, "{name: g, interval: 1m, rules: [{alert: Down, expr: up == 0, for: 90s, labels: {a: '1'}}]}", "blue")
	}
	s.requireCommand(source, "backup", s3Target)
	s.sendAsAdmin(target, http.MethodPost, rulerPath+"/checkout", "{name: g, rules: [{alert: Edited, expr: up == 0}]}", "blue")
	require.Contains(t, s.requireFailure(target, "restore", s3Target), `tenant "blue" keeps its own version of these rule groups, and not the backup's: "g" in namespace "checkout" (`)
	require.Regexp(t, "(?s)Edited.*payments.*Down", s.sendAsAdmin(target, http.MethodGet, rulerPath, "", "blue"))
	s.sendAsAdmin(target, http.MethodDelete, rulerPath+"/checkout", "", "blue")
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, s.sendAsAdmin(source, http.MethodGet, rulerPath, "", "blue"), s.sendAsAdmin(target, http.MethodGet, rulerPath, "", "blue"))
}

// Between the two runs the source deletes series, changes its groups, and prunes the first backup.
func TestRestoreOfAnotherBackupReplacesAnInterruptedOneOrIsRefused(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source := s.startCluster(1, map[string]any{"partitions": 2})
	staged, byFiles, bySamples := s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(1, map[string]any{"partitions": 3})
	s.writeHistory(source, "blue", 32, 10)
	s.readAnswers(source, "blue")
	s.sendAsAdmin(source, http.MethodPost, rulerPath+"/team", "{name: removed, rules: [{alert: Removed, expr: load < 0}]}", "blue")
	s.requireCommand(source, "backup", s3Target)
	firstID := s.listBackups(source, s3Target)[0]
	for step, cluster := range map[string]*localcluster.Cluster{"write": staged, "install": byFiles, "restore": bySamples} {
		require.True(t, s.runKilled(cluster, false, func(name string, isDone bool) bool { return name == step && isDone }, "restore", s3Target))
	}
	s.sendAsAdmin(source, http.MethodDelete, rulerPath+"/team", "", "blue")
	s.sendAsAdmin(source, http.MethodPost, rulerPath+"/team", "{name: added, rules: [{alert: Added, expr: load < 0}]}", "blue")
	s.sendAsAdmin(source, http.MethodPost, "/api/v1/admin/tsdb/delete_series?"+url.Values{"match[]": {`load{n=~".."}`}}.Encode(), "", "blue")
	s.requireCommand(source, "backup", s3Target, "--keep", "1")

	s.requireCommand(staged, "restore", s3Target)
	require.Equal(t, s.readAnswers(source, "blue"), s.readAnswers(staged, "blue"))
	require.Equal(t, s.sendAsAdmin(source, http.MethodGet, rulerPath, "", "blue"), s.sendAsAdmin(staged, http.MethodGet, rulerPath, "", "blue"))
	require.NotContains(t, s.readStatus(staged), "Restore:")
	for _, cluster := range []*localcluster.Cluster{byFiles, bySamples} {
		require.Contains(t, s.requireFailure(cluster, "restore", s3Target), "the cluster has a part of backup "+firstID)
		s.requireCommand(cluster, "restore", s3Target, "--abandon", firstID)
		require.NotContains(t, s.readStatus(cluster), "Restore:")
	}
}

func TestResumedInstallRestoresTheSamplesThatItHasLost(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 2}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	s.writeHistory(source, "anonymous", 32, 10)
	expected := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	require.True(t, s.runKilled(target, false, func(name string, _ bool) bool { return name == "finish" }, "restore", s3Target))
	s.readAnswers(target, "anonymous")
	// A deletion stands for the expiry under a retention that is then raised. Both change the history ID.
	s.sendAsAdmin(target, http.MethodPost, "/api/v1/admin/tsdb/delete_series?"+url.Values{"match[]": {`load{n=~".."}`}}.Encode(), "", "anonymous")
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, expected, s.readAnswers(target, "anonymous"))
}

func TestRestoreNamesATenantWhoseSamplesHaveAllExpired(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source, target := s.startCluster(1, map[string]any{"partitions": 2, "retention": "90d"}), s.startCluster(1, map[string]any{"partitions": 3})
	for index, name := range []string{"green", "blue"} {
		history := harness.WriteFile(t, "history.om", fmt.Sprintf("load 1 %d\n# EOF\n", (s.end-int64(1-index)*20*24*hour)/1000))
		s.requireCommand(source, "import", history, "--tenant", name, "--state-file", filepath.Join(t.TempDir(), "state"))
	}
	s.requireCommand(source, "backup", s3Target)
	output := s.requireFailure(target, "restore", s3Target)
	require.Regexp(t, `error: .*tenant "green": .* have expired.*restore-samples-refused`, output)
	require.NotContains(t, output, `tenant "blue"`)
}

func TestRestoredAlertSeriesKeepTheirCorrections(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	options := map[string]any{"partitions": 2, "rules": []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: High, expr: load > 0}]}]")}}
	source := s.startCluster(1, options)
	now := time.Now().UnixMilli() / minute * minute
	s.writeText(source, "anonymous", fmt.Sprintf("load 1 %d\n", now-15*minute))
	s.queryTenant(source, "anonymous", "load", now-15*minute)
	var text []byte
	for timestamp := now - 14*minute; timestamp <= now; timestamp += minute {
		text = fmt.Appendf(text, "load 1 %d\n", timestamp)
	}
	s.writeText(source, "anonymous", string(text))
	countSteps := func(cluster *localcluster.Cluster) string {
		return fmt.Sprint(harness.Query(t, cluster.URLs()[0], "sum(count_over_time(ALERTS[5m]))", now-minute)["{}"])
	}
	s.waitForText(func() string { return countSteps(source) }, "^20$")
	s.writeText(source, "anonymous", fmt.Sprintf("load 0 %d\n", now-170_000)) // It disproves three steps.
	s.waitForText(func() string { return countSteps(source) }, "^17$")
	s.requireCommand(source, "backup", s3Target)
	for _, options["partitions"] = range []int{2, 3} {
		target := s.startCluster(1, options)
		s.requireCommand(target, "restore", s3Target)
		require.Equal(t, "17", countSteps(target))
	}
}

// The directory of the staged files is on another file system than the replicas.
func TestRestoreWithoutHardLinksGoesBySamples(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 2}
	otherMount, err := os.MkdirTemp("/dev/shm", "panedb-test-")
	if err != nil {
		t.Skip("no second file system: ", err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(otherMount) })
	if freeBytes, err := disk.GetFreeBytes(otherMount); err != nil || freeBytes < 512<<20 {
		t.Skip("a restore needs more free space than /dev/shm has")
	} else if err := os.Link(harness.WriteFile(t, "file", ""), filepath.Join(otherMount, "link")); !errors.Is(err, syscall.EXDEV) {
		t.Skip("/dev/shm is on the file system of the test")
	}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	s.writeHistory(source, "anonymous", 32, 10)
	expected := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	require.NoError(t, os.Symlink(otherMount, filepath.Join(target.Nodes[0].DataDirectory(), "backup")))
	require.NotContains(t, s.requireCommand(target, "restore", s3Target), "Installed")
	require.Equal(t, expected, s.readAnswers(target, "anonymous"))
	require.Contains(t, s.requireFailure(target, "backup", s3Target), "backup-links-unsupported")
}

// The rule files belong to the tenant that is restored last. The cluster has no sender meanwhile.
func TestRulesOfALaterRestoredTenantContinueWhereTheBackupEnds(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	options := map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	for _, name := range []string{"blue", "anonymous"} {
		s.writeText(source, name, formatScrapes("load", s.end-5*minute, s.end+1))
	}
	s.queryTenant(source, "anonymous", "total", s.end)
	s.requireCommand(source, "backup", directory)
	for _, name := range []string{"blue", "anonymous"} {
		s.requireCommand(target, "restore", directory, "--tenant", name)
	}
	s.writeText(target, "anonymous", formatScrapes("load", s.end+minute/4, s.end+3*minute+1))
	require.Equal(t, map[string]float64{"{}": 33}, harness.Query(t, target.URLs()[0], "count_over_time(total[1h])", s.end+3*minute))
}

// The backlog arrives while the command waits for its first chunk. The cluster has another partition count, and so gets samples.
func TestRulesWaitDuringTheDownloadOfARestoreBySamples(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	rules := []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: long, expr: 'sum(count_over_time(load[2h]))'}]}]")}
	source, target := s.startCluster(1, map[string]any{"partitions": 2, "rules": rules}), s.startCluster(1, map[string]any{"partitions": 3, "rules": rules})
	s.writeText(source, "anonymous", formatScrapes("load", s.end-5*minute, s.end))
	s.queryTenant(source, "anonymous", "long", s.end-minute)
	s.requireCommand(source, "backup", s3Target)
	var status string
	writeBacklog := sync.OnceFunc(func() {
		s.writeText(target, "anonymous", formatScrapes("load", s.end, s.end+minute+1))
		status = s.readStatus(target)
	})
	s.server.SetMiddleware(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/chunks/") {
			writeBacklog()
		}
		next.ServeHTTP(w, r)
	})
	s.requireCommand(target, "restore", s3Target)
	writeBacklog() // It orders the read of status after its write.
	require.Contains(t, status, "Restore:", "the rules wait for the restores that the status lists")
	harness.AdvanceWatermark(t, target, s.end+minute)
	require.Equal(t, map[string]float64{"{}": 25}, harness.Query(t, target.URLs()[0], "sum(long)", s.end+minute))
}

// The first restore is killed before it has saved a sample, and a sender then gives the cluster a watermark.
func TestRulesWaitDuringTheDownloadOfARestoreThatReplacesAnother(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	s.writeText(source, "anonymous", formatScrapes("load", s.end-5*minute, s.end))
	s.queryTenant(source, "anonymous", "total", s.end-minute)
	s.requireCommand(source, "backup", s3Target)
	require.True(t, s.runKilled(target, false, func(name string, isDone bool) bool { return name == "begin" && isDone }, "restore", s3Target))
	s.writeText(target, "anonymous", formatScrapes("load", s.end, s.end+minute+1))
	s.queryTenant(target, "anonymous", "load", s.end)
	s.requireCommand(source, "backup", s3Target)
	readStatus := sync.OnceValue(func() string { return s.readStatus(target) })
	s.server.SetMiddleware(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/chunks/") {
			readStatus()
		}
		next.ServeHTTP(w, r)
	})
	s.requireCommand(target, "restore", s3Target)
	require.Contains(t, readStatus(), "Restore:", "the rules wait for the restores that the status lists")
	require.NotContains(t, s.readStatus(target), "Restore:")
	harness.AdvanceWatermark(t, target, s.end+minute)
	require.Equal(t, map[string]float64{"{}": 25}, harness.Query(t, target.URLs()[0], "count_over_time(total[1h])", s.end+minute))
}

// This is an expected failure. Before the second backup, another host delivers late samples. The correct restore exits with 0, and has the source's points.
func TestLaterBackupConflictsWithTheRecordedPointsOfARestoredOne(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	options := map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	start := s.end - 9*minute
	for index, end := range []int64{s.end - 6*minute, s.end - 3*minute} {
		s.writeText(source, "anonymous", formatScrapes(fmt.Sprintf(`load{instance="h%d"}`, index), max(start, end-4*minute), end+1))
		expected := s.queryTenant(source, "anonymous", "total[1h]", end)
		s.requireCommand(source, "backup", directory)
		if index == 0 {
			s.requireCommand(target, "restore", directory)
		} else {
			require.Contains(t, s.requireFailure(target, "restore", directory), "sample-conflict")
		}
		require.Equal(t, index == 0, expected == s.queryTenant(target, "anonymous", "total[1h]", end), "backup %d", index)
	}
}

func TestLaterBackupKeepsTheRestoredPointsThatItsSourceHasDeleted(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	options := map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}}
	source, target, firstEnd := s.startCluster(1, options), s.startCluster(1, options), s.end-3*minute
	s.writeText(source, "anonymous", formatScrapes("load", firstEnd-3*minute, firstEnd+1))
	expected := s.queryTenant(source, "anonymous", "total[1h]", firstEnd)
	s.requireCommand(source, "backup", directory)
	s.requireCommand(target, "restore", directory)
	s.sendAsAdmin(source, http.MethodPost, "/api/v1/admin/tsdb/delete_series?"+url.Values{"match[]": {"load"}, "immediate": {"true"}}.Encode(), "", "anonymous")
	s.writeText(source, "anonymous", formatScrapes("load", s.end-minute, s.end+1))
	s.queryTenant(source, "anonymous", "total", s.end)
	s.requireCommand(source, "backup", directory)
	s.requireCommand(target, "restore", directory)
	require.Equal(t, expected, s.queryTenant(target, "anonymous", "total[1h]", firstEnd))
}

func TestFailedDownloadHoldsNoAlert(t *testing.T) {
	t.Parallel()
	s, rules := newSite(t), harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: High, expr: other > 0}]}]")
	source, target := s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(1, map[string]any{"partitions": 3, "rules": []string{rules}})
	s.writeText(source, "anonymous", "load 1\n")
	s.requireCommand(source, "backup", s3Target)
	s.server.SetMiddleware(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/chunks/") {
			w.WriteHeader(http.StatusForbidden)
			fmt.Fprint(w, "<Error><Code>AccessDenied</Code></Error>")
			return
		}
		next.ServeHTTP(w, r)
	})
	s.requireFailure(target, "restore", s3Target)
	s.waitForText(func() string {
		s.writeText(target, "anonymous", "other 1\n")
		return s.getData(target.URLs()[0], "anonymous", "/api/v1/alerts", nil)
	}, `"firing"`)
}
