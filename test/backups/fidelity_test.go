package backups

import (
	"fmt"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/api"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// The backlog starts just after a step, at which only the backup has the series.
func TestReplacementClusterEvaluatesNoAlertBeforeItsStart(t *testing.T) {
	t.Parallel()
	s, directory, now := newSite(t), t.TempDir(), time.Now().UnixMilli()/minute*minute
	rules := []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{alert: Absent, expr: absent(up)}, {alert: Always, expr: vector(1)}]}]")}
	source, end := s.startCluster(1, map[string]any{"partitions": 2}), now-12*minute
	s.writeText(source, "anonymous", formatScrapes("up", end-5*minute+1000, end))
	s.queryTenant(source, "anonymous", "up", end-minute)
	s.requireCommand(source, "backup", directory)
	target := s.startCluster(1, map[string]any{"partitions": 2, "backup-target": directory, "rules": rules})
	s.writeText(target, "anonymous", formatScrapes("up", end+1000, end+minute))
	s.queryTenant(target, "anonymous", "up", end)
	s.writeText(target, "anonymous", formatScrapes("up", end+minute+1000, now+5*minute))
	harness.AdvanceWatermark(t, target, now)
	s.waitForText(func() string {
		return s.getData(target.URLs()[0], "anonymous", "/api/v1/query", url.Values{"query": {`ALERTS{alertname="Always"}`}})
	}, "firing")
	require.Empty(t, harness.Query(t, target.URLs()[0], "count_over_time(ALERTS[1h])", now-minute))
}

// The new cluster has the old --backup-target, and its senders return before the restore starts.
func TestNewClusterAwaitsTheSendersOfTheBackupInItsTarget(t *testing.T) {
	t.Parallel()
	s, directory, now := newSite(t), t.TempDir(), time.Now().UnixMilli()/minute*minute
	source, end := s.startCluster(1, map[string]any{"partitions": 2}), now-30*minute
	s.writeText(source, "blue", formatScrapes(`up{instance="a"}`, end-10*minute, end))
	s.queryTenant(source, "blue", "up", end-minute)
	s.requireCommand(source, "backup", directory)
	id := s.listBackups(source, directory)[0]

	target := s.startCluster(1, map[string]any{"partitions": 2, "backup-target": directory})
	s.writeText(target, "green", "jobs 1\n")
	s.waitForText(func() string { return s.readStatus(target, "--json") }, `"watermarkWait": ?"restored-senders"`)
	s.writeText(target, "blue", formatScrapes(`up{instance="a"}`, end, now+1))
	s.requireCommand(target, "restore", directory, "--backup", id)
	require.Contains(t, s.queryTenant(target, "blue", "count_over_time(up[1h])", now), `"161"`)
}

// The store answers only after 3 s, and a sender without a queue writes as soon as the node lets it.
func TestNewClusterTakesNoWriteBeforeItHasReadItsTarget(t *testing.T) {
	t.Parallel()
	s, now := newSite(t), time.Now().UnixMilli()/minute*minute
	source, end := s.startCluster(1, map[string]any{"partitions": 2}), now-30*minute
	s.writeText(source, "anonymous", formatScrapes(`up{instance="a"}`, end-minute, end))
	s.queryTenant(source, "anonymous", "up", end-minute)
	s.requireCommand(source, "backup", s3Target)
	delayStore := sync.OnceFunc(func() { time.Sleep(3 * time.Second) })
	s.server.SetMiddleware(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		delayStore()
		next.ServeHTTP(w, r)
	})
	target := s.startCluster(1, map[string]any{"partitions": 2, "backup-target": s3Target})
	s.writeText(target, "anonymous", "jobs 1\n")
	s.waitForText(func() string { return s.readStatus(target, "--json") }, `"watermarkWait": ?"restored-senders"|"watermark": ?[1-9]`)
	s.writeText(target, "anonymous", formatScrapes(`up{instance="a"}`, end, end+minute))
}

