package alertstore

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"
	"unique"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/ingest"
	"panedb/internal/partition"
	"panedb/internal/rules/notifier"
	"panedb/internal/rules/timeline"
	"panedb/internal/rules/waiting"
	"panedb/internal/topology"
)

// drawState returns a state with every kind of record, and one alert with two sources.
func drawState(random *rand.Rand) *State {
	drawTime := func() int64 { return 1000 + random.Int64N(100) }
	var rows [2]Row
	for i := range rows {
		source := labels.FromStrings("__name__", "load"+strconv.Itoa(i), "instance", "a")
		rows[i] = NewRow(source, unique.Make(labels.FromStrings("alertname", "High")), labels.NewBuilder(source), new([]byte))
	}
	row, sample := rows[0], timeline.Sample{Value: random.Float64()}
	alert := &Alert{
		Observation: timeline.Observation[*Identity]{Row: row, Sample: sample, SeenAt: 900}, ConfirmedThrough: 900,
		Phases: []timeline.Phase{{Since: 100}, {Since: 800, Status: timeline.Status{State: timeline.Firing, ActiveAt: 700, FiredAt: 800, KeepFiringSince: drawTime()}}},
		Runs: []timeline.Run[*Identity]{
			{After: 600, Through: 900, Source: row.Source, Labels: row.Labels, Sample: sample},
			{After: 900, Through: drawTime(), Source: rows[1].Source, Labels: rows[1].Labels, Sample: timeline.Sample{Histogram: &histogram.FloatHistogram{Count: 1}}},
		},
	}
	log := notifier.NewLog(unique.Make(labels.FromStrings("site", "a")))
	ended := notifier.Change{Alert: notifier.Alert{Key: row.Key, AlertLabels: row.Labels.AlertLabels, SeenAt: 300, FiredAt: 200, ResolvedAt: 400}, External: log.External}
	log.Changes, log.FirstSequence, log.Cursors["first"], log.RecentEnds[row.Key] = []notifier.Change{ended}, 5, 6, &ended
	log.Shifts[row.Key] = notifier.TimeShift{StartsAt: drawTime(), FiringUntil: drawTime(), HasEnded: true}
	point := Point{Key: row.Key, AlertLabels: row.Labels.AlertLabels, Time: 900, ActiveSince: 0.7}
	point.State, point.Previous = timeline.State(random.IntN(3)), timeline.State(random.IntN(3))
	return &State{
		Header: Header{
			EvaluatedAt: drawTime(), SettledAt: 50, StartedAt: 100, ReadThrough: drawTime(), ReadEpoch: topology.Epoch{Number: random.Uint64(), Watermark: 1100},
			FailedTimes: []int64{200, drawTime()}, Progress: waiting.Progress{AwaitedAfter: 950, Timers: []waiting.Timer{{Due: 960, ProgressAt: drawTime()}}},
			FinishedAt: time.UnixMilli(drawTime()).UTC(), Duration: time.Second, Error: "failed",
		},
		Alerts: []*Alert{alert}, Log: &log, Annotations: []Annotation{{row.Key, 800, drawTime(), "template", "text"}},
		Outputs: []Output{{3, []Point{point}, []ingest.Sample{{Labels: labels.FromStrings("__name__", "marker"), Timestamp: drawTime()}}}},
	}
}

func encodeState(diff *Diff, state *State, version topology.ClusterVersion) []partition.AlertRecord {
	diff.PutState(state, version)
	records := diff.FinishPass()
	slices.SortFunc(records, func(a, b partition.AlertRecord) int { return bytes.Compare(a.Key, b.Key) })
	return records
}

