package otlp

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/ingest/batch"
	"panedb/internal/topology"
)

// labelNamer names as the translator does with translatorSettings.
var (
	labelNamer         = otlptranslator.LabelNamer{UnderscoreLabelSanitization: true, PreserveMultipleUnderscores: true} //nolint:staticcheck // Stored series depend on it.
	translatorSettings = prometheusremotewrite.Settings{
		AddMetricSuffixes:                    true,
		AllowDeltaTemporality:                true,
		DisableTargetInfo:                    true,
		LabelNameUnderscoreSanitization:      true,
		LabelNamePreserveMultipleUnderscores: true,
	}
)

// newTranslatorInput returns a request of one empty metric, and the attributes of its resource.
func newTranslatorInput() (pmetric.Metrics, pcommon.Map) {
	input := pmetric.NewMetrics()
	owner := input.ResourceMetrics().AppendEmpty()
	owner.ScopeMetrics().AppendEmpty().Metrics().AppendEmpty()
	return input, owner.Resource().Attributes()
}

func getInputMetric(input pmetric.Metrics) pmetric.Metric {
	return input.ResourceMetrics().At(0).ScopeMetrics().At(0).Metrics().At(0)
}

// PointRows describes the rows of one data point, which are those of the batch from Start to before End.
type PointRows struct {
	Start, End int
	// Fingerprint differs between the sources that get equal labels but must not share a series. It is 0 if IsLegacy.
	Fingerprint uint64
	// TypeHash differs between the resources and scopes that differ only in the types of their attributes. It is mostly 0.
	TypeHash uint64
	// Scraped is the resource of a point of a scraped target, and nil for any other.
	Scraped *Resource
	// StartTime is that of the point in Unix milliseconds, or 0 if it has none.
	StartTime int64
	// Target is the resource of the metric up, or of a stale marker of a scraped target, and nil for any other point.
	Target *Resource
	// OmittedLabel is le or quantile for an ended histogram or summary that lists no values of it. Its second row is _count.
	OmittedLabel string
	// IsLegacy is set if the rows have the labels of release 7a90b46.
	IsLegacy bool
	// IsSuccessor is set if the batch also has stale markers for those labels.
	IsSuccessor bool
	IsDelta     bool
	Delta       Delta
}

// Translate adds the samples to the batch in parts that fit its memory, and calls changeLabels, unless it is nil, and then
// save for each part. Some rows, such as those of target_info, belong to no point. The rows of the last part stay in the batch.
func (r *Request) Translate(ctx context.Context, changeLabels func() error, save func([]PointRows) error) error {
	selectTargetInfoPoints(r.points)
	// As with segments, a later part must not be too late because of an earlier one.
	slices.SortStableFunc(r.points, func(left, right point) int {
		return cmp.Compare(left.timestamp/topology.PaneWidth, right.timestamp/topology.PaneWidth)
	})
	t := &translation{Request: r, partBytes: r.getPartBytes(), settings: translatorSettings, part: make([]PointRows, 0, len(r.points))}
	t.settings.ExternalLabels = map[string]string{}
	t.converter = prometheusremotewrite.NewPrometheusConverter(t)
	t.input, _ = newTranslatorInput()
	savePart := func() error {
		firstMarker := t.appendStaleMarkers()
		if changeLabels != nil {
			if err := changeLabels(); err != nil {
				return err
			}
		}
		if r.output.Err() != nil {
			return r.output.Err()
		}
		t.finishStaleMarkers(firstMarker)
		return save(t.part)
	}
	empty := r.output.MarkRows()
	t.allocatePart(r.points)
	for index := range r.points {
		p := &r.points[index]
		if t.usedBytes += p.sizeBytes; t.usedBytes > t.partBytes {
			if err := savePart(); err != nil {
				return err
			}
			r.output.DiscardRows(empty)
			t.part, t.usedBytes = t.part[:0], p.sizeBytes
			t.allocatePart(r.points[index:])
		}
		if p.plain != nil {
			t.addPlainPoint(ctx, p)
		} else if p.moveTo(getInputMetric(t.input)); p.legacy != nil {
			t.translateLegacyPoint(ctx, p)
		} else {
			t.translatePoint(ctx, p)
		}
		if err := cmp.Or(r.output.Err(), ctx.Err()); err != nil {
			return err
		}
	}
	return savePart()
}

// translation receives the translator's output.
type translation struct {
	*Request
	converter *prometheusremotewrite.PrometheusConverter
	// input holds only the current point. settings has the labels of labelSource as external labels.
	input       pmetric.Metrics
	settings    prometheusremotewrite.Settings
	labelSource labelSource
	current     *point

	part                 []PointRows
	usedBytes, partBytes int         // the estimated memory of the part, and its limit
	describedInfoNames   []string    // those of addTargetInfo whose metadata the batch has
	staleMarkers         []batch.Row // see translateLegacyPoint
}

