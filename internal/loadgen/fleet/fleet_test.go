package fleet

import (
	"math"
	"testing"

	"panedb/internal/longtest"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

const testScrapeNumber = 1_800_000_000_000 / 20_000

func newTestFleet(t testing.TB, hosts, seriesPerHost int) *Fleet {
	f, err := New(Config{Seed: 7, Hosts: hosts, SeriesPerHost: seriesPerHost, ExporterSeries: 1000, Interval: 20_000})
	require.NoError(t, err)
	return f
}

type sampleKey struct {
	labels    string
	timestamp int64
}

// decodeRequest returns the value bits of each sample by labels and timestamp.
func decodeRequest(t require.TestingT, body []byte, samples map[sampleKey]uint64) (raw []byte, count int) {
	raw, err := snappy.DecodeStrict(nil, body)
	require.NoError(t, err)
	var request prompb.WriteRequest
	require.NoError(t, request.Unmarshal(raw))
	builder := labels.NewScratchBuilder(0)
	for _, series := range request.Timeseries {
		key := string(series.ToLabels(&builder, nil).Bytes(nil))
		for _, sample := range series.Samples {
			samples[sampleKey{key, sample.Timestamp}] = math.Float64bits(sample.Value)
		}
		count += len(series.Samples)
	}
	return raw, count
}

func listScrapes(f *Fleet, target *Target, first, count int64) []Scrape {
	var scrapes []Scrape
	for number := first; number < first+count; number++ {
		scrapes = append(scrapes, f.GetScrape(target, number))
	}
	return scrapes
}

func TestEncodedRequestsEqualSelectedSeries(t *testing.T) {
	longtest.Skip(t)
	fleets := []*Fleet{newKubernetes(Config{Seed: 7, Hosts: 200, PodChurn: 2.5})}
	for _, seriesPerHost := range []int{1, 60, 500, 1300} {
		fleets = append(fleets, newTestFleet(t, 200, seriesPerHost))
	}
	for _, f := range fleets {
		const queueCount = 3
		encoder := NewEncoder(f, queueCount)
		rapid.Check(t, func(t *rapid.T) {
			expected, actual := map[sampleKey]uint64{}, map[sampleKey]uint64{}
			var segments []Segment
			scrapeCount := rapid.SampledFrom([]int{0, 0, 1, 3}).Draw(t, "scrapeCount")
			for range 2 {
				target := &f.Targets[len(f.Targets)-1-rapid.IntRange(0, len(f.Targets)-1).Draw(t, "target")]
				number := testScrapeNumber + rapid.Int64Range(0, 1e6).Draw(t, "number")
				for replace := rapid.Bool().Draw(t, "replace"); replace && target.layout.podSeriesCount > 0 && !f.GetScrape(target, number).replacesPod; {
					number++
				}
				number -= int64(scrapeCount / 2)
				segments = append(segments, Segment{Target: target, Number: number, ScrapeCount: scrapeCount})
				for _, series := range f.NewSelector(nil).AppendSeries(nil, listScrapes(f, target, number, int64(max(1, scrapeCount)))) {
					timestamps, values := series.AppendSamples(nil, nil)
					for i, timestamp := range timestamps {
						expected[sampleKey{string(series.Labels.Bytes(nil)), timestamp}] = math.Float64bits(values[i])
					}
				}
			}
			for _, queue := range rapid.SampledFrom([][]int{{WholeScrape}, {0, 1, 2}}).Draw(t, "queues") {
				segments[0].Queue, segments[1].Queue = queue, queue
				_, body, sampleCount := encoder.EncodeRequest(nil, segments)
				_, decodedCount := decodeRequest(t, body, actual)
				require.Equal(t, decodedCount, sampleCount)
			}
			require.Equal(t, expected, actual)
		})
	}
}

func listBatch(f *Fleet, queue, count int) []Segment {
	var segments []Segment
	for i := range count {
		segments = append(segments, Segment{&f.Targets[i*37%f.Hosts], testScrapeNumber, queue, 0})
	}
	return segments
}

func TestCompressedSizeIsCloseToSnappy(t *testing.T) {
	f := newTestFleet(t, 3000, 500)
	encoder := NewEncoder(f, 8)
	for _, segments := range [][]Segment{listBatch(f, WholeScrape, 1), listBatch(f, 3, 32)} {
		_, body, sampleCount := encoder.EncodeRequest(nil, segments)
		samples := map[sampleKey]uint64{}
		raw, _ := decodeRequest(t, body, samples)
		require.Len(t, samples, sampleCount)
		reference := len(snappy.Encode(nil, raw))
		t.Logf("bytes per sample: raw %d, template %d, snappy %d", len(raw)/sampleCount, len(body)/sampleCount, reference/sampleCount)
		require.InEpsilon(t, reference, len(body), 0.3)
	}
}

func TestCountersResetOnlyAtRestartsAndSeriesChurn(t *testing.T) {
	f := newTestFleet(t, 100, 500)
	const hours = 10
	requests := f.NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "http_requests_total")})
	resetCount, seriesCount, staleCount := 0, 0, 0
	for i := range f.Hosts {
		for _, series := range requests.AppendSeries(nil, listScrapes(f, &f.Targets[i], testScrapeNumber, hours*180)) {
			_, values := series.AppendSamples(nil, nil)
			resets := 0
			for j := 1; j < len(values); j++ {
				if values[j] < values[j-1] {
					resets++
				}
			}
			require.Less(t, resets, restartsPerPod)
			resetCount += resets
			seriesCount++
			if value.IsStaleNaN(values[len(values)-1]) {
				staleCount++
			}
		}
	}
	require.Greater(t, resetCount, seriesCount/2)
	require.Equal(t, seriesCount-40*f.Hosts, staleCount)
	podSeries := len(f.NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "pod", "")}).layouts[0].slotIndexes)
	require.InEpsilon(t, replacedPerHour, float64(staleCount)/40*float64(podSeries)/hours/float64(500*f.Hosts), 0.1)
}

func TestFullSizeFleet(t *testing.T) {
	f, err := New(Config{Hosts: 60_000, SeriesPerHost: 500, ExporterSeries: 1_000_000, Interval: 20_000})
	require.NoError(t, err)
	require.Equal(t, 31_000_000, f.SeriesCount())
	hostCounts := map[string]int{}
	for i := range f.Hosts {
		require.Len(t, f.Targets[i].Label("service"), len(f.Services[0]))
		hostCounts[f.Targets[i].Label("service")]++
	}
	require.Len(t, hostCounts, 300)
	require.InEpsilon(t, 10*hostCounts[f.Services[9]], hostCounts[f.Services[0]], 0.01)
}

func BenchmarkEncodeRequest(b *testing.B) {
	f := newTestFleet(b, 3000, 500)
	encoder := NewEncoder(f, 8)
	for name, segments := range map[string][]Segment{"per-host": listBatch(f, WholeScrape, 1), "batched": listBatch(f, 3, 32)} {
		b.Run(name, func(b *testing.B) {
			var buffer []byte
			total, count := 0, 0
			for b.Loop() {
				for i := range segments {
					segments[i].Number++
				}
				buffer, _, count = encoder.EncodeRequest(buffer, segments)
				total += count
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(total), "ns/sample")
		})
	}
}
