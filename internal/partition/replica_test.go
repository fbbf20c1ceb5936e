package partition

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/replica"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

const (
	testPartition topology.PartitionID = 3
	startTime     int64                = 1_800_000_000_000
)

type testSample struct {
	instance string
	offset   int64 // from startTime
	value    float64
}

func openTestReplica(t *testing.T, directory string, manifest []byte) *Replica {
	machine, err := NewSet(Config{}).Open(replica.PartitionGroup(testPartition), directory, manifest)
	require.NoError(t, err)
	t.Cleanup(func() { _ = machine.Close() })
	return machine.(*Replica)
}

func newSamples(flags store.Flags, list ...testSample) Samples {
	samples := Samples{Flags: flags}
	for _, sample := range list {
		key := serieskey.Append(nil, labels.FromStrings("__name__", "m", "job", "j", "instance", sample.instance))
		samples.Keys, samples.Hashes = append(samples.Keys, key), append(samples.Hashes, serieskey.Sum(key))
		samples.Timestamps, samples.Values = append(samples.Timestamps, startTime+sample.offset), append(samples.Values, sample.value)
	}
	return samples
}

func applyCommand(local *Replica, command []byte) any {
	var results [1]any
	local.Apply(1, [][]byte{command}, results[:])
	return results[0]
}

func encodeDefaultBarrier(epoch topology.Epoch) []byte {
	return EncodeEpochBarrier(topology.ClusterVersion2, epoch, math.MinInt64, newDefaultRequest(epoch.Watermark))
}

func encodeSamples(local *Replica, flags store.Flags, list ...testSample) []byte {
	samples := newSamples(flags, list...)
	var encoder WriteEncoder
	return encoder.Encode(&samples, encoder.FindNewSeries(local, &samples))
}

func applySamples(local *Replica, list ...testSample) any {
	return applyCommand(local, encodeSamples(local, 0, list...))
}

func applyBarrier(t *testing.T, local *Replica, number uint64, offset int64) topology.Epoch {
	epoch := topology.Epoch{Number: number, Watermark: startTime + offset}
	require.Nil(t, applyCommand(local, encodeDefaultBarrier(epoch)))
	return epoch
}

func readSamples(t *testing.T, local *Replica, epoch topology.Epoch) []testSample {
	reader, err := local.set.OpenReader(t.Context(), testPartition, epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	var list []testSample
	ids := reader.Select([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "job", "j")}, 0, epoch.Watermark)
	require.NoError(t, reader.Scan(ids, 0, epoch.Watermark, func(index int, samples *store.Samples) {
		for position, timestamp := range samples.Timestamps {
			list = append(list, testSample{reader.Labels(ids[index]).Get("instance"), timestamp - startTime, samples.Values[position]})
		}
	}))
	return list
}

func TestApplyDecidesDuplicatesThenConflictsThenLateness(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	require.Equal(t, &WriteResult{Conflict: SampleCount{Total: 1, FirstIndex: 3}, Lateness: topology.MaxLateness,
		Outcomes: []store.Outcome{store.Saved, store.Saved, store.Duplicate, store.Conflict}},
		applySamples(local, testSample{"a", 2, 20}, testSample{"a", 1, 10}, testSample{"a", 2, 20}, testSample{"a", 1, 11}))
	const offset = 3_600_000
	first := applyBarrier(t, local, 1, offset)
	require.Nil(t, applySamples(local, testSample{"a", 1, 10}))
	require.Equal(t,
		&WriteResult{Conflict: SampleCount{Total: 1, FirstIndex: 1}, TooLate: SampleCount{Total: 2, FirstIndex: 2}, Watermark: first.Watermark, Lateness: topology.MaxLateness,
			Outcomes: []store.Outcome{store.Saved, store.Conflict, store.TooLate, store.TooLate}},
		applySamples(local, testSample{"b", offset - topology.MaxLateness, 1}, testSample{"a", 2, 21},
			testSample{"a", 3, 30}, testSample{"b", offset - topology.MaxLateness - 1, 1}))
	require.Nil(t, applyCommand(local, encodeSamples(local, store.BypassLateness, testSample{"a", 4, 40})))
	second := applyBarrier(t, local, 2, offset)

	require.Equal(t, []testSample{{"a", 1, 10}, {"a", 2, 20}}, readSamples(t, local, first))
	require.Equal(t, []testSample{{"a", 1, 10}, {"a", 2, 20}, {"a", 4, 40}, {"b", offset - topology.MaxLateness, 1}}, readSamples(t, local, second))
	require.EqualValues(t, 10, local.set.Load(testPartition).AppliedSamples)
	require.EqualValues(t, 1, local.set.Load(testPartition).LateSamples)
}

