package inputs

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
	"panedb/internal/work"
)

const startTime = 1_800_000_000_000

func newGapRequest(watermark int64) *GapRequest {
	return &GapRequest{
		Source:          Source{Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "load"), labels.MustNewMatcher(labels.MatchNotEqual, "instance", "7")}}, History: 3600_000},
		DefaultInterval: 20_000,
		Window:          TimeRange{watermark - topology.MaxLateness, watermark},
		Reports:         []ReportRequest{{Projection: Projection{IsAll: true}, CountsSeries: true}, {Projection: Projection{Names: []string{"instance"}}, MinEndTime: watermark - 60_000}},
	}
}

// formatReports rounds Due to seconds, since the jitter in an interval depends on the number of samples that gave it.
func formatReports(reports []Report, hasSizes bool) map[string]int {
	counts := map[string]int{}
	for i, report := range reports {
		counts[fmt.Sprint(i, " incomplete")] = report.IncompleteCount
		for projected, group := range report.Groups {
			if hasSizes {
				counts[fmt.Sprint(i)], counts[projected.String()] = report.SeriesCount, group.SeriesCount
			}
			for _, gap := range group.Gaps {
				counts[fmt.Sprint(projected, " gap ", (gap.Due+500)/1000, gap.End)] += gap.Count
			}
			for _, end := range group.Ends {
				counts[fmt.Sprint(projected, " end ", end)] = 1
			}
		}
	}
	return counts
}

func TestGapsOfOneSeries(t *testing.T) {
	// Times are seconds, and the watermark is 1000. A negative time is that of a stale marker.
	for name, test := range map[string]struct {
		times    []int64
		expected string
	}{
		"current":                    {[]int64{960, 975, 990}, ""},
		"due at the watermark":       {[]int64{955, 970, 985}, "1000-0 "},
		"jitter past the watermark":  {[]int64{955, 970, 985, 1001}, ""},
		"one sample":                 {[]int64{900}, "920-0 "},
		"ended":                      {[]int64{870, 885, -900}, ""},
		"ended and returned":         {[]int64{870, 885, -900, 975, 990}, ""},
		"hole before a stale marker": {[]int64{840, 855, 870, -900}, "885-900 "},
		"hole":                       {[]int64{900, 915, 930, 990}, "945-990 "},
		"hole after the first":       {[]int64{900, 960, 975, 990}, "915-960 "},
		"hole, and then overdue":     {[]int64{870, 885, 900, 960}, "915-960 975-0 "},
		"one short interval":         {[]int64{945, 960, 975, 990, 992}, ""},
		"mostly holes":               {[]int64{950, 955, 965, 975, 980, 990}, "960-965 970-975 985-990 995-0 "},
		"two changes of senders":     {[]int64{900, 915, 930, 933, 948, 963, 970, 985, 1000}, ""},
		"no schedule":                {[]int64{730, 749, 790, 814, 861, 878, 911, 937, 975}, ""},
		"no schedule, and silent":    {[]int64{630, 649, 690, 714, 761, 778, 811, 837, 875}, "916-0 "},
		"sparse":                     {[]int64{100, 500}, "900-0 "},
		"sparse and current":         {[]int64{100, 700}, ""},
		"too late to arrive":         {[]int64{350, 365, 380}, ""},
	} {
		var timestamps []int64
		var values []float64
		for _, time := range test.times {
			timestamps, values = append(timestamps, 1000*max(time, -time)), append(values, map[bool]float64{true: matrix.Absent}[time < 0])
		}
		reports, actual := make([]Report, 1), ""
		newGapRequest(1_000_000).AddSeries(reports, labels.EmptyLabels(), timestamps, values, nil)
		for _, gap := range reports[0].getGroup(labels.EmptyLabels()).Gaps {
			actual += fmt.Sprintf("%d-%d ", gap.Due/1000, gap.End/1000)
		}
		require.Equal(t, test.expected, actual, name)
	}
}

type delivery struct {
	key                []byte
	timestamp, arrival int64
	value              float64
}