func TestWiderLatenessWindowAcceptsNoSampleThatRestoredPointsMiss(t *testing.T) {
	t.Parallel()
	s, rules := newSite(t), []string{writeTotalRule(t)}
	source, target := s.startCluster(1, map[string]any{"partitions": 2, "rules": rules}), s.startCluster(1, map[string]any{"partitions": 2, "rules": rules, "max-lateness": "1h"})
	s.writeHistory(source, "anonymous", 2, 50)
	s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	s.requireCommand(target, "restore", s3Target)
	reply := harness.TryImport(t, target.URLs()[0], fmt.Sprintf("load{instance=\"late\"} 1 %d\n", s.end-30*minute))
	require.Equal(t, http.StatusBadRequest, reply.Status)
	require.Contains(t, reply.Body, "sample-too-late")

	// The window grows with the watermark.
	s.writeText(target, "anonymous", fmt.Sprintf("load{instance=\"h0\"} 1 %[1]d\nload{instance=\"h1\"} 1 %[1]d\n", s.end+minute))
	harness.EndRestoredSenderWait(t, target, s.end+20*minute)
	s.queryTenant(target, "anonymous", "load", s.end+30*minute)
	s.writeText(target, "anonymous", fmt.Sprintf("load{instance=\"late\"} 1 %d\n", s.end))
}

func TestRestoreKeepsTheSourcesOfImports(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 1}
	const beginPath, request = "/api/v1/admin/backup/begin", `{"sources": {"{}": %q}}`
	source := s.startCluster(1, options)
	for _, name := range []string{"anonymous", "blue"} {
		s.writeHistory(source, name, 2, 2)
		s.sendAsAdmin(source, http.MethodPost, beginPath, fmt.Sprintf(request, "europe-"+name), name)
	}
	s.requireCommand(source, "backup", s3Target)
	for _, options["partitions"] = range []int{1, 2} {
		target := s.startCluster(1, options)
		s.requireCommand(target, "restore", s3Target)
		for _, name := range []string{"anonymous", "blue"} {
			reply, err := harness.Send(http.MethodPost, target.URLs()[0]+beginPath, fmt.Sprintf(request, "america"), "Authorization", "Bearer "+target.AdminToken, "X-Scope-OrgID", name)
			require.NoError(t, err)
			require.Contains(t, reply.Body, "the sources europe-"+name)
		}
	}
}

func TestRestoreOverTheSizeLimitIsReported(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source, target := s.startCluster(1, map[string]any{"partitions": 1}), s.startCluster(1, map[string]any{"partitions": 1, "retention-size": "512KiB"})
	s.writeHistory(source, "anonymous", 1000, 200)
	s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	require.Regexp(t, "--retention-size.*restore-samples-refused", s.requireFailure(target, "restore", s3Target))
}

func TestRestoreNamesTheRecordedPointsThatItsBackupLacks(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	rules := []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: large, expr: 'quantile_over_time(0.5, load[5m])'}]}]")}
	source, target := s.startCluster(1, map[string]any{"partitions": 2, "rules": rules, "query-max-memory": "256KiB"}), s.startCluster(1, map[string]any{"partitions": 2})
	s.writeHistory(source, "anonymous", 5000, 1)
	s.writeText(target, "anonymous", fmt.Sprintf("other 1 %d\n", s.end))
	s.queryTenant(source, "anonymous", "1", s.end)
	s.queryTenant(target, "anonymous", "1", s.end)
	require.Contains(t, s.requireCommand(source, "backup", s3Target), "Warning")
	require.Regexp(t, "lacks recorded points.*large: ", s.requireFailure(target, "restore", s3Target))
	require.Equal(t, map[string]float64{"{}": 5000}, harness.Query(t, target.URLs()[0], "count(load)", s.end))
}

