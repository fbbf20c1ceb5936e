package keeping

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"testing"
	"time"

	"panedb/internal/localcluster"
	"panedb/internal/tenant"
	"panedb/internal/tenant/tenanttest"
	"panedb/test/harness"

	"github.com/stretchr/testify/require"
)

func sendDeletion(t *testing.T, cluster *localcluster.Cluster, parameters url.Values) harness.Reply {
	nodeURLs := cluster.URLs()
	reply, err := harness.Send(http.MethodPost, nodeURLs[len(nodeURLs)-1]+"/api/v1/admin/tsdb/delete_series?"+parameters.Encode(), "", "Authorization", "Bearer "+cluster.AdminToken)
	require.NoError(t, err)
	return reply
}

func (s *historySender) advanceUntilDeleted(deletion url.Values) {
	harness.WaitUntil(s.t, func() error {
		if s.advanceWatermark(); sendDeletion(s.t, s.cluster, deletion).Status != http.StatusNoContent {
			return errors.New("the deletion is pending")
		}
		return nil
	})
}

// The deletion is pending during a late sample of its series and a backup. The source and a restored cluster then apply it alike.
func TestPendingDeletionKeepsRecordedPointsAndLaterWrites(t *testing.T) {
	t.Parallel()
	const rules = totalRule + `, {record: copy, expr: load}, {record: missing, expr: 'absent(load{instance="b"})'}`
	source := harness.StartCluster(t, 3, map[string]any{"partitions": 3, "rules": []string{harness.WriteFile(t, "rules.yaml", "groups: [{name: g, rules: ["+rules+"]}]")}})
	end, deletion := time.Now().UnixMilli()/minute*minute-12*hour, url.Values{"match[]": {`{instance="b"}`}}
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load{instance=\"b\"} 10 %d\nload{instance=\"a\"} 1 %d\n", end-2*minute, end))
	require.Equal(t, 11.0, querySum(t, source, "total", end))
	reply := sendDeletion(t, source, deletion)
	require.Equal(t, http.StatusServiceUnavailable, reply.Status)
	require.Contains(t, reply.Body, "the points of copy, missing, total through")
	harness.Import(t, source.URLs()[0], fmt.Sprintf("load{instance=\"b\"} 1000 %d\nload{instance=\"late\"} 100 %d\n", end-3*minute, end))
	directory, restored, used := t.TempDir(), startWithRules(t, rules, map[string]any{}), startSingleNode(t)
	requireCommand(t, source, "backup", directory)
	requireCommand(t, restored, "restore", directory)
	harness.EndRestoredSenderWait(t, restored, end)
	output, err := runCommand(t, source, "restore", directory)
	require.Error(t, err)
	require.Contains(t, output, "import-premature")
	harness.Import(t, used.URLs()[0], fmt.Sprintf("other 1 %d\n", end))
	harness.Query(t, used.URLs()[0], "other", end)
	requireCommand(t, used, "restore", directory)

	for index, cluster := range []*localcluster.Cluster{used, restored, source} {
		if sender := (historySender{t, cluster, end}); cluster != used {
			sender.advanceUntilDeleted(deletion)
		} else if tenanttest.GetTenant() != tenant.Anonymous {
			continue // It has got the tenant's groups too, and so computes the step at end itself.
		}
		for expression, expected := range map[string]float64{
			"total": 111, "missing": 0, `sum_over_time(load{instance="b"}[1h])`: 1000, `count_over_time(copy{instance="b"}[1h])`: 0, "copy": 101,
		} {
			require.Equal(t, expected, querySum(t, cluster, expression, end), "%s in cluster %d", expression, index)
		}
	}
}

