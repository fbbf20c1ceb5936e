package keeping

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"panedb/internal/localcluster"
	"panedb/test/harness"

	"github.com/stretchr/testify/require"
)

const totalRule = "{record: total, expr: sum(load)}"

// restoreIntoNewCluster returns a cluster with rules, and with a backup of source.
func restoreIntoNewCluster(t *testing.T, source *localcluster.Cluster, rules string) *localcluster.Cluster {
	target, directory := startWithRules(t, rules, map[string]any{}), t.TempDir()
	requireCommand(t, source, "backup", directory)
	requireCommand(t, target, "restore", directory)
	return target
}

func querySum(t *testing.T, cluster *localcluster.Cluster, expression string, time int64) float64 {
	return harness.Query(t, cluster.URLs()[0], "sum("+expression+")", time)["{}"]
}

func TestLateSampleCorrectsRestoredRecordedPoints(t *testing.T) {
	t.Parallel()
	source, end := startWithRules(t, totalRule, map[string]any{}), time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load{instance=\"a\"} 1 %d\n", end))
	require.Equal(t, 1.0, querySum(t, source, "total", end))
	for _, rules := range []string{totalRule, "{record: total, expr: count(load)}", ""} {
		target := restoreIntoNewCluster(t, source, rules)
		harness.Import(t, target.URLs()[0], fmt.Sprintf("load{instance=\"late\"} 10 %d\n", end))
		require.Equal(t, 11.0, querySum(t, target, "total", end), rules)
	}
}

func TestImportKeepsTheRecordedPointsOfASendersBacklog(t *testing.T) {
	t.Parallel()
	start := time.Now().UnixMilli()/minute*minute - hour
	writeSample := func(name string, time int64) string {
		return harness.WriteFile(t, "history.om", fmt.Sprintf("%s 1 %d\n# EOF\n", name, time/1000))
	}
	imported, end := startWithRules(t, totalRule, map[string]any{}), start+9*minute
	requireImport(t, imported, writeSample("load", start))
	for _, cluster := range []*localcluster.Cluster{imported, restoreIntoNewCluster(t, imported, totalRule)} {
		for timestamp := start + minute; timestamp <= end; timestamp += minute {
			harness.Import(t, cluster.URLs()[0], fmt.Sprintf("load 1 %d\n", timestamp))
		}
		require.Equal(t, 36.0, querySum(t, cluster, "count_over_time(total[1h])", end))
		requireImport(t, cluster, writeSample("other", end))
		output, err := runImport(t, cluster, writeSample("total", end-7000))
		require.Error(t, err)
		require.Contains(t, output, "import-premature")
		require.Equal(t, 36.0, querySum(t, cluster, "count_over_time(total[1h])", end))
	}
}

// The backup's last minute has only recorded points, which the target computes itself.
func TestRestoreIntoAnIdleClusterWithTheSameRules(t *testing.T) {
	t.Parallel()
	source, target := startWithRules(t, totalRule, map[string]any{}), startWithRules(t, totalRule, map[string]any{})
	directory, end := t.TempDir(), time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, target.URLs()[0], fmt.Sprintf("other 1 %d\n", end-hour))
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 1 %d\n", end-2*minute))
	require.Equal(t, 9.0, querySum(t, source, "count_over_time(total[1h])", end))
	harness.Query(t, target.URLs()[0], "other", end-hour)
	requireCommand(t, source, "backup", directory)
	requireCommand(t, target, "restore", directory)
	require.Equal(t, 9.0, querySum(t, target, "count_over_time(total[1h])", end))
}