// The replica label of the target is an ordinary one in the source, and its senders are two replicas of a pair.
func TestRestoreUnderOtherReplicaLabelsMergesNoRecordedSeries(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	rules := []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: total, expr: sum by (site) (load)}]}]")}
	source, target := s.startCluster(1, map[string]any{"partitions": 2, "rules": rules}), s.startCluster(1, map[string]any{"partitions": 2, "replica-label": []string{"site"}})
	s.writeText(source, "anonymous", formatScrapes(`load{site="a"}`, s.end-5*minute, s.end+1)+formatScrapes(`load{site="b"}`, s.end-5*minute, s.end+1))
	s.writeText(target, "anonymous", fmt.Sprintf("other 1 %d\n", s.end))
	expected := harness.Query(t, source.URLs()[0], "total", s.end)
	require.Len(t, expected, 2)
	s.queryTenant(target, "anonymous", "1", s.end)
	s.requireCommand(source, "backup", s3Target)
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, expected, harness.Query(t, target.URLs()[0], "total", s.end))
	require.Len(t, harness.Query(t, target.URLs()[0], "load", s.end), 1)
}

func TestBackupCommandsApplyOrRefuseEachFlag(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	source := s.startCluster(1, map[string]any{"partitions": 1})
	s.writeHistory(source, "blue", 2, 2)
	s.requireCommand(source, "backup", directory)
	s.requireCommand(source, "restore", directory, "--verify-only", "--tenant=blue")
	exportFlag := "--export-rules=" + filepath.Join(t.TempDir(), "rules")
	for line, message := range map[string]string{
		"restore --verify-only --tenant=green": `no tenant "green"`,
		"restore --tenant=blue " + exportFlag:  "belong to anonymous",
		"restore --verify-only " + exportFlag:  "together",
		"restore --verify-only --abandon=1":    "together",
		"backup --list --verify":               "together",
		"backup --list --keep=1":               "together",
		"backup --list --tenant=blue":          "omit --tenant",
	} {
		require.Contains(t, s.requireFailure(source, append(strings.Fields(line), directory)...), message)
	}
}

func TestRestoreHoldsOnlyTheAlertsThatCanReadItsSeries(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	rules := harness.WriteFile(t, "rules.yaml", `groups: [{name: g, rules: [{alert: Restored, expr: 'load > 0'}, {alert: Other, expr: 'load{job="live"} > 0'}]}]`)
	source, target := s.startCluster(1, map[string]any{"partitions": 1}), s.startCluster(1, map[string]any{"partitions": 1, "rules": []string{rules}})
	now := time.Now().UnixMilli()
	s.writeText(source, "anonymous", fmt.Sprintf("load{job=\"lost\"} 0 %d\n", now))
	s.requireCommand(source, "backup", s3Target)
	s.writeText(target, "anonymous", fmt.Sprintf("other 0 %d\n", now-minute))
	s.queryTenant(target, "anonymous", "load", now-minute)
	output, err := s.runPaused(target, "restore", func() {
		readAlerts := func() string {
			s.writeText(target, "anonymous", "load{job=\"live\"} 1\n")
			return s.getData(target.URLs()[0], "anonymous", "/api/v1/alerts", nil)
		}
		s.waitForText(readAlerts, `"Other"[^}]*}[^}]*}[^}]*"firing"`)
		require.NotRegexp(t, `"Restored"[^}]*}[^}]*}[^}]*"firing"`, readAlerts())
	}, "restore", s3Target)
	require.NoError(t, err, output)
}

