package backups

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/bucket/buckettest"
	"panedb/internal/localcluster"
	"panedb/internal/tenant"
	"panedb/test/harness"
)

func writeTotalRule(t *testing.T) string {
	return harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: total, expr: sum(load)}]}]")
}

// The operator interrupts the restore of the newest backup before its install, and selects an earlier one.
func TestRestoreOfAnOlderBackupReplacesAnInterruptedOne(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 2, "rules": []string{writeTotalRule(t)}}
	source, target, reference := s.startCluster(1, options), s.startCluster(1, options), s.startCluster(1, options)
	s.writeHistory(source, "anonymous", 32, 30)
	expected := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	s.end += hour
	s.writeHistory(source, "anonymous", 32, 60)
	expectedLater := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	s.end -= hour
	require.True(t, s.runKilled(target, false, func(name string, _ bool) bool { return name == "lastEpoch" }, "restore", s3Target))
	for _, cluster := range []*localcluster.Cluster{reference, target} {
		require.Contains(t, s.requireCommand(cluster, "restore", s3Target, "--backup", s.listBackups(source, s3Target)[0]), "Installed 2 partitions")
		require.Equal(t, expected, s.readAnswers(cluster, "anonymous"))
	}
	s.end += hour
	for _, cluster := range []*localcluster.Cluster{reference, target} {
		s.writeHistory(cluster, "anonymous", 32, 60)
		require.Equal(t, expectedLater, s.readAnswers(cluster, "anonymous"))
	}
}

func TestInstallDoesNotFollowAFastProducer(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 2}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	s.writeHistory(source, "anonymous", 32, 10)
	expected := s.readAnswers(source, "anonymous")
	s.writeText(source, "anonymous", "current{instance=\"a\"} 1\n")
	s.requireCommand(source, "backup", s3Target)
	output := s.requireCommand(target, "restore", s3Target)
	require.Contains(t, output, "Installed 2 partitions")
	require.Contains(t, output, "POST /api/v1/admin/watermark?time=")
	require.Equal(t, expected, s.readAnswers(target, "anonymous"))
	s.writeText(target, "anonymous", fmt.Sprintf("late 1 %d\n", s.end+minute))
	require.Len(t, harness.Query(t, target.URLs()[0], "late", s.end+minute), 1)
}

// The sender starts with a backlog, so the watermark of the cluster is before that of the installed partitions.
func TestSenderWithABacklogStartsDuringAnInstall(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 4, "rules": []string{writeTotalRule(t)}}
	source := s.startCluster(1, options)
	s.writeHistory(source, "anonymous", 32, 60)
	expected := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	for _, step := range []string{"install", "release", "minWatermark"} {
		for _, age := range []int64{2, 40} {
			t.Run(fmt.Sprintf("%d minutes before %s", age, step), func(t *testing.T) {
				t.Parallel()
				s := s.forSubtest(t)
				target, sentAt := s.startCluster(1, options), s.end-age*minute
				var reply harness.Reply
				output, err := s.runPaused(target, step, func() {
					if reply = harness.TryImport(t, target.URLs()[0], fmt.Sprintf("live{instance=\"h1\"} 1 %d\n", sentAt)); reply.Status < 300 {
						require.Len(t, harness.Query(t, target.URLs()[0], "live", sentAt), 1)
						for range 3 {
							s.getData(target.URLs()[0], "anonymous", "/api/v1/query_range", s.newRangeQuery(`sum(load) or sum(total)`))
						}
					}
				}, "restore", s3Target)
				require.NoError(t, err, output)
				require.Equal(t, expected, s.readAnswers(target, "anonymous"))
				require.Equal(t, reply.Status < 300, len(harness.Query(t, target.URLs()[0], "live", sentAt)) == 1, reply.Body)
			})
		}
	}
}

