package partition

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
	"panedb/internal/partition/delta"
	"panedb/internal/replica"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// sendDeltas sends one command with a delta that ends at offset for each of identities, and returns the number of conflicts.
func (p *pairTest) sendDeltas(offset int64, identities ...uint64) (conflictCount int) {
	var list []testSample
	var tags []DeltaTag
	for _, identity := range identities {
		list, tags = append(list, testSample{"0", offset, 1}), append(tags, NewDeltaTag(identity, 1000))
	}
	samples := newSamples(UsesVersion3, list...)
	samples.Deltas = tags
	var encoder WriteEncoder
	if result, ok := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult); ok {
		return result.Conflict.Total
	}
	return 0
}

func TestDeltasOfOneMillisecondMoveUntilNoneIsFree(t *testing.T) {
	p := newPairTest(t)
	for range 2 {
		for identity := range uint64(delta.MaxShift + 1) {
			require.Zero(t, p.sendDeltas(0, identity, identity))
		}
		require.Equal(t, 1, p.sendDeltas(0, delta.MaxShift+1))
		p.restart()
	}
	values, _ := p.finishSeries()
	require.Equal(t, listOffsets(listScrapes(0, 1, 0, 0, delta.MaxShift+1)), listOffsets(values))
	require.True(t, deltaSection{p.local}.isEmpty())
}

func TestResentDeltasWithoutRecordsCountOnce(t *testing.T) {
	p := newPairTest(t)
	p.send(0, delivery{sender: 0, offset: -1000}) // Its value is 0, and it has no tag.
	require.Equal(t, 1, p.sendDeltas(-1000, 1))
	require.True(t, deltaSection{p.local}.isEmpty())

	h := deltaHistory{pairTest: p, acknowledged: map[int64]bool{}}
	require.Equal(t, []int{0}, h.applyDeltas([]testDelta{{1, -2000, -1000}, {0, -2000, -1000}}, nil).Refused)

	// As after a restore of two deltas of one millisecond.
	require.Nil(t, applySamples(p.local, testSample{"0", 0, 1}, testSample{"0", 1, 1}))
	require.Zero(t, p.sendDeltas(0, 1, 2)+p.sendDeltas(0, 2, 1)+p.sendDeltas(0, 2))
	values, _ := p.finishSeries()
	require.Equal(t, []int64{-1000, 0, 1}, listOffsets(values))
}

func TestDeltasOfClusterVersion2CountOnceWhenResentLater(t *testing.T) {
	p := newPairTest(t)
	for _, flags := range []store.Flags{0, UsesVersion3} {
		for index := range int64(40) {
			samples, encoder := newSamples(flags, testSample{"0", index / 2 * 1000, 1}), new(WriteEncoder)
			samples.Deltas = []DeltaTag{NewDeltaTag(uint64(index), 1000)}
			require.Nil(t, applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))))
		}
		p.restart()
	}
	values, _ := p.finishSeries()
	require.Len(t, values, 40)
}

// testDelta has its index as its identity and as its value.
type testDelta struct{ index, start, end int64 }

// deltaHistory applies random commands to one series, and knows which deltas must be saved.
type deltaHistory struct {
	*pairTest
	random        *rand.Rand
	hasStartTimes bool
	mergesStreams bool
	acknowledged  map[int64]bool // by index
}

func (h *deltaHistory) applyDeltas(list []testDelta, senders []SenderID) *WriteResult {
	var converted []testSample
	var tags []DeltaTag
	for _, sent := range list {
		tag := NewDeltaTag(uint64(sent.index), sent.end-sent.start)
		if !h.hasStartTimes {
			tag = tag.WithDuration(-1)
		}
		converted, tags = append(converted, testSample{"0", sent.end, float64(sent.index)}), append(tags, tag)
	}
	samples, encoder := newSamples(UsesVersion3, converted...), new(WriteEncoder)
	samples.Deltas, samples.Senders, samples.ReplicaDeltas = tags, senders, h.replicaDeltas
	samples.MergesStreams = h.mergesStreams
	result, _ := applyCommand(h.local, encoder.Encode(&samples, encoder.FindNewSeries(h.local, &samples))).(*WriteResult)
	return cmp.Or(result, new(WriteResult))
}

// sendDeltas returns the number of ambiguous ones.
func (h *deltaHistory) sendDeltas(list []testDelta, senders []SenderID) (ambiguousCount int) {
	result := h.applyDeltas(list, senders)
	require.Zero(h.t, result.Conflict.Total+result.TooLate.Total+result.Retry.Total)
	for index, sent := range list {
		if !slices.Contains(result.Refused, index) {
			h.acknowledged[sent.index] = true
		}
	}
	return result.Ambiguous.Total
}

