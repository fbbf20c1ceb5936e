package known

import (
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
