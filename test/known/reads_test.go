package known

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

func TestSumTakesSeriesThatDifferOnlyInTheirUnit(t *testing.T) {
	nodeURL, end := startNode(t)
	harness.Import(t, nodeURL, fmt.Sprintf("size{__unit__=\"bytes\"} 1 %d\nsize{__unit__=\"bits\"} 8 %[1]d\n", end))
	harness.Query(t, nodeURL, "size", end)
	reply, err := harness.Send(http.MethodGet, nodeURL+"/api/v1/query?"+url.Values{"query": {"sum(max_over_time(size[1m]))"}, "time": {harness.FormatTime(end)}}.Encode(), "")
	require.NoError(t, err)
	expectBug(t, http.StatusUnprocessableEntity, http.StatusOK, reply.Status)
}

// The rule fails from the step at which host a has two series, so its last point of host b has the value 1.
func TestRuleThatFailsForATypeLabelHasPointsUnderAMatcher(t *testing.T) {
	t.Parallel()
	rules := harness.WriteFile(t, "rules.yaml", "groups: [{name: g, interval: 15s, rules: [{record: recorded, expr: 'max_over_time(load[5m])'}]}]")
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "rules": []string{rules}}).URLs()[0]
	end := time.Now().Add(-30 * time.Second).Truncate(15 * time.Second).UnixMilli()
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"a\"} 1 %d\nload{instance=\"b\"} 1 %[1]d\nload{instance=\"a\",__type__=\"gauge\"} 2 %d\nload{instance=\"b\"} 2 %[2]d\n", end-15_000, end))
	expectBug(t, 1, 2, harness.Query(t, nodeURL, `sum(recorded{instance="b"})`, end)["{}"])
}

func TestProducerWhoseSamplesAreAllTooLateIsNotListed(t *testing.T) {
	nodeURL, end := startNode(t)
	harness.Import(t, nodeURL, fmt.Sprintf("load{instance=\"current\"} 1 %d\n", end))
	harness.Query(t, nodeURL, "load", end)
	reply, err := harness.Send(http.MethodPost, nodeURL+"/api/v1/import/prometheus", fmt.Sprintf("load{instance=\"late\"} 1 %d\n", end-time.Hour.Milliseconds()))
	require.NoError(t, err)
	require.Contains(t, reply.Body, "sample-too-late")
	harness.Query(t, nodeURL, "load", end)
	var producers []struct{ Instance string }
	harness.GetData(t, nodeURL, "/api/v1/status/lagging_producers", nil, &producers)
	expectBug(t, true, false, slices.Contains(producers, struct{ Instance string }{"late"}))
}