func TestImmediateDeletionWaitsForNoRule(t *testing.T) {
	t.Parallel()
	cluster, end := startWithRules(t, totalRule, map[string]any{}), time.Now().UnixMilli()/minute*minute-minute
	harness.Import(t, cluster.URLs()[0], fmt.Sprintf("load{job=\"a\"} 1 %[1]d\nload{job=\"b\"} 10 %[1]d\nunread{job=\"c\"} 1 %[1]d\n", end))
	require.Equal(t, 11.0, querySum(t, cluster, "total", end))
	require.Equal(t, http.StatusNoContent, sendDeletion(t, cluster, url.Values{"match[]": {`{job="c"}`}}).Status)
	require.Equal(t, http.StatusBadRequest, sendDeletion(t, cluster, url.Values{"match[]": {`{job="b"}`}, "immediate": {"yes"}}).Status)
	require.Equal(t, http.StatusNoContent, sendDeletion(t, cluster, url.Values{"match[]": {`{job="b"}`}, "immediate": {"true"}}).Status)
	require.Equal(t, 2.0, querySum(t, cluster, `{__name__=~"total|load|unread"}`, end))
}

// startWithStoredPoints returns a cluster with an hour of samples, whose points of total are partly stored.
func startWithStoredPoints(t *testing.T) (cluster *localcluster.Cluster, end int64) {
	cluster, end = startWithRules(t, totalRule, map[string]any{"placement": "maintain-all"}), time.Now().UnixMilli()/minute*minute-12*hour
	var text string
	for timestamp := end - hour; timestamp <= end; timestamp += 15_000 {
		text += fmt.Sprintf("load{instance=\"a\",source=\"1\"} 1 %[1]d\nload{instance=\"a\",source=\"2\"} 2 %[1]d\n", timestamp)
	}
	harness.Import(t, cluster.URLs()[0], text)
	harness.WaitUntil(t, func() error {
		if querySum(t, cluster, "count_over_time(panedb_rule_stored[16m])", end) == 0 {
			return errors.New("the settled points are not stored")
		}
		return nil
	})
	return cluster, end
}

func TestDeletionOfAnInputRemovesNoRecordedPoint(t *testing.T) {
	t.Parallel()
	cluster, end := startWithStoredPoints(t)
	deletion := url.Values{"match[]": {"load"}}
	commitDeletion(t, cluster, deletion)
	require.Equal(t, 3*240.0, querySum(t, cluster, "sum_over_time(total[1h])", end))
	(&historySender{t, cluster, end}).advanceUntilDeleted(deletion)
	require.Equal(t, 3*240.0, querySum(t, cluster, "sum_over_time(total[1h])", end))
	require.Zero(t, querySum(t, cluster, "count_over_time(load[2h])", end))
}

// Each deletion invalidates the maintained answers.
func TestRepeatedQueriesForRangeVectorsSurviveDeletions(t *testing.T) {
	t.Parallel()
	cluster, end := startWithStoredPoints(t)
	for round := range int64(40) {
		now := end + round/4*15_000
		if round%4 == 0 {
			harness.Import(t, cluster.URLs()[0], fmt.Sprintf("load{instance=\"a\",source=\"1\"} 1 %[1]d\nload{instance=\"a\",source=\"2\"} 2 %[1]d\n", now))
			require.Equal(t, 3.0, querySum(t, cluster, "total", now))
		}
		if start := now - 1300_000; round%10 == 9 {
			deletion := url.Values{"match[]": {`{source="2"}`}, "start": {harness.FormatTime(start)}, "end": {harness.FormatTime(start + 10_000)}, "immediate": {"true"}}
			require.Equal(t, http.StatusNoContent, sendDeletion(t, cluster, deletion).Status)
		}
		for expression, expected := range map[string]int{
			"total[30m]": http.StatusOK, "(sum(load) * 3)[30m:15s]": http.StatusOK, `label_replace(load, "source", "", "", "")[4m:15s]`: http.StatusUnprocessableEntity,
		} {
			for _, age := range []int64{0, 30_000, 77_000} {
				form := url.Values{"query": {expression}, "time": {harness.FormatTime(now - age)}}
				reply := harness.SendUntilAvailable(t, http.MethodGet, cluster.URLs()[0]+"/api/v1/query?"+form.Encode(), "")
				require.Equal(t, expected, reply.Status, reply.Body)
			}
		}
	}
}
