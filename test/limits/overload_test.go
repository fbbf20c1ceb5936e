package limits

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"panedb/internal/localcluster"
	"panedb/test/harness"
)

const memoryLimit = 1 << 30

// formatFleet returns one sample of value 1 for each of seriesCount series, 100 per host.
func formatFleet(seriesCount, second int) string {
	var text strings.Builder
	for index := range seriesCount {
		fmt.Fprintf(&text, "g{instance=\"h%d\",n=\"%d\"} 1 %d\n", index/100, index%100, harness.ToTimestamp(second))
	}
	return text.String()
}

func startLimitedNode(t *testing.T) *localcluster.Node {
	return harness.StartCluster(t, 1, map[string]any{"memory-limit": memoryLimit}).Nodes[0]
}

func requirePeakMemoryWithinLimit(t *testing.T, node *localcluster.Node) {
	t.Helper()
	process, err := procfs.NewProc(harness.ReadPID(node))
	require.NoError(t, err)
	status, err := process.NewStatus()
	require.NoError(t, err)
	require.Less(t, status.VmHWM, uint64(memoryLimit))
}

// m3db/m3 issue 2525: a backlog beyond the lateness limit saturates the receiver.
func TestOldBacklogIsRefusedWithBoundedLog(t *testing.T) {
	t.Parallel()
	node := startLimitedNode(t)
	harness.Import(t, node.URL, harness.FormatCounter(`c{instance="a"}`, 1140, 1215))
	harness.QueryScalar(t, node.URL, `sum(c)`, 1200)

	reply := harness.TryImport(t, node.URL, formatFleet(100_000, 900)+formatFleet(100_000, 0))
	require.Equal(t, http.StatusBadRequest, reply.Status)
	require.Contains(t, reply.Body, "100000")
	require.Less(t, len(reply.Body), 2000)
	require.Equal(t, 100_000.0, harness.QueryScalar(t, node.URL, `sum(count_over_time(g[1h]))`, 1200))
	log, err := os.Stat(node.LogPath())
	require.NoError(t, err)
	require.Less(t, log.Size(), int64(100_000))
}

// prometheus/prometheus issue 14370: heavy queries exhaust the memory.
func TestAllSeriesQueriesNeverExhaustMemory(t *testing.T) {
	t.Parallel()
	const day = 86400
	node := startLimitedNode(t)
	for second := 0; second <= day; second += day / 8 {
		harness.Import(t, node.URL, formatFleet(200_000, second))
	}
	require.Equal(t, 200_000.0, harness.QueryScalar(t, node.URL, `sum(g)`, day))

	var queries errgroup.Group
	expressions := []string{
		`{__name__=~".+"}`, `last_over_time(g[1d])`, `g * 2`, `sum by (instance, n) (g)`,
		`quantile(0.5, g)`, `g / on (n) group_left sum by (n) (g)`, `count_values("v", g)`, `sum(g)`,
	}
	statuses := make([]int, len(expressions))
	for index, expression := range expressions {
		queries.Go(func() error {
			form := url.Values{"query": {expression}, "step": {"15"}, "start": {harness.FormatTime(harness.ToTimestamp(0))}, "end": {harness.FormatTime(harness.ToTimestamp(day))}}
			response, err := http.PostForm(node.URL+"/api/v1/query_range", form)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			statuses[index] = response.StatusCode
			_, err = io.Copy(io.Discard, response.Body)
			return err
		})
	}
	harness.Import(t, node.URL, formatFleet(200_000, day+15))
	require.NoError(t, queries.Wait())
	require.Subset(t, []int{http.StatusOK, http.StatusUnprocessableEntity, http.StatusServiceUnavailable}, statuses)
	require.Equal(t, 200_000.0, harness.QueryScalar(t, node.URL, `sum(g)`, day+15))
	requirePeakMemoryWithinLimit(t, node)
}

// prometheus/prometheus issues 6630 and 6934: replay needs more memory than running.
func TestInterruptedReplayRecoversWithinMemoryLimit(t *testing.T) {
	t.Parallel()
	node := startLimitedNode(t)
	for scrape := range 100 {
		harness.Import(t, node.URL, formatFleet(100_000, 15*scrape))
	}
	requirePeakMemoryWithinLimit(t, node)
	// The delays spread the kills over the start and the replay.
	for _, delay := range []time.Duration{50, 100, 200, 400} {
		node.Kill()
		require.NoError(t, node.Start())
		time.Sleep(delay * time.Millisecond)
	}
	harness.WaitReady(t, node)
	require.Equal(t, 10_000_000.0, harness.QueryScalar(t, node.URL, `sum(count_over_time(g[1h]))`, 15*99))
	requirePeakMemoryWithinLimit(t, node)
}