// interleaveCommand may restart the replica, or delete a range whose bounds are stored timestamps.
func (h *deltaHistory) interleaveCommand(now int64) {
	switch h.random.IntN(40) {
	case 0:
		h.restart()
	case 1, 2:
		stored := h.checkSamples(now)
		if len(stored) == 0 {
			return
		}
		first := h.random.IntN(len(stored))
		deleted := stored[first:min(first+1+h.random.IntN(5), len(stored))]
		matcherSets := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", "0")}}
		require.Nil(h.t, applyCommand(h.local, EncodeDeletion(matcherSets, startTime+deleted[0].offset, startTime+deleted[len(deleted)-1].offset)))
		for _, sample := range deleted {
			delete(h.acknowledged, int64(sample.value))
		}
	}
}

// checkSamples requires that the stored samples are the acknowledged deltas, each once, and returns them.
func (h *deltaHistory) checkSamples(now int64) []testSample {
	h.advanceWatermark(now + delta.MaxShift)
	stored := readSamples(h.t, h.local, h.local.LastBarrier())
	var indexes []int64
	for _, sample := range stored {
		indexes = append(indexes, int64(sample.value))
	}
	slices.Sort(indexes)
	require.Equal(h.t, slices.Sorted(maps.Keys(h.acknowledged)), indexes)
	return stored
}

func runDeltaHistories(t *testing.T, run func(*deltaHistory)) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			run(&deltaHistory{pairTest: newPairTest(t), random: rand.New(rand.NewPCG(seed, 11)), hasStartTimes: seed%2 == 0, acknowledged: map[int64]bool{}})
		})
	}
}

// Up to five senders, or one without a replica label, deliver deltas in any order and any number of times.
func TestSavedDeltasAreTheAcknowledgedIdentities(t *testing.T) {
	runDeltaHistories(t, func(h *deltaHistory) {
		h.replicaDeltas = []topology.ReplicaDeltas{topology.UndeclaredDeltas, topology.ForwardedDeltas}[h.random.IntN(2)]
		senderCount, hasOverlaps := h.random.Uint32N(6), h.random.IntN(2) == 0
		if senderCount <= 1 {
			h.replicaDeltas = topology.ReplicaDeltas(h.random.IntN(3))
		}
		mayBeAmbiguous := h.replicaDeltas == topology.UndeclaredDeltas && senderCount > 1 && (hasOverlaps || !h.hasStartTimes)
		var recent []testDelta
		now := int64(0)
		for index := range int64(300) {
			next := testDelta{index, now, now + []int64{0, 1, 5, 4_000, 15_000}[h.random.IntN(5)]}
			if hasOverlaps {
				next.start -= h.random.Int64N(20_000)
			}
			now = next.end
			recent = slices.DeleteFunc(append(recent, next), func(old testDelta) bool { return old.end < now+delta.MaxShift-topology.MaxLateness })
			var list []testDelta
			var senders []SenderID
			for range []int{1, 1, 2, 3, 80}[h.random.IntN(5)] {
				age := h.random.IntN(min([]int{2, 10, 1000}[h.random.IntN(3)], len(recent)))
				list, senders = append(list, recent[len(recent)-1-age]), append(senders, min(1+h.random.Uint32N(max(senderCount, 1)), senderCount))
			}
			require.True(h.t, h.sendDeltas(list, senders) == 0 || mayBeAmbiguous)
			h.interleaveCommand(now)
		}
		h.checkSamples(now)
		h.finishSeries()
		require.Zero(h.t, h.local.set.deltaMemory.GetUsedBytes())
	})
}