// allocatePart grows the batch once for those of points that fit in a part.
func (t *translation) allocatePart(points []point) {
	sizeBytes, keyBytes, rowCount := 0, 0, 0
	for index := 0; index < len(points) && sizeBytes+points[index].sizeBytes <= t.partBytes; index++ {
		p := &points[index]
		sizeBytes, keyBytes, rowCount = sizeBytes+p.sizeBytes, keyBytes+p.sampleCount*p.keyBytes, rowCount+p.sampleCount
		if p.hasTargetInfo {
			rowCount++
		}
	}
	t.output.Grow(keyBytes, rowCount)
}

func (t *translation) translatePoint(ctx context.Context, p *point) (hasRows bool) {
	if p.fingerprint = t.computeFingerprint(p); p.isDelta {
		p.attributeHashes = t.hashPointAttributes(p.data.Attributes())
	}
	rows := p.describeRows()
	t.setLabels(p)
	return t.addPointRows(ctx, p, rows)
}

func (t *translation) addPlainPoint(ctx context.Context, p *point) {
	if p.familyName == "" {
		t.setFamily(p.instrument, p.plain.family)
	}
	rows := p.describeRows()
	rows.Start = len(t.output.Rows)
	for index := range p.sampleCount {
		sample := &t.plain.samples[p.firstSample+index]
		t.output.AddFloat(&sample.series, p.timestamp, sample.value)
	}
	t.finishPoint(ctx, p, rows, nil)
}

func (p *point) describeRows() PointRows {
	rows := PointRows{Fingerprint: p.fingerprint, TypeHash: p.resource.typeHash + 3*p.scope.typeHash, IsDelta: p.isDelta, IsSuccessor: p.legacy != nil}
	if p.resource.isScraped {
		rows.Scraped = p.resource
	}
	if rows.StartTime = int64(p.start / nanosecondsPerMillisecond); p.isDelta {
		rows.Delta = p.describeDelta(p.attributeHashes.all)
	}
	return rows
}

// addPointRows completes rows and adds them to the part, or counts p as rejected.
func (t *translation) addPointRows(ctx context.Context, p *point, rows PointRows) (hasRows bool) {
	rows.Start = len(t.output.Rows)
	return t.finishPoint(ctx, p, rows, t.addSamples(ctx, p))
}

// finishPoint follows the last sample of p, or the error of its translation.
func (t *translation) finishPoint(ctx context.Context, p *point, rows PointRows, err error) (hasRows bool) {
	rows.End = len(t.output.Rows)
	switch {
	case err != nil:
		t.refusePoints(batch.Untranslatable, 1, "metric %.128q: %.300q", p.metric.Name(), err.Error())
	case rows.Start == rows.End:
		t.RejectedPointCount++ // The batch has counted the samples.
	default:
		p.describeEndings(&rows)
		t.part, hasRows = append(t.part, rows), true
	}
	t.addTargetInfo(ctx, p)
	return hasRows
}

func (t *translation) addSamples(ctx context.Context, p *point) error {
	t.current = p
	_, err := t.converter.FromMetrics(ctx, t.input, t.settings)
	return err
}

// Append implements storage.AppenderV2.
func (t *translation) Append(
	_ storage.SeriesRef, set labels.Labels, _, _ int64, value float64, sample *histogram.Histogram, _ *histogram.FloatHistogram, options storage.AppendV2Options,
) (storage.SeriesRef, error) {
	if t.current.familyName == "" {
		named := family{options.MetricFamilyName, options.Metadata}
		named.Help = t.current.metric.Description()
		t.setFamily(t.current.instrument, named)
		cacheFamily(familyKey{prometheusremotewrite.TranslatorMetricFromOtelMetric(t.current.metric), t.current.isDelta}, named)
	}
	series := t.output.BindLabels(set)
	if sample == nil {
		t.output.AddFloat(&series, t.current.timestamp, value)
		return 0, nil
	}
	// The translator ignores zero_threshold. Its constant stands for 0 in stored series.
	if data, isExponential := t.current.data.(pmetric.ExponentialHistogramDataPoint); isExponential {
		sample.ZeroThreshold = cmp.Or(data.ZeroThreshold(), sample.ZeroThreshold)
	}
	if t.output.Charge(batch.EstimateHistogramBytes(len(sample.PositiveBuckets) + len(sample.NegativeBuckets))) {
		t.output.AddIntegerHistogram(&series, t.current.timestamp, sample)
	}
	return 0, nil
}

