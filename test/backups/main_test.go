// Package backups tests incremental backups and restores by files, with node processes and an S3 server on loopback.
package backups

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path"
	"regexp"
	"testing"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/stretchr/testify/require"

	"panedb/internal/backup/bucket/buckettest"
	"panedb/internal/backup/transfer"
	"panedb/internal/localcluster"
	"panedb/internal/tenant"
	"panedb/internal/tenant/tenanttest"
	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	minute   = int64(60_000)
	hour     = 60 * minute
	s3Target = "s3://" + buckettest.BucketName + "/cluster one"
	// hiddenSamplesCall is in the output of a restore that leaves the watermark before the backup's last sample.
	hiddenSamplesCall = "POST /api/v1/admin/watermark?time="
)

// site starts the processes of one test. All of them have the AWS_* variables of its S3 server.
type site struct {
	t         *testing.T
	server    *buckettest.Server
	variables []string
	// end is the time of the last scrape of writeHistory.
	end int64
}

func newSite(t *testing.T) *site {
	server := buckettest.StartServer(t)
	s := newSiteAt(t, server.URL)
	s.server = server
	return s
}

func newSiteAt(t *testing.T, endpoint string) *site {
	return &site{t: t, variables: append(buckettest.ListVariables(endpoint), "TMPDIR="+t.TempDir()), end: time.Now().UnixMilli()/hour*hour - 12*hour}
}

// forSubtest returns a site with the same server.
func (s *site) forSubtest(t *testing.T) *site { return &site{t, s.server, s.variables, s.end} }

func (s *site) startCluster(nodeCount int, options map[string]any) *localcluster.Cluster {
	return harness.StartPrefixedCluster(s.t, harness.Executable, append([]string{"env"}, s.variables...), nodeCount, options)
}

func (s *site) newCommand(nodeURL, token string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), harness.Executable, append(harness.AddTenantFlag(arguments), "--url", nodeURL, "--token-file", harness.WriteFile(s.t, "token", token))...)
	command.Env = append(os.Environ(), s.variables...)
	return command
}

func (s *site) runCommand(cluster *localcluster.Cluster, arguments ...string) (string, error) {
	output, err := s.newCommand(cluster.URLs()[0], cluster.AdminToken, arguments...).CombinedOutput()
	return string(output), err
}

func (s *site) requireCommand(cluster *localcluster.Cluster, arguments ...string) string {
	output, err := s.runCommand(cluster, arguments...)
	require.NoError(s.t, err, output)
	return output
}

// readStatus ignores the exit status, since the watermark of a history is old.
func (s *site) readStatus(cluster *localcluster.Cluster, arguments ...string) string {
	output, _ := s.runCommand(cluster, append([]string{"status"}, arguments...)...)
	require.Regexp(s.t, "(?i)watermark", output)
	return output
}

var idPattern = regexp.MustCompile(`\d{6}-\d{8}T\d{6}Z-\w+`)

func (s *site) listBackups(cluster *localcluster.Cluster, target string) []string {
	return idPattern.FindAllString(s.requireCommand(cluster, "backup", target, "--list"), -1)
}

func (s *site) parseTransferredBytes(output string) uint64 {
	match := regexp.MustCompile(`transferred (.*)\.\n`).FindStringSubmatch(output)
	require.NotNil(s.t, match, output)
	size, err := humanize.ParseBytes(match[1])
	require.NoError(s.t, err)
	return size
}

// resolveTenant replaces tenant.Anonymous with tenanttest.GetTenant.
func resolveTenant(name string) string {
	if name == tenant.Anonymous.String() {
		return tenanttest.GetTenant().String()
	}
	return name
}

// send repeats a request of a tenant until it is not refused as unavailable.
func (s *site) send(method, address, body, tenantName string, header ...string) (reply harness.Reply) {
	harness.WaitUntil(s.t, func() (err error) {
		if reply, err = harness.Send(method, address, body, append(header, tenant.Header, resolveTenant(tenantName))...); err == nil && reply.Status == http.StatusServiceUnavailable {
			err = fmt.Errorf("%s: %s", address, reply.Body)
		}
		return err
	})
	require.Less(s.t, reply.Status, 300, reply.Body)
	return reply
}

