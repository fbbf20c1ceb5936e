package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/common/model"
)

// Event is one line of a record, a zstd stream of JSON lines. It has one field besides Time.
type Event struct {
	// Time is when the event was recorded, in Unix microseconds. It never decreases. A request is
	// recorded before it is sent, and a reply after it is received.
	Time int64
	// Layout is the first event.
	Layout *Layout `json:",omitempty"`
	Write  *Write  `json:",omitempty"`
	Reply  *Reply  `json:",omitempty"`
	Answer *Answer `json:",omitempty"`
	// Fleet marks the start of the fleet's senders.
	Fleet        *Fleet        `json:",omitempty"`
	Delivery     *Delivery     `json:",omitempty"`
	FleetRead    *FleetRead    `json:",omitempty"`
	RuleHealth   *RuleHealth   `json:",omitempty"`
	Interruption *Interruption `json:",omitempty"`
	Listing      *Listing      `json:",omitempty"`
	// BackupStart is the number, from 1, of a backup that begins after this event. It is repeated for each attempt.
	BackupStart int `json:",omitempty"`
	// EndsWrites follows the answers that show the final state of every sample.
	EndsWrites bool `json:",omitempty"`
	// Alerts is one request to Alertmanager.
	Alerts []model.Alert `json:",omitempty"`
	// EndsNotifications follows FleetRead, once the notifications of its samples are due.
	EndsNotifications bool `json:",omitempty"`
	// Note describes a fault or a phase. It is only for the reader.
	Note string `json:",omitempty"`
	// Failure is a crash, a hang or a failure to converge.
	Failure string `json:",omitempty"`

	// inspect, if not nil, runs first, and reports whether to record the event.
	inspect func() bool
}

// Write is one attempt to send one variant of some scrapes.
type Write struct {
	URL     string
	Scrapes []Scrape
	Variant Variant
	Format  Format `json:",omitempty"`
}

// Format is the protocol of a Write.
type Format uint8

// The formats. Only remote write carries the scrapes that have a histogram.
const (
	RemoteWrite1 Format = iota
	RemoteWrite2
	Text
	OTLP
	FormatCount
)

// Reply is the outcome of a Write.
type Reply struct {
	Write
	SentAt int64
	// Status is 0 if there was no response. Body is then the error.
	Status int
	Body   string `json:",omitempty"`
	// The headers X-Prometheus-Remote-Write-Samples-Written, -Histograms-Written and Retry-After.
	Written, HistogramsWritten, RetryAfter string `json:",omitempty"`
}

// Answer is a Query and its outcome.
type Answer struct {
	URL    string
	Query  Query
	SentAt int64
	// Status is 0 if there was no response. Body is then the error.
	Status int
	Body   string
	// The headers X-Panedb-Watermark, X-Panedb-Epoch and X-Panedb-Quantile-Error.
	Watermark, Epoch, QuantileError string `json:",omitempty"`
}

// eventQueueSize bounds the events that wait for the checker.
const eventQueueSize = 4096

// Recorder writes events to a file and checks them as they arrive. It is safe for concurrent use.
type Recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	events    chan Event
	done      chan error
	checker   *Checker
}

// NewRecorder creates the record at path. Notes and violations are also printed to log.
func NewRecorder(path string, layout Layout, log io.Writer) (*Recorder, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	compressor, err := zstd.NewWriter(file, zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	r := &Recorder{startTime: time.Now(), events: make(chan Event, eventQueueSize), done: make(chan error), checker: NewChecker(log)}
	go func() {
		var err error
		encoder := json.NewEncoder(compressor)
		for event := range r.events {
			if event.inspect != nil && !event.inspect() {
				continue
			}
			if err == nil {
				err = encoder.Encode(event)
			}
			r.checker.Check(event)
		}
		r.done <- errors.Join(err, compressor.Close(), file.Close())
	}()
	r.Record(Event{Layout: &layout})
	return r, nil
}

// GetTime returns Unix microseconds that advance with the monotonic clock.
func (r *Recorder) GetTime() int64 {
	return r.startTime.UnixMicro() + time.Since(r.startTime).Microseconds()
}

// Record sets the time of an event and appends it.
func (r *Recorder) Record(event Event) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	event.Time = r.GetTime()
	r.events <- event
}

// Inspect returns the result of predicate, once the checker has seen all earlier events.
func (r *Recorder) Inspect(predicate func(*Checker) bool) bool {
	result := make(chan bool)
	r.events <- Event{inspect: func() bool { result <- predicate(r.checker); return false }}
	return <-result
}

// RecordIf is Inspect, and appends event if predicate holds. No other event comes between the two.
func (r *Recorder) RecordIf(predicate func(*Checker) bool, event Event) bool {
	result := make(chan bool)
	event.inspect = func() bool {
		isMet := predicate(r.checker)
		result <- isMet
		return isMet
	}
	r.Record(event)
	return <-result
}

// RecordNote appends a Note.
func (r *Recorder) RecordNote(format string, arguments ...any) {
	r.Record(Event{Note: fmt.Sprintf(format, arguments...)})
}

// RecordFailure appends a Failure.
func (r *Recorder) RecordFailure(format string, arguments ...any) {
	r.Record(Event{Failure: fmt.Sprintf(format, arguments...)})
}

// Close completes the file and returns the checker's report.
func (r *Recorder) Close() (Report, error) {
	close(r.events)
	err := <-r.done
	return r.checker.Report, err
}

// ReadFile passes each event of the record at path to visit.
func ReadFile(path string, visit func(Event)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer decompressor.Close()
	for decoder := json.NewDecoder(decompressor); ; {
		var event Event
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		}
		visit(event)
	}
}
