package loadgen

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"panedb/internal/loadgen/report"
)

const maxExamplesPerKind = 5

// recorder attributes measurements to the current progress interval and to the span of the run in
// which they were scheduled.
type recorder struct {
	logger *slog.Logger

	mutex         sync.Mutex
	interval      report.Measurements
	spans         []*openSpan      // In time order, and never empty once the run has begun.
	timeline      *report.Timeline // Nil without Config.KeepTimeline.
	checks        map[string]int64
	examples      []string
	exampleCounts map[string]int
}

type openSpan struct {
	report.Span
	start time.Time
}

func newRecorder(logger *slog.Logger) *recorder {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	return &recorder{logger: logger, interval: report.NewMeasurements(), checks: map[string]int64{}, exampleCounts: map[string]int{}}
}

// beginSpan starts a span. The caller owns the span's Usage and End.
func (r *recorder) beginSpan(name string) *openSpan {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	span := &openSpan{report.Span{Name: name, Measurements: report.NewMeasurements()}, time.Now()}
	r.spans = append(r.spans, span)
	return span
}

// record applies update to the current interval, and to the span and the second that contain scheduled.
func (r *recorder) record(scheduled time.Time, update func(report.Measurements)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(r.interval)
	if r.timeline != nil {
		update(r.timeline.GetMeasurements(scheduled))
	}
	index := len(r.spans) - 1
	for index > 0 && scheduled.Before(r.spans[index].start) {
		index--
	}
	update(r.spans[index].Measurements)
}

func (r *recorder) addReading(reading report.Reading) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.timeline != nil {
		r.timeline.AddReading(reading)
	}
}

// takeInterval returns the measurements since the last call.
func (r *recorder) takeInterval() report.Measurements {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	interval := r.interval
	r.interval = report.NewMeasurements()
	return interval
}

func (r *recorder) addChecks(counts map[string]int64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for name, count := range counts {
		r.checks[name] += count
	}
}

// addError logs and keeps err if it is among the first few of its kind.
func (r *recorder) addError(kind string, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.exampleCounts[kind]++; r.exampleCounts[kind] <= maxExamplesPerKind {
		r.examples = append(r.examples, err.Error())
		r.logger.Warn("load generator error", "error", err)
	}
}

func (r *recorder) addWrongAnswer(request queryRequest, response queryResponse, reason string) {
	r.addChecks(map[string]int64{report.WrongAnswers: 1})
	r.record(response.ended, func(m report.Measurements) { m.Counters[report.WrongAnswers]++ })
	r.addError(report.WrongAnswers, fmt.Errorf("WRONG ANSWER: %s (start %s, end %s, step %s, watermark %d, sent at %d): %s", request.text,
		formatSeconds(request.start), formatSeconds(request.end), formatSeconds(request.step), response.watermark, response.sent.UnixMilli(), reason))
}
