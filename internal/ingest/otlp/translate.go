package otlp

import (
	"cmp"
	"context"
	"fmt"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/otlptranslator"
	"github.com/prometheus/prometheus/config"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/storage/remote/otlptranslator/prometheusremotewrite"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"panedb/internal/ingest/batch"
)

// The namers name as the translator does with translatorSettings.
var (
	metricNamer        = otlptranslator.MetricNamer{WithMetricSuffixes: true}
	labelNamer         = otlptranslator.LabelNamer{UnderscoreLabelSanitization: true, PreserveMultipleUnderscores: true} //nolint:staticcheck // Stored series depend on it.
	translatorSettings = prometheusremotewrite.Settings{
		AddMetricSuffixes:                    true,
		AllowDeltaTemporality:                true,
		DisableTargetInfo:                    true,
		PromoteResourceAttributes:            prometheusremotewrite.NewPromoteResourceAttributes(config.OTLPConfig{PromoteResourceAttributes: promotedAttributes}),
		LabelNameUnderscoreSanitization:      true,
		LabelNamePreserveMultipleUnderscores: true,
	}
)

// getLabelName returns "" for an attribute that the translator refuses.
func getLabelName(attribute string) string {
	name, _ := labelNamer.Build(attribute)
	return name
}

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

// Part has indexes of the rows that a batch holds during one call of save.
type Part struct {
	// PointRows has one row of each data point.
	PointRows []int
	DeltaRows []DeltaRow
}

// DeltaRow is one row of a delta.
type DeltaRow struct {
	Index int
	// Identity differs between the deltas of one series, and is equal for a resend.
	Identity uint64
	// Duration is the number of milliseconds from the start to the timestamp of the row, or -1 if the delta has no interval.
	Duration int64
}

// describeDelta must precede the translation of p.
func (p *point) describeDelta() DeltaRow {
	start := p.data.StartTimestamp()
	row := DeltaRow{Identity: hashTexts(p.hash+p.attributeHash+uint64(p.end), p.scope.Version(), strconv.FormatUint(uint64(start), 16)), Duration: -1}
	if start != 0 && start < p.end {
		row.Duration = p.getTimestamp() - int64(start/nanosecondsPerMillisecond)
	}
	return row
}

// Translate adds the samples to the batch in parts that fit its memory, and calls save for each.
// The rows of the last part stay in the batch.
func (r *Request) Translate(ctx context.Context, save func(Part) error) error {
	t := &translation{Request: r}
	t.converter = prometheusremotewrite.NewPrometheusConverter(t)
	var part Part
	empty, partBytes := r.output.MarkRows(), 0
	for index := range r.points {
		p := &r.points[index]
		if partBytes += p.sizeBytes; partBytes > r.partBytes {
			if err := save(part); err != nil {
				return err
			}
			r.output.DiscardRows(empty)
			part, partBytes = Part{}, p.sizeBytes
		}
		var delta DeltaRow
		if p.isDelta {
			delta = p.describeDelta()
		}
		if rowIndex := len(r.output.Rows); t.addSamples(ctx, p) {
			part.PointRows = append(part.PointRows, rowIndex)
			for delta.Index = rowIndex; p.isDelta && delta.Index < len(r.output.Rows); delta.Index++ {
				part.DeltaRows = append(part.DeltaRows, delta)
			}
		}
		if p.hasTargetInfo {
			partBytes += t.addTargetInfo(ctx, p)
		}
		if err := cmp.Or(r.output.Err(), ctx.Err()); err != nil {
			return err
		}
	}
	return save(part)
}

// translation receives the translator's output.
type translation struct {
	*Request
	converter     *prometheusremotewrite.PrometheusConverter
	hasTargetInfo bool
	current       *point
	zeroThreshold float64 // of current
}