func TestStateSurvivesEncoding(t *testing.T) {
	for seed := range uint64(300) {
		state := drawState(rand.New(rand.NewPCG(seed, 0)))
		decoded, _, err := DecodeState(encodeState(&Diff{}, state, topology.ClusterVersion3))
		require.NoError(t, err)
		require.Equal(t, state, decoded, "seed %d", seed)
		state.Alerts[0].Notified = &timeline.Notified{Firings: []timeline.FiringTimes{{ActiveAt: 1, Start: 2, End: timeline.NotEnded}}, DeferredFrom: 800, DeferredAt: 900}
		require.Equal(t, encodeState(&Diff{}, decoded, topology.ClusterVersion4), encodeState(&Diff{}, state, topology.ClusterVersion4), "the records of release 3be9870")
		decoded, _, err = DecodeState(encodeState(&Diff{}, state, topology.ClusterVersion5))
		require.NoError(t, err)
		state.MinClusterVersion = topology.ClusterVersion5
		require.Equal(t, state, decoded, "seed %d", seed)
		state.FinalStepTimes, state.MinClusterVersion = []int64{801}, topology.ClusterVersion6
		require.Equal(t, encodeState(&Diff{}, decoded, topology.ClusterVersion5), encodeState(&Diff{}, state, topology.ClusterVersion5), "the records of release bbeab1f")
		decoded, _, err = DecodeState(encodeState(&Diff{}, state, topology.ClusterVersion6))
		require.NoError(t, err)
		require.Equal(t, state, decoded, "seed %d", seed)
	}
}

func TestAlertThatStaysActiveIsNotWrittenAgain(t *testing.T) {
	state, diff := drawState(rand.New(rand.NewPCG(0, 0))), &Diff{}
	var records []partition.AlertRecord
	for _, time := range []int64{2000, 3000} {
		alert := state.Alerts[0]
		state.EvaluatedAt, alert.ConfirmedThrough, alert.SeenAt, alert.Runs[1].Through, alert.Value = time, time, time, time, float64(time)
		records = encodeState(diff, state, topology.ClusterVersion3)
	}
	require.Len(t, records, 1)
	require.EqualValues(t, recordHeader, records[0].Key[0])
}

func TestLegacyStateRepeatsTheStepsThatMayBeIncomplete(t *testing.T) {
	state := drawState(rand.New(rand.NewPCG(0, 0)))
	for hasProducerLabels, expected := range map[bool][]int64{true: {state.EvaluatedAt, 100}, false: {950, 950}} {
		state.HasProducerLabels = hasProducerLabels
		records := encodeState(&Diff{}, state, topology.ClusterVersion2)
		require.LessOrEqual(t, records[len(records)-1].Key[0], byte(recordOutput), "the last kind of release 7a90b46")
		earlierEnd := partition.AlertRecord{Key: recordKey{recordLegacyLastStep, state.Alerts[0].Key}.encode(), Value: []byte{2}}
		decoded, _, err := DecodeState(append(records, earlierEnd))
		require.NoError(t, err)
		require.Len(t, decoded.Alerts, 1, "that release keeps the last step of an alert that is active again")
		require.Equal(t, expected, []int64{decoded.EvaluatedAt, decoded.StartedAt})
		require.Equal(t, []timeline.Phase{{Since: 900, Status: state.Alerts[0].GetStatus()}}, decoded.Alerts[0].Phases)
		require.Equal(t, state.Log.Changes, decoded.Log.Changes)
	}
}

func FuzzDecodeState(f *testing.F) {
	state := drawState(rand.New(rand.NewPCG(0, 0)))
	state.HasProducerLabels, state.Alerts[0].Notified = true, &timeline.Notified{Firings: []timeline.FiringTimes{{Start: 2, End: 3}}}
	tables := map[bool][]partition.AlertRecord{true: encodeState(&Diff{}, state, topology.ClusterVersion2), false: encodeState(&Diff{}, state, topology.ClusterVersion5)}
	for isLegacy, records := range tables {
		for index, record := range records {
			f.Add(isLegacy, uint(index), record.Value)
		}
	}
	f.Fuzz(func(t *testing.T, isLegacy bool, index uint, value []byte) {
		records := slices.Clone(tables[isLegacy])
		changed := &records[index%uint(len(records))]
		isUnchanged := slices.Equal(changed.Value, value)
		changed.Value = value
		if _, _, err := DecodeState(records); isUnchanged {
			require.NoError(t, err)
		}
	})
}
