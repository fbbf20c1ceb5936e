package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

const (
	origin    = 1_500_000_000_000
	watermark = origin + WitnessWidth
	// countExpression is the index of the count of fault_left's samples by service.
	countExpression = 1
)

var (
	testLayout = Layout{Run: "test", Origin: origin, ShardCount: 1}
	testScrape = Scrape{Host: HostsPerService + 1, Slot: 1}
)

// getTime returns an event time, in seconds after the watermark.
func getTime(seconds int64) int64 { return (watermark + seconds*1000) * 1000 }

// newWrite returns the events of a write of testScrape that takes no time.
func newWrite(seconds int64, variant Variant, status int, body string) []Event {
	write, written := Write{Scrapes: []Scrape{testScrape}, Variant: variant}, "0"
	if status == 204 {
		written = "2"
	}
	reply := Reply{Write: write, SentAt: getTime(seconds), Status: status, Body: body, Written: written, HistogramsWritten: "0", RetryAfter: "1"}
	return []Event{{Time: reply.SentAt, Write: &write}, {Time: reply.SentAt, Reply: &reply}}
}

// newAnswer returns an answer whose witnesses hold the given variants of testScrape, and whose
// expression has the value count.
func newAnswer(seconds, epoch int64, count float64, variants ...Variant) []Event {
	rows := model.Vector{}
	for metric, name := range metricNames[:histogramMetric] {
		row := &model.Sample{Metric: model.Metric{partLabel: model.LabelValue(name), "service": "1", "shard": "0"}, Timestamp: watermark}
		for _, variant := range variants {
			row.Value += model.SampleValue(testLayout.GetValue(Sample{testScrape, metric, 0}, variant))
		}
		if len(variants) > 0 {
			rows = append(rows, row)
		}
	}
	if count > 0 {
		rows = append(rows, &model.Sample{Metric: model.Metric{partLabel: expressionPart, "service": "1"}, Timestamp: watermark, Value: model.SampleValue(count)})
	}
	slices.SortFunc(rows, func(a, b *model.Sample) int { return cmp.Compare(a.Metric[partLabel], b.Metric[partLabel]) })
	return newAnswerWithData(seconds, epoch, Query{Expression: countExpression, Service: 1, End: watermark}, map[string]any{"result": rows})
}

// newBareAnswer returns an answer without witnesses, with a row of the given value for each of services.
func newBareAnswer(seconds, epoch int64, expression int, value float64, services ...model.LabelValue) []Event {
	rows := model.Vector{}
	for _, service := range services {
		rows = append(rows, &model.Sample{Metric: model.Metric{"service": service}, Timestamp: watermark, Value: model.SampleValue(value)})
	}
	return newAnswerWithData(seconds, epoch, Query{Kind: Bare, Expression: expression, Service: 1, End: watermark}, map[string]any{"result": rows})
}

// newRestoredAnswer is newAnswer from the cluster of backup 1.
func newRestoredAnswer(count float64, variants ...Variant) []Event {
	events := newAnswer(50, 1, count, variants...)
	events[0].Answer.Query.Backup = 1
	return events
}

func newListing(body string) []Event {
	return []Event{{Time: getTime(1), Listing: &Listing{Status: 200, Body: body, RequiresMarker: true}}}
}

func newSeriesAnswer(seconds int64, series ...labels.Labels) []Event {
	return newAnswerWithData(seconds, 1, Query{Kind: Series, Service: 1, Start: origin, End: watermark}, append([]labels.Labels{}, series...))
}

func newAnswerWithData(seconds, epoch int64, query Query, data any) []Event {
	quantileError := 0.0
	if Expressions[query.Expression].Quantile != 0 {
		quantileError = maxQuantileError
	}
	body, _ := json.Marshal(map[string]any{"data": data, "infos": []string{"notice"}, "coverage": map[string]any{"epoch": epoch, "watermark": watermark, "quantileError": quantileError}})
	return []Event{{Time: getTime(seconds), Answer: &Answer{
		Query: query, SentAt: getTime(seconds), Status: 200, Body: string(body),
		Epoch: strconv.FormatInt(epoch, 10), Watermark: strconv.FormatInt(watermark, 10), QuantileError: fmt.Sprint(quantileError),
	}}}
}

