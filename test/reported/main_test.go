// Package reported reproduces failures that users of other metrics systems have
// reported, and requires that panedb does not have them.
package reported

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"panedb/internal/topology"
	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// origin is second 0 of every scenario: a pane boundary two days ago.
var origin = time.Now().Add(-48*time.Hour).UnixMilli() / topology.PaneWidth * topology.PaneWidth

func toTime(second int) int64 { return origin + int64(second)*1000 }

func formatSample(series string, value float64, second int) string {
	return fmt.Sprintf("%s %g %d\n", series, value, toTime(second))
}

// formatCounter returns a sample every 15 s of a counter that rises by 1 per second.
func formatCounter(series string, firstSecond, lastSecond int) string {
	var text strings.Builder
	for second := firstSecond; second <= lastSecond; second += 15 {
		text.WriteString(formatSample(series, float64(1000+second), second))
	}
	return text.String()
}

// formatFleet returns one sample of value 1 for each of seriesCount series, 100 per host.
func formatFleet(seriesCount, second int) string {
	var text strings.Builder
	for index := range seriesCount {
		fmt.Fprintf(&text, "g{instance=\"h%d\",n=\"%d\"} 1 %d\n", index/100, index%100, toTime(second))
	}
	return text.String()
}

var placements = []string{"maintain-all", "rebuild-all"}

func startCluster(t *testing.T, placement string) (urls []string) {
	return harness.StartCluster(t, 3, map[string]any{"placement": placement, "partitions": 8}).URLs()
}

// runUnderEachPlacement runs a scenario on a new 3-node cluster per placement.
func runUnderEachPlacement(t *testing.T, scenario func(t *testing.T, urls []string)) {
	t.Parallel()
	for _, placement := range placements {
		t.Run(placement, func(t *testing.T) {
			t.Parallel()
			scenario(t, startCluster(t, placement))
		})
	}
}
