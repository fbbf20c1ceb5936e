package pair

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/stretchr/testify/require"

	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/watermark"
)

// Two trackers share a store and get the same scrapes, with gaps, stale markers and histograms. One repeats transitions.
func TestRepeatedTransitionsEqualElections(t *testing.T) {
	const seriesCount, interval, start = 3 * electionPageLength, 15_000, 1_800_000_000_000
	repeatedCount, totalCount := 0, 0
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 9))
		series, err := store.Open(t.TempDir(), nil, store.Options{})
		require.NoError(t, err)
		var ids []store.SeriesID
		for index := range seriesCount {
			ids = append(ids, series.CreateSeries(serieskey.Append(nil, labels.FromStrings("__name__", fmt.Sprint("m", index)))))
		}
		expected, actual := &Tracker{Store: series, HasVersion3: true}, &Tracker{Store: series, HasVersion3: true}
		expected.Start()
		actual.Start()
		saveSample := func(sample *Sample) {
			series.Append(sample.Timestamp, []store.SeriesID{sample.Series}, []float64{sample.Value}, make([]store.Outcome, 1), 0)
		}
		saveDueSamples := func() {
			due := expected.TakeDueSamples()
			require.Equal(t, fmt.Sprint(due), fmt.Sprint(actual.TakeDueSamples()))
			for index := range due {
				saveSample(&due[index])
			}
		}
		sharedHistogram, phases := new(histogram.FloatHistogram), []int64{0, int64(seed%3) * random.Int64N(interval/2), random.Int64N(interval)}
		for scrape := range int64(60) {
			var last Transition
			for _, sender := range random.Perm(2 + int(seed%2)) {
				if random.IntN(8) == 0 {
					continue
				}
				timestamp := start + (scrape-int64(random.IntN(12)/11*2))*interval + phases[sender]
				for _, id := range ids {
					sample := Sample{Series: id, Sender: SenderID(1 + sender), Timestamp: timestamp, Value: random.Float64()}
					switch choice := random.IntN(2000); {
					case choice < 4:
						continue
					case choice < 8 && id < electionPageLength:
						sample.Value, sample.IsMarker = math.Float64frombits(value.StaleNaN), true
					case choice < 16:
						sample.Histogram = sharedHistogram
					}
					verdict, isRepeated := Saved, false
					if sample.Histogram == nil {
						verdict, isRepeated = actual.RepeatTransition(&last, id, sample.Sender, timestamp, sample.Value)
					}
					if totalCount++; isRepeated {
						repeatedCount++
					} else {
						verdict = actual.ElectAndRecord(&last, &sample, func() {})
					}
					if verdict != expected.Elect(&sample, func() {}) || *expected.findSeries(id) != *actual.findSeries(id) {
						require.Failf(t, "the elections differ", "seed %d, scrape %d, series %d", seed, scrape, id)
					}
					if verdict == Saved {
						saveSample(&sample)
					}
				}
			}
			saveDueSamples()
			for number, page := range expected.pages.All {
				require.Equal(t, page.mayHavePending, actual.pages.Find(number).mayHavePending)
			}
			request := watermark.Request{Clock: start + scrape*interval, Watermark: start + (scrape-1)*interval, Lateness: topology.MaxLateness, ServingFor: math.MaxInt64}
			for _, tracker := range []*Tracker{expected, actual} {
				tracker.refutedMarkers = nil // A retraction by one would change the store for the other.
				tracker.PrepareBarrier(request)
				tracker.ApplyBarrier(request.Watermark, request.Lateness)
			}
			saveDueSamples()
		}
		require.NoError(t, series.Close())
	}
	require.Greater(t, repeatedCount, totalCount/4)
}
