package known

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"panedb/test/harness"
)

const otlpPath = "/api/v1/otlp/v1/metrics"

func formatExport(resourceAttributes, metric string) string {
	return `{"resourceMetrics": [{"resource": {"attributes": [{"key": "service.name", "value": {"stringValue": "shop"}},
		{"key": "service.instance.id", "value": {"stringValue": "a"}}` + resourceAttributes + `]}, "scopeMetrics": [{"metrics": [` + metric + `]}]}]}`
}

// The Collector's prometheus receiver takes resource attributes from the scraped target_info, which a failed scrape lacks.
func TestFailedScrapeSplitsATargetOfTheCollector(t *testing.T) {
	nodeURL, end := startNode(t)
	const up = `{"name": "up", "gauge": {"dataPoints": [{"timeUnixNano": "%d", "asDouble": %d}]}}`
	postBody(t, nodeURL+otlpPath, formatExport("", fmt.Sprintf(up, (end-5000)*1e6, 0)))
	postBody(t, nodeURL+otlpPath, formatExport(`, {"key": "telemetry.sdk.language", "value": {"stringValue": "go"}}`, fmt.Sprintf(up, end*1e6, 1)))
	expectBug(t, 0, 1, len(harness.Query(t, nodeURL, "up == 0", end)))
}

func TestLargeScrapeOfTheCollectorIsRefused(t *testing.T) {
	t.Parallel()
	nodeURL := harness.StartCluster(t, 1, map[string]any{"partitions": 2, "memory-limit": "512MiB"}).URLs()[0]
	points, now := make([]string, 100_000), time.Now().UnixNano()
	for index := range points {
		points[index] = fmt.Sprintf(`{"attributes": [{"key": "pod", "value": {"stringValue": "pod-%d"}}], "timeUnixNano": "%d", "asDouble": 1}`, index, now)
	}
	export := formatExport("", `{"name": "kube_pod_info", "gauge": {"dataPoints": [`+strings.Join(points, ",")+`]}}`)
	var body string
	harness.WaitUntil(t, func() error {
		reply, err := harness.Send(http.MethodPost, nodeURL+otlpPath, export, "Content-Type", "application/json")
		if body = reply.Body; err == nil && reply.Status == http.StatusServiceUnavailable {
			err = fmt.Errorf("status %d: %s", reply.Status, body)
		}
		return err
	})
	expectBug(t, false, true, strings.Contains(body, "write-too-large"))
}
