package lifecycle

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
	"panedb/test/harness"
)

// Node 1 is down while the others move the watermark, and is then the only survivor. The sender still has its backlog.
func TestNoAnswerCoversLessAfterTheForcedRecoveryOfAStaleSurvivor(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 3, map[string]any{"partitions": 1})
	survivor, start := cluster.Nodes[0], time.Now().UnixMilli()
	var scrapes []string
	// scrapeUntil sends current samples until an answer has at least minWatermark. No answer may have less than earlier.
	scrapeUntil := func(nodeURL string, minWatermark, earlier int64) (watermark int64) {
		harness.WaitUntil(t, func() error {
			scrapes = append(scrapes, fmt.Sprintf("up{instance=\"a\"} 1 %d\n", time.Now().UnixMilli()))
			harness.Import(t, nodeURL, scrapes[len(scrapes)-1])
			reply, err := harness.Send(http.MethodGet, nodeURL+"/api/v1/query?query=up&timeout=1s", "")
			if err != nil || reply.Status != http.StatusOK {
				return errors.Join(err, errors.New(reply.Body))
			}
			watermark, err = strconv.ParseInt(reply.Header.Get("X-Panedb-Watermark"), 10, 64)
			require.NoError(t, err)
			require.GreaterOrEqual(t, watermark, earlier)
			if watermark < minWatermark {
				return fmt.Errorf("got the watermark %d, expected at least %d", watermark, minWatermark)
			}
			return nil
		})
		return watermark
	}
	known := scrapeUntil(survivor.URL, start+topology.PaneWidth, 0)
	survivor.Kill()
	earlier := scrapeUntil(cluster.Nodes[1].URL, known+2*topology.PaneWidth, known)
	cluster.Nodes[1].Kill()
	cluster.Nodes[2].Kill()
	require.NoError(t, survivor.Start())
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, survivor.URL+"/api/v1/admin/nodes/force_remove?node=2&node=3&confirm=true", "", "Authorization", "Bearer "+cluster.AdminToken)
		if err == nil && reply.Status != http.StatusOK {
			err = errors.New(reply.Body)
		}
		return err
	})
	harness.WaitReady(t, survivor)
	for _, parameter := range []string{"", "&min_watermark=1"} {
		reply, err := harness.Send(http.MethodGet, survivor.URL+"/api/v1/query?query=up&timeout=1s"+parameter, "")
		require.NoError(t, err)
		require.Equal(t, http.StatusServiceUnavailable, reply.Status, "watermark %s after %d", reply.Header.Get("X-Panedb-Watermark"), earlier)
	}
	var status struct {
		AnswersQueries bool
		Problems       []string
	}
	harness.GetData(t, survivor.URL, "/api/v1/status/cluster", nil, &status)
	require.False(t, status.AnswersQueries)
	require.Contains(t, fmt.Sprint(status.Problems), "may have answered")
	for _, scrape := range scrapes {
		harness.Import(t, survivor.URL, scrape)
	}
	scrapeUntil(survivor.URL, earlier, earlier)
}
