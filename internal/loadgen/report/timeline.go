package report

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// maxTimelineAge bounds the memory of a run that has no end.
const maxTimelineAge = 6 * time.Hour

// Reading is the cumulative resource use at one time. Its slices have one element per server. A
// server that gave no reply uses no memory.
type Reading struct {
	Time                time.Time `json:"time"`
	GeneratorCPUSeconds float64   `json:"generator_cpu_seconds"`
	// CPUSeconds, DiskBytes and RuleSeconds accumulate across restarts, from the server's first reply.
	CPUSeconds     []float64 `json:"cpu_seconds"`
	DiskBytes      []float64 `json:"disk_bytes"`
	RuleSeconds    []float64 `json:"rule_seconds"`
	ResidentBytes  []float64 `json:"resident_bytes"`
	AnonymousBytes []float64 `json:"anonymous_bytes"`
}

// Extend makes u cover first to last, keeping the memory peaks that it has.
func (u *Usage) Extend(urls []string, first, last Reading) {
	u.Seconds = max(last.Time.Sub(first.Time).Seconds(), 1e-9)
	u.GeneratorCores = (last.GeneratorCPUSeconds - first.GeneratorCPUSeconds) / u.Seconds
	if u.Servers == nil {
		u.Servers = make([]Server, len(urls))
	}
	for i, url := range urls {
		u.Servers[i] = Server{
			URL: url, Cores: (last.CPUSeconds[i] - first.CPUSeconds[i]) / u.Seconds,
			ResidentBytes:  max(u.Servers[i].ResidentBytes, last.ResidentBytes[i]),
			AnonymousBytes: max(u.Servers[i].AnonymousBytes, last.AnonymousBytes[i]),
		}
		if i < min(len(first.DiskBytes), len(last.DiskBytes)) { // An older report has none.
			u.Servers[i].DiskBytes = last.DiskBytes[i] - first.DiskBytes[i]
		}
		if i < min(len(first.RuleSeconds), len(last.RuleSeconds)) {
			u.Servers[i].RuleSeconds = last.RuleSeconds[i] - first.RuleSeconds[i]
		}
	}
}

// Timeline holds one shard's measurements by time, so that a report can be restricted to any range.
type Timeline struct {
	// Seconds maps a Unix time to the measurements of the requests scheduled in that second.
	Seconds map[int64]Measurements `json:"seconds"`
	// URLs names the servers of Readings, which are in time order.
	URLs     []string  `json:"urls"`
	Readings []Reading `json:"readings"`
}

// NewTimeline returns an empty timeline of the servers at urls.
func NewTimeline(urls []string) *Timeline {
	return &Timeline{Seconds: map[int64]Measurements{}, URLs: urls}
}

// GetMeasurements returns the measurements of the second that contains instant, and creates them if needed.
func (t *Timeline) GetMeasurements(instant time.Time) Measurements {
	measurements, found := t.Seconds[instant.Unix()]
	if !found {
		measurements = NewMeasurements()
		t.Seconds[instant.Unix()] = measurements
	}
	return measurements
}

// AddReading appends reading, and drops what is more than maxTimelineAge older.
func (t *Timeline) AddReading(reading Reading) {
	oldest := reading.Time.Add(-maxTimelineAge)
	t.Readings = slices.DeleteFunc(append(t.Readings, reading), func(r Reading) bool { return r.Time.Before(oldest) })
	maps.DeleteFunc(t.Seconds, func(second int64, _ Measurements) bool { return second < oldest.Unix() })
}

// findNearestReading returns the index of the reading that is nearest to instant.
func (t *Timeline) findNearestReading(instant time.Time) (nearest int) {
	for i, reading := range t.Readings {
		if reading.Time.Sub(instant).Abs() < t.Readings[nearest].Time.Sub(instant).Abs() {
			nearest = i
		}
	}
	return nearest
}

// getUsage returns the use between the readings nearest to from and until, and at least one interval.
func (t *Timeline) getUsage(from, until time.Time) (usage Usage) {
	first := min(t.findNearestReading(from), len(t.Readings)-2)
	for _, reading := range t.Readings[first+1 : max(t.findNearestReading(until), first+1)+1] {
		usage.Extend(t.URLs, t.Readings[first], reading)
	}
	return usage
}

func (t *Timeline) isWellFormed() bool {
	return t != nil && len(t.Readings) >= 2 && !slices.ContainsFunc(t.Readings, func(r Reading) bool {
		return min(len(r.CPUSeconds), len(r.ResidentBytes), len(r.AnonymousBytes)) < len(t.URLs)
	})
}

// Restrict replaces the measured span by the whole seconds in [from, until) that the run covers. A
// zero bound is that of the measured span.
func (r *Report) Restrict(from, until time.Time) error {
	if !r.Timeline.isWellFormed() {
		return errors.New("the report has no timeline: pass the shards' own reports, not a merged one")
	}
	if from.IsZero() {
		from = r.Measured.getStart()
	}
	if until.IsZero() {
		until = r.Measured.End
	}
	runStart, runEnd := r.Timeline.Readings[0].Time, r.Timeline.Readings[len(r.Timeline.Readings)-1].Time
	first, end := max(from.Unix(), runStart.Unix()), min(until.Unix(), runEnd.Unix())
	if first >= end {
		return fmt.Errorf("the range from %s until %s has no second of the run, which lasted from %s until %s",
			formatTime(from), formatTime(until), formatTime(runStart), formatTime(runEnd))
	}
	span := Span{Name: r.Measured.Name, End: time.Unix(end, 0), Measurements: NewMeasurements()}
	span.Usage = r.Timeline.getUsage(time.Unix(first, 0), span.End)
	span.Seconds = float64(end - first)
	for second := first; second < end; second++ {
		span.Merge(r.Timeline.Seconds[second])
	}
	r.Measured, r.Phases = span, nil
	return nil
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.RFC3339) }
