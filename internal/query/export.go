package query

import (
	"context"
	"errors"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/literalset"
	"panedb/internal/matrix"
	"panedb/internal/query/restrict"
	"panedb/internal/sketch"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// maxPageBytes is the summary.Selection.MaxBytes of one page of an export, unless a limit of the node is lower.
const maxPageBytes = 128 << 20

// pageBudgetDivisor bounds a page by the node's memory.
const pageBudgetDivisor = 32

// ErrAlertsIncomplete refuses an export of ALERTS at times for which an alert waits, which can last a lateness window.
var ErrAlertsIncomplete = errid.Define("alerts-incomplete", errid.Execution)

// errAlertsUnwritten makes OpenExport try a later epoch. The steps of the newest pane are written after its publication.
var errAlertsUnwritten = errors.New("the newest steps of ALERTS are not written yet")

// After alertWriteTimeout, those steps count as waiting.
const alertWriteTimeout, alertWritePollInterval = time.Duration(topology.PaneWidth) * time.Millisecond, 250 * time.Millisecond

// ExportRequest selects raw samples.
type ExportRequest struct {
	// Timeout applies to each page, since the client decides how fast they are consumed.
	Consistency
	// Selectors are alternatives.
	Selectors [][]*labels.Matcher
	// Start and End are inclusive; use math.MinInt64 and math.MaxInt64 for no bound.
	Start, End int64
	// IsNewest replaces Start and End by the lookback window that ends at the watermark.
	IsNewest bool
	// LaterSelectors are those that the same response reads afterwards. Coverage describes them too.
	LaterSelectors [][]*labels.Matcher
}

// Export reads the raw samples of one epoch in pages of bounded size. It is not safe for concurrent use.
type Export struct {
	Coverage Coverage
	// Warnings name the selected ALERTS that are incomplete; see checkAlerts.
	Warnings []string

	engine    *Engine
	request   ExportRequest
	selection summary.Selection
	// mayWait allows errAlertsUnwritten.
	mayWait bool
	// firstPage is the whole result if listed is empty.
	firstPage []summary.Series
	listed    []labels.Labels
	// labelNames are all those of listed.
	labelNames []string
}

// OpenExport chooses the epoch, and reads the samples if they fit in one page, or else the labels of their series.
func (e *Engine) OpenExport(ctx context.Context, request ExportRequest) (_ *Export, err error) {
	ctx, finish := e.beginRequest(ctx, request.Consistency, "export")
	defer finish(&err)
	for deadline := time.Now().Add(alertWriteTimeout); ; syncutil.Sleep(ctx, alertWritePollInterval) {
		x, err := runAtEpoch(ctx, e, &request.Consistency, func(ctx context.Context, published topology.Published) (*Export, error) {
			x := &Export{Coverage: Coverage{Published: published}, engine: e, request: request, mayWait: request.At == nil && time.Now().Before(deadline)}
			return x, x.open(ctx)
		})
		if !errors.Is(err, errAlertsUnwritten) {
			return x, err
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

func (x *Export) open(ctx context.Context) (err error) {
	e, published, start, end := x.engine, x.Coverage.Published, x.request.Start, x.request.End
	if x.request.IsNewest {
		start, end = published.Watermark-topology.LookbackDelta+1, e.config.GetClusterTime().UnixMilli()
	}
	// These formats cannot carry a warning.
	if text := e.describeOldWatermark(published, end); text != "" && end != math.MaxInt64 {
		return ErrWatermarkBehind.Errorf("the answer would be incomplete: %s; read up to the watermark, or retry later", text)
	}
	x.selection = summary.Selection{
		Tenant: e.config.Tenant, MatcherSets: x.request.Selectors, MinTime: max(start, -maxTime), MaxTime: min(end, published.Watermark),
		MaxBytes: e.config.Limits.MaxMemoryBytes,
	}
	if err := x.setQuantileError(ctx); err != nil {
		return err
	}
	if published.Watermark == 0 || x.selection.MaxTime < x.selection.MinTime {
		return nil
	}
	if err := x.checkAlerts(ctx); err != nil {
		return err
	}
	if x.firstPage, err = x.readPage(ctx, x.selection); !errors.Is(err, ErrMemoryLimit) {
		return err
	}
	x.listed, err = e.config.Summaries.ListSeries(ctx, published.Epoch, x.selection)
	names := map[string]bool{}
	for _, set := range x.listed {
		set.Range(func(label labels.Label) { names[label.Name] = true })
	}
	x.labelNames = slices.Sorted(maps.Keys(names))
	return err
}

func formatSelector(matchers []*labels.Matcher) string {
	return compiler.FormatExpression(&parser.VectorSelector{LabelMatchers: matchers})
}

func (x *Export) setQuantileError(ctx context.Context) (err error) {
	views, canApproximate := x.engine.config.Views.(Approximator)
	for index, matchers := range slices.Concat(x.request.Selectors, x.request.LaterSelectors) {
		read := CopiedSelector{matchers, x.selection.MinTime, x.selection.MaxTime}
		if index >= len(x.request.Selectors) {
			read.MinTime, read.MaxTime = math.MinInt64, math.MaxInt64
		}
		isApproximate := canApproximate && views.IsApproximate(formatSelector(matchers))
		if !isApproximate {
			isApproximate, err = x.engine.hasSketchMarkers(ctx, x.Coverage.Published, read)
		}
		if isApproximate || err != nil {
			x.Coverage.QuantileError = sketch.RelativeError
			return err
		}
	}
	return nil
}

// checkAlerts refuses a range of ALERTS of which a query would warn. Alerts wait in ordinary use, so a selector that does not
// name them only adds to x.Warnings: its other series are complete. So does one with IsNewest, which has no End to lower.
// Steps that are about to be written are awaited where they would be refused, and under MinWatermark.
func (x *Export) checkAlerts(ctx context.Context) error {
	describeCoverage := x.engine.config.DescribeCoverage
	if describeCoverage == nil {
		return nil
	}
	for _, matchers := range x.request.Selectors {
		warnings, infos, err := describeCoverage(ctx, x.Coverage.Published, formatSelector(matchers), matrix.Steps{Start: x.selection.MaxTime, Interval: 1, Count: 1})
		if err != nil {
			return err
		}
		needsAlerts := !x.request.IsNewest && slices.ContainsFunc(matchers, isAlertsMatcher)
		if len(warnings) == 0 && len(infos) > 0 && x.mayWait && (needsAlerts || x.request.MinWatermark != nil) {
			return errAlertsUnwritten
		}
		if warnings = append(warnings, infos...); len(warnings) > 0 && needsAlerts {
			return ErrAlertsIncomplete.Errorf(`%s; read up to that time, exclude them with __name__!~"ALERTS.*", or retry later`, warnings[0])
		}
		x.Warnings = append(x.Warnings, warnings...)
	}
	x.Warnings = slices.Compact(x.Warnings)
	return nil
}

func isAlertsMatcher(matcher *labels.Matcher) bool {
	if matcher.Name == model.AlertNameLabel {
		return !matcher.Matches("")
	}
	return matcher.Name == model.MetricNameLabel && (matcher.Type == labels.MatchEqual || matcher.Type == labels.MatchRegexp) && strings.Contains(matcher.Value, "ALERTS")
}

// VisitSeries passes on the series that have samples, in label order, stale markers included. A series that
// exceeds a page comes in consecutive calls, oldest samples first. visit must not modify a histogram.
func (x *Export) VisitSeries(ctx context.Context, visit func(promql.Series) error) error {
	memory := x.engine.memory.NewReservation()
	defer memory.Close()
	var labelBytes int64
	for _, set := range x.listed {
		labelBytes += int64(set.ByteSize()) + pointBytes
	}
	if err := memory.Grow(labelBytes); err != nil {
		return err
	}
	if err := x.visitPage(x.firstPage, visit); err != nil {
		return err
	}
	// The number of series in a page doubles until one is too large, and later only once in a while.
	const growthPeriod = 8
	remaining, seriesCount, fittingCount, hasOverflowed := x.listed, 1, 0, false
	for len(remaining) > 0 {
		batch := remaining[:min(seriesCount, len(remaining))]
		err := x.visitBatch(ctx, batch, x.selection.MinTime, x.selection.MaxTime, visit)
		if errors.Is(err, errPageTooLarge) {
			seriesCount, fittingCount, hasOverflowed = len(batch)/2, 0, true
			continue
		} else if err != nil {
			return err
		}
		if remaining, fittingCount = remaining[len(batch):], fittingCount+1; !hasOverflowed || fittingCount >= growthPeriod {
			seriesCount = 2 * len(batch)
		}
	}
	return nil
}

// errPageTooLarge reports that nothing of a batch of several series was visited.
var errPageTooLarge = errors.New("the series exceed one page")

// visitBatch visits the samples of consecutive listed series. It divides the time range of a single one as needed.
func (x *Export) visitBatch(ctx context.Context, batch []labels.Labels, minTime, maxTime int64, visit func(promql.Series) error) error {
	page, err := x.readBatch(ctx, batch, minTime, maxTime)
	switch {
	case err == nil:
		return x.visitPage(page, visit)
	case !errors.Is(err, ErrMemoryLimit) || minTime == maxTime && len(batch) == 1:
		return err
	case len(batch) > 1:
		return errPageTooLarge
	}
	middle := minTime + (maxTime-minTime)/2
	if err := x.visitBatch(ctx, batch, minTime, middle, visit); err != nil {
		return err
	}
	return x.visitBatch(ctx, batch, middle+1, maxTime, visit)
}

// readBatch reads one selector with the label values of batch. Other combinations of those values are read too, and dropped.
func (x *Export) readBatch(ctx context.Context, batch []labels.Labels, minTime, maxTime int64) (_ []summary.Series, err error) {
	ctx, finish := x.engine.beginRequest(ctx, x.request.Consistency, "export")
	defer finish(&err)
	narrowing, err := x.listValueMatchers(batch)
	if err != nil {
		return nil, err
	}
	selection := x.selection
	selection.MinTime, selection.MaxTime = minTime, maxTime
	selection.MatcherSets = [][]*labels.Matcher{slices.Concat(narrowing, listCommonMatchers(x.selection.MatcherSets))}
	page, err := x.readPage(ctx, selection)
	return slices.DeleteFunc(slices.Clone(page), func(series summary.Series) bool {
		index, isListed := slices.BinarySearchFunc(batch, series.Labels, labels.Compare)
		return !isListed && (index == 0 || index == len(batch) || !restrict.Filter(x.selection.MatcherSets).Admits(series.Labels))
	}), err
}

// listCommonMatchers returns the matchers that all of selectors have.
func listCommonMatchers(selectors [][]*labels.Matcher) (common []*labels.Matcher) {
	for index, matchers := range selectors {
		if index == 0 {
			common = slices.Clone(matchers)
		}
		common = slices.DeleteFunc(common, func(kept *labels.Matcher) bool {
			return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
				return m.Type == kept.Type && m.Name == kept.Name && m.Value == kept.Value
			})
		})
	}
	return common
}

// listValueMatchers returns, for each label of the export, a matcher of exactly the values that it has in batch.
func (x *Export) listValueMatchers(batch []labels.Labels) (matchers []*labels.Matcher, err error) {
	valueCounts := map[labels.Label]int{}
	for _, set := range batch {
		set.Range(func(label labels.Label) { valueCounts[label]++ })
	}
	values, seriesCounts := map[string][]string{}, map[string]int{}
	for label, count := range valueCounts {
		values[label.Name] = append(values[label.Name], label.Value)
		seriesCounts[label.Name] += count
	}
	matchers = make([]*labels.Matcher, len(x.labelNames))
	for index, name := range x.labelNames {
		if seriesCounts[name] < len(batch) {
			values[name] = append(values[name], "")
		}
		if matchers[index], err = newValuesMatcher(name, values[name]); err != nil {
			return nil, err
		}
	}
	return matchers, nil
}

func newValuesMatcher(name string, values []string) (*labels.Matcher, error) {
	if len(values) == 1 {
		return labels.NewMatcher(labels.MatchEqual, name, values[0])
	}
	for index, value := range values {
		values[index] = regexp.QuoteMeta(value)
	}
	return literalset.NewMatcher(labels.MatchRegexp, name, strings.Join(values, "|"))
}

func (x *Export) readPage(ctx context.Context, selection summary.Selection) ([]summary.Series, error) {
	config := &x.engine.config
	selection.MaxBytes = min(selection.MaxBytes, maxPageBytes, config.Budget.GetLimit()/pageBudgetDivisor)
	if config.Views != nil && slices.ContainsFunc(selection.MatcherSets, config.Views.IsView) {
		return config.Views.ReadSamples(ctx, x.Coverage.Published, selection)
	}
	return config.Summaries.ReadSamples(ctx, x.Coverage.Epoch, selection)
}

func (x *Export) visitPage(page []summary.Series, visit func(promql.Series) error) error {
	memory := x.engine.memory.NewReservation()
	defer memory.Close()
	for _, series := range page {
		if err := memory.Grow(int64(series.MeasureBytes())); err != nil {
			return err
		}
	}
	for index := range page {
		converted := convertSamples(page[index:index+1], isAnySample)
		normalizeHistograms(converted)
		if err := visit(converted[0]); err != nil {
			return err
		}
	}
	return nil
}