// A proxy delays the samples of the backup until the target's watermark has been an hour past them for many epochs.
func TestSlowRestoreKeepsTheNewestRecordedPoints(t *testing.T) {
	t.Parallel()
	source, target := startWithRules(t, totalRule, map[string]any{}), startWithRules(t, totalRule, map[string]any{})
	targetURL, directory, end := target.URLs()[0], t.TempDir(), time.Now().UnixMilli()/minute*minute-12*hour
	harness.Import(t, targetURL, fmt.Sprintf("other 1 %d\n", end))
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load 1 %d\nload 5 %d\n", end-2*minute, end))
	require.Equal(t, 13.0, querySum(t, source, "sum_over_time(total[1h])", end))
	requireCommand(t, source, "backup", directory)
	harness.Query(t, targetURL, "other", end)

	parsedURL, err := url.Parse(targetURL)
	require.NoError(t, err)
	delayed, released := make(chan struct{}), make(chan struct{})
	reportDelay, release := sync.OnceFunc(func() { close(delayed) }), sync.OnceFunc(func() { close(released) })
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/restore") && r.URL.Query().Get("unstored") == "0" {
			reportDelay()
			<-released
		}
		httputil.NewSingleHostReverseProxy(parsedURL).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	defer release()
	command, exited := newCommand(t, proxy.URL, target.AdminToken, "restore", directory), make(chan error, 1)
	go func() { exited <- command.Run() }()
	select {
	case <-delayed:
	case err := <-exited:
		t.Fatalf("no request of the restore was delayed: %v", err)
	}
	sender := &historySender{t, target, end}
	for range 20 {
		sender.advanceWatermark()
	}
	release()
	require.NoError(t, <-exited)
	sender.advanceUntilStored(end)
	require.Equal(t, 13.0, querySum(t, target, "sum_over_time(total[1h])", end))
}

// Each run is killed one request later than the one before it, until one succeeds.
func TestRestoreWithAPendingDeletionSurvivesEveryInterruption(t *testing.T) {
	t.Parallel()
	source, end := startWithTwoHosts(t, 1, totalRule)
	commitDeletion(t, source, hostDeletion)
	harness.Import(t, source.URLs()[0], fmt.Sprintf(`load{instance="b"} 1000 %d`, end-minute))
	target, directory := startWithRules(t, totalRule, map[string]any{}), t.TempDir()
	requireCommand(t, source, "backup", directory)
	targetURL, err := url.Parse(target.URLs()[0])
	require.NoError(t, err)
	var statusOutput string
	for limit, isComplete := int64(1), false; !isComplete; limit++ {
		require.Less(t, limit, int64(40))
		var requestCount atomic.Int64
		started := make(chan *os.Process, 1)
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if requestCount.Add(1) == limit {
				_ = (<-started).Kill() // Wait reports the outcome.
				panic(http.ErrAbortHandler)
			}
			httputil.NewSingleHostReverseProxy(targetURL).ServeHTTP(w, r)
		}))
		command := newCommand(t, proxy.URL, target.AdminToken, "restore", directory)
		require.NoError(t, command.Start())
		started <- command.Process
		isComplete = command.Wait() == nil
		proxy.Close()
		statusOutput += readStatus(t, target)
	}
	require.Regexp(t, `Restore: .* is running`, statusOutput)
	require.NotContains(t, readStatus(t, target), "Restore:")
	harness.EndRestoredSenderWait(t, target, end)
	(&historySender{t, target, end}).advanceUntilDeleted(hostDeletion)
	require.Equal(t, []float64{11, 1001}, []float64{querySum(t, target, "total", end), querySum(t, target, "sum_over_time(load[1h])", end)})
}

// historySender moves the watermark of a cluster that is hours behind the clock.
type historySender struct {
	t          *testing.T
	cluster    *localcluster.Cluster
	newestTime int64
}

func (s *historySender) advanceWatermark() {
	s.newestTime = min(s.newestTime+4*minute, time.Now().UnixMilli()/minute*minute-hour)
	harness.Import(s.t, s.cluster.URLs()[0], fmt.Sprintf("other 1 %d\n", s.newestTime))
	harness.Query(s.t, s.cluster.URLs()[0], "other", s.newestTime)
}

func (s *historySender) advanceUntilStored(through int64) {
	harness.WaitUntil(s.t, func() error {
		s.advanceWatermark()
		if boundary := querySum(s.t, s.cluster, "min(max_over_time(timestamp(panedb_rule_stored)[12h:1m]))", s.newestTime); 1000*boundary < float64(through) {
			return fmt.Errorf("the boundary is %.0f s, expected at least %d s", boundary, through/1000)
		}
		return nil
	})
}
