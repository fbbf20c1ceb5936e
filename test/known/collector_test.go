package known

import (
	"fmt"
	"testing"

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
