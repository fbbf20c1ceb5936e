package known

import (
	"testing"

	"panedb/test/harness"
)

func startNode(t *testing.T) (nodeURL string) {
	return harness.StartCluster(t, 1, map[string]any{"partitions": 2}).URLs()[0]
}
