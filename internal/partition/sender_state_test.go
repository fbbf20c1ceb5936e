package partition

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/store"
	"panedb/internal/topology"
)

// restoreFrom restores samples of the first series of source, with the present state of that series.
func (p *pairTest) restoreFrom(source *pairTest, list []testSample) {
	require.Zero(p.t, p.tryRestoreFrom(source, list))
}

func (p *pairTest) tryRestoreFrom(source *pairTest, list []testSample) (result WriteResult) {
	restoreState := func(part StatePart) {
		if states := source.local.ExportSenderStates(part, []store.SeriesID{0}); states[0] != nil {
			require.Nil(p.t, applyCommand(p.local, EncodeStateRestore(p.replicaDeltas, newSamples(0, testSample{instance: "0"}).Keys, states)))
		}
		p.restart()
	}
	restoreState(Identities)
	samples := newSamples(UsesVersion3|FromArchive|store.BypassLateness|store.Imported, list...)
	if sender := source.local.FindSenders([]store.SeriesID{0}); sender[0] != 0 {
		samples.Senders = slices.Repeat(sender, len(list))
	}
	samples.IsRestore = true
	if applied := applyCommand(p.local, new(WriteEncoder).EncodeNewSeries(&samples)); applied != nil {
		result = *applied.(*WriteResult)
	}
	restoreState(Elections)
	return result
}

// newRestoreTarget returns a replica whose series IDs differ from those of a source.
func newRestoreTarget(t *testing.T) *pairTest {
	target := newPairTest(t)
	target.local.store.CreateSeriesBatch(newSamples(0, testSample{instance: "other"}).Keys, make([]store.SeriesID, 1))
	return target
}

func TestRestoredPairContinuesLikeItsSource(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, source, target := rand.New(rand.NewPCG(seed, 32)), newPairTest(t), newRestoreTarget(t)
			backupOffset := 45_000 + random.Int64N(500_000)
			stalledSender, stallStart := SenderID(random.IntN(3)), backupOffset-random.Int64N(90_000)
			var before, after []delivery
			for _, sent := range generateFaultySenders(random, 2+random.IntN(2), 15_000, 42) {
				if sent.arrivalOffset > backupOffset || sent.sender == stalledSender && sent.arrivalOffset > stallStart {
					after = append(after, sent)
				} else {
					before = append(before, sent)
				}
			}
			source.deliverLive(before, nil)
			source.advanceWatermark(backupOffset)
			for range 1 + seed%2 {
				target.restoreFrom(source, readSamples(t, source.local, source.local.LastBarrier()))
			}
			var results [2][2][]delivery
			for index, p := range []*pairTest{source, target} {
				p.advanceWatermark(backupOffset)
				p.deliverLive(after, nil)
				results[index][0], results[index][1] = p.finishSeries()
			}
			require.Equal(t, results[0], results[1])
		})
	}
}

func TestElectionThatIsAheadOfTheBackupDropsNoResend(t *testing.T) {
	source, target := newPairTest(t), newRestoreTarget(t)
	source.deliverLive(slices.Concat(listScrapes(1, 15_000, 0, 0, 12), listScrapes(2, 15_000, 7_000, 0, 12)), nil)
	target.restoreFrom(source, readSamples(t, source.local, source.local.LastBarrier())[:6])
	target.deliverLive(listScrapes(2, 15_000, 7_000, 0, 12), nil)
	values, _ := target.finishSeries()
	require.Len(t, values, 12)
}

// The target gets new deltas and resends both before and after the restore, all within few milliseconds.
func TestRestoreSavesTheUnionOfDeltas(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 33))
		source := &deltaHistory{pairTest: newPairTest(t), hasStartTimes: true, acknowledged: map[int64]bool{}}
		target := &deltaHistory{pairTest: newRestoreTarget(t), hasStartTimes: true, acknowledged: source.acknowledged}
		source.replicaDeltas, target.replicaDeltas = topology.ForwardedDeltas, topology.ForwardedDeltas
		sendRandomDeltas := func(h *deltaHistory) {
			for range 12 {
				index := random.Int64N(24)
				end := index%3*15_000 + index%2
				h.sendDeltas([]testDelta{{index, end - 1000, end}}, []SenderID{SenderID(seed%2) * (1 + random.Uint32N(2))})
			}
		}
		sendRandomDeltas(source)
		saved := source.checkSamples(45_000)
		for range 2 {
			sendRandomDeltas(target)
			target.restoreFrom(source.pairTest, saved)
			target.checkSamples(45_000)
		}
	}
}

func FuzzValidSenderStateDoesNotFailAReplica(f *testing.F) {
	f.Add([]byte{byte(Identities), 0, 1, 2, 1, 0, 0, 0, 2, 0, 0})
	f.Add((&writeCommand{}).appendTo([]byte{byte(Elections), 0, 0, 1, 2, 4}))
	f.Add([]byte{byte(Spans), 8, 1, 2, 40, 1, 40, 42, 44})
	f.Fuzz(func(t *testing.T, state []byte) {
		if ValidateSenderState(state) != nil {
			return
		}
		p := newPairTest(t)
		require.Nil(t, applyCommand(p.local, EncodeStateRestore(topology.UndeclaredDeltas, newSamples(0, testSample{instance: "0"}).Keys, [][]byte{state})))
		p.applyWrite(0, slices.Concat(listScrapes(1, 15_000, 0, 0, 3), listScrapes(2, 15_000, 7_000, 0, 3))...)
		p.restart()
		p.finishSeries()
	})
}
