package partition

import (
	"math"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/partition/selection"
	"panedb/internal/replica"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

var allSeries = [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchRegexp, "__name__", ".+")}}

// selectionTest has one replica, whose samples and clock are relative to startTime.
type selectionTest struct {
	*testing.T
	*Replica
	directory string
	// version is that of the barriers.
	version topology.ClusterVersion
}

func newSelectionTest(t *testing.T) *selectionTest {
	directory := t.TempDir()
	return &selectionTest{t, openTestReplica(t, directory, nil), directory, topology.ClusterVersion6}
}

func newVersion8SelectionTest(t *testing.T) *selectionTest {
	s := newSelectionTest(t)
	s.version = topology.ClusterVersion8
	s.listSamples(0)
	return s
}

// writeSamples proposes them as a leader does.
func (s *selectionTest) writeSamples(now int64, samples ...testSample) any {
	if s.IsClockBehind(startTime + now) {
		require.Nil(s.T, applyCommand(s.Replica, EncodeClock(startTime+now, false)))
	}
	return applySamples(s.Replica, samples...)
}

func (s *selectionTest) reopenReplica() {
	snapshot, err := s.Checkpoint()()
	require.NoError(s.T, err)
	require.NoError(s.T, s.Close())
	s.Replica = openTestReplica(s.T, s.directory, snapshot.Manifest)
}

func (s *selectionTest) beginDeletion(deletion selection.Deletion) {
	require.Nil(s.T, s.applyDeletion(deletion))
}

func (s *selectionTest) applyDeletion(deletion selection.Deletion) (result any) {
	deletion.ID, deletion.MatcherSets, deletion.MinTime, deletion.MaxTime = 7, allSeries, math.MinInt64, math.MaxInt64
	deletion.CalledAt += startTime
	return applyCommand(s.Replica, EncodeDeletionBatch([]selection.Deletion{deletion}))
}

// listSamples returns those at a barrier with the clock now.
func (s *selectionTest) listSamples(now int64) []testSample {
	epoch := topology.Epoch{Number: s.LastBarrier().Number + 1, Watermark: startTime + 100_000}
	require.Nil(s.T, applyCommand(s.Replica, EncodeEpochBarrier(s.version, epoch, math.MinInt64, watermark.Request{Clock: startTime + now, Lateness: topology.MaxLateness})))
	return readSamples(s.T, s.Replica, epoch)
}

func TestDeletionThatAPartitionHasMissedSparesTheWritesAfterItsReturn(t *testing.T) {
	for _, isDirect := range []bool{false, true} {
		s := newSelectionTest(t)
		s.writeSamples(0, testSample{"a", 1, 1}, testSample{"a", 5, 1}, testSample{"a", 6, 1}, testSample{"a", 90_000, 1})
		s.listSamples(60_000)
		later := []testSample{{"a", 2, 1}, {"a", 5, 1}, {"a", 60_000, 1}, {"b", 3, 1}}
		s.writeSamples(60_000, later...)
		s.reopenReplica()
		s.beginDeletion(selection.Deletion{CalledAt: 20_000, PendingFrom: startTime + 4, IsDirect: isDirect})
		s.reopenReplica()
		require.Nil(t, applyCommand(s.Replica, EncodeDeletionFinish(7, nil, 0, 0)))
		require.Equal(t, later, s.listSamples(61_000))
		s.reopenReplica()
		require.Equal(t, later, s.listSamples(62_000))
	}
}

func TestSavepointBeforeACallIsNotUsedAndExpires(t *testing.T) {
	s := newSelectionTest(t)
	s.writeSamples(0, testSample{"a", 1, 1})
	s.writeSamples(60_000, testSample{"a", 2, 1})
	s.beginDeletion(selection.Deletion{CalledAt: 58_000, IsDirect: true})
	require.Empty(t, s.listSamples(61_000))
	require.True(t, s.store.HasPendingSelections())
	s.listSamples(3_600_000)
	require.False(t, s.store.HasPendingSelections())
}

func TestSavepointOfALeaderWithAFastClockIsNotUsed(t *testing.T) {
	s := newSelectionTest(t)
	s.writeSamples(0, testSample{"a", 1, 1})
	s.writeSamples(600_000, testSample{"a", 2, 1})
	s.listSamples(2_000)
	s.beginDeletion(selection.Deletion{CalledAt: 1_000, IsDirect: true})
	require.Empty(t, s.listSamples(3_000))
}

