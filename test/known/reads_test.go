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
