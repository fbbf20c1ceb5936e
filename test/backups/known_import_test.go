package backups

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/harness"
)

// This is an expected failure: the correct reply is an error. The request has one page, so no expiry can precede any of its samples.
func TestJSONImportOverTheSizeLimitGets204(t *testing.T) {
	t.Parallel()
	s, random := newSite(t), rand.New(rand.NewPCG(1, 2))
	var timestamps []int64
	var values []float64
	for timestamp := s.end - 24*hour + minute; timestamp <= s.end; timestamp += minute {
		timestamps, values = append(timestamps, timestamp), append(values, random.Float64())
	}
	line, err := json.Marshal(map[string]any{"metric": map[string]string{"__name__": "load"}, "values": values, "timestamps": timestamps})
	require.NoError(t, err)
	cluster := s.startCluster(1, map[string]any{"partitions": 1, "retention-size": "4KiB"})
	s.sendAsAdmin(cluster, http.MethodPost, "/api/v1/import", string(line), "anonymous")
	harness.WaitUntil(t, func() error {
		if count := harness.Query(t, cluster.URLs()[0], "count_over_time(load[1d])", s.end)["{}"]; int(count) == len(values) {
			return fmt.Errorf("none of the %d samples has expired", len(values))
		}
		return nil
	})
}
