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

// This is an expected failure: the correct exit status is 1. The import has one of the backup's two producers, so the watermark stays near
// that backup, where no sample has expired yet.
func TestImportBeyondRetentionSucceedsWhileTheWatermarkIsHeld(t *testing.T) {
	t.Parallel()
	s, directory := newSite(t), t.TempDir()
	source, backupEnd := s.startCluster(1, map[string]any{"partitions": 2}), s.end-3*hour
	s.writeText(source, "anonymous", formatScrapes("load", backupEnd-minute, backupEnd+1)+formatScrapes(`other{job="b"}`, backupEnd-minute, backupEnd+1))
	s.queryTenant(source, "anonymous", "load", backupEnd)
	s.requireCommand(source, "backup", directory)
	target := s.startCluster(1, map[string]any{"partitions": 2, "retention": "2h", "backup-target": directory})
	s.importScrapes(target, s.end-4*hour, s.end, "load")
	harness.AdvanceWatermark(t, target, s.end)
	harness.WaitUntil(t, func() error {
		if count := harness.Query(t, target.URLs()[0], "count_over_time(load[5h])", s.end)["{}"]; count == 0 || count >= 960 {
			return fmt.Errorf("%v of 960 samples remain, expected some but not all", count)
		}
		return nil
	})
}
