package dataadmin

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/localcluster"
	"panedb/test/harness"
)

func TestRestoreOfAFullRetentionSucceeds(t *testing.T) {
	t.Parallel()
	options, directory, now := map[string]any{"partitions": 2, "retention": "1h"}, t.TempDir(), time.Now().UnixMilli()
	source := harness.StartCluster(t, 1, options)
	var text strings.Builder
	for timestamp := now - 61*minute; timestamp < now+minute; timestamp += 1000 {
		fmt.Fprintf(&text, "load 1 %d\n", timestamp)
	}
	harness.Import(t, source.URLs()[0], text.String())
	harness.Query(t, source.URLs()[0], "vector(1)", now-minute)
	output, err := harness.RunCommand(t, source, "backup", directory)
	require.NoError(t, err, output)
	output, err = harness.RunCommand(t, harness.StartCluster(t, 1, options), "restore", directory)
	require.NoError(t, err, output)
}

func TestBackupHoldsSamplesAfterTheWatermark(t *testing.T) {
	t.Parallel()
	source, target, directory, now := startSingleNode(t), startSingleNode(t), t.TempDir(), time.Now().UnixMilli()
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 1 %d\nload 1 %d\nload{instance=\"fast\"} 1 %d\n", now-minute, now, now+9*minute))
	for _, step := range []struct {
		cluster   *localcluster.Cluster
		arguments []string
	}{{source, []string{"backup", directory}}, {target, []string{"restore", directory}}, {target, []string{"backup", t.TempDir()}}} {
		output, err := harness.RunCommand(t, step.cluster, step.arguments...)
		require.NoError(t, err, output)
		require.Contains(t, output, " 3 samples (")
	}
}

func TestRestoreKeepsRecordedPointsAfterTheLastSample(t *testing.T) {
	t.Parallel()
	rules := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: [{record: 'all:load:sum', expr: sum(load)}]}]")
	source, target := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "rules": []string{rules}}), startSingleNode(t)
	directory, end := t.TempDir(), time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 1 %d\n", end-2*minute))
	expected := harness.Query(t, source.URLs()[0], "count_over_time(all:load:sum[1h])", end)
	require.Equal(t, map[string]float64{"{}": 9}, expected)
	output, err := harness.RunCommand(t, source, "backup", directory)
	require.NoError(t, err, output)
	output, err = harness.RunCommand(t, target, "restore", directory)
	require.NoError(t, err, output)
	require.Equal(t, expected, harness.Query(t, target.URLs()[0], "count_over_time(all:load:sum[1h])", end))
}

func TestRestoreDoesNotFollowAFastProducer(t *testing.T) {
	t.Parallel()
	source, target, directory, end := startSingleNode(t), startWithOtherPartitions(t), t.TempDir(), new(fleet).startBeforeNow(day).start
	var text strings.Builder
	for timestamp := end - 5*minute; timestamp <= end; timestamp += minute / 4 {
		fmt.Fprintf(&text, "load{instance=\"a\"} 1 %d\nload{instance=\"fast\"} 1 %d\n", timestamp, timestamp+9*minute)
	}
	harness.Import(t, source.URLs()[0], text.String())
	harness.Query(t, source.URLs()[0], "load", end-minute)
	require.Contains(t, harness.RequireCommand(t, source, "backup", directory), " 42 samples (")
	setBackupWatermark(t, directory, end) // The idle source follows the fast producer a second after its first watermark.
	harness.RequireCommand(t, target, "restore", directory)
	harness.Import(t, target.URLs()[0], fmt.Sprintf("load{instance=\"late\"} 1 %d\n", end-3*minute))
	require.Contains(t, harness.RequireCommand(t, target, "backup", t.TempDir()), " 43 samples (")
}

func TestRestoreShowsTheSamplesAfterALaggingWatermark(t *testing.T) {
	t.Parallel()
	source, target, directory, end := startSingleNode(t), startWithOtherPartitions(t), t.TempDir(), new(fleet).startBeforeNow(day).start
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 1 %d\nload 1 %d\n", end-hour, end))
	harness.Query(t, source.URLs()[0], "load", end)
	harness.RequireCommand(t, source, "backup", directory)
	setBackupWatermark(t, directory, end-hour)
	harness.RequireCommand(t, target, "restore", directory)
	require.EqualValues(t, 2, countLoadSamples(t, target, end))
}

func TestHistoryLoadContinuesAfterARestoreWithACurrentSample(t *testing.T) {
	t.Parallel()
	source, target, directory, end := startSingleNode(t), startWithOtherPartitions(t), t.TempDir(), new(fleet).startBeforeNow(day).start
	var text strings.Builder
	for timestamp := end - hour + minute; timestamp <= end; timestamp += minute {
		fmt.Fprintf(&text, "load 1 %d\n", timestamp)
	}
	harness.Import(t, source.URLs()[0], text.String()+"current{instance=\"a\"} 1\n")
	harness.RequireCommand(t, source, "backup", directory)
	setBackupWatermark(t, directory, end-hour/2)
	harness.RequireCommand(t, target, "restore", directory)
	require.EqualValues(t, 60, countLoadSamples(t, target, end))
	harness.Import(t, target.URLs()[0], fmt.Sprintf("load 1 %d\n", end+minute))
	require.Contains(t, harness.RequireCommand(t, target, "backup", t.TempDir()), " 62 samples (")
}

// startWithOtherPartitions returns a cluster that restores a backup of startSingleNode as samples.
func startWithOtherPartitions(t *testing.T) *localcluster.Cluster {
	return harness.StartCluster(t, 1, map[string]any{"partitions": 3})
}

func setBackupWatermark(t *testing.T, directory string, watermark int64) {
	changeBackup(t, directory, func(manifest *repository.Manifest) { manifest.Watermark = watermark })
}

// changeBackup adds a changed copy of the only backup in directory.
func changeBackup(t *testing.T, directory string, change func(*repository.Manifest)) {
	opened, err := bucket.Open(t.Context(), directory)
	require.NoError(t, err)
	target := &repository.Repository{Bucket: opened}
	ids, err := target.ListBackups(t.Context())
	require.NoError(t, err)
	require.Len(t, ids, 1)
	manifest, err := target.ReadManifest(t.Context(), ids[0])
	require.NoError(t, err)
	change(manifest)
	lock, err := target.LockForBackup(t.Context())
	require.NoError(t, err)
	defer lock.Release()
	require.NoError(t, target.CommitBackup(lock, manifest))
}

// The backup does not show whether the sender of the series that ends will continue.
func TestRestoreOfALaggingBackupNamesTheCallThatShowsItsLastSamples(t *testing.T) {
	t.Parallel()
	source, target, directory, end := startSingleNode(t), startWithOtherPartitions(t), t.TempDir(), new(fleet).startBeforeNow(day).start
	harness.Import(t, source.URLs()[0], fmt.Sprintf("ended 1 %[1]d\nload 1 %[1]d\nload 1 %d\n", end-hour, end))
	harness.Query(t, source.URLs()[0], "load", end)
	harness.RequireCommand(t, source, "backup", directory)
	setBackupWatermark(t, directory, end-hour)
	path := regexp.MustCompile(`POST (\S+)`).FindStringSubmatch(harness.RequireCommand(t, target, "restore", directory))
	require.NotNil(t, path)
	harness.Import(t, target.URLs()[0], fmt.Sprintf("ended 1 %d\n", end-hour+minute))
	reply, err := harness.Send(http.MethodPost, target.URLs()[0]+path[1], "", "Authorization", "Bearer "+target.AdminToken)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	require.EqualValues(t, 2, countLoadSamples(t, target, end))
}
