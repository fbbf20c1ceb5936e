package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/loadgen/checker"
	"panedb/internal/loadgen/fleet"
)

const (
	seriesPath = "/api/v1/series"
	// checkSeries lets the checker read one job of the default fleet over 30 days.
	checkSeries = 400_000
	// nativeCheckSeries is lower because a native histogram has tens of buckets.
	nativeCheckSeries = checkSeries / 20
)

// longRangeData is the history that the servers hold: the scrapes firstScrape to lastScrape of every target.
type longRangeData struct {
	fleet                   *fleet.Fleet
	firstScrape, lastScrape int64
	// end is the time of the requests.
	end time.Time
}

// getRequestEnd aligns a range query to its step, as Grafana does. The label and series requests
// end after the last sample, because servers differ in how they round a range.
func (d *longRangeData) getRequestEnd(request timedRequest) time.Time {
	if request.path != "" {
		return time.UnixMilli((d.lastScrape+1)*d.fleet.Interval + time.Second.Milliseconds())
	}
	return d.end.Truncate(request.step)
}

// checkAnswer verifies the body of a 2xx reply. An error means that nothing was verified.
func (d *longRangeData) checkAnswer(ctx context.Context, request timedRequest, body []byte) (checker.Result, error) {
	if request.path != "" {
		return d.checkMetadata(request, body)
	}
	rows, err := checker.DecodeRows(body)
	if err != nil {
		return checker.Result{Mismatch: "malformed body: " + err.Error()}, nil
	}
	expression, err := parser.NewParser(parser.Options{}).ParseExpr(request.text)
	if err != nil {
		return checker.Result{}, err
	}
	end := d.getRequestEnd(request).UnixMilli()
	if window, isRaw := expression.(*parser.MatrixSelector); isRaw {
		matchers := window.VectorSelector.(*parser.VectorSelector).LabelMatchers
		return compareSamples(checker.ListSamples(d.fleet, matchers, d.firstScrape, end-window.Range.Milliseconds(), end), rows), nil
	}
	maxSeries := checkSeries
	if strings.Contains(request.text, fleet.NativeHistogramMetric) {
		maxSeries = nativeCheckSeries
	}
	return checker.New(d.fleet, maxSeries, fleet.Hash(d.fleet.Seed, uint64(len(body)))).Check(ctx, checker.Answer{
		Text: request.text, Start: end - request.length.Milliseconds(), End: end, Step: max(1, request.step.Milliseconds()), Rows: rows,
		GetVisibility: func(_ *fleet.Target, number int64) checker.Visibility {
			if number < d.firstScrape || number > d.lastScrape {
				return checker.Excluded
			}
			return checker.Included
		},
	})
}

func compareSamples(expected map[string][]promql.FPoint, rows promql.Matrix) (result checker.Result) {
	for _, row := range rows {
		name := row.Metric.String()
		if len(row.Floats) == 0 || !slices.Equal(expected[name], row.Floats) {
			return checker.Result{Mismatch: fmt.Sprintf("the %d samples of %s differ from the %d expected", len(row.Floats), name, len(expected[name]))}
		}
		result.StrictPoints += int64(len(row.Floats))
		delete(expected, name)
	}
	if len(expected) > 0 {
		result.Mismatch = fmt.Sprintf("%d series are missing", len(expected))
	}
	return result
}

// checkMetadata verifies every entry of a list of series, label names or label values.
func (d *longRangeData) checkMetadata(request timedRequest, body []byte) (_ checker.Result, err error) {
	var matchers []*labels.Matcher
	if request.text != "" {
		if matchers, err = parser.NewParser(parser.Options{}).ParseMetricSelector(request.text); err != nil {
			return checker.Result{}, err
		}
	}
	expected := map[string]bool{}
	for _, set := range checker.ListLabelSets(d.fleet, matchers, d.firstScrape, d.lastScrape) {
		switch directory, isValues := strings.CutSuffix(request.path, "/values"); {
		case request.path == seriesPath:
			expected[set.String()] = true
		case isValues:
			expected[set.Get(path.Base(directory))] = true
		default:
			set.Range(func(l labels.Label) { expected[l.Name] = true })
		}
	}
	delete(expected, "")
	actual, err := decodeMetadata(request.path, body)
	if err != nil {
		return checker.Result{Mismatch: "malformed body: " + err.Error()}, nil
	}
	slices.Sort(actual)
	if !slices.Equal(slices.Sorted(maps.Keys(expected)), actual) {
		return checker.Result{Mismatch: fmt.Sprintf("the %d entries differ from the %d expected", len(actual), len(expected))}, nil
	}
	return checker.Result{StrictPoints: int64(len(actual))}, nil
}

func decodeMetadata(requestPath string, body []byte) (entries []string, err error) {
	var sets []labels.Labels
	reply := struct{ Data any }{&entries}
	if requestPath == seriesPath {
		reply.Data = &sets
	}
	err = json.Unmarshal(body, &reply)
	for _, set := range sets {
		entries = append(entries, set.String())
	}
	return entries, err
}
