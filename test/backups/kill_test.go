package backups

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// chunkReadStep names the GET of a chunk in S3. The number of those in a backup follows the compactions of its source.
const chunkReadStep = "GET chunk"

// runKilled runs a command through a proxy, and kills it at the first step for which isFatal holds. That is a step of
// startProxy, or with hasS3Steps the start or the end of a request to S3.
func (s *site) runKilled(cluster *localcluster.Cluster, hasS3Steps bool, isFatal func(name string, isDone bool) bool, arguments ...string) (isKilled bool) {
	var hasKilled atomic.Bool
	started := make(chan *os.Process, 1)
	visitStep := func(name string, isDone bool) bool {
		if !hasKilled.Load() && isFatal(name, isDone) && !hasKilled.Swap(true) {
			_ = (<-started).Kill() // Wait reports the outcome.
		}
		return !hasKilled.Load()
	}
	if hasS3Steps {
		s.server.SetMiddleware(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			name := r.Method
			if name == http.MethodGet && strings.Contains(r.URL.Path, "/chunks/") {
				name = chunkReadStep
			}
			if !visitStep(name, false) {
				panic(http.ErrAbortHandler)
			}
			next.ServeHTTP(w, r)
		})
		defer s.server.SetMiddleware(nil)
	}
	var output strings.Builder
	command := s.newCommand(s.startProxy(cluster.URLs()[0], visitStep), cluster.AdminToken, arguments...)
	command.Stdout, command.Stderr = &output, &output
	require.NoError(s.t, command.Start())
	started <- command.Process
	if err := command.Wait(); !hasKilled.Load() {
		require.NoError(s.t, err, output.String())
	}
	return hasKilled.Load()
}

// Each run has a new sample, and is killed one request later than the one before it, until one ends. The reads of reused chunks count as one request.
func TestKillAtEachStepOfBackupAndPruningLosesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source := s.startCluster(1, map[string]any{"partitions": 2})
	s.writeHistory(source, "anonymous", 32, 10)
	s.requireCommand(source, "backup", s3Target)
	var killedSteps []string
	for limit, isKilled := int64(1), true; isKilled; limit++ {
		require.Less(t, limit, int64(300))
		s.writeText(source, "anonymous", fmt.Sprintf("load{instance=\"h1\",n=\"run%d\"} 1 %d\n", limit, s.end))
		var stepCount atomic.Int64
		var killedStep atomic.Value
		var hasReadChunk atomic.Bool
		isKilled = s.runKilled(source, true, func(name string, isDone bool) bool {
			if isDone || name == chunkReadStep && hasReadChunk.Swap(true) || stepCount.Add(1) != limit {
				return false
			}
			killedStep.Store(name)
			return true
		}, "backup", s3Target, "--keep", "1")
		killedSteps = append(killedSteps, fmt.Sprint(killedStep.Load()))
		ids := s.listBackups(source, s3Target)
		require.NotEmpty(t, ids)
		for _, id := range ids {
			s.requireCommand(source, "restore", s3Target, "--verify-only", "--backup", id)
		}
		// The next run then has the same steps.
		s.requireCommand(source, "backup", s3Target, "--keep", "1")
		require.Len(t, s.listBackups(source, s3Target), 1)
	}
	require.Subset(t, killedSteps, []string{"epoch", "layout", "hash", "read", "end", "backup", http.MethodPut, http.MethodGet, http.MethodDelete})
	target := s.startCluster(1, map[string]any{"partitions": 2})
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, s.readAnswers(source, "anonymous"), s.readAnswers(target, "anonymous"))
}

func TestInterruptedBackupAndRestoreTransferOnlyTheRest(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source, byFiles := s.startCluster(3, map[string]any{"partitions": 4}), s.startCluster(1, map[string]any{"partitions": 4})
	s.writeHistory(source, "anonymous", 1000, 100)
	expected := s.readAnswers(source, "anonymous")
	fullBytes := s.parseTransferredBytes(s.requireCommand(source, "backup", t.TempDir()))
	for _, test := range []struct {
		cluster           *localcluster.Cluster
		command, lastStep string
	}{{source, "backup", "end"}, {byFiles, "restore", "lastEpoch"}, {s.startCluster(1, map[string]any{"partitions": 3}), "restore", "finish"}} {
		require.True(t, s.runKilled(test.cluster, false, func(name string, _ bool) bool { return name == test.lastStep }, test.command, s3Target))
		var pageCount atomic.Int64
		output, err := s.newCommand(s.startProxy(test.cluster.URLs()[0], func(name string, _ bool) bool {
			if name == "restore" {
				pageCount.Add(1)
			}
			return true
		}), test.cluster.AdminToken, test.command, s3Target).CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Less(t, s.parseTransferredBytes(string(output)), fullBytes/10)
		require.Zero(t, pageCount.Load())
		require.Equal(t, expected, s.readAnswers(test.cluster, "anonymous"))
	}
}