func (s *site) writeText(cluster *localcluster.Cluster, tenantName, text string) {
	s.send(http.MethodPost, cluster.URLs()[0]+"/api/v1/import/prometheus", text, tenantName)
}

// writeHistory writes scrapeCount scrapes of noisy gauges, a minute apart and through s.end.
func (s *site) writeHistory(cluster *localcluster.Cluster, tenantName string, seriesCount, scrapeCount int64) {
	s.writeHistoryInParts(cluster, tenantName, seriesCount, scrapeCount, 1<<20)
}

// writeHistoryInParts is writeHistory with requests of about partBytes.
func (s *site) writeHistoryInParts(cluster *localcluster.Cluster, tenantName string, seriesCount, scrapeCount int64, partBytes int) {
	text := fmt.Appendf(nil, "# HELP load The load of %s.\n# TYPE load gauge\n", tenantName)
	for timestamp := s.end - (scrapeCount-1)*minute; timestamp <= s.end; timestamp += minute {
		for series := range seriesCount {
			noise := uint64(timestamp+series+int64(len(tenantName))) * 0x9e3779b97f4a7c15
			text = fmt.Appendf(text, "load{instance=\"h%d\",n=\"%d\"} %d %d\n", series%16, series, (noise^noise>>29)*0xbf58476d1ce4e5b9>>24, timestamp)
		}
		if len(text) > partBytes || timestamp == s.end {
			s.writeText(cluster, tenantName, string(text))
			text = text[:0]
		}
	}
}

func (s *site) getData(nodeURL, tenantName, path string, form url.Values) string {
	var response struct{ Data json.RawMessage }
	require.NoError(s.t, json.Unmarshal([]byte(s.send(http.MethodGet, nodeURL+path+"?"+form.Encode(), "", tenantName).Body), &response))
	return string(response.Data)
}

// readAnswers returns what the last node answers a tenant about the day through s.end.
func (s *site) readAnswers(cluster *localcluster.Cluster, tenantName string) []string {
	nodeURL, end := cluster.URLs()[len(cluster.Nodes)-1], harness.FormatTime(s.end)
	return []string{
		s.getData(nodeURL, tenantName, "/api/v1/query", url.Values{"query": {`sum by (n) (sum_over_time(load[1d]))`}, "time": {end}, "min_watermark": {end}}),
		s.getData(nodeURL, tenantName, "/api/v1/query_range", s.newRangeQuery(`sum(load) or sum(total)`)),
		s.getData(nodeURL, tenantName, "/api/v1/query", url.Values{"query": {`total[10m]`}, "time": {end}}),
		s.getData(nodeURL, tenantName, "/api/v1/metadata", nil),
	}
}

func (s *site) newRangeQuery(expression string) url.Values {
	return url.Values{"query": {expression}, "start": {harness.FormatTime(s.end - hour)}, "end": {harness.FormatTime(s.end)}, "step": {"60"}}
}

// startProxy passes the requests of a command to a node. visitStep is called before each with its name and false, and after its
// response with true. If it returns false, the request is aborted there.
func (s *site) startProxy(nodeURL string, visitStep func(name string, isDone bool) bool) string {
	parsed, err := url.Parse(nodeURL)
	require.NoError(s.t, err)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // The node refuses an incomplete body.
		name := path.Base(r.URL.Path)
		if request, _, err := transfer.DecodeMessage[transfer.Request](body); r.URL.Path == transfer.Path && err == nil {
			name = string(request.Operation)
		} else if match := regexp.MustCompile(`"(lastEpoch|minWatermark)"|^{"(deletion|confirmedId|backup)"`).FindSubmatch(body); match != nil {
			name = string(match[1]) + string(match[2])
		}
		if !visitStep(name, false) {
			panic(http.ErrAbortHandler)
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		proxy := httputil.NewSingleHostReverseProxy(parsed)
		proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		proxy.ModifyResponse = func(response *http.Response) error {
			if response.StatusCode == http.StatusOK && !visitStep(name, true) {
				return http.ErrAbortHandler
			}
			return nil
		}
		proxy.ServeHTTP(w, r)
	}))
	s.t.Cleanup(server.Close)
	return server.URL
}

func restartNodes(t *testing.T, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		node.Kill()
	}
	for _, node := range nodes {
		require.NoError(t, node.Start())
	}
}
