package backups

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/ingest/jsonlines"
	"panedb/internal/localcluster"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/test/harness"
)

// runPaused runs a command, and calls whilePaused before it passes on the first request of a step.
func (s *site) runPaused(cluster *localcluster.Cluster, step string, whilePaused func(), arguments ...string) (string, error) {
	paused, resumed, exited := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	reportPause, resume := sync.OnceFunc(func() { close(paused) }), sync.OnceFunc(func() { close(resumed) })
	defer resume()
	var output strings.Builder
	command := s.newCommand(s.startProxy(cluster.URLs()[0], func(name string, _ bool) bool {
		if name == step {
			reportPause()
			<-resumed
		}
		return true
	}), cluster.AdminToken, arguments...)
	command.Stdout, command.Stderr = &output, &output
	go func() { exited <- command.Run() }()
	select {
	case <-paused:
	case err := <-exited:
		require.Failf(s.t, "the command has no step "+step, "%v: %s", err, output.String())
	}
	whilePaused()
	resume()
	err := <-exited
	return output.String(), err
}

func TestSlowBackupDoesNotDisplaceOneThatBeganLater(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source, target := s.startCluster(1, map[string]any{"partitions": 2}), s.startCluster(1, map[string]any{"partitions": 2})
	s.writeHistory(source, "anonymous", 32, 10)
	expected := s.readAnswers(source, "anonymous")
	output, err := s.runPaused(source, "hash", func() {
		s.writeText(source, "anonymous", fmt.Sprintf("later 1 %d\n", s.end))
		s.requireCommand(source, "backup", s3Target, "--keep", "1")
	}, "backup", s3Target, "--keep", "1")
	require.NoError(t, err, output)
	require.Len(t, s.listBackups(source, s3Target), 1)
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, expected, s.readAnswers(target, "anonymous"))
	require.Len(t, harness.Query(t, target.URLs()[0], "later", s.end), 1)
}

// A second restore runs from start to end between two steps of the first.
func TestConcurrentRestoresLoseNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	options := map[string]any{"partitions": 4, "rules": []string{writeTotalRule(t)}}
	source := s.startCluster(1, options)
	s.writeHistory(source, "anonymous", 32, 10)
	expected := s.readAnswers(source, "anonymous")
	s.requireCommand(source, "backup", s3Target)
	s.writeText(source, "anonymous", fmt.Sprintf("later 1 %d\n", s.end))
	s.requireCommand(source, "backup", s3Target)
	ids := s.listBackups(source, s3Target)
	for index, second := range ids {
		for _, step := range []string{"begin", "write", "prepare", "install", "release", "finish"} {
			t.Run(fmt.Sprintf("backup %d before %s", index, step), func(t *testing.T) {
				t.Parallel()
				s := s.forSubtest(t)
				target := s.startCluster(1, options)
				output, err := s.runPaused(target, step, func() {
					if output, err := s.runCommand(target, "restore", s3Target, "--backup", second); err != nil {
						require.Contains(t, output, "finish that with --backup "+ids[1])
					}
				}, "restore", s3Target)
				require.NoError(t, err, output)
				restartNodes(t, target.Nodes...)
				harness.WaitReady(t, target)
				require.Equal(t, expected, s.readAnswers(target, "anonymous"))
				require.Len(t, harness.Query(t, target.URLs()[0], "later", s.end), 1)
			})
		}
	}
}

// readManifest returns the manifest of a backup in s3Target. The test process has no AWS_* variables, so it reads a copy in a directory.
func (s *site) readManifest(id string) *repository.Manifest {
	key, directory := "/backups/"+id+".json", s.t.TempDir()
	reply := s.send(http.MethodGet, s.server.URL+strings.TrimPrefix(s3Target, "s3:/")+key, "", "anonymous")
	require.NoError(s.t, os.Mkdir(directory+"/backups", 0o700))
	require.NoError(s.t, os.WriteFile(directory+key, []byte(reply.Body), 0o600))
	copied, err := bucket.Open(s.t.Context(), directory)
	require.NoError(s.t, err)
	manifest, err := (&repository.Repository{Bucket: copied}).ReadManifest(s.t.Context(), id)
	require.NoError(s.t, err)
	return manifest
}

