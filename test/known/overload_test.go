package known

import (
	"net/http"
	"net/url"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// KB36. The query fits a line to 100,000 points at each of 100,000 steps. Its sums are compensated, so no step can reuse them.
func TestQueryThatCannotFinishIsRefusedOnlyAtItsTimeout(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, nil).URLs()[0]
	harness.Import(t, nodeURL, "up 1\n")
	harness.Query(t, nodeURL, "vector(1)", 1_000_000_000)
	form := url.Values{"query": {"deriv(vector(time() % 977)[100000s:1s])"}, "start": {"200000"}, "end": {"300000"}, "step": {"1"}, "timeout": {"2s"}}
	reply, err := harness.Send(http.MethodGet, nodeURL+"/api/v1/query_range?"+form.Encode(), "")
	require.NoError(t, err)
	expectBug(t, "query-overload", "query-timeout", regexp.MustCompile(`query-(overload|timeout)`).FindString(reply.Body))
}
