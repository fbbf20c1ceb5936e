package backup

import (
	"cmp"
	"context"
	"net/url"
	"slices"

	"github.com/prometheus/common/model"

	"panedb/internal/errid"
	"panedb/internal/ingest"
	"panedb/internal/ingest/batch"
	"panedb/internal/rules"
)

// samplesPerWrite and ingest.Service.GetMaxHistogramPartBytes bound the memory of restoring a page.
const samplesPerWrite = 32 << 10

// ErrSamplesRefused reports samples that the cluster refused. The others are saved.
var ErrSamplesRefused = errid.Define("restore-samples-refused", errid.Invalid)

// restoreOptions are the parameters of restorePath.
type restoreOptions struct {
	// Only the samples in [minTime, maxTime] are saved.
	minTime, maxTime int64
	// historyEnd is the time through which the source has evaluated its rules, or 0 if that is not known yet.
	historyEnd int64
	// labelSettings is Manifest.LabelSettings, or 0 in an import.
	labelSettings int64
	// isProgress makes the samples count as their producers' progress, which moves the watermark.
	isProgress bool
	// isUnstored marks recorded points that late samples could still change.
	isUnstored bool
}

func (o restoreOptions) formatParameters() map[string]int64 {
	flagValues := map[bool]int64{true: 1}
	return map[string]int64{
		"min_time": o.minTime, "max_time": o.maxTime, "history_end": o.historyEnd, "label_settings": o.labelSettings,
		"progress": flagValues[o.isProgress], "unstored": flagValues[o.isUnstored],
	}
}

func parseRestoreOptions(form url.Values) (options restoreOptions, err error) {
	var isProgress, isUnstored int64
	targets := map[string]*int64{"min_time": &options.minTime, "max_time": &options.maxTime, "progress": &isProgress}
	if form.Has("history_end") { // Earlier releases send none of these.
		targets["history_end"], targets["unstored"], targets["label_settings"] = &options.historyEnd, &isUnstored, &options.labelSettings
	}
	err = parseIntegers(form, targets)
	options.isProgress, options.isUnstored = isProgress != 0, isUnstored != 0
	return options, err
}

// restorePage saves the samples of page, at any age.
func (s *Service) restorePage(ctx context.Context, page []byte, options restoreOptions) error {
	// NewComputedFilter depends on the start of the rules, and on their boundaries.
	if err := s.config.Rules.SkipHistory(ctx, options.historyEnd, 0); err != nil {
		return err
	}
	if options.isUnstored {
		if err := s.config.Rules.RefreshBoundaries(ctx); err != nil {
			return err
		}
	}
	var refusal error
	pending, histogramBytes := make([]ingest.Sample, 0, samplesPerWrite), 0
	flush := func() error {
		newest := slices.MaxFunc(pending, func(a, b ingest.Sample) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		if err := s.config.Rules.SkipHistory(ctx, options.historyEnd, newest.Timestamp); err != nil {
			return err
		}
		err := s.config.Ingest.Append(ctx, pending, ingest.AppendOptions{Imported: !options.isProgress, LabelSettings: options.labelSettings})
		if options.isProgress && isRefusal(err) {
			// The watermark may already be past the lateness window of these samples.
			err = s.config.Ingest.Append(ctx, pending, ingest.AppendOptions{Imported: true, LabelSettings: options.labelSettings})
		}
		clear(pending)
		s.config.Memory.WaitForCollection(int64(histogramBytes))
		pending, histogramBytes = pending[:0], 0
		if isRefusal(err) {
			refusal, err = ErrSamplesRefused.Errorf("%v", err), nil
		}
		return err
	}
	err := decodePage(page, func(decoded Series) error {
		if !isRestorable(decoded) {
			return nil
		}
		isComputed := func(int64) bool { return false }
		if options.isUnstored { // A stored copy would override the corrections of those points.
			var err error
			if isComputed, err = s.config.Rules.NewComputedFilter(ctx, decoded.Labels); err != nil {
				return err
			}
		}
		for index, timestamp := range decoded.Timestamps {
			if timestamp < options.minTime || timestamp > options.maxTime || isComputed(timestamp) {
				continue
			}
			sample := ingest.Sample{Labels: decoded.Labels, Timestamp: timestamp, Value: decoded.Values[index]}
			if decoded.Histograms != nil {
				sample.Histogram = decoded.Histograms[index]
			}
			size := batch.EstimateSampleBytes(sample.Histogram)
			if len(pending) == samplesPerWrite || len(pending) > 0 && histogramBytes+size > s.config.Ingest.GetMaxHistogramPartBytes() {
				if err := flush(); err != nil {
					return err
				}
			}
			pending, histogramBytes = append(pending, sample), histogramBytes+size
		}
		return nil
	})
	if err == nil && len(pending) > 0 {
		err = flush()
	}
	if err != nil {
		return err
	}
	return refusal
}

func isRestorable(series Series) bool {
	return !rules.IsStateMetric(series.Labels.Get(model.MetricNameLabel))
}

func isRefusal(err error) bool {
	if err == nil {
		return false
	}
	_, kind := errid.From(err)
	return kind == errid.Invalid
}