// Each write has a current sample and a late one of every series. One backup loses a node between its checkpoints.
func TestBackupsUnderWritesHoldTheAcknowledgedSamples(t *testing.T) {
	t.Parallel()
	const seriesCount, interval, maxWriteCount = 24, 2000, 20_000
	s, options := newSite(t), map[string]any{"partitions": 6}
	source := s.startCluster(3, options)
	var acknowledgedCount atomic.Int64
	var writer sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for index := int64(0); index < maxWriteCount && syncutil.Sleep(ctx, 10*time.Millisecond); index = acknowledgedCount.Load() {
			var text []byte
			for series := range seriesCount {
				text = fmt.Appendf(text, "load{instance=\"h%d\"} 1 %d\nload{instance=\"h%[1]d\"} 1 %[3]d\n", series, s.end+index*interval, s.end+index*interval-minute-1)
			}
			if reply, err := harness.Send(http.MethodPost, source.URLs()[0]+"/api/v1/import/prometheus", string(text)); err == nil && reply.Status == http.StatusNoContent {
				acknowledgedCount.Add(1)
			}
		}
	})
	writeCounts := make([]int64, 3)
	for index := range writeCounts {
		minCount := acknowledgedCount.Load() + 20
		harness.WaitUntil(t, func() error {
			if writeCounts[index] = acknowledgedCount.Load(); writeCounts[index] < minCount {
				return fmt.Errorf("got %d writes, expected %d", writeCounts[index], minCount)
			}
			return nil
		})
		output, err := s.runPaused(source, "pin", func() {
			if index == 1 {
				restartNodes(t, source.Nodes[2])
			}
		}, "backup", s3Target)
		require.NoError(t, err, output)
	}
	cancel()
	for index, id := range s.listBackups(source, s3Target) {
		for _, options["partitions"] = range []int{6, 2} {
			target := s.startCluster(1, options)
			output := s.requireCommand(target, "restore", s3Target, "--backup", id)
			lastTime := s.end + (writeCounts[index]-1)*interval
			// The timestamps run up to 200 times as fast as the clock, so a short wait leaves the source's watermark far behind them.
			if hasLaggingWatermark(s.readManifest(id)) && strings.Contains(output, hiddenSamplesCall) {
				harness.AdvanceWatermark(t, target, lastTime+topology.PaneWidth-1)
			}
			var sampleCount int
			form := url.Values{"match[]": {"load"}, "end": {harness.FormatTime(lastTime)}, "min_watermark": {harness.FormatTime(lastTime)}}
			require.NoError(t, jsonlines.Decode(strings.NewReader(s.send(http.MethodGet, target.URLs()[0]+"/api/v1/export?"+form.Encode(), "", "anonymous").Body), func(int64) error { return nil }, func(series promql.Series) error {
				for _, point := range series.Floats {
					if (point.T-s.end)%interval == 0 || point.T < lastTime-minute {
						sampleCount++
					}
				}
				return nil
			}))
			require.EqualValues(t, 2*seriesCount*writeCounts[index], sampleCount, id)
			target.Nodes[0].Kill()
		}
	}
}

func TestDeletionBetweenTheCheckpointsIsRestoredWhole(t *testing.T) {
	t.Parallel()
	s, options := newSite(t), map[string]any{"partitions": 6}
	source, target := s.startCluster(1, options), s.startCluster(1, options)
	s.writeHistory(source, "anonymous", 64, 10)
	before := s.readAnswers(source, "anonymous")
	var startedCount, doneCount atomic.Int64
	earlyPinsDone := make(chan struct{})
	deleteSeries := sync.OnceFunc(func() {
		<-earlyPinsDone
		path := "/api/v1/admin/tsdb/delete_series?" + url.Values{"match[]": {`load{n=~".."}`}}.Encode()
		s.send(http.MethodPost, source.URLs()[0]+path, "", "anonymous", "Authorization", "Bearer "+source.AdminToken)
	})
	s.runKilled(source, false, func(name string, isDone bool) bool {
		if name == "pin" && !isDone && startedCount.Add(1) > 3 {
			deleteSeries()
		} else if name == "pin" && isDone && doneCount.Add(1) == 3 {
			close(earlyPinsDone)
		}
		return false
	}, "backup", s3Target)
	after := s.readAnswers(source, "anonymous")
	require.NotEqual(t, before, after)
	require.Contains(t, s.requireCommand(target, "restore", s3Target), "Installed 6 partitions")
	require.Equal(t, after, s.readAnswers(target, "anonymous"))
}

func TestBackupDuringContinuousDeletionsSucceedsWithAWarning(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source := s.startCluster(1, map[string]any{"partitions": 1})
	s.writeHistory(source, "anonymous", 32, 10)
	var deletedCount atomic.Int64
	output, err := s.newCommand(s.startProxy(source.URLs()[0], func(name string, isDone bool) bool {
		if name == "pin" && isDone {
			path := "/api/v1/admin/tsdb/delete_series?" + url.Values{"match[]": {fmt.Sprintf(`load{n="%d"}`, deletedCount.Add(1))}}.Encode()
			s.send(http.MethodPost, source.URLs()[0]+path, "", "anonymous", "Authorization", "Bearer "+source.AdminToken)
		}
		return true
	}), source.AdminToken, "backup", s3Target).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "repeat them after a restore")
}