// The first sender stops halfway. Each refusal is explicit, and no time counts twice.
func TestUndeclaredIndependentSendersNeverOverlap(t *testing.T) {
	const exportCount = 40
	runDeltaHistories(t, func(h *deltaHistory) {
		interval, maxDelay := []int64{10_000, 60_000, 3_600_000}[h.random.IntN(3)], []int64{1, 30_000}[h.random.IntN(2)]
		var all []testDelta
		var arrivals []int64
		for sender := range 2 + h.random.Int64N(2) {
			phase := h.random.Int64N(interval)
			for export := range int64(exportCount) {
				all = append(all, testDelta{sender*exportCount + export, phase + export*interval, phase + (export+1)*interval})
				arrivals = append(arrivals, all[len(all)-1].end+h.random.Int64N(maxDelay))
			}
		}
		for _, sent := range slices.SortedFunc(slices.Values(all), func(a, b testDelta) int { return cmp.Compare(arrivals[a.index], arrivals[b.index]) }) {
			if h.advanceWatermark(sent.end); sent.index < exportCount/2 || sent.index >= exportCount {
				h.sendDeltas([]testDelta{sent, sent}, slices.Repeat([]SenderID{SenderID(1 + sent.index/exportCount)}, 2))
			}
			if h.random.IntN(40) == 0 {
				h.restart()
			}
		}
		var end, coveredTime int64
		for _, sample := range h.checkSamples((exportCount + 1) * interval) {
			saved := all[int(sample.value)]
			require.GreaterOrEqual(h.t, saved.start, end)
			end, coveredTime = saved.end, coveredTime+interval
		}
		if maxDelay == 1 {
			require.GreaterOrEqual(h.t, coveredTime, (exportCount-1)*interval)
		}
	})
}

func TestDeltasAreRefusedWhileTheirIdentitiesExceedTheirMemory(t *testing.T) {
	machine, err := NewSet(Config{Memory: budget.New(100_000)}).Open(replica.PartitionGroup(testPartition), t.TempDir(), nil)
	require.NoError(t, err)
	p := &pairTest{t: t, local: machine.(*Replica)}
	plain, deltas := newSamples(UsesVersion3, testSample{"0", 0, 1}), newSamples(UsesVersion3, testSample{"0", 0, 1})
	deltas.Deltas = []DeltaTag{NewDeltaTag(1, 1)}
	for offset := range int64(1000) {
		p.sendDeltas(offset, 1)
	}
	require.ErrorIs(t, p.local.CheckDeltaCapacity(nil, &deltas), replica.ErrOverloaded)
	require.ErrorIs(t, p.local.CheckDeltaCapacity(new(WriteEncoder).EncodeNewSeries(&deltas), &plain), replica.ErrOverloaded)
	require.NoError(t, p.local.CheckDeltaCapacity(nil, &plain))
	require.NoError(t, p.local.CheckDeltaCapacity(new(WriteEncoder).EncodeNewSeries(&plain), &deltas))

	p.sendDeltas(900_000, 1)
	p.advanceWatermark(900_000)
	require.NoError(t, p.local.CheckDeltaCapacity(nil, &deltas))
	require.NoError(t, machine.Close())
	require.Zero(t, p.local.set.deltaMemory.GetUsedBytes())
}

func TestResendOfAMovedDeltaIsAcknowledgedWithoutItsRecord(t *testing.T) {
	sent := []testDelta{{1, -1000, 0}, {2, -1000, 0}, {3, -1000, 0}, {4, 0, 4}}
	for _, isRestored := range []bool{false, true} {
		h := deltaHistory{pairTest: newPairTest(t), acknowledged: map[int64]bool{}}
		if isRestored {
			require.Nil(t, applySamples(h.local, testSample{"0", 0, 1}, testSample{"0", 1, 2}, testSample{"0", 2, 3}, testSample{"0", 4, 4}))
		} else {
			h.sendDeltas(sent, nil)
			h.advanceWatermark(2 * topology.MaxLateness)
		}
		h.sendDeltas(sent, nil)
		// No delta moves past a free millisecond.
		require.Equal(t, []int{0, 1}, h.applyDeltas([]testDelta{{4, -1000, 0}, {5, -1000, 0}}, nil).Refused)
		require.Len(t, h.checkSamples(0), len(sent))
	}
}

func TestTooLateDeltaIsAResendOnlyIfItsIdentityIsKnown(t *testing.T) {
	p := newVersion6PairTest(t)
	require.Zero(t, p.sendDeltas(0, 1, 2))
	for _, offset := range []int64{topology.MaxLateness + topology.PaneWidth, 24 * 3_600_000} {
		p.advanceWatermark(offset)
		p.restart()
		samples, encoder := newSamples(UsesVersion3, testSample{"0", 0, 1}, testSample{"0", 0, 1}, testSample{"0", 0, 1}), new(WriteEncoder)
		samples.Deltas = []DeltaTag{NewDeltaTag(2, 1000), NewDeltaTag(3, 1000), NewDeltaTag(1, 1000)}
		result, _ := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult)
		require.NotNil(t, result)
		require.Equal(t, []int{1}, result.Refused)
		require.Equal(t, 1, result.TooLate.Total)
	}
}

