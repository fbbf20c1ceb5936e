package bench

import (
	"fmt"
	"slices"
	"strings"

	"panedb/internal/loadgen/report"
)

// Names of the counters of LongRange in Report.Checks.
const (
	checkedAnswers = "check.answers"
	checkedPoints  = "check.strict_points"
	skippedAnswers = "check.skipped"
)

// summarizeLongRange returns the lines below the table: checks, failures, and panedb against each peer.
func summarizeLongRange(results []Result) string {
	var text strings.Builder
	s := results[0].Settings
	fmt.Fprintf(&text, "\n%d active series, %d days, seed %d, %d cores.\n", s.ActiveSeries, s.Days, s.Seed, s.Cores)
	ownIndex := slices.IndexFunc(results, func(r Result) bool { return r.Name == Panedb })
	for index, result := range results {
		checks := result.Report.Checks
		fmt.Fprintf(&text, "\n%s: %d answers checked at %d points, %d wrong, %d skipped.\n",
			result.Name, checks[checkedAnswers], checks[checkedPoints], checks[report.WrongAnswers], checks[skippedAnswers])
		for _, message := range result.Report.Errors {
			fmt.Fprintf(&text, "- %s\n", message)
		}
		for _, row := range result.Rows {
			if row.Failure != "" && !strings.HasSuffix(row.Name, "CPU-ms") {
				fmt.Fprintf(&text, "- %s: %s\n", row.Name, row.Failure)
			}
		}
		if ownIndex < 0 || index == ownIndex {
			continue
		}
		for _, load := range []string{firstLoad, repeatedLoad, restartLoad} {
			cpuRatios := listRatios(result, results[ownIndex], formatRequestRow("", load, "CPU-ms"))
			fasterCount, _ := slices.BinarySearch(listRatios(result, results[ownIndex], formatRequestRow("", load, "ms")), 1)
			if count := len(cpuRatios); count > 0 {
				fmt.Fprintf(&text, "- %s: %s times panedb's CPU at the median; faster than panedb in %d of the %d requests that both answered.\n",
					load, formatNumber((cpuRatios[(count-1)/2]+cpuRatios[count/2])/2), fasterCount, count)
			}
		}
	}
	return text.String()
}

// listRatios returns peer's value over own's, in ascending order, for each row that ends in suffix and failed in neither.
func listRatios(peer, own Result, suffix string) (ratios []float64) {
	for _, row := range own.Rows {
		index := slices.IndexFunc(peer.Rows, func(r Row) bool { return r.Name == row.Name && r.Failure == "" })
		if index >= 0 && row.Value > 0 && strings.HasSuffix(row.Name, suffix) {
			ratios = append(ratios, peer.Rows[index].Value/row.Value)
		}
	}
	slices.Sort(ratios)
	return ratios
}
