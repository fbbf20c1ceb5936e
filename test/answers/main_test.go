// Package answers tests that answers stay exact while samples arrive late, split or in any order.
// Each test is a failure that users of another metrics system have reported.
package answers

import (
	"testing"

	"panedb/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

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
