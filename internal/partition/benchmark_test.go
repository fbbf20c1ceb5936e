package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/replica"
	"panedb/internal/serieskey"
	"panedb/internal/topology"
)

// BenchmarkApply applies the scrapes of four targets, and reports the time for each sample of the log.
func BenchmarkApply(b *testing.B) {
	const seriesCount, interval, scrapeCount = 2_000, 15_000, 80
	for _, test := range []struct {
		name    string
		phases  []int64 // one for each sender
		isDelta bool
	}{
		{"plain", []int64{0}, false},
		{"plain with recording rules", []int64{0}, false},
		{"pair", []int64{0, 7_000}, false},
		{"pair with held values", []int64{0, 13_000}, false},
		{"deltas", []int64{0}, true},
		{"forwarded deltas", []int64{0, 0}, true},
	} {
		b.Run(test.name, func(b *testing.B) {
			samples, encoder := newSamples(UsesVersion3, make([]testSample, seriesCount)...), new(WriteEncoder)
			for index := range seriesCount {
				samples.Keys[index] = serieskey.Append(nil, labels.FromStrings("__name__", fmt.Sprint("m", index%500), "instance", fmt.Sprint(index/500)))
				samples.Hashes[index], samples.Values[index] = serieskey.Sum(samples.Keys[index]), float64(index)
			}
			var elapsed time.Duration
			for b.Loop() {
				machine, err := NewSet(Config{}).Open(replica.PartitionGroup(testPartition), b.TempDir(), nil)
				require.NoError(b, err)
				local := machine.(*Replica)
				if strings.HasSuffix(test.name, "recording rules") {
					local.set.WatchMetrics(&topology.WatchList{Digest: 1, Names: map[uint32][]string{1: {"recorded"}}})
				}
				applyTimed := func(command []byte) {
					start := time.Now()
					applyCommand(local, command)
					elapsed += time.Since(start)
				}
				for scrape := range int64(scrapeCount) {
					for index, phase := range test.phases {
						samples.Timestamps = slices.Repeat([]int64{startTime + scrape*interval + 1 + phase}, seriesCount)
						if len(test.phases) > 1 {
							samples.Senders = slices.Repeat([]SenderID{SenderID(1 + index)}, seriesCount)
						}
						if test.isDelta {
							samples.Deltas = slices.Repeat([]DeltaTag{NewDeltaTag(uint64(scrape), interval)}, seriesCount)
						}
						applyTimed(encoder.Encode(&samples, encoder.FindNewSeries(local, &samples)))
					}
					applyTimed(encodeDefaultBarrier(topology.Epoch{Number: uint64(scrape + 1), Watermark: startTime + scrape*interval}))
				}
				require.NoError(b, local.Close())
			}
			b.ReportMetric(float64(elapsed)/float64(b.N*scrapeCount*seriesCount*len(test.phases)), "ns/sample")
		})
	}
}