func (*translation) Commit() error   { return nil }
func (*translation) Rollback() error { return nil }

// addTargetInfo adds the sample of target_info for the resource of labelSource, if p has one.
func (t *translation) addTargetInfo(ctx context.Context, p *point) {
	if !p.hasTargetInfo {
		return
	}
	owner := p.resource
	if p.plain == nil {
		owner = t.labelSource.resource
	}
	if owner.targetInfo == nil {
		set, err := translateTargetInfo(ctx, owner, min(t.partBytes, batch.MaxLabelBytes))
		if err != nil && t.output.Refusals.Add(batch.Untranslatable, 1) {
			t.output.Refusals.SetExample(batch.Untranslatable, "target_info: %.300q", err.Error())
		}
		owner.targetInfo = &set
	}
	if owner.targetInfo.IsEmpty() {
		return
	}
	if name := owner.targetInfo.Get(model.MetricNameLabel); !slices.Contains(t.describedInfoNames, name) {
		t.describedInfoNames = append(t.describedInfoNames, name)
		t.output.AddMetadata(name, metadata.Metadata{Type: model.MetricTypeGauge, Help: "Target metadata"})
	}
	series := t.output.BindLabels(*owner.targetInfo)
	t.output.AddFloat(&series, p.timestamp, 1)
	t.usedBytes += sampleBytes + batch.EstimateKeyBytes(*owner.targetInfo)
}

const targetInfoName = "target_info"

// resourceInfoName replaces targetInfoName in a series without job and instance. Two of those would fail every join on these labels.
const resourceInfoName = "otel_resource_info"

// placeholderJob is not UTF-8, so no valid label has it.
const placeholderJob = "\xff"

// translateTargetInfo returns no labels for a resource that has no target_info. The translator
// makes that series only beside a data point, so it is given one.
func translateTargetInfo(ctx context.Context, owner *resource, maxBytes int) (labels.Labels, error) {
	if size := measureAttributes(owner.attributes); size > maxBytes {
		return labels.EmptyLabels(), fmt.Errorf("the resource has %d bytes of attributes, and the limit is %d", size, maxBytes)
	}
	if owner.hash == "" && !hasDescriptiveAttribute(owner.attributes) {
		return labels.EmptyLabels(), nil
	}
	input, inputAttributes := newTranslatorInput()
	owner.attributes.CopyTo(inputAttributes)
	exportAttributes(inputAttributes, func(attribute string, value pcommon.Value) bool {
		name := getLabelName(attribute)
		ownValue := map[string]string{model.MetricNameLabel: targetInfoName, model.JobLabel: owner.job, model.InstanceLabel: owner.instance, resourceHashLabel: owner.hash}[name]
		return ownValue != "" && ownValue != value.AsString()
	})
	if owner.hash != "" {
		inputAttributes.PutStr(resourceHashAttribute, owner.hash)
	}
	if namespace, _ := getText(inputAttributes, serviceNamespace); owner.job == "" && namespace != "" {
		inputAttributes.PutStr(getLabelName(serviceNamespace), namespace) // The translator expects it in job.
	}
	getInputMetric(input).SetName("placeholder")
	getInputMetric(input).SetEmptyGauge().DataPoints().AppendEmpty()
	settings, collector := translatorSettings, &targetInfoCollector{}
	// The translator omits a target_info that has neither job nor instance.
	settings.DisableTargetInfo, settings.ExternalLabels = false, map[string]string{model.JobLabel: placeholderJob}
	_, err := prometheusremotewrite.NewPrometheusConverter(collector).FromMetrics(ctx, input, settings)
	if collector.set.Get(model.JobLabel) != placeholderJob {
		return collector.set, err
	}
	builder := labels.NewBuilder(collector.set).Del(model.JobLabel)
	if !collector.set.Has(model.InstanceLabel) {
		builder.Set(model.MetricNameLabel, resourceInfoName)
	}
	return builder.Labels(), err
}

func hasDescriptiveAttribute(attributes pcommon.Map) bool {
	for name := range attributes.All() {
		if !slices.Contains(serviceAttributes, name) {
			return true
		}
	}
	return false
}

type targetInfoCollector struct {
	storage.AppenderV2 // The translator calls only Append.
	set                labels.Labels
}

func (c *targetInfoCollector) Append(
	_ storage.SeriesRef, set labels.Labels, _, _ int64, _ float64, _ *histogram.Histogram, _ *histogram.FloatHistogram, options storage.AppendV2Options,
) (storage.SeriesRef, error) {
	if options.MetricFamilyName == targetInfoName {
		c.set = set
	}
	return 0, nil
}