func TestPartitionThatWasCutOffFromACallKeepsTheNewerSamples(t *testing.T) {
	s := newSelectionTest(t)
	for now := int64(1); now < 40_000; now += 8_000 {
		s.writeSamples(now, testSample{"a", now, 1})
	}
	s.beginDeletion(selection.Deletion{CalledAt: 10_000, IsDirect: true})
	require.Equal(t, []testSample{{"a", 16_001, 1}, {"a", 24_001, 1}, {"a", 32_001, 1}}, s.listSamples(40_000))
}

// writeWhileCutOff writes the series "a" every 8 s, so that no savepoint follows a call at 10 s, and then writes lateSamples.
func (s *selectionTest) writeWhileCutOff(lateSamples ...testSample) {
	for now := int64(1); now < 40_000; now += 8_000 {
		s.writeSamples(now, testSample{"a", now, 1})
	}
	s.writeSamples(40_000, lateSamples...)
}

func TestPartitionThatWasCutOffFromACallKeepsTheLateAndResentSamples(t *testing.T) {
	for _, isDirect := range []bool{false, true} {
		for _, hasLateSavepoint := range []bool{false, true} {
			s := newVersion8SelectionTest(t)
			s.writeSamples(0, testSample{"a", -60_000, 1}, testSample{"b", -50_000, 1})
			s.writeWhileCutOff(testSample{"a", -30_000, 1}, testSample{"a", 1, 1}, testSample{"a", 8_001, 2}, testSample{"b", -30_000, 1}) // The third is a conflict.
			if hasLateSavepoint {
				s.writeSamples(60_000, testSample{"b", -50_000, 1})
			} else {
				s.writeSamples(41_000, testSample{"b", -50_000, 1})
			}
			s.reopenReplica()
			s.beginDeletion(selection.Deletion{CalledAt: 10_000, PendingFrom: startTime, IsDirect: isDirect})
			s.reopenReplica()
			require.Nil(t, applyCommand(s.Replica, EncodeDeletionFinish(7, nil, 0, 0)))
			require.Equal(t, []testSample{
				{"a", -30_000, 1}, {"a", 1, 1}, {"a", 16_001, 1}, {"a", 24_001, 1}, {"a", 32_001, 1}, {"b", -50_000, 1}, {"b", -30_000, 1},
			}, s.listSamples(61_000))
		}
	}
}

func TestDeletionIsPartialIfLaterArrivalsAreEvicted(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		s, lateSamples := newVersion8SelectionTest(t), make([]testSample, map[bool]int{false: 10_000, true: 1}[isExpired])
		for index := range lateSamples {
			lateSamples[index] = testSample{"b", int64(index) + 2, 1}
		}
		s.writeWhileCutOff(lateSamples...)
		now := int64(40_000)
		for ; isExpired && now < 30*60_000; now += 10_000 {
			s.listSamples(now)
		}
		for range 2 { // The reply to the first command can be lost.
			s.reopenReplica()
			require.Equal(t, DeniedIndexes{0}, s.applyDeletion(selection.Deletion{CalledAt: 10_000, IsDirect: true}))
		}
		require.Equal(t, append([]testSample{{"a", 8_001, 1}, {"a", 16_001, 1}, {"a", 24_001, 1}, {"a", 32_001, 1}}, lateSamples...), s.listSamples(now))
	}
}

func TestHistoryFromBeforeACallDoesNotMakeItsDeletionPartial(t *testing.T) {
	s, history := newVersion8SelectionTest(t), make([]testSample, 20_000)
	for index := range history {
		history[index] = testSample{"b", int64(index) - 100_000, 1}
	}
	s.writeSamples(0, history...)
	s.writeWhileCutOff(testSample{"b", 2, 1})
	s.beginDeletion(selection.Deletion{CalledAt: 10_000, IsDirect: true})
	require.ElementsMatch(t, []testSample{{"a", 16_001, 1}, {"a", 24_001, 1}, {"a", 32_001, 1}, {"b", 2, 1}}, s.listSamples(41_000))
	require.Equal(t, int64(s.selections.Arrivals.GetSizeBytes()), s.set.arrivalMemory.GetUsedBytes())
	require.Less(t, s.set.arrivalMemory.GetUsedBytes(), int64(400<<10))
}

func TestArrivalsAtALeaderWithAFastClockPrecedeALaterCall(t *testing.T) {
	s := newVersion8SelectionTest(t)
	s.writeSamples(600_000, testSample{"b", 2, 1})
	s.listSamples(0)
	s.writeWhileCutOff()
	s.beginDeletion(selection.Deletion{CalledAt: 10_000, IsDirect: true})
	require.Equal(t, []testSample{{"a", 16_001, 1}, {"a", 24_001, 1}, {"a", 32_001, 1}}, s.listSamples(41_000))
}