func TestIdentitiesOfExpiredDeltasHaveABound(t *testing.T) {
	p := newVersion6PairTest(t)
	const deltaCount = 20_000
	for offset := range int64(deltaCount) {
		p.sendDeltas(100*offset, 1)
	}
	p.advanceWatermark(24 * 3_600_000)
	require.LessOrEqual(t, p.local.set.instrumentMemory.GetUsedBytes(), int64(256<<10))
	for offset := range int64(deltaCount) {
		require.Empty(t, p.sendLateDelta(100*offset, 1).Refused, "the resend at %d ms", 100*offset)
	}
	require.Equal(t, 1, p.sendLateDelta(100*(deltaCount-16_000), 2).TooLate.Total)
	require.Equal(t, 1, p.sendLateDelta(50, 1).TooLate.Total)
}

func (p *pairTest) sendLateDelta(offset int64, identity uint64) *WriteResult {
	samples, encoder := newSamples(UsesVersion3, testSample{"0", offset, 1}), new(WriteEncoder)
	samples.Deltas = []DeltaTag{NewDeltaTag(identity, 1000)}
	result, _ := applyCommand(p.local, encoder.Encode(&samples, encoder.FindNewSeries(p.local, &samples))).(*WriteResult)
	return cmp.Or(result, new(WriteResult))
}

func TestResendOfADeltaThatExpiredBeforeTheUpgradeIsAcknowledged(t *testing.T) {
	p := newPairTest(t)
	require.Zero(t, p.sendDeltas(0, 1))
	require.Zero(t, p.sendDeltas(3_600_000, 1))
	p.advanceWatermark(3_600_000)
	epoch := p.local.LastBarrier()
	epoch.Number++
	require.Nil(t, applyCommand(p.local, EncodeEpochBarrier(topology.ClusterVersion6, epoch, math.MinInt64, newDefaultRequest(epoch.Watermark))))
	require.Empty(t, p.sendLateDelta(0, 1).Refused)
	p.advanceWatermark(2 * 3_600_000)
	require.Empty(t, p.sendLateDelta(0, 1).Refused)
	require.Equal(t, 1, p.sendLateDelta(3_600_000, 2).TooLate.Total)
}

// Only an advance of the watermark frees identities, and it waits for the oldest deltas.
func TestFullDeltaMemoryAdmitsTheDeltasThatTheWatermarkAwaits(t *testing.T) {
	machine, err := NewSet(Config{Memory: budget.New(100_000)}).Open(replica.PartitionGroup(testPartition), t.TempDir(), nil)
	require.NoError(t, err)
	p := &pairTest{t: t, local: machine.(*Replica)}
	p.advanceWatermark(0)
	listAdmitted := func() (admitted []int64) {
		for _, offset := range []int64{-590_000, 10_000, 3_600_000} {
			samples := newSamples(UsesVersion3, testSample{"0", 3_600_000, 1}, testSample{"0", offset, 1})
			samples.Deltas = []DeltaTag{NewDeltaTag(1, 1), NewDeltaTag(1, 1)}
			err := p.local.CheckDeltaCapacity(nil, &samples)
			require.Equal(t, err, p.local.CheckDeltaCapacity(new(WriteEncoder).EncodeNewSeries(&samples), &Samples{}))
			if err == nil {
				admitted = append(admitted, offset)
			}
		}
		return admitted
	}
	for round, expected := range [][]int64{{-590_000, 10_000}, {-590_000}} {
		for offset := range int64(750) { // Their records take 24,000 bytes, and a share is 20,000.
			p.sendDeltas(3_000_000+int64(round)*1000+offset, 1)
		}
		require.Equal(t, expected, listAdmitted())
	}
	require.NoError(t, machine.Close())
}

// The last case is an expected failure: the correct result admits the first delta.
func TestFullPartitionAdmitsTheDeltasThatAreAboutToBeTooLate(t *testing.T) {
	p := newPairTest(t)
	p.advanceWatermark(0)
	for sizeBytes, expected := range map[int64][]bool{maxPartitionDeltaBytes + 1: {true, false}, maxAwaitedDeltaBytes + 1: {false, false}} {
		p.local.deltaCharge.sizeBytes.Store(sizeBytes)
		for index, offset := range []int64{-590_000, -200_000} {
			samples := newSamples(UsesVersion3, testSample{"0", offset, 1})
			samples.Deltas = []DeltaTag{NewDeltaTag(1, 1)}
			require.Equal(t, expected[index], p.local.CheckDeltaCapacity(nil, &samples) == nil, "%d bytes, offset %d", sizeBytes, offset)
		}
	}
	p.local.deltaCharge.sizeBytes.Store(0)
}
