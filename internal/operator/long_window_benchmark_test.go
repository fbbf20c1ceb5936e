package operator_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/internal/operator"
	"panedb/internal/serieskey"
	"panedb/internal/store"
)

// loadMonth returns 31 days of 12 hosts with 40 counters each, which restart about once a week.
func loadMonth(b *testing.B) *partitionBenchmark {
	const hostCount, hostSeriesCount, interval, end = 12, 40, 2 * pane, start + 31*24*hour
	opened, err := store.Open(b.TempDir(), nil, store.Options{})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, opened.Close()) })
	p, random := &partitionBenchmark{store: opened, cyclePaneCount: 32}, rand.New(rand.NewPCG(1, 1))
	var batch sampleBatch
	for index := range hostCount * hostSeriesCount {
		set := newLabels("requests_total", "instance", fmt.Sprint(index/hostSeriesCount), "handler", fmt.Sprint(index%hostSeriesCount))
		batch.add(0, opened.CreateSeries(serieskey.Append(nil, set)), 0)
	}
	for now := start; now <= end; now += interval {
		for host := range hostCount {
			if random.Int64N(7*24*hour/interval) == 0 {
				clear(batch.values[host*hostSeriesCount:][:hostSeriesCount])
			}
			timestamp := now - 1000*int64(host) - random.Int64N(20)
			for index := host * hostSeriesCount; index < (host+1)*hostSeriesCount; index++ {
				batch.timestamps[index], batch.values[index] = timestamp, batch.values[index]+float64(random.IntN(200))
			}
		}
		p.applyBatch(batch, now)
		if opened.NeedsCheckpoint() {
			_, _, err := opened.Checkpoint()()
			require.NoError(b, err)
		}
	}
	time.Sleep(2 * time.Second) // Compaction must not be charged to the first stage.
	return p
}

// BenchmarkLongWindow reports the CPU time of a first read and of later steps. Run it with -benchtime 1x.
func BenchmarkLongWindow(b *testing.B) {
	p := loadMonth(b)
	for _, function := range []string{"rate", "avg_over_time"} {
		for _, width := range []string{"5m", "6h", "3d", "30d"} {
			summaries := compileSummaries(b, fmt.Sprintf("sum by (handler) (%s(requests_total[%s]))", function, width))
			b.Run(function+"/"+width+"/first", func(b *testing.B) {
				p.runRepeatedly(b, newRequests(summaries, operator.Request{Steps: p.listPanes(0, 1)}))
			})
			b.Run(function+"/"+width+"/pane", func(b *testing.B) { p.runPaneCloses(b, summaries) })
		}
	}
}