// generateDeliveries returns the samples of producers that start, stall, lose samples and end, in order of arrival.
func generateDeliveries(random *rand.Rand, usualInterval, duration int64) (deliveries []delivery) {
	pickRarely := func(rarity int, limit int64) int64 {
		return random.Int64N(limit) * int64(max(1-random.IntN(rarity), 0))
	}
	for host := range 60 {
		interval, stalledUntil, isSingle := usualInterval+pickRarely(20, 80)*5000, int64(0), random.IntN(30) == 0
		end := startTime + duration - pickRarely(4, duration)
		for scheduled := startTime + 1000 + pickRarely(3, duration)/5000*5000; scheduled < end; scheduled += interval {
			timestamp, delay := scheduled+pickRarely(5, 50), pickRarely(60, 700_000)
			stalledUntil = max(stalledUntil, timestamp+pickRarely(200, 400_000))
			for index := range 3 {
				sample := delivery{timestamp: timestamp, arrival: max(stalledUntil, timestamp+delay+pickRarely(200, 60_000))}
				sample.key = serieskey.Append(nil, labels.FromStrings("__name__", "load", "instance", fmt.Sprint(host), "index", fmt.Sprint(index)))
				if random.IntN(300) == 0 || scheduled+interval >= end && host%2 == 0 {
					sample.value = matrix.Absent
				}
				deliveries = append(deliveries, sample)
			}
			if isSingle {
				break
			}
		}
	}
	slices.SortStableFunc(deliveries, func(a, b delivery) int { return cmp.Compare(a.arrival, b.arrival) })
	return deliveries
}

// checkEpoch compares the reports of tracker with those of all samples. It returns the number of samples that tracker has decoded.
// A series that begins after the watermark may be counted only once the watermark moves.
func checkEpoch(t *testing.T, tracker *Tracker, partition *store.Store, epoch topology.Epoch, isNewWatermark bool) int64 {
	reader, err := partition.OpenReader(epoch, tenant.Anonymous)
	require.NoError(t, err)
	defer reader.Close()
	reader.IncludeOpenPanes()
	request, expected, actual := newGapRequest(epoch.Watermark), make([]Report, 2), make([]Report, 2)
	ids := reader.Select(request.Selectors[0], 0, math.MaxInt64)
	require.NoError(t, reader.Scan(ids, 0, math.MaxInt64, func(index int, samples *store.Samples) {
		request.AddSeries(expected, reader.Labels(ids[index]), samples.Timestamps, samples.Values, nil)
	}))
	counts, err := tracker.AddPartition(actual, Reader{reader, reader.ListLateChanges}, request, t.Context().Err)
	require.NoError(t, err)
	// The samples of one series do not say whether it can return. The alert scenarios check that list.
	ended := update{reader: Reader{Reader: reader}, request: request}
	state, _ := tracker.states.Get(ended.getStateKey())
	slices.SortFunc(state.returning, func(a, b member) int { return cmp.Compare(a.Start, b.Start) })
	for i := range expected {
		ended.addToReport(&expected[i], request.Reports[i], state.returning)
	}
	var encoder wire.Encoder
	EncodeReports(&encoder, actual)
	require.Equal(t, formatReports(expected, isNewWatermark), formatReports(DecodeReports(wire.NewDecoder(encoder.Bytes)), isNewWatermark), "at the watermark %d", epoch.Watermark)
	return counts[work.SamplesDecoded]
}

func TestTrackerReportsWhatAllSamplesGive(t *testing.T) {
	const duration = 25 * 60_000
	for seed, usualInterval := range []int64{5000, 15_000, 20_000, 60_000} {
		random, tracker := rand.New(rand.NewPCG(uint64(seed), 1)), NewTracker(nil)
		partition, err := store.Open(t.TempDir(), nil, store.Options{})
		require.NoError(t, err)
		var epoch topology.Epoch
		var trackedWatermark int64
		deliveries := generateDeliveries(random, usualInterval, duration)
		for now := int64(startTime); now < startTime+duration; now += random.Int64N(25_000) {
			for ; len(deliveries) > 0 && deliveries[0].arrival <= now; deliveries = deliveries[1:] {
				sample := deliveries[0]
				partition.Append(sample.timestamp, []store.SeriesID{partition.CreateSeries(sample.key)}, []float64{sample.value}, make([]store.Outcome, 1), 0)
			}
			if random.IntN(50) == 0 {
				partition.DeleteSeries([][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "instance", fmt.Sprint(random.IntN(60)))}}, now-200_000, now-100_000)
			}
			previous := epoch
			epoch = topology.Epoch{Number: epoch.Number + 1, Watermark: (now - 5000) / topology.PaneWidth * topology.PaneWidth}
			partition.ApplyBarrier(epoch)
			checkEpoch(t, tracker, partition, epoch, epoch.Watermark != trackedWatermark)
			trackedWatermark = epoch.Watermark
			// The rules of another node are an epoch behind. They get no gap that the newer epoch has settled.
			if hasSettled := now > startTime+topology.MaxLateness && previous.Watermark < epoch.Watermark; previous.Number > 0 && !hasSettled && random.IntN(5) == 0 {
				checkEpoch(t, tracker, partition, previous, false)
				trackedWatermark = previous.Watermark
			}
		}
		require.NoError(t, partition.Close())
	}
}