func TestEachRuleDetectsItsViolation(t *testing.T) {
	saved, unknown := newWrite(0, First, 204, ""), newWrite(0, First, 503, "")
	withMinWatermark := newAnswer(1, 1, 0)
	withMinWatermark[0].Answer.Query.MinWatermark = watermark
	pastWatermark := newAnswer(1, 1, 1, First)
	pastWatermark[0].Answer.Query.Start = watermark + WitnessWidth
	otherQuery := newAnswer(2, 1, 1, First)
	otherQuery[0].Answer.Query.MinWatermark = watermark
	sample := Sample{Scrape: testScrape}
	backupStart, endsWrites := []Event{{Time: getTime(1), BackupStart: 1}}, []Event{{Time: getTime(60), EndsWrites: true}}
	halfRefused := newWrite(700, First, 400, "sample-too-late: 1 refused")
	halfRefused[1].Reply.Written = "1"
	quantile := slices.IndexFunc(Expressions, func(expression Expression) bool { return expression.Quantile != 0 })
	for name, test := range map[string]struct {
		events   []Event
		expected Rule
	}{
		"visible within 30 s":            {slices.Concat(saved, newAnswer(29, 1, 0), newAnswer(31, 2, 1, First)), ""},
		"unknown outcome, saved":         {slices.Concat(unknown, newAnswer(40, 1, 0), newAnswer(50, 2, 1, First)), ""},
		"absent after 30 s":              {slices.Concat(saved, newAnswer(31, 1, 0)), RuleLost},
		"absent with min_watermark":      {slices.Concat(saved, withMinWatermark), RuleLost},
		"counted twice":                  {slices.Concat(saved, newAnswer(1, 1, 2, First, First)), RuleCountedOnce},
		"both variants counted":          {slices.Concat(saved, newAnswer(1, 1, 2, First, Conflicting)), RuleCountedOnce},
		"never sent":                     {newAnswer(1, 1, 1, First), RuleNotSaved},
		"refused but visible":            {slices.Concat(newWrite(700, First, 400, "sample-too-late: 2 refused"), newAnswer(701, 1, 1, First)), RuleNotSaved},
		"both variants acknowledged":     {slices.Concat(saved, newWrite(1, Conflicting, 204, "")), RuleWriteOutcome},
		"resend refused":                 {slices.Concat(saved, newWrite(700, First, 400, "sample-too-late: 2 refused")), RuleWriteOutcome},
		"refused too early":              {newWrite(500, First, 400, "sample-too-late: 2 refused"), RuleWriteOutcome},
		"conflict with nothing":          {newWrite(0, First, 400, "sample-conflict: 2 refused"), RuleWriteOutcome},
		"epoch decreases":                {slices.Concat(newAnswer(1, 2, 0), newAnswer(2, 1, 0)), RuleMonotonic},
		"two sets in one epoch":          {slices.Concat(saved, newAnswer(1, 1, 0), otherQuery), RuleOneSet},
		"set shrinks":                    {slices.Concat(unknown, newAnswer(1, 1, 1, First), newAnswer(2, 2, 0)), RuleOneSet},
		"expression sees a larger set":   {slices.Concat(saved, newAnswer(1, 1, 1)), RuleRecomputation},
		"expression has a wrong value":   {slices.Concat(saved, newAnswer(1, 1, 2, First)), RuleRecomputation},
		"point past the watermark":       {slices.Concat(saved, pastWatermark), RuleProtocol},
		"bare, presence unknown":         {slices.Concat(saved, newBareAnswer(1, 1, countExpression, 0), newBareAnswer(2, 2, countExpression, 1, "1")), ""},
		"bare, absent after 30 s":        {slices.Concat(saved, newBareAnswer(31, 1, countExpression, 0)), RuleRecomputation},
		"bare differs from the witness":  {slices.Concat(saved, newAnswer(1, 1, 0), newBareAnswer(2, 1, countExpression, 1, "1")), RuleRecomputation},
		"two results in one epoch":       {slices.Concat(saved, newBareAnswer(1, 1, countExpression, 0), newBareAnswer(2, 1, countExpression, 1, "1")), RuleSameBytes},
		"rows out of order":              {newBareAnswer(1, 1, countExpression, 1, "1", "0"), RuleProtocol},
		"quantile within its error":      {slices.Concat(saved, newBareAnswer(31, 1, quantile, 1.009*testLayout.GetValue(sample, First), "1")), ""},
		"quantile beyond its error":      {slices.Concat(saved, newBareAnswer(31, 1, quantile, 1.011*testLayout.GetValue(sample, First), "1")), RuleRecomputation},
		"series listed":                  {slices.Concat(saved, newSeriesAnswer(31, testLayout.GetLabels(sample))), ""},
		"series not listed":              {slices.Concat(saved, newSeriesAnswer(31)), RuleLost},
		"series never sent":              {newSeriesAnswer(31, testLayout.GetLabels(sample)), RuleNotSaved},
		"reply counts an unsaved sample": {slices.Concat(halfRefused, newAnswer(1, 1, 0), endsWrites), RuleWriteCounts},
		"reply omits a saved sample":     {slices.Concat(halfRefused, newAnswer(1, 1, 1, First), endsWrites), RuleWriteCounts},
		"backup has the sample":          {slices.Concat(saved, backupStart, newRestoredAnswer(1, First)), ""},
		"backup lacks a later sample":    {slices.Concat(backupStart, newWrite(2, First, 204, ""), newRestoredAnswer(0)), ""},
		"backup lacks an earlier sample": {slices.Concat(saved, backupStart, newRestoredAnswer(0)), RuleBackup},
		"backup has another value":       {slices.Concat(saved, backupStart, newRestoredAnswer(1, Conflicting)), RuleBackup},
		"wrong result after a restore":   {slices.Concat(saved, backupStart, newRestoredAnswer(2, First)), RuleRecomputation},
		"own marker listed":              {newListing(Anonymous.GetMarker()), ""},
		"own marker not listed":          {newListing("up"), RuleTenantIsolation},
		"marker of another tenant":       {newListing(Anonymous.GetMarker() + " " + Tenant(1).GetMarker()), RuleTenantIsolation},
		"status 429":                     {newWrite(0, First, 429, ""), RuleProtocol},
	} {
		t.Run(name, func(t *testing.T) {
			checker := NewChecker(t.Output())
			for _, event := range append([]Event{{Layout: &testLayout}}, test.events...) {
				checker.Check(event)
			}
			if test.expected == "" {
				require.Empty(t, checker.Report.Violations)
			} else {
				require.Equal(t, []Rule{test.expected}, slices.Collect(maps.Keys(checker.Report.Violations)))
			}
		})
	}
}

func TestTenantsHaveTheSameSeriesWithOtherValues(t *testing.T) {
	named, differentCount := testLayout, 0
	named.Tenant = 1
	for host := range HostCount {
		sample := Sample{Scrape: Scrape{Host: host}}
		require.Equal(t, testLayout.GetLabels(sample), named.GetLabels(sample))
		if testLayout.GetValue(sample, First) != named.GetValue(sample, First) {
			differentCount++
		}
	}
	require.Greater(t, differentCount, HostCount/2)
}

func TestRecordGivesTheSameReportAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	recorder, err := NewRecorder(path, testLayout, io.Discard)
	require.NoError(t, err)
	for _, event := range slices.Concat(newWrite(0, First, 204, ""), newAnswer(1, 1, 2, First)) {
		recorder.Record(event)
	}
	report, err := recorder.Close()
	require.NoError(t, err)
	require.Equal(t, map[Rule]int{RuleRecomputation: 1}, report.Violations)

	checker := NewChecker(io.Discard)
	require.NoError(t, ReadFile(path, checker.Check))
	require.Equal(t, report, checker.Report)
}
