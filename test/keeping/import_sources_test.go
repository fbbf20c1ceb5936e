package keeping

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func writeTenantBlock(t *testing.T, tenantName string, start, end int64) string {
	path := writeBlock(t, t.TempDir(), start, end)
	editFile(t, filepath.Join(path, "meta.json"), func(text string) string {
		return fmt.Sprintf(`{"thanos": {"labels": {"__org_id__": %q}},`, tenantName) + text[1:]
	})
	return path
}

func TestSecondServerIsNotImportedIntoTheSeriesOfTheFirst(t *testing.T) {
	t.Parallel()
	cluster, start := startSingleNode(t), new(fleet).startBeforeNow(day).start
	requireImport(t, cluster, writeBlock(t, t.TempDir(), start, start+hour))
	second := writeBlock(t, t.TempDir(), start+7000, start+hour)
	output, err := runImport(t, cluster, second)
	require.Error(t, err)
	require.Contains(t, output, "import-sources-merge: 120 refused")
	require.EqualValues(t, 120, countLoadSamples(t, cluster, start+hour-minute))
	requireImport(t, cluster, second, "--external-label", "server=second")
}

func TestShortSeriesOfASecondServerAreNotImportedIntoThoseOfTheFirst(t *testing.T) {
	t.Parallel()
	cluster, start := startSingleNode(t), new(fleet).startBeforeNow(day).start
	requireImport(t, cluster, writeBlock(t, t.TempDir(), start, start+2*minute))
	dataDirectory := t.TempDir()
	writeBlock(t, dataDirectory, start+7000, start+2*minute)
	require.NoError(t, os.Mkdir(filepath.Join(dataDirectory, "wal"), 0o700))
	output, err := runImport(t, cluster, dataDirectory)
	require.Error(t, err)
	require.Contains(t, output, "import-sources-merge: 4 refused")
	require.EqualValues(t, 4, countLoadSamples(t, cluster, start+minute))

	// Without a log beside it, it can be a further part of the first source, which promtool has built.
	require.NoError(t, os.Remove(filepath.Join(dataDirectory, "wal")))
	requireImport(t, cluster, dataDirectory)
	require.EqualValues(t, 8, countLoadSamples(t, cluster, start+minute+7000))
}

// The block also has a series of a name that the cluster records.
func TestShortSeriesBesideRuleOutputAreNotImportedIntoThoseOfAnotherServer(t *testing.T) {
	t.Parallel()
	cluster, start := startWithRules(t, "{record: latency, expr: unused}", map[string]any{}), new(fleet).startBeforeNow(hour).start
	requireImport(t, cluster, writeBlock(t, t.TempDir(), start, start+2*minute))
	dataDirectory := t.TempDir()
	writeBlock(t, dataDirectory, start+7000, start+2*minute)
	require.NoError(t, os.Mkdir(filepath.Join(dataDirectory, "wal"), 0o700))
	output, err := runImport(t, cluster, dataDirectory)
	require.Error(t, err)
	require.Contains(t, output, "import-sources-merge: 4 refused")
	require.EqualValues(t, 4, countLoadSamples(t, cluster, start+minute))
	require.Equal(t, map[string]float64{"{}": 2}, harness.Query(t, cluster.URLs()[0], "count_over_time(latency[1h])", start+minute))
}

func TestOverlappingBlocksOfOneServerAreImportedWhole(t *testing.T) {
	t.Parallel()
	cluster, start, directory := startSingleNode(t), new(fleet).startBeforeNow(day).start, t.TempDir()
	writeBlock(t, directory, start, start+hour)
	writeBlock(t, directory, start+7000, start+hour-minute)
	for range 2 {
		requireImport(t, cluster, directory)
		require.EqualValues(t, 2*(60+59), countLoadSamples(t, cluster, start+hour-minute))
	}
}

func TestRefusedTenantKeepsAnImportFromSendingAnyOther(t *testing.T) {
	t.Parallel()
	cluster, start := startSingleNode(t), new(fleet).startBeforeNow(day).start
	requireImport(t, cluster, writeTenantBlock(t, "other", start, start+hour), "--tenant", "team-b")
	output, err := runImport(t, cluster, writeTenantBlock(t, "anonymous", start, start+hour), writeTenantBlock(t, "team-b", start, start+hour))
	require.Error(t, err)
	require.Contains(t, output, "import-sources-merge")
	require.Zero(t, countLoadSamples(t, cluster, start+hour-minute))
}