// The backlog reaches both replacements before their restore, and only one has the --backup-target. A tenant gets its groups after the start.
func TestRulesOfAReplacementClusterAwaitItsBackupOrAreNamed(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	const group = "{name: g, rules: [{record: long, expr: 'sum(count_over_time(up[2h]))'}, {record: short, expr: sum(up)}]}"
	start := func(options map[string]any) *localcluster.Cluster {
		options["partitions"], options["rules"] = 2, []string{harness.WriteFile(t, "rules.yaml", "groups: ["+group+"]")}
		return s.startCluster(1, options)
	}
	source, backupEnd := start(map[string]any{}), s.end-40*minute
	s.writeText(source, "anonymous", formatScrapes("up", backupEnd-5*minute, backupEnd))
	s.queryTenant(source, "anonymous", "up", backupEnd-minute)
	s.requireCommand(source, "backup", directory)
	id := s.listBackups(source, directory)[0]
	for _, hasTarget := range []bool{true, false} {
		target := start(map[bool]map[string]any{true: {"backup-target": directory}, false: {}}[hasTarget])
		s.writeText(target, "anonymous", formatScrapes("up", s.end-5*minute, s.end+1))
		harness.AdvanceWatermark(t, target, s.end)
		s.send(http.MethodPost, target.URLs()[0]+"/prometheus/config/v1/rules/ns", "{name: g, rules: [{alert: Always, expr: vector(1)}]}", "blue", api.TokenHeader, target.AdminToken)
		watermark := s.end + 15*minute
		storeName := func(name string) {
			harness.WaitUntil(t, func() error {
				watermark += minute / 4
				harness.AdvanceWatermark(t, target, watermark)
				if stored := harness.Query(t, target.URLs()[0], `max(max_over_time(timestamp(panedb_rule_stored{panedb_rule="`+name+`"})[6h:15s]))`, watermark)["{}"]; 1000*stored < float64(s.end) {
					return fmt.Errorf("the boundary of %s is %.0f s, expected at least %d s", name, stored, s.end/1000)
				}
				return nil
			})
		}
		storeName("short")
		if !hasTarget {
			storeName("long")
			require.Contains(t, s.requireFailure(target, "restore", directory, "--backup", id), "had stored points of long before this restore")
			continue
		}
		s.requireCommand(target, "restore", directory, "--backup", id)
		storeName("long")
		require.Equal(t, map[string]float64{"{}": 20 + 21}, harness.Query(t, target.URLs()[0], "sum(long)", s.end))
		require.NotContains(t, s.queryTenant(target, "blue", "count_over_time(ALERTS[1d])", watermark), "Always")
	}
}

// Only the last founder has the target, whose store answers after 8 s. A sender retries on the first.
func TestFounderWithoutATargetTakesNoWriteBeforeAnotherHasReadIt(t *testing.T) {
	t.Parallel()
	s, now := newSite(t), time.Now().UnixMilli()/minute*minute
	source, end := s.startCluster(1, map[string]any{"partitions": 2}), now-30*minute
	s.writeText(source, "anonymous", formatScrapes(`up{instance="a"}`, end-minute, end))
	s.queryTenant(source, "anonymous", "up", end-minute)
	s.requireCommand(source, "backup", s3Target)
	var hasAnswered atomic.Bool
	delayStore := sync.OnceFunc(func() {
		time.Sleep(8 * time.Second)
		hasAnswered.Store(true)
	})
	s.server.SetMiddleware(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		delayStore()
		next.ServeHTTP(w, r)
	})
	target, err := localcluster.Configure(localcluster.Config{
		Executable: harness.Executable, Directory: t.TempDir(), NodeCount: 3, BasePort: harness.ReservePorts(t), Options: map[string]any{"partitions": 2, "memory-limit": "1GiB"},
	})
	require.NoError(t, err)
	target.Nodes[2].CommandPrefix = slices.Concat([]string{"env"}, s.variables, []string{"sh", "-c", `exec "$@" --backup-target "$0"`, s3Target})
	require.NoError(t, target.Start())
	defer target.Stop()
	s.writeText(target, "anonymous", "jobs 1\n")
	require.True(t, hasAnswered.Load())
	s.waitForText(func() string { return s.readStatus(target, "--json") }, `"watermarkWait": ?"restored-senders"|"watermark": ?[1-9]`)
	s.writeText(target, "anonymous", formatScrapes(`up{instance="a"}`, end, end+minute))
}
