package known

import (
	"fmt"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// Only the newest sample of an import moves the watermark, and its instance exceeds --max-label-value-length.
func TestImportWithARefusedNewestSampleIsInvisible(t *testing.T) {
	t.Parallel()
	cluster, startSeconds := harness.StartCluster(t, 1, map[string]any{"partitions": 2}), time.Now().Add(-time.Hour).Unix()
	text := fmt.Sprintf("load{instance=\"a\"} 1 %d\nload{instance=%q} 1 %d\n# EOF\n", startSeconds, strings.Repeat("x", 20_000), startSeconds+60)
	output, err := exec.CommandContext(t.Context(), harness.Executable, "import", harness.WriteFile(t, "history.om", text),
		"--state-file", filepath.Join(t.TempDir(), "state"), "--url", cluster.URLs()[0], "--token-file", harness.WriteFile(t, "token", cluster.AdminToken)).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "label-too-long")
	var vector struct{ Result []any }
	harness.GetData(t, cluster.URLs()[0], "/api/v1/query", url.Values{"query": {"load"}, "time": {fmt.Sprint(startSeconds)}}, &vector)
	expectBug(t, 1, 0, len(vector.Result))
	harness.Import(t, cluster.URLs()[0], "other 1\n")
	require.Len(t, harness.Query(t, cluster.URLs()[0], "load", startSeconds*1000), 1)
}
