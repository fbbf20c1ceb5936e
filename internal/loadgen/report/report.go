// Package report holds the measurements of a load generator run. Reports of the shards of one run
// merge into one, and print as text or JSON.
package report

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// FormatVersion is the version of the JSON encoding of Report.
const FormatVersion = 1

// Names of latency histograms, besides those from QueryLatency.
const (
	WriteLatency    = "write.acknowledgement"
	WatermarkAge    = "watermark.age"
	PanePublication = "watermark.pane_end_to_publication"
	LateCorrection  = "late_sample.correction"
	// These hold the first notification of each firing, in the span of the step at which it began.
	PublicationToPage = "page.publication_to_page"
	StepToPage        = "page.step_to_page"
	// PausedWriteLatency replaces WriteLatency for the senders that the pause scenario stops.
	PausedWriteLatency = "write.acknowledgement_of_pausing_senders"
	// These hold the overload scenario's queries by outcome. No other figure includes them.
	ExpensiveAnswered   = "expensive.answered"
	ExpensiveRefused    = "expensive.refused"
	ExpensiveUnanswered = "expensive.unanswered"
)

// Names of counters.
const (
	Samples         = "write.samples"
	WriteBytes      = "write.bytes"
	WriteRequests   = "write.requests"
	WriteRetries    = "write.retries"
	RefusedRequests = "write.refused_requests"
	BurstSamples    = "write.late_burst_samples"
	Queries         = "query.requests"
	MissedQueries   = "query.misses"
	// The unfinished requests were in flight when the run ended. They enter the latencies with their age.
	UnfinishedQueries = "query.unfinished"
	UnfinishedWrites  = "write.unfinished_requests"
	ResponseBytes     = "query.response_bytes"
	MissingPages      = "page.missing_probes"
	WrongAnswers      = "check.wrong_answers"
)

// Names of maxima.
const (
	BacklogSeconds   = "write.backlog_seconds"
	LaggingProducers = "watermark.lagging_producers"
)

// QueryLatency returns the histogram name of a query class.
func QueryLatency(class string, firstSeen bool) string {
	if firstSeen {
		return "query." + class + ".first_seen"
	}
	return "query." + class + ".repeated"
}

// Measurements holds named values that merge by addition, except for Maxima.
type Measurements struct {
	Latencies map[string]*Histogram `json:"latencies"`
	Counters  map[string]int64      `json:"counters"`
	Maxima    map[string]float64    `json:"maxima"`
}

// NewMeasurements returns empty measurements.
func NewMeasurements() Measurements {
	return Measurements{map[string]*Histogram{}, map[string]int64{}, map[string]float64{}}
}

// GetHistogram returns the named histogram, and creates it if needed.
func (m Measurements) GetHistogram(name string) *Histogram {
	if m.Latencies[name] == nil {
		m.Latencies[name] = &Histogram{}
	}
	return m.Latencies[name]
}

// Merge adds other to m.
func (m Measurements) Merge(other Measurements) {
	for name, histogram := range other.Latencies {
		if histogram != nil {
			m.GetHistogram(name).Merge(histogram)
		}
	}
	for name, count := range other.Counters {
		m.Counters[name] += count
	}
	for name, value := range other.Maxima {
		m.Maxima[name] = max(m.Maxima[name], value)
	}
}

// Server is the resource use of one server process.
type Server struct {
	URL   string  `json:"url"`
	Cores float64 `json:"cores"`
	// ResidentBytes and AnonymousBytes are peaks. AnonymousBytes is 0 if the server does not report it.
	ResidentBytes  float64 `json:"resident_bytes"`
	AnonymousBytes float64 `json:"anonymous_bytes"`
	// DiskBytes is what the server wrote to storage, or 0 if it does not report that.
	DiskBytes float64 `json:"disk_bytes"`
	// RuleSeconds is the counted cost of the server's rules, or 0 if it does not report that.
	RuleSeconds float64 `json:"rule_seconds,omitempty"`
}

// Usage is the resource use of the servers and the generator over a span of time.
type Usage struct {
	Seconds        float64  `json:"seconds"`
	Servers        []Server `json:"servers"`
	GeneratorCores float64  `json:"generator_cores"`
}

// SumServers returns the sum over all servers.
func (u Usage) SumServers() Server {
	total := Server{URL: "total"}
	for _, server := range u.Servers {
		total.Cores += server.Cores
		total.ResidentBytes += server.ResidentBytes
		total.AnonymousBytes += server.AnonymousBytes
		total.DiskBytes += server.DiskBytes
		total.RuleSeconds += server.RuleSeconds
	}
	return total
}

// merge combines the views of two shards, which may have observed the same servers.
func (u *Usage) merge(other Usage) {
	u.Seconds = max(u.Seconds, other.Seconds)
	u.GeneratorCores += other.GeneratorCores
	for _, server := range other.Servers {
		index := slices.IndexFunc(u.Servers, func(s Server) bool { return s.URL == server.URL })
		if index < 0 {
			u.Servers = append(u.Servers, server)
			continue
		}
		known := u.Servers[index]
		u.Servers[index] = Server{server.URL, max(known.Cores, server.Cores),
			max(known.ResidentBytes, server.ResidentBytes), max(known.AnonymousBytes, server.AnonymousBytes), max(known.DiskBytes, server.DiskBytes),
			max(known.RuleSeconds, server.RuleSeconds)}
	}
}

