package lifecycle

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/coordinator"
	"panedb/internal/node"
	"panedb/internal/topology"
	"panedb/test/harness"
)

// The watermark follows the clock once the silent sender is overdue, about 6 s after the recovery. A slow run can miss the
// refusals before that. It must still show no lower watermark, and a further run must then show them.
func TestNoAnswerCoversLessAfterTheForcedRecoveryOfAStaleSurvivor(t *testing.T) {
	t.Parallel()
	const maxRunCount = 4
	for range maxRunCount {
		if verifyRecoveryOfStaleSurvivor(t) {
			return
		}
	}
	t.Fatalf("the watermark was current right after each of %d recoveries, expected it to wait for the sender's backlog", maxRunCount)
}

// verifyRecoveryOfStaleSurvivor keeps node 1 down while the others move the watermark, and then makes it the only survivor. The sender
// still has its backlog. isRefused reports that the queries and the status all preceded the watermark's return to the clock.
func verifyRecoveryOfStaleSurvivor(t *testing.T) (isRefused bool) {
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
	bound := time.Now().UnixMilli() / topology.PaneWidth * topology.PaneWidth
	require.GreaterOrEqual(t, bound, earlier)
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, survivor.URL+"/api/v1/admin/nodes/force_remove?node=2&node=3&confirm=true", "", "Authorization", "Bearer "+cluster.AdminToken)
		if err == nil && reply.Status != http.StatusOK {
			err = errors.New(reply.Body)
		}
		return err
	})
	harness.WaitReady(t, survivor)
	isRefused = true
	for _, parameter := range []string{"", "&min_watermark=1"} {
		reply, err := harness.Send(http.MethodGet, survivor.URL+"/api/v1/query?query=up&timeout=1s"+parameter, "")
		require.NoError(t, err)
		if reply.Status != http.StatusServiceUnavailable {
			watermark, err := strconv.ParseInt(reply.Header.Get("X-Panedb-Watermark"), 10, 64)
			require.NoError(t, err, reply.Body)
			require.GreaterOrEqual(t, watermark, bound, "the watermark of a reply with status %d", reply.Status)
			isRefused = false
		}
	}
	harness.WaitUntil(t, func() error {
		var status coordinator.Status
		harness.GetData(t, survivor.URL, node.StatusPath, nil, &status)
		if status.Watermark >= bound {
			isRefused = false
			return nil
		}
		require.False(t, status.AnswersQueries)
		if !strings.Contains(fmt.Sprint(status.Problems), "may have answered") {
			return fmt.Errorf("the problems %q do not name the wait for the watermark", status.Problems)
		}
		return nil
	})
	for _, scrape := range scrapes {
		harness.Import(t, survivor.URL, scrape)
	}
	scrapeUntil(survivor.URL, earlier, earlier)
	return isRefused
}
