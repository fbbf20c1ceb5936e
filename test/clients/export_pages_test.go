package clients

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
	"panedb/test/harness"
)

// sendAsTenant repeats a request with exportAdminToken until it is not refused as unavailable.
func sendAsTenant(t *testing.T, method, address, body, tenantName string) harness.Reply {
	return harness.SendUntilAvailable(t, method, address, body, tenant.Header, tenantName, "X-Panedb-Token", exportAdminToken)
}

// The first cluster exports everything in one page. The rules have stored a part of their points.
func TestExportsOfManyPagesHaveTheRecordedSeriesAndTheTenants(t *testing.T) {
	t.Parallel()
	rules := harness.WriteFile(t, "rules.yaml", `groups: [{name: g, rules: [{record: 'load:copy', expr: load + 1, labels: {kind: copy}},
  {record: 'load:sum', expr: sum by (team) (load)}, {record: 'load:top', expr: 'topk(3, load:copy)'}]}]`)
	end, exports := harness.GetPaneEnd()-3_600_000, map[string][][]string{}
	for _, limit := range []string{"2GiB", "2MiB"} {
		nodeURL := startExportCluster(t, 1, map[string]any{"rules": []string{rules}, "query-max-memory": limit, "memory-limit": map[string]string{"2GiB": "4GiB", "2MiB": "512MiB"}[limit]})
		var text strings.Builder
		for timestamp := end - 100*15_000; timestamp <= end; timestamp += 15_000 {
			for host := range 1500 {
				if host%7 != 0 || timestamp > end-60_000 {
					fmt.Fprintf(&text, "load{instance=\"h%d\",team=\"t%d\"} %d %d\n", host, host%3, int64(host)+timestamp%1009, timestamp)
				}
			}
			for _, name := range []string{"anonymous", "blue"} {
				require.Equal(t, http.StatusNoContent, sendAsTenant(t, "POST", nodeURL+"/api/v1/import/prometheus", text.String(), name).Status)
			}
			text.Reset()
		}
		for _, name := range []string{"anonymous", "anonymous|blue"} {
			form := url.Values{"match[]": {`{__name__=~"load.*"}`}, "end": {harness.FormatTime(end)}, "min_watermark": {harness.FormatTime(end)}}
			reply := sendAsTenant(t, "GET", nodeURL+"/api/v1/export?"+form.Encode(), "", name)
			require.Equal(t, http.StatusOK, reply.Status, reply.Body)
			exports[name] = append(exports[name], describeLines(t, reply.Body))
		}
	}
	for name, described := range exports {
		require.Greater(t, len(described[0]), 1500*(2+strings.Count(name, "|")), name)
		require.Equal(t, len(described[0]), len(described[1]), name)
		require.True(t, slices.Equal(described[0], described[1]), name)
	}
}

func TestExportThatLosesItsPartitionsIsIncomplete(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, 2, map[string]any{
		"partitions": 4, "replicas": 1, "query-max-memory": "1MiB", "query-timeout": "3s", "admin-token-file": harness.WriteFile(t, "admin-token", exportAdminToken),
	})
	nodeURL, end := cluster.URLs()[0], harness.GetPaneEnd()
	importLines(t, nodeURL, formatHistory(end, 1000, 1000))
	harness.Query(t, nodeURL, "count(load)", end)
	request, err := http.NewRequestWithContext(t.Context(), "GET", nodeURL+"/api/v1/export?match[]=load", nil)
	require.NoError(t, err)
	request.Header.Set("Accept-Encoding", "identity") // The body must exceed the buffers of the connection.
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
	body := bufio.NewReader(response.Body)
	_, err = body.ReadString('\n')
	require.NoError(t, err)
	cluster.Nodes[1].Kill()
	_, err = io.Copy(io.Discard, body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestImportOfLinesKeepsToItsTenantAndDeduplicatesPairs(t *testing.T) {
	t.Parallel()
	nodeURL, end := startExportCluster(t, 1, nil), harness.GetPaneEnd()
	formatLine := func(added string, offset int64) string {
		return fmt.Sprintf(`{"metric":{"__name__":"x",%s},"values":[3,1,2],"timestamps":[%d,%d,%d]}`+"\n", added, end+offset, end+offset-30_000, end+offset-15_000)
	}
	pair := formatLine(`"prometheus_replica":"a"`, 0) + formatLine(`"prometheus_replica":"b"`, -4000)
	reply := sendAsTenant(t, "POST", nodeURL+"/api/v1/import", pair, "blue")
	require.Equal(t, http.StatusNoContent, reply.Status, reply.Body)
	reply = sendAsTenant(t, "POST", nodeURL+"/api/v1/import", formatLine(`"`+tenant.Label+`":"blue","a":"b"`, 0), "anonymous")
	require.Equal(t, http.StatusBadRequest, reply.Status, reply.Body)
	form := url.Values{"match[]": {"x"}, "min_watermark": {harness.FormatTime(end)}}
	readBodies := func(name string) []string {
		return []string{sendAsTenant(t, "GET", nodeURL+"/api/v1/export?"+form.Encode(), "", name).Body, sendAsTenant(t, "GET", nodeURL+"/federate?"+form.Encode(), "", name).Body}
	}
	require.Equal(t, []string{"", ""}, readBodies("anonymous"))
	require.Equal(t, []string{
		fmt.Sprintf(`{"metric":{"__name__":"x"},"values":[1,2,3],"timestamps":[%d,%d,%d]}`+"\n", end-30_000, end-15_000, end),
		fmt.Sprintf("# TYPE x untyped\nx{instance=\"\"} 3 %d\n", end),
	}, readBodies("blue"))
}