func TestImportNamesATenantWhoseSamplesALaterOneExpires(t *testing.T) {
	t.Parallel()
	cluster, start := startSingleNode(t), new(fleet).startBeforeNow(day).start
	output, err := runImport(t, cluster, writeTenantBlock(t, "team-a", start-20*day, start-20*day+hour), writeTenantBlock(t, "team-b", start, start+hour))
	require.Error(t, err)
	require.Contains(t, output, "older than the cluster's retention")
}

func TestImportOfLinesIntoANewClusterReportsExpiredSamples(t *testing.T) {
	t.Parallel()
	for name, requests := range map[string][][]int64{"one request": {{20, 10, 1}}, "three requests": {{20, 19}, {10}, {1}}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, now := startSingleNode(t), new(fleet).startBeforeNow(0).start
			for index, ages := range requests {
				var lines string
				for _, age := range ages {
					lines += fmt.Sprintf(`{"metric":{"__name__":"load"},"values":[1],"timestamps":[%d]}`+"\n", now-age*day)
				}
				reply := harness.SendUntilAvailable(t, http.MethodPost, strings.Replace(cluster.URLs()[0], "//", "//admin:"+cluster.AdminToken+"@", 1)+"/api/v1/import", lines)
				if index < len(requests)-1 {
					require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
					continue
				}
				require.Equal(t, http.StatusBadRequest, reply.Status, reply.Body)
				require.Contains(t, reply.Body, "older than the cluster's retention")
			}
			require.EqualValues(t, 2, countLoadSamples(t, cluster, now-day))
		})
	}
}

// Node 1 is down while the units are sent. The proxy replaces the other two with it before the import finishes.
func TestRunningImportRepeatsItsUnitsAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	cluster, start := harness.StartCluster(t, 3, map[string]any{"partitions": 2}), new(fleet).startBeforeNow(day).start
	survivor := cluster.Nodes[0]
	survivor.Kill()
	var targetURL atomic.Pointer[string]
	targetURL.Store(&cluster.Nodes[1].URL)
	hasSent, isRecovered := make(chan struct{}), make(chan struct{})
	announceFinish := sync.OnceFunc(func() { close(hasSent) })
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		if strings.HasSuffix(request.In.URL.Path, "/finish") {
			announceFinish()
			select {
			case <-isRecovered:
			case <-t.Context().Done():
			}
		}
		target, err := url.Parse(*targetURL.Load())
		assert.NoError(t, err)
		request.SetURL(target)
	}})
	t.Cleanup(proxy.Close)
	command := exec.CommandContext(t.Context(), harness.Executable, harness.AddTenantFlag([]string{
		"import", writeBlock(t, t.TempDir(), start, start+hour), "--url", proxy.URL,
		"--state-file", filepath.Join(t.TempDir(), "state"), "--token-file", harness.WriteFile(t, "token", cluster.AdminToken),
	})...)
	var output []byte
	exited := make(chan error, 1)
	go func() {
		var err error
		output, err = command.CombinedOutput()
		exited <- err
	}()
	select {
	case <-hasSent:
	case err := <-exited:
		require.FailNow(t, "the import has ended before its finish request", "%v: %s", err, output)
	}
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	require.NoError(t, survivor.Start())
	adminURL := strings.Replace(survivor.URL, "//", "//admin:"+cluster.AdminToken+"@", 1)
	reply := harness.SendUntilAvailable(t, http.MethodPost, adminURL+"/api/v1/admin/nodes/force_remove?confirm=true&node=2&node=3", "")
	require.Equal(t, http.StatusOK, reply.Status, reply.Body)
	harness.WaitReady(t, survivor)
	targetURL.Store(&survivor.URL)
	close(isRecovered)
	err := <-exited
	require.NoError(t, err, string(output))
	require.EqualValues(t, 120, harness.Query(t, survivor.URL, "sum(count_over_time(load[1d]))", start+hour-minute)["{}"], string(output))
}