func TestStaleMarkersOfBothTypesAreDuplicates(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	applyHistogram := func(offset int64, sum float64) any {
		samples := newSamples(0, testSample{"a", offset, 0})
		samples.Histograms = []*histogram.FloatHistogram{{Sum: sum}}
		var encoder WriteEncoder
		return applyCommand(local, encoder.Encode(&samples, encoder.FindNewSeries(local, &samples)))
	}
	require.Nil(t, applySamples(local, testSample{"a", 1, staleMarker}, testSample{"a", 2, 20}))
	require.Nil(t, applyHistogram(3, staleMarker))
	require.Nil(t, applyHistogram(1, staleMarker))
	require.Nil(t, applySamples(local, testSample{"a", 3, staleMarker}))
	for _, result := range []any{applyHistogram(1, 0), applyHistogram(2, staleMarker), applySamples(local, testSample{"a", 2, staleMarker}), applySamples(local, testSample{"a", 3, 30})} {
		require.Equal(t, []store.Outcome{store.Conflict}, result.(*WriteResult).Outcomes)
	}
}

func TestCommandsEncodedConcurrentlyShareNewSeries(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	require.Nil(t, applySamples(local, testSample{"a", 1, 1}))
	first := encodeSamples(local, 0, testSample{"b", 2, 2}, testSample{"a", 2, 3}, testSample{"c", 2, 4})
	second := encodeSamples(local, 0, testSample{"c", 3, 5}, testSample{"b", 3, 6}, testSample{"a", 3, 7})
	require.Nil(t, applyCommand(local, first))
	require.Nil(t, applyCommand(local, second))
	require.Equal(t, []testSample{{"a", 1, 1}, {"a", 2, 3}, {"a", 3, 7}, {"b", 2, 2}, {"b", 3, 6}, {"c", 2, 4}, {"c", 3, 5}},
		readSamples(t, local, applyBarrier(t, local, 1, 10)))
}

func TestCheckpointRestoresEverything(t *testing.T) {
	directory := t.TempDir()
	local := openTestReplica(t, directory, nil)
	entries := []MetricMetadata{{Family: "m", Metadata: metadata.Metadata{Type: "gauge", Help: "Help."}}}
	require.Nil(t, applyCommand(local, local.EncodeNewMetadata(topology.ClusterVersion2, entries)))
	require.Nil(t, applySamples(local, testSample{"a", 0, 1}, testSample{"a", 15_000, 2}))
	epoch := applyBarrier(t, local, 7, 30_000)
	writeCheckpoint := local.Checkpoint()
	require.Nil(t, applySamples(local, testSample{"a", 30_000, 3}, testSample{"after", 30_000, 4}))
	snapshot, err := writeCheckpoint()
	require.NoError(t, err)
	require.NoError(t, local.Close())

	restored := openTestReplica(t, directory, snapshot.Manifest)
	require.Equal(t, epoch, restored.LastBarrier())
	require.Equal(t, entries, restored.ListMetadata("m"))
	require.Nil(t, restored.EncodeNewMetadata(topology.ClusterVersion2, entries))
	lagging := restored.set.ListLagging(testPartition, tenant.Anonymous, newProgressRequest(epoch), 10)
	require.Equal(t, []watermark.LaggingProducer{{Job: "j", Instance: "a", Newest: startTime + 15_000, Interval: 15_000}}, lagging)
	require.Equal(t, []testSample{{"a", 0, 1}, {"a", 15_000, 2}}, readSamples(t, restored, applyBarrier(t, restored, 8, 45_000)))

	_, err = NewSet(Config{}).Open(1, directory, snapshot.Manifest[:len(snapshot.Manifest)-1])
	require.ErrorIs(t, err, store.ErrCorrupt)
}

func newProgressRequest(epoch topology.Epoch) watermark.Request {
	return watermark.Request{Clock: epoch.Watermark, Watermark: epoch.Watermark, Lateness: topology.MaxLateness}
}

func TestProgressCountsOnlyLiveProducers(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	require.Nil(t, applySamples(local, testSample{"stalled", -15_000, 1}))
	require.Nil(t, applySamples(local, testSample{"live", 0, 1}, testSample{"stalled", 0, 1}, testSample{"gone", 0, 1}))
	require.Nil(t, applySamples(local, testSample{"live", 45_000, 1}, testSample{"stalled", 15_000, 1},
		testSample{"gone", 15_000, math.Float64frombits(value.StaleNaN)}))
	require.Nil(t, applyCommand(local, encodeSamples(local, store.BypassLateness, testSample{"recorded", 0, 1})))
	progress := local.set.Progress(testPartition, newProgressRequest(applyBarrier(t, local, 1, 45_000)))
	require.Equal(t, 2, progress.Producers)
	require.Equal(t, 1, progress.Lagging)
	behind, err := local.set.ListBehind(t.Context(), testPartition, local.LastBarrier())
	require.NoError(t, err)
	require.Equal(t, []watermark.BehindProducer{
		{Producer: local.store.ProducerOf(0), CompleteThrough: startTime + 29_999, FirstSeen: startTime - 15_000},
	}, behind)
}