// The target accepts what its own lateness window and retention allow.
func TestInstalledPartitionsFollowTheSettingsOfTheTarget(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source := s.startCluster(1, map[string]any{"partitions": 2, "retention": "2h"})
	target := s.startCluster(1, map[string]any{"partitions": 2, "max-lateness": "1h"})
	s.writeHistory(source, "anonymous", 32, 60)
	expected := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	require.Contains(t, s.requireCommand(target, "restore", s3Target), "Installed 2 partitions")
	require.Equal(t, expected, s.readAnswers(target, "anonymous"))
	s.writeText(target, "anonymous", fmt.Sprintf("late 1 %d\n", s.end-40*minute))
	s.writeText(target, "anonymous", fmt.Sprintf("late 1 %d\n", s.end+minute))
	require.Equal(t, map[string]float64{"{}": 2}, harness.Query(t, target.URLs()[0], "count_over_time(late[1h])", s.end+minute))
	reply, err := harness.Send(http.MethodPost, target.URLs()[0]+"/api/v1/import", fmt.Sprintf(`{"metric":{"__name__":"old"},"values":[1],"timestamps":[%d]}`, s.end-24*hour), "Authorization", "Bearer "+target.AdminToken)
	require.NoError(t, err)
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
	harness.WaitUntil(t, func() error {
		if len(harness.Query(t, target.URLs()[0], "old", s.end-24*hour)) == 0 {
			return errors.New("the imported sample is missing")
		}
		return nil
	})
}

func TestRestoreNeedsOnlyReadAccess(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source := s.startCluster(1, map[string]any{"partitions": 2})
	s.writeHistory(source, "anonymous", 32, 10)
	expected := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	s.server.SetMiddleware(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodGet {
			next.ServeHTTP(w, r)
			return
		}
		w.WriteHeader(http.StatusForbidden)
		fmt.Fprintf(w, "<Error><Code>AccessDenied</Code><Message>%s</Message></Error>", buckettest.AccessKeyID)
	})
	for _, partitionCount := range []int{2, 3} {
		target := s.startCluster(1, map[string]any{"partitions": partitionCount})
		s.requireCommand(target, "restore", s3Target)
		require.Equal(t, expected, s.readAnswers(target, "anonymous"))
	}
	output, err := s.runCommand(source, "backup", s3Target)
	require.Error(t, err)
	require.Contains(t, output, "status 403 AccessDenied")
	require.NotContains(t, output, buckettest.AccessKeyID)
}

// Two tenants have a recording rule and a pending deletion. The command is killed after a request for the first of them.
func TestInterruptedInstallKeepsTheRulesAndDeletionsOfTenants(t *testing.T) {
	t.Parallel()
	s, options, names := newSite(t), map[string]any{"partitions": 6}, []string{"green", "blue"}
	source := s.startCluster(1, options)
	deletionPath := "/api/v1/admin/tsdb/delete_series?" + url.Values{"match[]": {`load{n=~"1.*"}`}}.Encode()
	readAll := func(s *site, cluster *localcluster.Cluster) (answers []string) {
		return append(s.readAnswers(cluster, names[0]), s.readAnswers(cluster, names[1])...)
	}
	finishDeletions := func(s *site, cluster *localcluster.Cluster) (answers []string) {
		for _, name := range names {
			s.send(http.MethodPost, cluster.URLs()[0]+deletionPath+"&immediate=true", "", name, "Authorization", "Bearer "+cluster.AdminToken)
			answers = append(answers, s.readAnswers(cluster, name)[0])
		}
		return answers
	}
	for _, name := range names {
		s.send(http.MethodPost, source.URLs()[0]+"/prometheus/config/v1/rules/team", "{name: g, rules: [{record: total, expr: sum(load)}]}", name, "Authorization", "Bearer "+source.AdminToken)
	}
	for _, name := range names {
		s.writeHistory(source, name, 32, 5)
	}
	expected := readAll(s, source)
	require.Contains(t, expected[2], "total")
	for _, name := range names {
		reply, err := harness.Send(http.MethodPost, source.URLs()[0]+deletionPath, "", "Authorization", "Bearer "+source.AdminToken, tenant.Header, name)
		require.NoError(t, err)
		require.Contains(t, reply.Body, "the deletion is committed;")
	}
	s.requireCommand(source, "backup", s3Target)
	expectedAfterDeletion := finishDeletions(s, source)
	for _, step := range []string{"lastEpoch", "install", "deletion", "confirmedId", "finish"} {
		for _, hasSender := range []bool{false, true} {
			t.Run(fmt.Sprintf("after %s, sender %t", step, hasSender), func(t *testing.T) {
				t.Parallel()
				s := s.forSubtest(t)
				target := s.startCluster(1, options)
				require.True(t, s.runKilled(target, false, func(name string, isDone bool) bool { return name == step && isDone }, "restore", s3Target))
				if hasSender {
					s.writeText(target, "blue", fmt.Sprintf("live{instance=\"h1\"} 1 %[1]d\nlive{instance=\"h2\"} 1 %[1]d\n", s.end+minute))
					readAll(s, target)
				}
				s.requireCommand(target, "restore", s3Target)
				require.Equal(t, expected, readAll(s, target))
				require.Equal(t, expectedAfterDeletion, finishDeletions(s, target))
			})
		}
	}
}