func TestPendingDeletionSparesResentSamples(t *testing.T) {
	s := newSelectionTest(t)
	s.writeSamples(0, testSample{"a", 1, 1}, testSample{"a", 2, 1}, testSample{"b", 1, 1}, testSample{"b", 2, 1}, testSample{"c", 1, 1}, testSample{"c", 2, 1})
	s.beginDeletion(selection.Deletion{})
	s.writeSamples(0, testSample{"b", 2, 1}, testSample{"c", 1, 2}) // The second is a conflict.
	s.reopenReplica()
	require.Nil(t, applyCommand(s.Replica, EncodeDeletionFinish(7, nil, 0, 0)))
	require.Equal(t, []testSample{{"b", 2, 1}}, s.listSamples(0))
}

func TestResentSampleThatCannotStayIsNotAcknowledged(t *testing.T) {
	s, samples := newSelectionTest(t), make([]testSample, 20_000)
	for index := range samples {
		samples[index] = testSample{"a", int64(index), 1}
	}
	s.writeSamples(0, samples...)
	s.beginDeletion(selection.Deletion{})
	refused := s.writeSamples(0, samples...).(*WriteResult).Retry
	require.Nil(t, applyCommand(s.Replica, EncodeDeletionFinish(7, nil, 0, 0)))
	require.Equal(t, samples[:len(samples)-refused.Total], s.listSamples(0))
	require.Nil(t, s.writeSamples(0, samples...))
}

func TestEndOfADeletionRemovesThePointsOfRulesAndNoSampleOfAClient(t *testing.T) {
	s := newSelectionTest(t)
	s.writeSamples(0, testSample{"a", 1, 1})
	s.beginDeletion(selection.Deletion{PointMatcherSets: allSeries})
	later := []testSample{{"a", 2, 1}, {"a", 4, 1}, {"b", 3, 1}}
	s.writeSamples(0, later[:2]...)
	s.reopenReplica()
	s.writeSamples(0, later[2])
	require.Nil(t, applyCommand(s.Replica, encodeSamples(s.Replica, store.BypassLateness, testSample{"a", 3, 1}, testSample{"b", 4, 1})))
	require.Nil(t, applyCommand(s.Replica, EncodeDeletionFinish(7, allSeries, startTime, startTime+10)))
	require.Equal(t, later, s.listSamples(0))
}

// An import starts again after a deletion, and must resume after an outage.
func TestSavepointIsNoDeletionOfTheExtent(t *testing.T) {
	s := newSelectionTest(t)
	s.writeSamples(0, testSample{"a", 1, 1})
	s.writeSamples(60_000, testSample{"a", 2, 1})
	s.listSamples(61_000)
	s.reopenReplica()
	reader, err := s.store.OpenReader(s.LastBarrier(), tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	require.Zero(t, reader.GetExtent().DeletionCount)
}

func TestConcurrentCallsShareASavepoint(t *testing.T) {
	s := newSelectionTest(t)
	s.writeSamples(0, testSample{"a", 1, 1})
	for _, now := range append(slices.Repeat([]int64{10_000}, 100), 20_000) {
		require.Nil(t, applyCommand(s.Replica, EncodeClock(startTime+now, true)))
	}
	s.writeSamples(28_000, testSample{"a", 2, 1})
	s.beginDeletion(selection.Deletion{CalledAt: 10_000, IsDirect: true})
	require.Equal(t, []testSample{{"a", 2, 1}}, s.listSamples(29_000))
}

func TestLimitOfDeletionsRefusesOnlyUncommittedOnes(t *testing.T) {
	s := newSelectionTest(t)
	s.listSamples(0)
	for range 130 {
		s.writeSamples(0, testSample{"a", 1, 1})
		applyCommand(s.Replica, EncodeDeletion(allSeries, math.MinInt64, math.MaxInt64))
		_, err := s.Checkpoint()()
		require.NoError(t, err)
	}
	require.ErrorIs(t, s.CheckDeletionCapacity(EncodeDeletionBatch(nil)), replica.ErrOverloaded)
	require.NoError(t, s.CheckDeletionCapacity(EncodeDeletionBatch([]selection.Deletion{{ID: 1, MatcherSets: allSeries}})))
}

// The log that remains is only 9 s older than the recovery.
func TestForcedRecoveryCreatesASavepointHoweverShortItsGap(t *testing.T) {
	s := newSelectionTest(t)
	s.writeSamples(0, testSample{"a", 1, 1})
	s.ObserveLoss()
	s.listSamples(9_000)
	s.reopenReplica()
	s.writeSamples(9_000, testSample{"a", 2, 1})
	s.beginDeletion(selection.Deletion{CalledAt: 1_000, IsDirect: true})
	require.Equal(t, []testSample{{"a", 2, 1}}, s.listSamples(10_000))
}
