package bench

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// FormatTable returns a Markdown table with a column per result, of which there must be at least
// one. The last column is how many times better panedb is than the best other server.
func FormatTable(results []Result) string {
	var text strings.Builder
	var rowNames []string
	header := []string{"Measure"}
	for _, result := range results {
		header = append(header, result.Name)
		for _, row := range result.Rows {
			if !slices.Contains(rowNames, row.Name) {
				rowNames = append(rowNames, row.Name)
			}
		}
	}
	header = append(header, "panedb against the best peer")
	fmt.Fprintf(&text, "| %s |\n|%s\n", strings.Join(header, " | "), strings.Repeat("---|", len(header)))
	for _, name := range rowNames {
		fmt.Fprintf(&text, "| %s |\n", strings.Join(formatCells(results, name), " | "))
	}
	s := results[0].Settings
	if s.Workload == LongRange {
		return text.String() + summarizeLongRange(results)
	}
	fmt.Fprintf(&text, "\n%d hosts, %s of history, %s senders, %d cores, %s measured. A missed query counts as the 30s timeout.\n",
		s.Hosts, s.History, s.Sender, s.Cores, s.Duration)
	text.WriteString("Only panedb syncs a write to disk before it acknowledges it.\n")
	for _, result := range results {
		if result.RecordingRules {
			fmt.Fprintf(&text, "%s reads recorded series that begin at the warm-up, so its panels return fewer points than panedb's, which favors it.\n", result.Name)
		}
	}
	return text.String()
}

func formatCells(results []Result, name string) []string {
	cells := []string{name}
	var own, best *Row
	for _, result := range results {
		index := slices.IndexFunc(result.Rows, func(row Row) bool { return row.Name == name })
		if index < 0 {
			cells = append(cells, "")
			continue
		}
		row := &result.Rows[index]
		cells = append(cells, formatValue(*row))
		switch {
		case row.Failure != "":
		case result.Name == Panedb:
			own = row
		case best == nil || row.HigherIsBetter == (row.Value > best.Value):
			best = row
		}
	}
	return append(cells, formatRatio(own, best))
}

func formatRatio(own, best *Row) string {
	if own == nil || best == nil || own.Value == 0 || best.Value == 0 {
		return ""
	}
	ratio := best.Value / own.Value
	if own.HigherIsBetter {
		ratio = 1 / ratio
	}
	if ratio < 1 {
		return formatNumber(1/ratio) + "x worse"
	}
	return formatNumber(ratio) + "x better"
}

func formatValue(row Row) string {
	if row.Failure != "" {
		return "failed"
	}
	return formatNumber(row.Value)
}

// formatNumber rounds value to three significant digits.
func formatNumber(value float64) string {
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', 3, 64), 64) // It parses its own output.
	return humanize.Commaf(rounded)
}
