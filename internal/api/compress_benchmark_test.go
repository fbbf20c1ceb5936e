package api

import (
	"encoding/json"
	"flag"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"panedb/internal/matrix"
	"panedb/internal/query"
)

var answerPattern = flag.String("answers", "", "glob of saved /api/v1/query_range responses, for BenchmarkCompression")

// readAnswer parses a saved response. It returns nil for one with fewer than two steps.
func readAnswer(b *testing.B, path string) *query.Result {
	text, err := os.ReadFile(path)
	require.NoError(b, err)
	var response struct {
		Data struct {
			Result []struct {
				Metric labels.Labels
				Values []model.SamplePair
			}
		}
	}
	require.NoError(b, json.Unmarshal(text, &response))
	var rows []labels.Labels
	var times []int64
	for _, series := range response.Data.Result {
		rows = append(rows, series.Metric)
		for _, point := range series.Values {
			times = append(times, int64(point.Timestamp))
		}
	}
	slices.Sort(times)
	times = slices.Compact(times)
	if len(times) < 2 {
		return nil
	}
	span := times[len(times)-1] - times[0]
	interval := span
	for i := range times[1:] {
		interval = min(interval, times[i+1]-times[i])
	}
	points := matrix.New(matrix.Steps{Start: times[0], Interval: interval, Count: int(span/interval) + 1}, rows)
	for row, series := range response.Data.Result {
		for _, point := range series.Values {
			points.Row(row)[(int64(point.Timestamp)-times[0])/interval] = float64(point.Value)
		}
	}
	return &query.Result{Type: parser.ValueTypeMatrix, Matrix: points}
}

// BenchmarkCompression sends saved answers to a client that is not on a loopback address.
func BenchmarkCompression(b *testing.B) {
	paths, err := filepath.Glob(*answerPattern)
	require.NoError(b, err)
	var answers []*query.Result
	for _, path := range paths {
		if answer := readAnswer(b, path); answer != nil {
			answers = append(answers, answer)
		}
	}
	if len(answers) == 0 {
		b.Skip("-answers matches no response with points")
	}
	var current *query.Result
	writeCurrent := func(w http.ResponseWriter, r *http.Request) { writeResult(r.Context(), w, current, nil) }
	for name, handler := range map[string]http.HandlerFunc{
		"plain":    writeCurrent,
		"pointzip": compressResponses(writeCurrent),
		// The wrapper hides the writer's type from acceptsCompression.
		"gzip": compressResponses(func(w http.ResponseWriter, r *http.Request) { writeCurrent(struct{ http.ResponseWriter }{w}, r) }),
	} {
		b.Run(name, func(b *testing.B) {
			request := httptest.NewRequest("GET", "/", nil)
			request.Header.Set("Accept-Encoding", "gzip")
			body, sentBytes := httptest.NewRecorder().Body, 0
			for b.Loop() {
				for _, current = range answers {
					body.Reset()
					handler(&httptest.ResponseRecorder{Body: body}, request)
					sentBytes += body.Len()
				}
			}
			answerCount := float64(b.N * len(answers))
			b.ReportMetric(float64(b.Elapsed().Microseconds())/answerCount, "µs/answer")
			b.ReportMetric(float64(sentBytes)/answerCount, "B/answer")
		})
	}
}
