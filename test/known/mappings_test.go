package known

import (
	"math/rand/v2"
	"os"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// The test counts the mappings of one replica's store, whose blocks are too large and too long to merge.
func TestManyReplicasWithAYearOfHistoryExceedTheMappingLimit(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc/self/maps")
	}
	t.Parallel()
	const (
		replicaCount, defaultMaxMapCount     = 256, 65_530
		blockCount, scrapeCount, seriesCount = 256, 100, 200
		interval                             = 365 * 24 * 3_600_000 / blockCount / scrapeCount
	)
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	replica, err := store.Open(directory, nil, store.Options{})
	require.NoError(t, err)
	defer replica.Close()
	ids, values, outcomes := make([]store.SeriesID, seriesCount), make([]float64, seriesCount), make([]store.Outcome, seriesCount)
	for index := range ids {
		ids[index] = replica.CreateSeries(serieskey.Append(nil, labels.FromStrings("index", strconv.Itoa(index))))
	}
	var timestamp int64
	for block := range uint64(blockCount) {
		for range scrapeCount {
			for index := range values {
				values[index] = random.NormFloat64()
			}
			timestamp += interval
			replica.Append(timestamp, ids, values, outcomes, 0)
		}
		replica.ApplyBarrier(topology.Epoch{Number: block + 1, Watermark: timestamp})
		_, _, err := replica.Checkpoint()()
		require.NoError(t, err)
	}
	mappings, err := os.ReadFile("/proc/self/maps")
	require.NoError(t, err)
	mappingCount := strings.Count(string(mappings), directory)
	t.Logf("one replica has %d mappings", mappingCount)
	expectBug(t, true, false, replicaCount*mappingCount <= defaultMaxMapCount)
}
