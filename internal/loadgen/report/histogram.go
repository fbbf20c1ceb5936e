package report

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"time"
)

const bucketGrowth = 1.01

// Histogram is a mergeable distribution of durations. Quantiles are rounded up by at most 1%.
type Histogram struct {
	Count int64 `json:"count"`
	// Max is in milliseconds.
	Max float64 `json:"max_ms"`
	// Buckets[i] counts durations up to 1.01^i microseconds and above the bound of bucket i-1.
	Buckets map[int]int64 `json:"buckets"`
}

// Observe adds one duration.
func (h *Histogram) Observe(duration time.Duration) {
	if h.Buckets == nil {
		h.Buckets = map[int]int64{}
	}
	microseconds := max(1, float64(duration)/1e3)
	h.Buckets[int(math.Ceil(math.Log(microseconds)/math.Log(bucketGrowth)))]++
	h.Count++
	h.Max = max(h.Max, float64(duration)/1e6)
}

// Merge adds the observations of other.
func (h *Histogram) Merge(other *Histogram) {
	if h.Buckets == nil {
		h.Buckets = map[int]int64{}
	}
	for index, count := range other.Buckets {
		h.Buckets[index] += count
	}
	h.Count += other.Count
	h.Max = max(h.Max, other.Max)
}

// Quantile returns the nearest-rank quantile in milliseconds, or 0 if h is nil or empty.
func (h *Histogram) Quantile(quantile float64) float64 {
	if h == nil {
		return 0
	}
	remaining := int64(math.Ceil(quantile * float64(h.Count)))
	for _, index := range slices.Sorted(maps.Keys(h.Buckets)) {
		if remaining -= h.Buckets[index]; remaining <= 0 {
			return min(h.Max, math.Pow(bucketGrowth, float64(index))/1e3)
		}
	}
	return 0
}

// MarshalJSON adds the derived fields p50_ms and p99_ms.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	type fields Histogram
	return json.Marshal(struct {
		P50 float64 `json:"p50_ms"`
		P99 float64 `json:"p99_ms"`
		*fields
	}{h.Quantile(0.5), h.Quantile(0.99), (*fields)(h)})
}
