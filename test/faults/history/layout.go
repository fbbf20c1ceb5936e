// Package history records what clients send and receive, and checks the record
// against the promises. It imports nothing from the product.
//
// # Values identify sample sets
//
// A service has 5 hosts, and each is scraped once per 5 s slot. So a 15 s window
// of one (metric, service, shard) holds at most 15 samples. Each of them owns one
// octal digit, in which one variant of the sample writes 1 and the other,
// which conflicts with it, writes 3. The sum over the window is below 2^45, hence
// exact, and its digits name the samples behind it:
//
//	0 absent   1, 3 present in that variant   2, 4, 6 counted twice
//
// Most queries ask for these sums, the witness, beside the expression under
// test. The checker decodes the witness, checks that set against the writes, and
// recomputes the expression over it with Prometheus's engine. A query without a
// witness is checked against the samples that other answers showed for its epoch.
package history

import (
	"math"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// The shape of the fleet. Durations are in milliseconds.
const (
	ServiceCount    = 12
	HostsPerService = 5
	HostCount       = ServiceCount * HostsPerService
	SlotWidth       = 5_000
	WitnessWidth    = slotsPerWitness * SlotWidth

	slotsPerWitness = 3
	// slotsPerPod is the lifetime of a series: its `pod` label then changes.
	slotsPerPod = 60
	digitBits   = 3
)

var metricNames = [...]string{"fault_left", "fault_right", "fault_histogram"}

// histogramMetric is the index of the native histograms, whose count holds the digit. Only shard 0
// of service 0 has them, so most partitions hold only floats.
const histogramMetric = 2

// Variant selects one of the two values that may be sent for a sample.
type Variant uint8

// The variants.
const (
	First Variant = iota
	Conflicting
	variantCount
)

// Layout defines every sample that a run may send.
type Layout struct {
	// Run is the `job` label, which separates runs on one cluster.
	Run string
	// Origin is the start of slot 0 in Unix milliseconds, a multiple of WitnessWidth.
	Origin int64
	// ShardCount is the number of series per host and metric.
	ShardCount int
	// RecordedSince is the time from which the recording rules have points, or 0 if the cluster lacks them.
	RecordedSince int64
	// Tenant changes the values of the samples, and no label or timestamp.
	Tenant Tenant `json:",omitempty"`
}

// Scrape names the samples of one host in one slot.
type Scrape struct{ Host, Slot int }

// Sample names one sample of a scrape.
type Sample struct {
	Scrape
	Metric, Shard int
}

// CountSamples returns the number of samples in a scrape.
func (l Layout) CountSamples(scrape Scrape) int {
	if scrape.HasHistogram() {
		return histogramMetric*l.ShardCount + 1
	}
	return histogramMetric * l.ShardCount
}

// HasHistogram reports whether the scrape ends with a native histogram.
func (s Scrape) HasHistogram() bool { return s.Host < HostsPerService }

// IsHistogram reports whether the sample is a native histogram.
func (s Sample) IsHistogram() bool { return s.Metric == histogramMetric }

// ListSamples returns the samples of a scrape.
func (l Layout) ListSamples(scrape Scrape) []Sample {
	samples := make([]Sample, l.CountSamples(scrape))
	for index := range samples {
		samples[index] = Sample{scrape, index / l.ShardCount, index % l.ShardCount}
	}
	return samples
}

// getPhase is 0 for every fourth host, whose samples then fall on pane boundaries.
func getPhase(host int) int64 {
	if host%4 == 0 {
		return 0
	}
	return int64(host) * 1237 % SlotWidth
}

// GetTimestamp returns the timestamp of a scrape in Unix milliseconds.
func (l Layout) GetTimestamp(scrape Scrape) int64 {
	return l.Origin + int64(scrape.Slot)*SlotWidth + getPhase(scrape.Host)
}

// findLastSlot returns the last slot of host at or before time. It may be negative.
func (l Layout) findLastSlot(host int, time int64) int {
	return int(math.Floor(float64(time-l.Origin-getPhase(host)) / SlotWidth))
}

func mixBits(word int) int {
	hash := uint64(word) * 0x9e3779b97f4a7c15
	return int((hash ^ hash>>29) * 0xbf58476d1ce4e5b9 >> 40)
}

// getShift returns the bit offset of a sample's digit. Each group orders its hosts differently.
func (l Layout) getShift(s Sample) int {
	member := (s.Host + mixBits(s.Shard<<12|s.Host/HostsPerService<<1|s.Metric^l.Tenant.getSalt())) % HostsPerService
	return (member*slotsPerWitness + s.Slot%slotsPerWitness) * digitBits
}

// listDigits returns the digit of each variant. A hash decides which is 1, so that the values of
// a series are not periodic, and a sample in the wrong slot or series changes the sum.
func (l Layout) listDigits(s Sample) [variantCount]uint64 {
	if mixBits(s.Slot<<32|s.Shard<<12|s.Host<<1|s.Metric^l.Tenant.getSalt())%2 == 0 {
		return [...]uint64{1, 3}
	}
	return [...]uint64{3, 1}
}

// GetValue returns the value of a variant of a sample.
func (l Layout) GetValue(sample Sample, variant Variant) float64 {
	return float64(l.listDigits(sample)[variant] << l.getShift(sample))
}

func getPod(scrape Scrape) int { return (scrape.Slot + scrape.Host*7) / slotsPerPod }

// GetLabels returns the series of a sample. One group has `host` in place of `instance`, so its
// scrapes span partitions and its joins cannot finish inside one.
func (l Layout) GetLabels(sample Sample) labels.Labels {
	hostLabel := "instance"
	if sample.Shard == 1 && sample.Host/HostsPerService == ServiceCount-1 {
		hostLabel = "host"
	}
	return labels.FromStrings(
		model.MetricNameLabel, metricNames[sample.Metric],
		hostLabel, "host-"+strconv.Itoa(sample.Host),
		"job", l.Run,
		"pod", strconv.Itoa(getPod(sample.Scrape)),
		"service", strconv.Itoa(sample.Host/HostsPerService),
		"shard", strconv.Itoa(sample.Shard),
	)
}

// seriesKey identifies the series of a sample.
type seriesKey struct{ host, metric, shard, pod int }

func (s Sample) getSeriesKey() seriesKey {
	return seriesKey{s.Host, s.Metric, s.Shard, getPod(s.Scrape)}
}
