package partition

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"panedb/internal/store"
	"panedb/internal/topology"
)

// observesAllSenders is set in every write of release 0.4.0 at topology.ClusterVersion2. It must have no effect.
const observesAllSenders store.Flags = 1 << 7

// generateLegacyWrite returns scrapes, stale markers and deltas of up to four senders around now.
func generateLegacyWrite(random *rand.Rand, now int64, hasDeltas bool) Samples {
	var list []testSample
	var senders []SenderID
	var tags []DeltaTag
	for range 1 + random.IntN(6) {
		series, sender := random.Int64N(4), random.Int64N(5)
		offset := (now/15_000-random.Int64N(2)*random.Int64N(6))*15_000 + sender*[]int64{0, 1, 3_000, 7_000}[series]
		for range 1 + random.IntN(2)*random.IntN(4) {
			sample := testSample{fmt.Sprint(series, hasDeltas), offset, float64(random.IntN(2))}
			if random.IntN(12) == 0 {
				sample.value = staleMarker
			}
			list, senders, offset = append(list, sample), append(senders, SenderID(sender)), offset+15_000
			tags = append(tags, NewDeltaTag(uint64(sample.offset+random.Int64N(2)), []int64{-1, 5, 15_000, 15_000}[random.IntN(4)]))
		}
	}
	samples := newSamples(0, list...)
	if samples.Senders = senders; hasDeltas {
		samples.Deltas = tags
	} else if random.IntN(10) == 0 {
		samples.Flags = store.BypassLateness | store.Imported | FromArchive
	}
	return samples
}

// Replicas of two releases apply one log until the cluster reaches version 3. Release 0.4.0 gave the expected digest.
func TestLogsOfOlderClusterVersionsGiveTheSameSamples(t *testing.T) {
	digest := xxh3.New()
	for seed := range uint64(40) {
		random, p := rand.New(rand.NewPCG(seed, 10)), newPairTest(t)
		var epoch topology.Epoch
		for now := int64(0); now < 1_500_000; now += random.Int64N(6_000) {
			isVersion1 := seed%4 == 0 && now < 300_000
			switch choice := random.IntN(100); {
			case choice == 0:
				p.restart()
			case choice == 1:
				matchers := []*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "instance", fmt.Sprint(random.IntN(4), ".*"))}
				applyCommand(p.local, EncodeDeletion([][]*labels.Matcher{matchers}, startTime+now-60_000, startTime+now-random.Int64N(30_000)))
			case choice < 20:
				epoch = topology.Epoch{Number: epoch.Number + 1, Watermark: startTime + now/15_000*15_000}
				applyCommand(p.local, EncodeEpochBarrier(topology.ClusterVersion2, epoch, math.MinInt64, newDefaultRequest(epoch.Watermark)))
			default:
				samples, encoder := generateLegacyWrite(random, now, !isVersion1 && choice%2 == 0), new(WriteEncoder)
				if !isVersion1 {
					samples.Flags |= observesAllSenders
				}
				command := encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))
				if command[1] = kindSenderWrite; isVersion1 {
					command[1] = []byte{kindLegacyPairWrite, kindLegacyDoublingPairWrite}[choice%2]
				}
				if result, isSet := applyCommand(p.local, command).(*WriteResult); isSet {
					fmt.Fprintln(digest, now, result.Deduplicated, result.Conflict, result.TooLate)
				}
			}
		}
		fmt.Fprintln(digest, readSamples(t, p.local, epoch))
	}
	require.Equal(t, uint64(0x3b450dd3721bd547), digest.Sum64())
}
