package fleet

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
)

// NativeHistogramMetric is the name of the fleets' native histogram.
const NativeHistogramMetric = "rpc_server_duration_seconds"

// The buckets grow by 9%, as by default in client libraries, from 8 ms to 250 ms.
const (
	nativeSchema      = 3
	nativeFirstBucket = -56
	nativeBucketCount = 40
)

// nativeBucketShares is a log-normal distribution.
var nativeBucketShares = func() (shares [nativeBucketCount]float64) {
	const mode, deviation = 16, 7
	for index := range shares {
		shares[index] = math.Exp(-math.Pow(float64(index-mode)/deviation, 2)/2) / (deviation * math.Sqrt(2*math.Pi))
	}
	return shares
}()

var nativeHistogramModel = model{kind: nativeHistogramKind, level: 20}

// appendNativeHistograms appends a slot with the labels of each classic request histogram in slots.
func appendNativeHistograms(slots []slot) []slot {
	for _, s := range slots {
		if s.getPattern("__name__") == "http_request_duration_seconds_count" {
			s.model = nativeHistogramModel
			slots = append(slots, s.withLabel("__name__", NativeHistogramMetric))
		}
	}
	return slots
}

// computeHistogram returns the value of a slot of nativeHistogramKind, which restarts with its pod.
func (s *Scrape) computeHistogram(slotIndex int) *histogram.Histogram {
	key := Hash(s.target.key, uint64(slotIndex)+16)
	firstBucket := nativeFirstBucket + int32(key%8)
	h := &histogram.Histogram{
		Schema: nativeSchema, PositiveSpans: []histogram.Span{{Offset: firstBucket, Length: nativeBucketCount}}, PositiveBuckets: make([]int64, nativeBucketCount),
	}
	perScrape := s.target.layout.models[slotIndex].level * s.target.traffic * s.seconds
	growth := math.Exp2(1.0 / (1 << nativeSchema))
	midpoint, previous := math.Pow(growth, float64(firstBucket)-0.5), int64(0)
	for index, share := range nativeBucketShares {
		// The noise falls by less than podWork rises, so buckets are monotonic.
		count := int64(perScrape * share * (s.podWork + 0.5*ToUnit(Hash(key+uint64(index), uint64(s.Number)))))
		h.PositiveBuckets[index], previous = count-previous, count
		h.Count += uint64(count)
		h.Sum += float64(count) * midpoint
		midpoint *= growth
	}
	return h
}

// IsHistogram reports whether the samples come from AppendHistograms instead of AppendSamples.
func (s Series) IsHistogram() bool {
	return s.scrapes[0].target.layout.models[s.slotIndex].kind == nativeHistogramKind
}

// AppendHistograms appends the samples of a native histogram in time order, stale markers included.
func (s Series) AppendHistograms(timestamps []int64, values []*histogram.Histogram) ([]int64, []*histogram.Histogram) {
	return appendSeriesValues(s, timestamps, values, &histogram.Histogram{Sum: staleMarker}, (*Scrape).computeHistogram)
}

// appendHistogramFields appends the histograms field of a TimeSeries message for each sample of s.
func (s Series) appendHistogramFields(output []byte) (grown []byte, sampleCount int) {
	timestamps, values := s.AppendHistograms(nil, nil)
	for index, value := range values {
		message := prompb.FromIntHistogram(timestamps[index], value)
		size := message.Size()
		output = slices.Grow(binary.AppendUvarint(append(output, 4<<3|2), uint64(size)), size)
		output = output[:len(output)+size]
		_, _ = message.MarshalToSizedBuffer(output[len(output)-size:]) // No field of the message can fail.
	}
	return output, len(values)
}