// Span is a named part of a run: loading, warm-up, a scenario phase or a progress interval.
type Span struct {
	Name string    `json:"name"`
	End  time.Time `json:"end"`
	Usage
	Measurements
}

func (s *Span) merge(other Span) {
	s.Usage.merge(other.Usage)
	s.Merge(other.Measurements)
}

// Workload identifies a run. All its shards have the same Workload.
type Workload struct {
	Name      string  `json:"name"`
	PodChurn  float64 `json:"pod_churn,omitempty"`
	Seed      uint64  `json:"seed"`
	Hosts     int     `json:"hosts"`
	Series    int     `json:"series"`
	Panels    int     `json:"panels"`
	Alerts    int     `json:"alerts"`
	Replicas  int     `json:"replicas"`
	Sender    string  `json:"sender"`
	Scenario  string  `json:"scenario"`
	History   string  `json:"history"`
	Warmup    string  `json:"warmup"`
	StartTime int64   `json:"start_time_ms"`
	Shards    int     `json:"shards"`
	// Fleets is 0 for one fleet without a fleet label. Hosts is the size of each.
	Fleets              int  `json:"fleets,omitempty"`
	Tenants             int  `json:"tenants,omitempty"`
	HasPairs            bool `json:"pairs,omitempty"`
	UsesOTLP            bool `json:"otlp,omitempty"`
	HasNativeHistograms bool `json:"native_histograms,omitempty"`
}

// Report is the result of a run.
type Report struct {
	Version  int      `json:"version"`
	Workload Workload `json:"workload"`
	// ShardIndexes lists the shards whose measurements the report holds.
	ShardIndexes []int `json:"shard_indexes"`
	Load         Span  `json:"load"`
	WritesOnly   Span  `json:"writes_only"`
	Warmup       Span  `json:"warmup"`
	Measured     Span  `json:"measured"`
	// Phases splits Measured by scenario phase. It is empty for a steady run.
	Phases []Span `json:"phases"`
	// Events and Intervals are set by AddEvents.
	Events    []Event `json:"events,omitempty"`
	Intervals []Span  `json:"intervals,omitempty"`
	// Checks counts the checker's work over the whole run, warm-up included.
	Checks map[string]int64 `json:"checks"`
	// Scenario holds the results of the cold start and of the scenario, which merge by maximum.
	Scenario map[string]float64 `json:"scenario"`
	// Errors holds the first few examples of each kind of failure.
	Errors []string `json:"errors"`
	// Shapes is set by loadgen.TimeShapes, slowest first.
	Shapes []*ShapeTiming `json:"shapes,omitempty"`
	// Timeline is nil in a merged report.
	Timeline *Timeline `json:"timeline,omitempty"`
}

// New returns an empty report.
func New(workload Workload, shardIndexes ...int) *Report {
	newSpan := func(name string) Span { return Span{Name: name, Measurements: NewMeasurements()} }
	return &Report{
		Version: FormatVersion, Workload: workload, ShardIndexes: shardIndexes,
		Load: newSpan("load"), WritesOnly: newSpan("writes-only"), Warmup: newSpan("warm-up"), Measured: newSpan("measured"),
		Checks: map[string]int64{}, Scenario: map[string]float64{},
	}
}

// Merge combines the reports of different shards of one run.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no report to merge")
	}
	merged := New(reports[0].Workload)
	for index, r := range reports {
		switch {
		case r.Version != FormatVersion:
			return nil, fmt.Errorf("report %d has format version %d, expected %d", index+1, r.Version, FormatVersion)
		case r.Workload != merged.Workload:
			return nil, fmt.Errorf("report %d has workload %+v, but report 1 has %+v", index+1, r.Workload, merged.Workload)
		case slices.ContainsFunc(r.ShardIndexes, func(shard int) bool { return slices.Contains(merged.ShardIndexes, shard) }):
			return nil, fmt.Errorf("report %d repeats one of the shards %v", index+1, r.ShardIndexes)
		}
		merged.add(r)
	}
	slices.Sort(merged.ShardIndexes)
	return merged, nil
}

func (r *Report) add(other *Report) {
	r.ShardIndexes = append(r.ShardIndexes, other.ShardIndexes...)
	r.Errors = append(r.Errors, other.Errors...)
	for span, addend := range map[*Span]Span{&r.Load: other.Load, &r.WritesOnly: other.WritesOnly, &r.Warmup: other.Warmup, &r.Measured: other.Measured} {
		span.End = cmp.Or(span.End, addend.End)
		span.merge(addend)
	}
	for _, phase := range other.Phases {
		index := slices.IndexFunc(r.Phases, func(s Span) bool { return s.Name == phase.Name })
		if index < 0 {
			index, r.Phases = len(r.Phases), append(r.Phases, Span{Name: phase.Name, End: phase.End, Measurements: NewMeasurements()})
		}
		r.Phases[index].merge(phase)
	}
	Measurements{Counters: r.Checks, Maxima: r.Scenario}.Merge(Measurements{Counters: other.Checks, Maxima: other.Scenario})
}

// Err returns an error if the run saw a wrong answer.
func (r *Report) Err() error {
	if count := r.Checks[WrongAnswers]; count > 0 {
		return fmt.Errorf("wrong answers: %d; the report lists examples", count)
	}
	return nil
}