// The backup continues with the same files after the restart, and with another replica if those are gone.
func TestBackupSurvivesTheKillOfItsNodes(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source := s.startCluster(3, map[string]any{"partitions": 3})
	s.writeHistory(source, "anonymous", 32, 10)
	for index, step := range []string{"pin", "hash", "read", "release"} {
		s.writeText(source, "anonymous", fmt.Sprintf("load{instance=\"h1\",n=%q} 1 %d\n", step, s.end))
		restart := sync.OnceFunc(func() {
			restartNodes(t, source.Nodes...)
			if index%2 == 0 {
				require.NoError(t, os.RemoveAll(filepath.Join(source.Nodes[1].DataDirectory(), "backup")))
			}
		})
		output, err := s.newCommand(s.startProxy(source.URLs()[0], func(name string, isDone bool) bool {
			if name == step && isDone {
				restart()
			}
			return true
		}), source.AdminToken, "backup", s3Target, "--keep", "1").CombinedOutput()
		require.NoError(t, err, "%s", output)
		harness.WaitReady(t, source)
	}
	target := s.startCluster(1, map[string]any{"partitions": 3})
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, s.readAnswers(source, "anonymous"), s.readAnswers(target, "anonymous"))
}

// The backup has a recording rule and a pending deletion. Each fault follows the first request of a step.
func TestFaultAtEachStepOfAnInstallLosesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	options := map[string]any{"partitions": 6, "rules": []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: total, expr: sum(load)}]}]")}}
	source := s.startCluster(1, options)
	s.writeHistory(source, "anonymous", 32, 5)
	sendDeletion := func(cluster *localcluster.Cluster, isImmediate bool) (harness.Reply, error) {
		form := url.Values{"match[]": {`load{n=~"1.*"}`}, "immediate": {fmt.Sprint(isImmediate)}}
		return harness.Send(http.MethodPost, cluster.URLs()[0]+"/api/v1/admin/tsdb/delete_series?"+form.Encode(), "", "Authorization", "Bearer "+cluster.AdminToken)
	}
	finishDeletion := func(t *testing.T, cluster *localcluster.Cluster) {
		harness.WaitUntil(t, func() error {
			reply, err := sendDeletion(cluster, true)
			if err == nil && reply.Status != http.StatusNoContent {
				err = errors.New(reply.Body)
			}
			return err
		})
	}
	expected := s.readAnswers(source, "anonymous")
	reply, err := sendDeletion(source, false)
	require.NoError(t, err)
	require.Contains(t, reply.Body, "the deletion is committed;")
	s.requireCommand(source, "backup", s3Target)
	finishDeletion(t, source)
	expectedAfterDeletion := s.readAnswers(source, "anonymous")
	require.NotEqual(t, expected, expectedAfterDeletion)

	steps := []string{"begin", "write", "prepare", "lastEpoch", "install", "release", "deletion", "confirmedId", "minWatermark", "finish"}
	for _, fault := range []string{"nodes are killed", "a sender writes", "a replica loses its files"} {
		for _, step := range steps {
			if fault == "a replica loses its files" && !slices.Contains([]string{"prepare", "lastEpoch"}, step) {
				continue
			}
			t.Run(fault+" after "+step, func(t *testing.T) {
				t.Parallel()
				s, nodeCount := s.forSubtest(t), 3
				if fault == "a sender writes" {
					nodeCount = 1
				}
				target := s.startCluster(nodeCount, options)
				isFault := func(name string, isDone bool) bool { return name == step && isDone }
				if fault == "a replica loses its files" {
					removeFiles := sync.OnceFunc(func() { _ = os.RemoveAll(filepath.Join(target.Nodes[1].DataDirectory(), "backup")) })
					s.runKilled(target, false, func(name string, isDone bool) bool {
						if isFault(name, isDone) {
							removeFiles()
						}
						return false
					}, "restore", s3Target)
					s.waitForText(func() string { return s.readStatus(target) }, "at least 3 of 3 copies")
					harness.WaitReady(t, target)
					target.Nodes[0].Kill()
					target.Nodes = []*localcluster.Node{target.Nodes[2], target.Nodes[0], target.Nodes[1]}
				} else {
					require.True(t, s.runKilled(target, false, isFault, "restore", s3Target))
					if fault == "nodes are killed" {
						restartNodes(t, target.Nodes...)
						harness.WaitReady(t, target)
					} else {
						s.writeText(target, "anonymous", fmt.Sprintf("live{instance=\"h1\"} 1 %[1]d\nlive{instance=\"h2\"} 1 %[1]d\n", s.end+minute))
						// The answers of the incomplete cluster are cached.
						for range 3 {
							s.readAnswers(target, "anonymous")
						}
					}
					output := s.requireCommand(target, "restore", s3Target)
					require.True(t, fault == "a sender writes" || strings.Contains(output, "Installed 6 partitions"), output)
				}
				require.Equal(t, expected, s.readAnswers(target, "anonymous"))
				finishDeletion(t, target)
				require.Equal(t, expectedAfterDeletion[0], s.readAnswers(target, "anonymous")[0])
				if fault == "a sender writes" {
					require.Len(t, harness.Query(t, target.URLs()[0], "live", s.end+minute), 2)
				}
				staged, _ := filepath.Glob(filepath.Join(target.Nodes[0].DataDirectory(), "backup", "restore-*"))
				require.Empty(t, staged)
			})
		}
	}
}

