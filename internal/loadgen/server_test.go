package loadgen

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// fakeServer stores what it is sent and answers with Prometheus's engine, at a watermark 4 to 19 s
// behind the clock. It is an http.RoundTripper, so tests can run under a synthetic clock.
type fakeServer struct {
	// intercept, if not nil, may reply in place of the server. A status of 0 passes the request on,
	// and a negative one is a network error.
	intercept func(*http.Request) (status int)
	// hangAt, if not zero, is the time from which API requests get no reply.
	hangAt time.Time
	// keepSample, if not nil, decides whether an acknowledged sample is stored.
	keepSample func(series labels.Labels, timestamp int64) bool
	// deferSample, if not nil, decides whether a sample fails its request.
	deferSample func(series labels.Labels, timestamp int64) bool
	// adjustWatermark, if not nil, changes the watermark of an answer.
	adjustWatermark func(int64) int64

	start          time.Time
	engine         *promql.Engine
	mutex          sync.Mutex
	series         map[string]*promql.Series
	byName         map[string][]*promql.Series
	duplicateCount int
	largestRequest int
	// maxLateness is the largest distance of a sample from the newest one before it.
	newest, maxLateness int64
}

var errDeferred = errors.New("the sample is deferred")

func newFakeServer() *fakeServer {
	return &fakeServer{
		start: time.Now(), series: map[string]*promql.Series{}, byName: map[string][]*promql.Series{},
		engine: promql.NewEngine(promql.EngineOpts{MaxSamples: 1e8, Timeout: time.Minute}),
	}
}

func (s *fakeServer) RoundTrip(request *http.Request) (*http.Response, error) {
	if !s.hangAt.IsZero() && time.Now().After(s.hangAt) && request.URL.Path != "/metrics" {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	time.Sleep(3 * time.Millisecond)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	response, status := httptest.NewRecorder(), 0
	if s.intercept != nil {
		status = s.intercept(request)
	}
	var err error
	switch {
	case status < 0:
		err = io.ErrUnexpectedEOF
	case status > 0:
		response.WriteHeader(status)
	case request.URL.Path == "/-/ready":
	case request.URL.Path == "/api/v1/rules":
		fmt.Fprint(response, `{"status":"success","data":{"groups":[]}}`)
	case request.URL.Path == "/metrics":
		seconds := time.Since(s.start).Seconds()
		fmt.Fprintf(response, "process_cpu_seconds_total %g\nprocess_resident_memory_bytes 2e+09\npanedb_process_anonymous_memory_bytes 1e+09\n", seconds/2)
		fmt.Fprintf(response, "panedb_process_disk_written_bytes_total %g\n", 1000*seconds)
		fmt.Fprintf(response, "panedb_rule_cost_seconds_total{work=%q} %g\npanedb_rule_cost_seconds_total{work=%q} %g\n", "first", 7+seconds/100, "second", seconds/50)
	case request.URL.Path == "/api/v1/write":
		if err = s.storeSamples(request); errors.Is(err, errDeferred) {
			response.WriteHeader(http.StatusServiceUnavailable)
			err = nil
		}
	default:
		err = s.answerQuery(response, request)
	}
	if err != nil {
		return nil, err
	}
	return response.Result(), nil
}

func (s *fakeServer) storeSamples(request *http.Request) error {
	body, readErr := io.ReadAll(request.Body)
	raw, decodeErr := snappy.Decode(nil, body)
	var message prompb.WriteRequest
	if err := cmp.Or(readErr, decodeErr, message.Unmarshal(raw)); err != nil {
		return err
	}
	s.largestRequest = max(s.largestRequest, len(message.Timeseries))
	builder := labels.NewScratchBuilder(0)
	for _, written := range message.Timeseries {
		for _, sample := range written.Samples {
			if err := s.storeSample(written.ToLabels(&builder, nil), sample); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *fakeServer) storeSample(set labels.Labels, sample prompb.Sample) error {
	if s.deferSample != nil && s.deferSample(set, sample.Timestamp) {
		return errDeferred
	}
	if s.keepSample != nil && !s.keepSample(set, sample.Timestamp) {
		return nil
	}
	s.newest = max(s.newest, sample.Timestamp)
	s.maxLateness = max(s.maxLateness, s.newest-sample.Timestamp)
	key := string(set.Bytes(nil))
	series := s.series[key]
	if series == nil {
		series = &promql.Series{Metric: set}
		s.series[key] = series
		s.byName[set.Get("__name__")] = append(s.byName[set.Get("__name__")], series)
	}
	index, found := slices.BinarySearchFunc(series.Floats, sample.Timestamp, func(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) })
	if found {
		s.duplicateCount++
	} else {
		series.Floats = slices.Insert(series.Floats, index, promql.FPoint{T: sample.Timestamp, F: sample.Value})
	}
	return nil
}

type listSeriesSet struct {
	series  []*promql.Series
	current *promql.Series
}

func (l *listSeriesSet) Next() bool {
	if len(l.series) == 0 {
		return false
	}
	l.current, l.series = l.series[0], l.series[1:]
	return true
}
func (l *listSeriesSet) At() storage.Series              { return promql.NewStorageSeries(*l.current) }
func (*listSeriesSet) Err() error                        { return nil }
func (*listSeriesSet) Warnings() annotations.Annotations { return nil }

func (s *fakeServer) selectSeries(_ bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := &listSeriesSet{}
	nameMatcher := matchers[slices.IndexFunc(matchers, func(m *labels.Matcher) bool { return m.Name == "__name__" })]
	for name, candidates := range s.byName {
		for i := 0; i < len(candidates) && nameMatcher.Matches(name); i++ {
			if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(candidates[i].Metric.Get(m.Name)) }) {
				set.series = append(set.series, candidates[i])
			}
		}
	}
	return set
}

func (s *fakeServer) answerQuery(response http.ResponseWriter, request *http.Request) error {
	watermark := (time.Now().UnixMilli() - 4000) / paneWidth * paneWidth
	if s.adjustWatermark != nil {
		watermark = s.adjustWatermark(watermark)
	}
	response.Header().Set("X-Panedb-Watermark", strconv.FormatInt(watermark, 10))
	getMilliseconds := func(name string) int64 {
		seconds, _ := strconv.ParseFloat(request.FormValue(name), 64)
		return int64(seconds*1000 + 0.5)
	}
	start, end, step := getMilliseconds("start"), min(getMilliseconds("end"), watermark), getMilliseconds("step")
	if step == 0 {
		start, step = min(getMilliseconds("time"), watermark), 1
		end = start
	}
	rows := promql.Matrix{}
	if start <= end {
		queryable := &storage.MockQueryable{MockQuerier: &storage.MockQuerier{SelectMockFunction: s.selectSeries}}
		query, err := s.engine.NewRangeQuery(request.Context(), queryable, nil, request.FormValue("query"), time.UnixMilli(start), time.UnixMilli(end), time.Duration(step)*time.Millisecond)
		if err != nil {
			return err
		}
		defer query.Close()
		if rows, err = query.Exec(request.Context()).Matrix(); err != nil {
			return err
		}
	}
	return json.NewEncoder(response).Encode(map[string]any{"status": "success", "data": map[string]any{"resultType": "matrix", "result": rows}})
}
