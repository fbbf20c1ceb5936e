package partition

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// streamTest writes OTLP streams of one shape to a replica of topology.ClusterVersion5. Each value is its fingerprint.
type streamTest struct {
	t     *testing.T
	local *Replica
}

func (s *streamTest) sendSamples(flags store.Flags, fingerprint uint64, list []testSample) {
	samples := newSamples(UsesVersion3|flags, list...)
	if fingerprint != 0 {
		samples.Instruments = slices.Repeat([]uint64{fingerprint}, len(list))
	}
	applyCommand(s.local, new(WriteEncoder).EncodeNewSeries(&samples))
}

func listStream(name string, fingerprint uint64, first, end int64) (list []testSample) {
	for minute := first; minute < end; minute++ {
		list = append(list, testSample{name, minute*60_000 + int64(fingerprint), float64(fingerprint)})
	}
	return list
}

func (s *streamTest) advanceWatermark(minute, cutoff int64) []testSample {
	epoch := topology.Epoch{Number: s.local.LastBarrier().Number + 1, Watermark: startTime + minute*60_000}
	applyCommand(s.local, EncodeEpochBarrier(topology.ClusterVersion5, epoch, cutoff, newDefaultRequest(epoch.Watermark)))
	return readSamples(s.t, s.local, epoch)
}

func (s *streamTest) restoreFrom(source *streamTest, saved []testSample) {
	for _, sample := range saved {
		key, ids := newSamples(0, sample).Keys[0], make([]store.SeriesID, 1)
		source.local.store.Resolve([]serieskey.Hash{newSamples(0, sample).Hashes[0]}, [][]byte{key}, ids)
		if states := source.local.ExportSenderStates(AllOwnerships, ids); len(states[0]) > 0 { // A backup omits an empty one.
			applyCommand(s.local, EncodeStateRestore(0, [][]byte{key}, states))
		}
	}
	s.sendSamples(FromArchive|store.Imported|store.BypassLateness, 0, saved)
}

// Several series of one shape have either of two instruments, in the source and in the target. The reference gets all as live samples.
func TestRestoreOfExpiredStreamsCollidesLikeLiveOnes(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 39))
		source, target, reference := &streamTest{t, newPairTest(t).local}, &streamTest{t, newPairTest(t).local}, &streamTest{t, newPairTest(t).local}
		for _, cluster := range []*streamTest{target, source} {
			for index := range 4 {
				fingerprint, first := 1+random.Uint64N(2), 1+random.Int64N(30)
				stream := listStream(fmt.Sprint(index), fingerprint, first, first+1+random.Int64N(15))
				cluster.sendSamples(0, fingerprint, stream)
				reference.sendSamples(0, fingerprint, stream)
			}
		}
		saved, expected := source.advanceWatermark(100, math.MinInt64), reference.advanceWatermark(100, math.MinInt64)
		target.advanceWatermark(100, math.MinInt64)
		for run := range int64(2) {
			target.restoreFrom(source, saved)
			require.ElementsMatch(t, expected, target.advanceWatermark(110+10*run, math.MinInt64), "seed %d", seed)
		}
		target.advanceWatermark(200, startTime+150*60_000)
		require.Zero(t, target.local.instruments.getSizeBytes(), "retention removes every ownership")
	}
}

func TestExpiredOwnershipsOfOneInstrumentTakeOneEntry(t *testing.T) {
	s := &streamTest{t, newPairTest(t).local}
	for index := range int64(100) {
		s.sendSamples(0, 1, listStream(fmt.Sprint(index), 1, index+1, index+3))
	}
	s.advanceWatermark(200, math.MinInt64)
	require.True(t, s.local.instruments.isEmpty())
	require.Equal(t, 1, s.local.instruments.history.count)
}

func TestDeletedStreamRefusesNoRestore(t *testing.T) {
	source, target := &streamTest{t, newPairTest(t).local}, &streamTest{t, newPairTest(t).local}
	source.sendSamples(0, 1, listStream("0", 1, 1, 5))
	target.sendSamples(0, 2, listStream("0", 2, 1, 5))
	saved, own := source.advanceWatermark(100, math.MinInt64), target.advanceWatermark(100, math.MinInt64)
	target.restoreFrom(source, saved)
	require.Equal(t, own, target.advanceWatermark(110, math.MinInt64))
	applyCommand(target.local, EncodeDeletion([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "absent", "")}}, 0, math.MaxInt64))
	target.restoreFrom(source, saved)
	require.Equal(t, saved, target.advanceWatermark(120, math.MinInt64))
}