func TestTrackerReadsFewSamplesOfARegularSeries(t *testing.T) {
	for _, interval := range []int64{1000, 15_000, 60_000} {
		partition, err := store.Open(t.TempDir(), nil, store.Options{})
		require.NoError(t, err)
		tracker, id := NewTracker(nil), partition.CreateSeries(serieskey.Append(nil, labels.FromStrings("__name__", "load")))
		timestamp := int64(startTime)
		for number := range int64(40) {
			epoch := topology.Epoch{Number: uint64(number + 1), Watermark: startTime + number*topology.PaneWidth}
			for ; timestamp <= epoch.Watermark; timestamp += interval {
				partition.Append(timestamp, []store.SeriesID{id}, []float64{1}, make([]store.Outcome, 1), 0)
			}
			partition.ApplyBarrier(epoch)
			if decodedCount := checkEpoch(t, tracker, partition, epoch, true); number >= 30 {
				require.LessOrEqual(t, decodedCount, topology.PaneWidth/interval+6, "interval %d", interval)
			}
		}
		require.NoError(t, partition.Close())
	}
}

func FuzzDecode(f *testing.F) {
	var request, changes wire.Encoder
	EncodeGapRequest(&request, *newGapRequest(startTime))
	EncodeMetricChanges(&changes, MetricChanges{All: EmptyRange, ByLabels: map[labels.Labels]TimeRange{labels.FromStrings("instance", "a"): {1, 2}}})
	f.Add(request.Bytes)
	f.Add(changes.Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		checkRoundTrip(t, data, DecodeGapRequest, EncodeGapRequest)
		checkRoundTrip(t, data, DecodeChangeRequest, EncodeChangeRequest)
		checkRoundTrip(t, data, DecodeMetricChanges, EncodeMetricChanges)
		checkRoundTrip(t, data, DecodeReports, EncodeReports)
	})
}

func checkRoundTrip[T any](t *testing.T, data []byte, decode func(*wire.Decoder) T, encode func(*wire.Encoder, T)) {
	var first, second wire.Encoder
	decoder := wire.NewDecoder(data)
	if decoded := decode(decoder); decoder.Err() == nil {
		encode(&first, decoded)
		decoder = wire.NewDecoder(first.Bytes)
		encode(&second, decode(decoder))
		require.NoError(t, decoder.Finish())
		require.Len(t, second.Bytes, len(first.Bytes))
	}
}

func TestReplicaThatTakesOverAwaitsASeriesWithALateStaleMarker(t *testing.T) {
	partition, err := store.Open(t.TempDir(), nil, store.Options{})
	require.NoError(t, err)
	defer partition.Close()
	id, tracker := partition.CreateSeries(serieskey.Append(nil, labels.FromStrings("__name__", "load"))), NewTracker(nil)
	const markerStep, arrivalStep = 3, 6
	for step := range int64(15) {
		if step < markerStep {
			partition.Append(startTime+step*topology.PaneWidth, []store.SeriesID{id}, []float64{1}, make([]store.Outcome, 1), 0)
		} else if step == arrivalStep {
			partition.Append(startTime+markerStep*topology.PaneWidth, []store.SeriesID{id}, []float64{matrix.Absent}, make([]store.Outcome, 1), 0)
		}
		epoch := topology.Epoch{Number: uint64(step + 1), Watermark: startTime + step*topology.PaneWidth}
		partition.ApplyBarrier(epoch)
		for name, current := range map[string]*Tracker{"continuing": tracker, "new": NewTracker(nil)} {
			reader, err := partition.OpenReader(epoch, tenant.Anonymous)
			require.NoError(t, err)
			reports := make([]Report, 2)
			_, err = current.AddPartition(reports, Reader{reader, reader.ListLateChanges}, newGapRequest(epoch.Watermark), t.Context().Err)
			reader.Close()
			require.NoError(t, err)
			isAwaited := slices.ContainsFunc(reports[1].getGroup(labels.EmptyLabels()).Gaps, func(gap Gap) bool { return gap.End == 0 })
			require.Equal(t, step >= markerStep && step < arrivalStep+topology.RetryTimeout/topology.PaneWidth, isAwaited, "the %s tracker at step %d", name, step)
		}
	}
}
