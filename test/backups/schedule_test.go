package backups

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

// waitForBackups returns once the target has a backup with a sequence number above the highest so far plus count.
func (s *site) waitForBackups(cluster *localcluster.Cluster, target string, count int) {
	getNumber := func() (number int) {
		// A manifest that is pruned during the listing is omitted.
		if ids := s.listBackups(cluster, target); len(ids) > 0 {
			_, _ = fmt.Sscanf(strings.TrimLeft(ids[len(ids)-1], "0"), "%d", &number)
		}
		return number
	}
	expected := getNumber() + count
	harness.WaitUntil(s.t, func() error {
		if number := getNumber(); number < expected {
			return fmt.Errorf("the newest backup has the number %d, expected %d", number, expected)
		}
		return nil
	})
}

func (s *site) waitForText(getText func() string, pattern string) {
	harness.WaitUntil(s.t, func() error {
		if text := getText(); !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("%.3000s does not match %s", text, pattern)
		}
		return nil
	})
}

func TestScheduleKeepsItsNumberOfBackupsThroughFaults(t *testing.T) {
	t.Parallel()
	s := newSite(t)
	source := s.startCluster(3, map[string]any{"partitions": 2, "backup-target": s3Target, "backup-interval": "1s", "backup-keep": 2})
	readMetrics := func() string { return s.send(http.MethodGet, source.URLs()[2]+"/metrics", "", "anonymous").Body }
	readStatus := func() string { return s.readStatus(source) }
	s.waitForText(readMetrics, `panedb_backup_interval_seconds 1\n`)
	require.Empty(t, s.listBackups(source, s3Target), "an empty cluster takes none")
	s.writeHistory(source, "anonymous", 32, 10)
	s.waitForBackups(source, s3Target, 4)
	require.LessOrEqual(t, len(s.listBackups(source, s3Target)), 3)
	s.waitForText(readMetrics, `panedb_backup_last_success_timestamp_seconds [1-9]`)

	// The store first hangs, and then is full.
	isBlocked, isFull := make(chan struct{}), make(chan struct{})
	reportBlock, fillStore := sync.OnceFunc(func() { close(isBlocked) }), sync.OnceFunc(func() { close(isFull) })
	defer fillStore()
	s.server.SetMiddleware(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method != http.MethodPut || !strings.Contains(r.URL.Path, "/chunks/") {
			next.ServeHTTP(w, r)
			return
		}
		reportBlock()
		<-isFull
		w.WriteHeader(http.StatusInsufficientStorage)
		fmt.Fprintf(w, "<Error><Code>StorageFull</Code><Message>%s</Message></Error>", r.URL)
	})
	<-isBlocked
	for _, step := range []func(){func() {}, fillStore} {
		step()
		s.end += minute
		s.writeHistory(source, "anonymous", 32, 1)
		require.Len(t, harness.Query(t, source.URLs()[0], "load", s.end), 32)
	}
	s.waitForText(readStatus, `the scheduled one on node \d failed .* status 507 StorageFull`)
	s.waitForText(readMetrics, `panedb_backup_failure_timestamp_seconds [1-9]`)
	requireNoCredentials(s, source)

	s.server.SetMiddleware(nil)
	// The first node takes the backups, and uploads a partition.
	source.Nodes[0].Kill()
	s.waitForBackups(source, s3Target, 2)
	require.NoError(t, source.Nodes[0].Start())
	harness.WaitReady(t, source)
	s.waitForText(readMetrics, `panedb_backup_failure_timestamp_seconds 0\n`)
	target := s.startCluster(1, map[string]any{"partitions": 2})
	s.requireCommand(target, "restore", s3Target)
	require.Equal(t, s.readAnswers(source, "anonymous"), s.readAnswers(target, "anonymous"))
	require.NotContains(t, s.readStatus(target, "--json"), "intervals")
}

func TestScheduleBacksUpToADirectory(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	source := s.startCluster(1, map[string]any{"partitions": 2, "backup-target": directory, "backup-interval": "1s", "backup-keep": 1})
	s.writeHistory(source, "anonymous", 32, 10)
	s.waitForBackups(source, directory, 2)
	target := s.startCluster(1, map[string]any{"partitions": 2})
	s.requireCommand(target, "restore", directory)
	require.Equal(t, s.readAnswers(source, "anonymous"), s.readAnswers(target, "anonymous"))
}
