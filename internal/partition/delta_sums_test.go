package partition

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/partition/delta"
	"panedb/internal/store"
	"panedb/internal/topology"
)

func newMergingHistory(p *pairTest) *deltaHistory {
	p.replicaDeltas = topology.ForwardedDeltas
	return &deltaHistory{pairTest: p, hasStartTimes: true, mergesStreams: true}
}

func (h *deltaHistory) sumSamples() (sum float64) {
	h.advanceWatermark(45_000)
	for _, sample := range readSamples(h.t, h.local, h.local.LastBarrier()) {
		sum += sample.value
	}
	return sum
}

// Delta i has the value 2^i, so a sum shows which deltas it has.
func TestSumsHaveEachAcknowledgedDeltaOnce(t *testing.T) {
	for seed := range uint64(60) {
		random, h := rand.New(rand.NewPCG(seed, 34)), newMergingHistory(newPairTest(t))
		var acknowledged int64
		for step := range 8 {
			var list []testDelta
			var senders []SenderID
			for range random.IntN(40) {
				bit := random.Int64N(32)
				end := bit%2*15_000 + bit%int64(1+seed%12)
				list, senders = append(list, testDelta{1 << bit, end - 1000, end}), append(senders, SenderID(seed%2)*SenderID(1+(step+len(list)/20)%2))
			}
			refused := map[int]bool{}
			for _, index := range h.applyDeltas(list, senders).Refused {
				refused[index] = true
			}
			for index, sent := range list {
				if !refused[index] {
					acknowledged |= sent.index
				}
			}
			if h.restart(); step == 4 {
				h.sumSamples()
				target := newMergingHistory(newRestoreTarget(t))
				target.restoreFrom(h.pairTest, readSamples(t, h.local, h.local.LastBarrier()))
				h = target
			}
		}
		require.EqualValues(t, acknowledged, h.sumSamples(), "seed %d", seed)
	}
}

func TestResendOfASumThatABackupLacksIsSaved(t *testing.T) {
	source, target := newMergingHistory(newPairTest(t)), newMergingHistory(newRestoreTarget(t))
	var list []testDelta
	for bit := range 30 {
		list = append(list, testDelta{1 << bit, -1000, 0})
	}
	require.Empty(t, source.applyDeltas(list, nil).Refused)
	require.Equal(t, topology.ClusterVersion7, GetMinStateVersion(source.local.ExportSenderStates(Identities, []store.SeriesID{0})[0]))
	target.restoreFrom(source.pairTest, nil)
	require.Empty(t, target.applyDeltas(list, nil).Refused)
	require.EqualValues(t, 1<<30-1, target.sumSamples())
}

func TestDeltasMoveByUpToASecondThroughRestartsAndRestores(t *testing.T) {
	source, target := newVersion8PairTest(t), newVersion8PairTest(t)
	sendAll := func(p *pairTest) {
		for identity := range uint64(delta.MaxWideShift + 1) {
			require.Zero(t, p.sendDeltas(0, identity))
		}
		require.Equal(t, 1, p.sendDeltas(0, delta.MaxWideShift+1))
		p.restart()
	}
	sendAll(source)
	sendAll(source)
	source.advanceWatermark(15_000)
	require.Equal(t, topology.ClusterVersion8, GetMinStateVersion(source.local.ExportSenderStates(Identities, []store.SeriesID{0})[0]))
	require.Zero(t, target.sendDeltas(0, 700, 30))
	target.restoreFrom(source, readSamples(t, source.local, source.local.LastBarrier()))
	sendAll(target)
	values, _ := target.finishSeries()
	require.Len(t, values, delta.MaxWideShift+1)
}

func TestTakeoverSavesAllHeldDeltasOfOneMillisecond(t *testing.T) {
	const count = 1500
	h := newMergingHistory(newVersion8PairTest(t))
	h.replicaDeltas = topology.IndependentDeltas
	h.applyDeltas([]testDelta{{0, -30_000, -20_000}}, []SenderID{1})
	var held []testDelta
	for index := range int64(count) {
		held = append(held, testDelta{1 + index, -10_000, 0})
	}
	require.Equal(t, count, h.applyDeltas(held, slices.Repeat([]SenderID{2}, count)).Deduplicated)
	h.advanceWatermark(30_000)
	require.EqualValues(t, count*(count+1)/2, h.sumSamples())
}