// The node has staged its files, and misses the install. Afterwards the cluster depends on it.
func TestNodeThatIsDownDuringTheInstallCatchesUp(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 4}
	source, target := s.startCluster(1, options), s.startCluster(3, options)
	s.writeHistory(source, "anonymous", 32, 10)
	expected := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	killNode := sync.OnceFunc(target.Nodes[2].Kill)
	require.True(t, s.runKilled(target, false, func(name string, _ bool) bool {
		if name == "lastEpoch" {
			killNode()
		}
		return name == "release"
	}, "restore", s3Target))
	require.NoError(t, target.Nodes[2].Start())
	harness.WaitReady(t, target)
	require.Contains(t, s.requireCommand(target, "restore", s3Target), "Installed 4 partitions")
	target.Nodes[0].Kill()
	require.Equal(t, expected, s.readAnswers(target, "anonymous"))
}

// The restore cannot write its lock, and the source prunes its backup at the first read of a chunk.
// The case with --backup is an expected failure: it has no successor, and nothing can protect its backup.
func TestReadOnlyRestoreContinuesWithTheSuccessorOfAPrunedBackup(t *testing.T) {
	t.Parallel()
	for name, partitionCount := range map[string]int{"by files": 2, "by samples": 3, "with --backup": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t)
			source, target := s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(1, map[string]any{"partitions": partitionCount})
			s.writeHistory(source, "anonymous", 32, 10)
			s.readAnswers(source, "anonymous")
			s.requireCommand(source, "backup", s3Target)
			writer := s.forSubtest(t)
			writer.variables = append(slices.Clone(s.variables), "AWS_ACCESS_KEY_ID=WRITER")
			pruneBackup := sync.OnceFunc(func() {
				s.writeText(source, "anonymous", formatHosts(`load{instance="h%d",n="later"} 5`, s.end))
				writer.requireCommand(source, "backup", s3Target, "--keep", "1")
			})
			s.server.SetMiddleware(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
				isReader := !strings.Contains(r.Header.Get("Authorization")+r.URL.RawQuery, "Credential=WRITER")
				if isReader && r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/chunks/") {
					pruneBackup()
				} else if isReader && r.Method != http.MethodGet {
					w.WriteHeader(http.StatusForbidden)
					fmt.Fprint(w, "<Error><Code>AccessDenied</Code></Error>")
					return
				}
				next.ServeHTTP(w, r)
			})
			if name == "with --backup" {
				require.Contains(t, s.requireFailure(target, "restore", s3Target, "--backup", s.listBackups(source, s3Target)[0]), "was pruned while it was read")
				return
			}
			output := s.requireCommand(target, "restore", s3Target)
			require.Equal(t, s.listBackups(source, s3Target), idPattern.FindAllString(output, -1))
			require.Equal(t, s.readAnswers(source, "anonymous"), s.readAnswers(target, "anonymous"))
			require.NotContains(t, s.readStatus(target), "Restore:")
		})
	}
}
