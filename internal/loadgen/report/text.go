package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

const gibibyte = 1 << 30

func divide[T int64 | float64](numerator T, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / denominator
}

// FormatLine returns the span's rates, p99s in milliseconds and resource use on one line.
func (s Span) FormatLine() string {
	var line strings.Builder
	fmt.Fprintf(&line, "%s: %.0f samples/s, backlog %.1fs", s.Name, divide(s.Counters[Samples], s.Seconds), s.Maxima[BacklogSeconds])
	if s.Counters[Queries] > 0 {
		fmt.Fprintf(&line, ", %.0f queries/s, %d missed", divide(s.Counters[Queries], s.Seconds), s.Counters[MissedQueries])
	}
	firstSeen, separator := &Histogram{}, " | p99 ms:"
	printP99 := func(label string, histogram *Histogram) {
		if histogram != nil && histogram.Count > 0 {
			fmt.Fprintf(&line, "%s %s %.1f", separator, label, histogram.Quantile(0.99))
			separator = ","
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.Latencies)) {
		if class, ok := strings.CutSuffix(name, ".repeated"); ok {
			printP99(strings.TrimPrefix(class, "query."), s.Latencies[name])
		} else if strings.HasSuffix(name, ".first_seen") {
			firstSeen.Merge(s.Latencies[name])
		}
	}
	printP99("first-seen", firstSeen)
	printP99("write", s.Latencies[WriteLatency])
	printP99("watermark age", s.Latencies[WatermarkAge])
	printP99("correction", s.Latencies[LateCorrection])
	total := s.SumServers()
	fmt.Fprintf(&line, " | servers %.2f cores, %.2f GiB resident", total.Cores, total.ResidentBytes/gibibyte)
	if total.AnonymousBytes > 0 {
		fmt.Fprintf(&line, ", %.2f GiB anonymous", total.AnonymousBytes/gibibyte)
	}
	if total.DiskBytes > 0 {
		fmt.Fprintf(&line, ", %.1f disk bytes per sample", divide(total.DiskBytes, float64(s.Counters[Samples])))
	}
	fmt.Fprintf(&line, " | generator %.2f cores", s.GeneratorCores)
	for _, name := range []string{BurstSamples, WriteRetries, RefusedRequests, WrongAnswers} {
		if count := s.Counters[name]; count > 0 {
			fmt.Fprintf(&line, " | %s %d", name, count)
		}
	}
	for _, name := range []string{ExpensiveAnswered, ExpensiveRefused, ExpensiveUnanswered} {
		if h := s.Latencies[name]; h != nil {
			fmt.Fprintf(&line, " | %s %d, p99 %.1f ms", name, h.Count, h.Quantile(0.99))
		}
	}
	if lagging := s.Maxima[LaggingProducers]; lagging > 0 {
		fmt.Fprintf(&line, " | lagging producers %.0f", lagging)
	}
	return line.String()
}

func (w Workload) formatName() string {
	if w.PodChurn > 0 {
		w.Name += fmt.Sprintf(" with pod churn %g", w.PodChurn)
	}
	if w.HasNativeHistograms {
		w.Name += ", native histograms"
	}
	if w.HasPairs {
		w.Name += ", pairs"
	}
	if w.UsesOTLP {
		w.Name += ", OTLP"
	}
	if w.Tenants > 0 {
		w.Name += fmt.Sprintf(", %d tenants", w.Tenants)
	}
	if w.Fleets > 0 {
		w.Name += fmt.Sprintf(", %d fleets", w.Fleets)
	}
	return w.Name
}

// FormatText returns the report for a terminal.
func (r *Report) FormatText() string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	w, load, measured := r.Workload, r.Load, r.Measured
	fmt.Fprintf(table, "Workload: %s, %d hosts, %d series, %d panels, %d alert queries, %s senders, seed %d, scenario %s, %d of %d shards\n",
		w.formatName(), w.Hosts, w.Series, w.Panels, w.Alerts, w.Sender, w.Seed, w.Scenario, len(r.ShardIndexes), w.Shards)
	fmt.Fprintf(table, "History: %s, %d samples in %.1f s: %.0f samples/s, %.0f per server CPU-second, %.0f per generator CPU-second, %d requests refused\n",
		w.History, load.Counters[Samples], load.Seconds, divide(load.Counters[Samples], load.Seconds),
		divide(load.Counters[Samples], load.SumServers().Cores*load.Seconds),
		divide(load.Counters[Samples], load.GeneratorCores*load.Seconds), load.Counters[RefusedRequests])
	fmt.Fprintf(table, "Measured: %.0f s until %s; the warm-up took %s\n", measured.Seconds, formatTime(measured.End), w.Warmup)
	fmt.Fprintf(table, "Writes: %.0f samples/s, %.1f bytes each, %d retries, %d requests refused, %d cut off, largest backlog %.1f s\n",
		divide(measured.Counters[Samples], measured.Seconds), divide(measured.Counters[WriteBytes], float64(measured.Counters[Samples])),
		measured.Counters[WriteRetries], measured.Counters[RefusedRequests], measured.Counters[UnfinishedWrites], measured.Maxima[BacklogSeconds])
	fmt.Fprintf(table, "Queries: %d, of which %d missed (%.3f%%) and %d were cut off by the end of the run\n", measured.Counters[Queries], measured.Counters[MissedQueries],
		100*divide(measured.Counters[MissedQueries], float64(measured.Counters[Queries])), measured.Counters[UnfinishedQueries])
	if pages := measured.Latencies[StepToPage]; pages != nil {
		fmt.Fprintf(table, "Pages: %d, of which %d are probes that never arrived\n", pages.Count, measured.Counters[MissingPages])
	}

	fmt.Fprint(table, "\nLatency\tcount\tp50 ms\tp99 ms\tmax ms\n")
	for _, name := range slices.Sorted(maps.Keys(measured.Latencies)) {
		h := measured.Latencies[name]
		fmt.Fprintf(table, "%s\t%d\t%.1f\t%.1f\t%.1f\n", name, h.Count, h.Quantile(0.5), h.Quantile(0.99), h.Max)
	}
	r.writeResources(table)
	fmt.Fprintf(table, "\nWrong answers: %d\n", r.Checks[WrongAnswers])
	for _, name := range slices.Sorted(maps.Keys(r.Checks)) {
		fmt.Fprintf(table, "%s\t%d\n", name, r.Checks[name])
	}
	fmt.Fprintf(table, "\n%s\n", r.Warmup.FormatLine())
	for _, phase := range r.Phases {
		fmt.Fprintln(table, phase.FormatLine())
	}
	for _, name := range slices.Sorted(maps.Keys(r.Scenario)) {
		fmt.Fprintf(table, "%s\t%.1f\n", name, r.Scenario[name])
	}
	r.writeIntervals(table)
	r.writeShapes(table)
	_ = table.Flush() // A strings.Builder does not fail.
	for _, example := range r.Errors {
		fmt.Fprintln(&text, example)
	}
	return text.String()
}

func (r *Report) writeResources(table *tabwriter.Writer) {
	total := r.Measured.SumServers()
	fmt.Fprint(table, "\nServer\tcores\tpeak resident GiB\tpeak anonymous GiB\n")
	for _, server := range append(slices.Clone(r.Measured.Servers), total) {
		fmt.Fprintf(table, "%s\t%.3f\t%.2f\t%.2f\n", server.URL, server.Cores, server.ResidentBytes/gibibyte, server.AnonymousBytes/gibibyte)
	}
	copies := float64(r.Workload.Series * r.Workload.Replicas)
	fmt.Fprintf(table, "Bytes per series copy (%d per series): %.0f resident, %.0f anonymous\n",
		r.Workload.Replicas, divide(total.ResidentBytes, copies), divide(total.AnonymousBytes, copies))
	if total.RuleSeconds > 0 {
		fmt.Fprintf(table, "Rules: %.3f counted seconds, %.4f cores\n", total.RuleSeconds, divide(total.RuleSeconds, r.Measured.Seconds))
	}
	fmt.Fprintf(table, "Generator: %.2f cores\n", r.Measured.GeneratorCores)
}
