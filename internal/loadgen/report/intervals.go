package report

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// IntervalLength is the length of each element of Report.Intervals.
const IntervalLength = 10 * time.Second

// Event is a change of the servers during the measured time, such as the stop of a node.
type Event struct {
	Time time.Time `json:"time"`
	Text string    `json:"text"`
}

// AddEvents sets r.Events, and splits the measured time into r.Intervals. r must have a timeline.
func (r *Report) AddEvents(events []Event) {
	r.Events = events
	end := r.Measured.End.Truncate(time.Second)
	for from := r.Measured.getStart().Truncate(time.Second); from.Before(end); from = from.Add(IntervalLength) {
		if part := *r; part.Restrict(from, from.Add(min(IntervalLength, end.Sub(from)))) == nil { // Otherwise the timeline has dropped the range.
			r.Intervals = append(r.Intervals, part.Measured)
		}
	}
}

func (s Span) getStart() time.Time {
	return s.End.Add(-time.Duration(s.Seconds * float64(time.Second)))
}

// findWorstP99 returns the highest p99 of the histograms whose names end in suffix.
func (s Span) findWorstP99(suffix string) (worst float64) {
	for name, histogram := range s.Latencies {
		if strings.HasSuffix(name, suffix) {
			worst = max(worst, histogram.Quantile(0.99))
		}
	}
	return worst
}

func (r *Report) writeIntervals(table io.Writer) {
	if len(r.Intervals) == 0 {
		return
	}
	fmt.Fprint(table, "\nFrom s\tqueries\tmissed\tp99 ms: repeated\tfirst-seen\twrite\tstep to page\tanonymous GiB\tevents\n")
	origin := r.Intervals[0].getStart()
	for _, s := range r.Intervals {
		var events []string
		for _, event := range r.Events {
			if !event.Time.Before(s.getStart()) && event.Time.Before(s.End) {
				events = append(events, fmt.Sprintf("%.1f s: %s", event.Time.Sub(origin).Seconds(), event.Text))
			}
		}
		fmt.Fprintf(table, "%.0f\t%d\t%d\t%.1f\t%.1f\t%.1f\t%.0f\t%.2f\t%s\n", s.getStart().Sub(origin).Seconds(), s.Counters[Queries], s.Counters[MissedQueries],
			s.findWorstP99(".repeated"), s.findWorstP99(".first_seen"), s.findWorstP99(WriteLatency), s.findWorstP99(StepToPage),
			s.SumServers().AnonymousBytes/gibibyte, strings.Join(events, "; "))
	}
}