func TestBarrierOfTheFirstReleaseApplies(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	require.Nil(t, applyCommand(local, []byte{1, 2, 9, 60, 20}))
	require.Equal(t, topology.Epoch{Number: 9, Watermark: 30}, local.LastBarrier())
	reader, err := local.set.OpenReader(t.Context(), testPartition, local.LastBarrier(), tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	require.EqualValues(t, 10, reader.RetentionCutoff())
}

func TestWaitBarrier(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	epoch := applyBarrier(t, local, 5, 0)
	applyBarrier(t, local, 4, 99)
	require.Equal(t, epoch, local.LastBarrier())
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.NoError(t, local.WaitBarrier(canceled, 5))
	require.ErrorIs(t, local.WaitBarrier(canceled, 6), ErrBarrierMissing)

	results := make(chan error)
	for _, number := range []uint64{6, 8} {
		go func() { results <- local.WaitBarrier(t.Context(), number) }()
	}
	applyBarrier(t, local, 7, 0)
	require.NoError(t, <-results)
	require.NoError(t, local.Close())
	require.ErrorIs(t, <-results, replica.ErrNoReplica)
	_, err := local.set.OpenReader(t.Context(), testPartition, epoch, tenant.Anonymous)
	require.ErrorIs(t, err, replica.ErrNoReplica)
}

func TestUnreadableCommandStopsTheReplica(t *testing.T) {
	local := openTestReplica(t, t.TempDir(), nil)
	epoch := applyBarrier(t, local, 1, 0)
	require.ErrorIs(t, applyCommand(local, []byte{commandVersion + 1, kindWrite}).(error), ErrUnreadableCommand)
	require.ErrorIs(t, applySamples(local, testSample{"a", 1, 1}).(error), ErrUnreadableCommand)
	_, err := local.set.OpenReader(t.Context(), testPartition, epoch, tenant.Anonymous)
	require.ErrorIs(t, err, ErrUnreadableCommand)
	_, err = local.Checkpoint()()
	require.ErrorIs(t, err, ErrUnreadableCommand)
}

func TestLatenessWindowFollowsTheBarriersAndSurvivesACheckpoint(t *testing.T) {
	const hour = 3_600_000
	directory := t.TempDir()
	local := openTestReplica(t, directory, nil)
	require.Nil(t, applyCommand(local, EncodeEpochBarrier(topology.ClusterVersion2, topology.Epoch{Number: 1, Watermark: startTime}, math.MinInt64, watermark.Request{Lateness: hour})))
	snapshot, err := local.Checkpoint()()
	require.NoError(t, err)
	require.NoError(t, local.Close())

	restored := openTestReplica(t, directory, snapshot.Manifest)
	require.Equal(t, &WriteResult{TooLate: SampleCount{Total: 1, FirstIndex: 1}, Watermark: startTime, Lateness: hour, Outcomes: []store.Outcome{store.Saved, store.TooLate}},
		applySamples(restored, testSample{"a", -hour, 1}, testSample{"a", -hour - 1, 2}))
	applyBarrier(t, restored, 2, 0)
	require.NotNil(t, applySamples(restored, testSample{"a", -hour + 1, 3}))
	require.Equal(t, []testSample{{"a", -hour, 1}}, readSamples(t, restored, applyBarrier(t, restored, 3, 0)))
}

func TestCombinedWritesHaveTheResultsOfSingleOnes(t *testing.T) {
	single, combined := openTestReplica(t, t.TempDir(), nil), openTestReplica(t, t.TempDir(), nil)
	random := rand.New(rand.NewPCG(1, 1))
	for entry := range int64(100) {
		var commands [][]byte
		for range random.IntN(8) {
			list := make([]testSample, random.IntN(6))
			for index := range list {
				values := []float64{1, 2, math.Float64frombits(value.StaleNaN)}
				list[index] = testSample{fmt.Sprint(random.Int64N(entry + 1)), (entry - random.Int64N(16)) * 60_000, values[random.IntN(3)]}
			}
			samples := newSamples([]store.Flags{0, 0, store.BypassLateness}[random.IntN(3)], list...)
			if len(list) > 0 && random.IntN(4) == 0 {
				samples.Histograms = append(make([]*histogram.FloatHistogram, len(list)-1), &histogram.FloatHistogram{Sum: 1})
			}
			var encoder WriteEncoder
			commands = append(commands, encoder.Encode(&samples, encoder.FindNewSeries(single, &samples)))
		}
		barrier := encodeDefaultBarrier(topology.Epoch{Number: uint64(entry + 1), Watermark: startTime + entry*60_000})
		commands = slices.Insert(commands, random.IntN(len(commands)+1), barrier)
		results := make([]any, len(commands))
		combined.Apply(1, commands, results)
		for position, command := range commands {
			require.Equal(t, applyCommand(single, command), results[position])
		}
		require.Equal(t, single.set.CountActiveSeries(0), combined.set.CountActiveSeries(0))
	}
	require.Equal(t, fmt.Sprint(readSamples(t, single, single.LastBarrier())), fmt.Sprint(readSamples(t, combined, single.LastBarrier())))
}
