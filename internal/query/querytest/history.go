package querytest

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/topology"
)

// HistoryStart is the time of the first scrapes of a generated history.
const HistoryStart int64 = 1_800_000_000_000

// Write is one delivery of one sample.
type Write struct {
	Labels             labels.Labels
	Timestamp, Arrival int64
	Value              float64
}

// nativeMetric is stored as native histograms whose counts grow with Write.Value.
const nativeMetric = "native_seconds"

func newNativeHistogram(count float64) *histogram.FloatHistogram {
	return &histogram.FloatHistogram{
		Count: 3 * count, Sum: 5 * count,
		PositiveSpans: []histogram.Span{{Length: 2}}, PositiveBuckets: []float64{count, 2 * count},
	}
}

// seriesModel generates the values of one series.
type seriesModel struct {
	labels labels.Labels
	next   func() float64
}

// GenerateHistory returns, in order of arrival, the writes of a small fleet over
// duration milliseconds. It has late, reordered, resent and conflicting samples,
// counter resets, gaps, stale markers, NaN and infinities. Its metrics are:
//
//	requests_total, errors_total {instance, service, code}
//	load, memory {instance, service}      gauges, with ties, NaN and infinities
//	wide {instance, service}              magnitudes from 1e-100 to 1e100
//	latency_bucket {instance, service, le}
//	native_seconds {instance, service}    native histograms
//	host_info {instance, zone}
//	orphan_total, orphan {service, code}  without instance
func GenerateHistory(random *rand.Rand, hostCount int, duration int64) []Write {
	var writes []Write
	for host := range hostCount {
		writes = appendScrapes(writes, random, newHostModels(random, host), duration)
	}
	var orphans []seriesModel
	for _, service := range services {
		for _, code := range codes {
			orphans = append(orphans,
				seriesModel{labels.FromStrings("__name__", "orphan_total", "service", service, "code", code), newCounter(random)},
				seriesModel{labels.FromStrings("__name__", "orphan", "service", service, "code", code), newGauge(random)})
		}
	}
	writes = appendScrapes(writes, random, orphans, duration)
	slices.SortStableFunc(writes, func(a, b Write) int { return cmp.Compare(a.Arrival, b.Arrival) })
	return writes
}

var (
	services = []string{"api", "db", "web"}
	codes    = []string{"200", "404", "500"}
)

func newHostModels(random *rand.Rand, host int) []seriesModel {
	instance, service := fmt.Sprintf("host-%d", host), services[host%len(services)]
	newLabels := func(name string, more ...string) labels.Labels {
		return labels.FromStrings(append(more, "__name__", name, "instance", instance, "service", service)...)
	}
	models := []seriesModel{
		{newLabels("load"), newGauge(random)},
		{newLabels("memory"), newGauge(random)},
		{newLabels(nativeMetric), newCounter(random)},
		{newLabels("wide"), func() float64 { return pick(random, 1e100, -1e100, 1e50, -1e50, 1, 0.1, 1e-100, random.NormFloat64()) }},
		{labels.FromStrings("__name__", "host_info", "instance", instance, "zone", pick(random, "east", "west")), func() float64 { return 1 }},
	}
	for _, code := range codes {
		models = append(models, seriesModel{newLabels("requests_total", "code", code), newCounter(random)})
		if random.IntN(4) > 0 {
			models = append(models, seriesModel{newLabels("errors_total", "code", code), newCounter(random)})
		}
	}
	for i, bound := range []string{"0.1", "0.5", "2", "+Inf"} {
		count := 0.0
		models = append(models, seriesModel{newLabels("latency_bucket", "le", bound), func() float64 {
			count += float64(10*i + random.IntN(12))
			return count
		}})
	}
	return models
}

func newCounter(random *rand.Rand) func() float64 {
	count, unit := float64(random.IntN(1000)), pick(random, 1, 1, 0.01)
	return func() float64 {
		if random.IntN(30) == 0 {
			count = 0
		}
		count += unit * float64(random.IntN(40))
		return count
	}
}

func newGauge(random *rand.Rand) func() float64 {
	isInteger := random.IntN(2) == 0
	return func() float64 {
		switch {
		case random.IntN(60) == 0:
			return pick(random, math.NaN(), math.NaN(), math.Inf(1), math.Inf(-1))
		case isInteger:
			return float64(random.IntN(6))
		}
		return 3 + 4*random.NormFloat64()
	}
}

// appendScrapes appends the writes of one producer.
func appendScrapes(writes []Write, random *rand.Rand, models []seriesModel, duration int64) []Write {
	interval := pick[int64](random, 15_000, 20_000, 20_000)
	// A phase of 0 puts samples exactly on the boundaries of panes and windows.
	phase, jitter := pick(random, 0, random.Int64N(interval)), pick[int64](random, 1, 50)
	silentUntil := make([]int64, len(models))
	for i := range silentUntil {
		silentUntil[i] = HistoryStart + pick(random, 0, 0, 0, random.Int64N(duration))
	}
	for scheduled := HistoryStart + phase; scheduled < HistoryStart+duration; scheduled += interval {
		timestamp, scrapeDelay := scheduled+random.Int64N(jitter), generateDelay(random, 25)
		for i, model := range models {
			write := Write{Labels: model.labels, Timestamp: timestamp, Value: model.next()}
			if timestamp < silentUntil[i] {
				continue
			}
			if random.IntN(50) == 0 {
				silentUntil[i], write.Value = timestamp+random.Int64N(2*topology.LookbackDelta), pick(random, write.Value, math.Float64frombits(value.StaleNaN))
			}
			write.Arrival = timestamp + max(scrapeDelay, generateDelay(random, 40))
			writes = append(writes, write)
			if random.IntN(20) == 0 {
				write.Arrival, write.Value = write.Arrival+1+generateDelay(random, 2), pick(random, write.Value, write.Value, 12345)
				writes = append(writes, write)
			}
		}
	}
	return writes
}

// generateDelay returns a short delay or, once in rarity, one of up to 12 minutes.
func generateDelay(random *rand.Rand, rarity int) int64 {
	if random.IntN(rarity) == 0 {
		return random.Int64N(pick(random, 60_000, topology.MaxLateness+120_000))
	}
	return random.Int64N(3000)
}

// Replay appends the writes that arrive up to now, publishes an epoch whose
// watermark is the last pane end 5 s or more before now, and returns the rest.
func (c *Cluster) Replay(writes []Write, now int64) []Write {
	for ; len(writes) > 0 && writes[0].Arrival <= now; writes = writes[1:] {
		if write := writes[0]; write.Labels.Get("__name__") == nativeMetric && !value.IsStaleNaN(write.Value) {
			c.AppendHistogram(write.Labels, write.Timestamp, newNativeHistogram(write.Value))
		} else {
			c.Append(write.Labels, write.Timestamp, write.Value)
		}
	}
	c.Publish((now - 5000) / topology.PaneWidth * topology.PaneWidth)
	return writes
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }
