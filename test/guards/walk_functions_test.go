package guards

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/ingest/jsonlines"
	"panedb/test/harness"
)

// listQueryFormats returns a call of each function, aggregator and binary operator, with VECTOR, STRING and SCALAR for its arguments.
func listQueryFormats() []string {
	placeholders := map[parser.ValueType]string{
		parser.ValueTypeVector: "VECTOR", parser.ValueTypeMatrix: "VECTOR[5m]", parser.ValueTypeScalar: "SCALAR", parser.ValueTypeString: "STRING",
	}
	formats := []string{"quantile_over_time_by(SCALAR, VECTOR[5m], \"instance\", STRING)", "max_over_time(VECTOR[5m:10ms])"}
	for _, name := range slices.Sorted(maps.Keys(parser.Functions)) {
		var arguments []string
		for _, argumentType := range parser.Functions[name].ArgTypes {
			arguments = append(arguments, placeholders[argumentType])
		}
		if parser.Functions[name].Variadic < 0 {
			arguments = append(arguments, slices.Repeat(arguments[len(arguments)-1:], 8)...)
		}
		formats = append(formats, name+"("+strings.Join(arguments, ", ")+")")
	}
	for _, item := range slices.Sorted(maps.Keys(parser.ItemTypeStr)) {
		switch {
		case item == parser.COUNT_VALUES:
			formats = append(formats, "count_values(STRING, VECTOR)")
		case item.IsAggregatorWithParam():
			formats = append(formats, fmt.Sprintf("%s by (instance) (100000 * SCALAR, VECTOR)", item))
		case item.IsAggregator():
			formats = append(formats, fmt.Sprintf("%s by (instance, id) (VECTOR)", item))
		case item.IsOperator() && item != parser.AT && item != parser.EQL_REGEX && item != parser.NEQ_REGEX:
			formats = append(formats, fmt.Sprintf("VECTOR %s on (id) VECTOR", item))
		}
	}
	return append(formats, `label_replace(VECTOR, "id", STRING, "id", ".*")`, `label_replace(VECTOR, STRING, "$1", "id", "(.*)")`, `label_join(VECTOR, "id", STRING, "id", "id")`)
}

func (w *walker) importSeries() {
	const floatCount, histogramCount, bucketCount = 5000, 200, 500
	sample := &histogram.FloatHistogram{Count: bucketCount, Schema: 5, PositiveSpans: []histogram.Span{{Length: bucketCount}}, PositiveBuckets: slices.Repeat([]float64{1}, bucketCount)}
	for _, timestamp := range []int64{w.now - 240_000, w.now - 120_000, w.now} {
		var floats strings.Builder
		var histograms []byte
		for index := range floatCount {
			fmt.Fprintf(&floats, "floats{instance=\"%d\",id=\"%0100[1]d\",le=\"+Inf\"} %[1]d %d\n", index, timestamp)
		}
		for index := range histogramCount {
			metric := fmt.Appendf(nil, `{"__name__":"histograms","instance":"%d","id":"%[1]d"}`, index)
			histograms = jsonlines.AppendSeries(histograms, metric, promql.Series{Histograms: []promql.HPoint{{T: timestamp, H: sample}}})
		}
		harness.Import(w, w.url, floats.String())
		harness.WaitUntil(w, func() error {
			if status := w.sendProbe(probe{method: http.MethodPost, path: "/api/v1/import", body: string(histograms)}); status != http.StatusNoContent {
				return fmt.Errorf("the histograms have got status %d", status)
			}
			return nil
		})
	}
	harness.Query(w, w.url, "count(floats)", w.now)
}

func (w *walker) walkQuery(format string) {
	newProbe := func(metric string, stringLength, stepCount int) probe {
		text := strings.NewReplacer("VECTOR", metric, "SCALAR", "0.5", "STRING", strconv.Quote(strings.Repeat("a", stringLength))).Replace(format)
		return newFormProbe(http.MethodPost, "/api/v1/query_range", url.Values{
			"query": {text}, "timeout": {fmt.Sprint(walkTimeout.Seconds())},
			"start": {harness.FormatTime(w.now - int64(stepCount-1))}, "end": {harness.FormatTime(w.now)}, "step": {"0.001"},
		}.Encode())
	}
	for _, metric := range []string{"floats", "histograms"} {
		w.walkSizes(format+" over "+metric, []int{100_000, 2000, 250, 20}, func(stepCount int) probe { return newProbe(metric, 1, stepCount) })
		if strings.Contains(format, "STRING") {
			w.walkSizes(format+" with long strings over "+metric, []int{900_000, 80_000, 15_000, 4000, 1000}, func(length int) probe { return newProbe(metric, length, 1) })
		}
	}
}

func TestEveryFunctionStaysWithinTheMemoryLimit(t *testing.T) {
	t.Parallel()
	const nodeCount = 4
	for index := range nodeCount {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			w := startWalker(t)
			w.importSeries()
			w.skipsBodies = true
			for position, format := range listQueryFormats() {
				if position%nodeCount == index {
					w.walkQuery(format)
				}
			}
			w.requireService()
		})
	}
}
