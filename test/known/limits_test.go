package known

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"panedb/internal/api"
	"panedb/internal/ingest/jsonlines"
	"panedb/test/harness"
)

// The match has 12,000 active states at each of 16,000 characters.
func TestOneMatchOfALargePatternOutlastsTheTimeout(t *testing.T) {
	t.Parallel()
	const timeout = 200 * time.Millisecond
	nodeURL, now := harness.StartCluster(t, 1, map[string]any{"partitions": 1}).URLs()[0], time.Now().Truncate(time.Minute).Add(-time.Minute).UnixMilli()
	harness.Import(t, nodeURL, fmt.Sprintf("long{text=%q} 1 %d\n", strings.Repeat("a", 16_000), now))
	harness.Query(t, nodeURL, "count(long)", now)
	isLate := false
	// On a busy machine, an attempt can time out before its match begins.
	for attempt := 0; attempt < 20 && !isLate; attempt++ {
		text := fmt.Sprintf(`count(long{text=~"%s[x%d]"})`, strings.Repeat("([ab]*[ac]){1000}", 3), attempt)
		start := time.Now()
		_, err := harness.Send(http.MethodGet, nodeURL+"/api/v1/query?"+url.Values{"query": {text}, "time": {harness.FormatTime(now)}, "timeout": {timeout.String()}}.Encode(), "")
		require.NoError(t, err)
		isLate = time.Since(start) > 2*timeout
	}
	expectBug(t, false, true, isLate)
}

func TestLimitOfComplexityNamesNoFlag(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 1}).URLs()[0]
	text := `label_join(up, "a", ""` + strings.Repeat(`, "instance"`, 300) + `)`
	reply := harness.SendUntilAvailable(t, http.MethodGet, nodeURL+"/api/v1/query?"+url.Values{"query": {text}}.Encode(), "")
	require.Contains(t, reply.Body, "query-too-complex")
	expectBug(t, true, false, strings.Contains(reply.Body, "--"))
}

// A hundred such histograms of one series exceed the memory limit.
func TestAdminImportAdmitsHistogramsOfAnyWidth(t *testing.T) {
	t.Parallel()
	const bucketCount = 100_000
	cluster := harness.StartCluster(t, 1, map[string]any{"partitions": 1, "memory-limit": 256 << 20})
	sample := &histogram.FloatHistogram{Schema: 8, PositiveSpans: []histogram.Span{{Length: bucketCount}}, PositiveBuckets: make([]float64, bucketCount)}
	line := jsonlines.AppendSeries(nil, []byte(`{"__name__":"wide"}`), promql.Series{Histograms: []promql.HPoint{{T: time.Now().Add(-time.Hour).UnixMilli(), H: sample}}})
	var reply harness.Reply
	harness.WaitUntil(t, func() (err error) {
		reply, err = harness.Send(http.MethodPost, cluster.URLs()[0]+"/api/v1/import", string(line), api.TokenHeader, cluster.AdminToken)
		if err == nil && reply.Status == http.StatusServiceUnavailable {
			err = fmt.Errorf("status 503: %s", reply.Body)
		}
		return err
	})
	expectBug(t, http.StatusBadRequest, http.StatusNoContent, reply.Status)
}