func TestRestoreOfANewerBackupContinuesAnInterruptedOne(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source, staged, installed := s.startCluster(1, map[string]any{"partitions": 8}), s.startCluster(1, map[string]any{"partitions": 8}), s.startCluster(1, map[string]any{"partitions": 8})
	s.writeHistory(source, "anonymous", 1000, 100)
	expected := s.readAnswers(source, "anonymous")
	fullBytes := s.parseTransferredBytes(s.requireCommand(source, "backup", s3Target))
	require.True(t, s.runKilled(staged, false, func(name string, _ bool) bool { return name == "lastEpoch" }, "restore", s3Target))
	require.True(t, s.runKilled(installed, false, func(name string, isDone bool) bool { return name == "install" && isDone }, "restore", s3Target))
	s.writeText(source, "anonymous", fmt.Sprintf("later 1 %d\n", s.end))
	s.requireCommand(source, "backup", s3Target)

	require.Less(t, s.parseTransferredBytes(s.requireCommand(staged, "restore", s3Target)), fullBytes/4)
	require.Len(t, harness.Query(t, staged.URLs()[0], "later", s.end), 1)
	first := s.listBackups(source, s3Target)[0]
	output, err := s.runCommand(installed, "restore", s3Target)
	require.Error(t, err)
	require.Contains(t, output, "--backup "+first)
	s.requireCommand(installed, "restore", s3Target, "--backup", first)
	require.Equal(t, [][]string{expected, expected}, [][]string{s.readAnswers(staged, "anonymous"), s.readAnswers(installed, "anonymous")})
}

// The rules store their points between the epoch of the backup and some of its checkpoints.
func TestCheckpointsThatAreLaterThanTheirEpochKeepTheRecordedPoints(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	options := map[string]any{"partitions": 6, "rules": []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: total, expr: sum by (instance) (load)}]}]")}}
	source := s.startCluster(1, options)
	s.writeHistory(source, "anonymous", 32, 30)
	expected := s.readAnswers(source, "anonymous")
	advanceUntilStored := func(cluster *localcluster.Cluster, from int64) {
		harness.WaitUntil(t, func() error {
			from = min(from+4*minute, s.end+10*hour)
			s.writeText(cluster, "anonymous", fmt.Sprintf("other 1 %d\n", from))
			if boundary := harness.Query(t, cluster.URLs()[0], "max(max_over_time(timestamp(panedb_rule_stored)[12h:1m]))", from)["{}"]; 1000*boundary < float64(s.end) {
				return fmt.Errorf("the boundary is %.0f s, expected at least %d s", boundary, s.end/1000)
			}
			return nil
		})
	}
	var pinCount atomic.Int64
	var earlyPins sync.WaitGroup
	earlyPins.Add(3)
	storePoints := sync.OnceFunc(func() {
		earlyPins.Wait()
		advanceUntilStored(source, s.end)
	})
	var donePinCount atomic.Int64
	s.runKilled(source, false, func(name string, isDone bool) bool {
		if name == "pin" && !isDone && pinCount.Add(1) > 3 {
			storePoints()
		} else if name == "pin" && isDone && donePinCount.Add(1) <= 3 {
			earlyPins.Done()
		}
		return false
	}, "backup", s3Target)
	for _, options["partitions"] = range []int{6, 2} {
		target := s.startCluster(1, options)
		s.requireCommand(target, "restore", s3Target)
		require.Equal(t, expected, s.readAnswers(target, "anonymous"))
		harness.EndRestoredSenderWait(t, target, s.end+hour)
		advanceUntilStored(target, s.end+hour)
		require.Equal(t, expected, s.readAnswers(target, "anonymous"))
	}
}

// The node has taken its checkpoints, and its connections stay open.
func TestBackupLeavesAPausedNode(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source, target := s.startCluster(3, map[string]any{"partitions": 6}), s.startCluster(1, map[string]any{"partitions": 6})
	s.writeHistory(source, "anonymous", 32, 10)
	expected := s.readAnswers(source, "anonymous")
	defer source.Nodes[1].Signal(syscall.SIGCONT)
	output, err := s.runPaused(source, "read", func() { source.Nodes[1].Signal(syscall.SIGSTOP) }, "backup", s3Target)
	require.NoError(t, err, output)
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, expected, s.readAnswers(target, "anonymous"))
}
