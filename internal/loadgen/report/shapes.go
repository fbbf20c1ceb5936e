package report

import (
	"fmt"
	"io"
	"time"
)

// RepeatedQueryTarget is the service level of a repeated query's 99th percentile.
const RepeatedQueryTarget = 25 * time.Millisecond

// ShapeTiming holds the latencies of the query that stands for QueryCount queries of one shape.
type ShapeTiming struct {
	// Example is that query as it was written, and Text as it was sent.
	Example       string `json:"example"`
	Text          string `json:"text"`
	Class         string `json:"class"`
	QueryCount    int    `json:"query_count"`
	SeriesPerHost int    `json:"series_per_host"`
	// AnswerBytes is the uncompressed size of the largest answer.
	AnswerBytes int64 `json:"answer_bytes"`
	IsEmpty     bool  `json:"empty"`
	// Failure is the last error, if any request missed.
	Failure string    `json:"failure,omitempty"`
	First   Histogram `json:"first"`
	// Repeated leaves out the warm-up.
	Repeated Histogram `json:"repeated"`
}

func (r *Report) writeShapes(table io.Writer) {
	if len(r.Shapes) == 0 {
		return
	}
	fastCount, emptyCount, failedCount := 0, 0, 0
	fmt.Fprint(table, "\nrepeated p50 ms\tmax ms\tfirst ms\tanswer KB\tseries per host\tqueries\tclass\texample\n")
	for _, s := range r.Shapes {
		answer := fmt.Sprintf("%.1f", float64(s.AnswerBytes)/1000)
		if s.Failure != "" {
			answer, failedCount = "failed", failedCount+1
		} else if s.IsEmpty {
			answer, emptyCount = "empty", emptyCount+1
		}
		median := s.Repeated.Quantile(0.5)
		if s.Failure == "" && s.Repeated.Count > 0 && median <= float64(RepeatedQueryTarget.Milliseconds()) {
			fastCount++
		}
		fmt.Fprintf(table, "%.1f\t%.1f\t%.1f\t%s\t%d\t%d\t%s\t%s\n", median, s.Repeated.Max, s.First.Max, answer, s.SeriesPerHost, s.QueryCount, s.Class, s.Example)
	}
	fmt.Fprintf(table, "Shapes: %d, of which %d have a repeated p50 within %s, %d are empty and %d failed\n", len(r.Shapes), fastCount, RepeatedQueryTarget, emptyCount, failedCount)
}