// addSamples reports whether the point has rows. If not, it is counted as rejected.
func (t *translation) addSamples(ctx context.Context, p *point) bool {
	t.current, t.zeroThreshold = p, 0
	if data, isExponential := p.data.(pmetric.ExponentialHistogramDataPoint); isExponential {
		t.zeroThreshold = data.ZeroThreshold()
	}
	rowCount := len(t.output.Rows)
	p.moveTo(getInputMetric(p.resource.input))
	if _, err := t.converter.FromMetrics(ctx, p.resource.input, translatorSettings); err != nil {
		t.refusePoints(batch.Untranslatable, 1, "metric %.128q: %.300q", p.metric.Name(), err.Error())
		return false
	}
	if len(t.output.Rows) == rowCount {
		t.RejectedPointCount++ // The batch has counted the samples.
		return false
	}
	return true
}

// Append implements storage.AppenderV2.
func (t *translation) Append(
	_ storage.SeriesRef, set labels.Labels, _, _ int64, value float64, sample *histogram.Histogram, _ *histogram.FloatHistogram, options storage.AppendV2Options,
) (storage.SeriesRef, error) {
	if !t.current.hasMetadata {
		t.current.hasMetadata = true
		t.output.AddMetadata(options.MetricFamilyName, options.Metadata)
	}
	series := t.output.BindLabels(set)
	if sample == nil {
		t.output.AddFloat(&series, t.current.getTimestamp(), value)
		return 0, nil
	}
	// The translator ignores zero_threshold. Its constant stands for 0 in stored series.
	sample.ZeroThreshold = cmp.Or(t.zeroThreshold, sample.ZeroThreshold)
	if t.output.Charge(batch.EstimateHistogramBytes(len(sample.PositiveBuckets) + len(sample.NegativeBuckets))) {
		t.output.AddIntegerHistogram(&series, t.current.getTimestamp(), sample)
	}
	return 0, nil
}

func (*translation) Commit() error   { return nil }
func (*translation) Rollback() error { return nil }

// addTargetInfo adds the sample of target_info at the time of p, and returns its estimated size.
func (t *translation) addTargetInfo(ctx context.Context, p *point) int {
	owner := p.resource
	if owner.targetInfo == nil {
		set, err := translateTargetInfo(ctx, owner.attributes, min(t.partBytes, batch.MaxLabelBytes))
		if err != nil && t.output.Refusals.Add(batch.Untranslatable, 1) {
			t.output.Refusals.SetExample(batch.Untranslatable, "target_info: %.300q", err.Error())
		}
		owner.targetInfo = &set
	}
	if owner.targetInfo.IsEmpty() {
		return 0
	}
	if !t.hasTargetInfo {
		t.hasTargetInfo = true
		t.output.AddMetadata(targetInfoName, metadata.Metadata{Type: model.MetricTypeGauge, Help: "Target metadata"})
	}
	series := t.output.BindLabels(*owner.targetInfo)
	t.output.AddFloat(&series, p.getTimestamp(), 1)
	return sampleBytes + batch.EstimateKeyBytes(*owner.targetInfo)
}

const targetInfoName = "target_info"

// translateTargetInfo returns no labels for a resource that has no target_info. The translator
// makes that series only beside a data point, so it is given one.
func translateTargetInfo(ctx context.Context, attributes pcommon.Map, maxBytes int) (labels.Labels, error) {
	if size := measureAttributes(attributes); size > maxBytes {
		return labels.EmptyLabels(), fmt.Errorf("the resource has %d bytes of attributes, and the limit is %d", size, maxBytes)
	}
	input, inputAttributes := newTranslatorInput()
	attributes.MoveTo(inputAttributes)
	getInputMetric(input).SetName("placeholder")
	getInputMetric(input).SetEmptyGauge().DataPoints().AppendEmpty()
	settings, collector := translatorSettings, &targetInfoCollector{}
	settings.DisableTargetInfo = false
	_, err := prometheusremotewrite.NewPrometheusConverter(collector).FromMetrics(ctx, input, settings)
	return collector.set, err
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
