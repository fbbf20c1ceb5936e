package backup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/url"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"panedb/internal/errid"
	"panedb/internal/ingest"
	"panedb/internal/ingest/batch"
	"panedb/internal/rules/recording"
)

// samplesPerWrite and ingest.Service.GetMaxHistogramPartBytes bound the memory of restoring a page.
const samplesPerWrite = 32 << 10

// ErrSamplesRefused reports samples that the cluster refused. The others are saved.
var ErrSamplesRefused = errid.Define("restore-samples-refused", errid.Invalid)

// restoreOptions are the parameters of restorePath.
type restoreOptions struct {
	// labelSettings is pageSet.LabelSettings, and restoreID is recording.Restore.ID. Both are 0 in an import.
	labelSettings, restoreID int64
	// skipsHistory is that of an import's recording.ImportPlan.
	skipsHistory bool
	// isUnstored marks recorded points that late samples could still change.
	isUnstored bool
	// replacesSamples, mayInterleave, hasWholeRuns and isFromClient are those of ingest.AppendOptions.
	replacesSamples, mayInterleave, hasWholeRuns, isFromClient bool
	// isImport applies the tenant's relabeling, which the samples of a backup have already passed.
	isImport bool
	legacyOptions
}

func formatFlag(isSet bool) int64 {
	if isSet {
		return 1
	}
	return 0
}

func (o restoreOptions) formatParameters() map[string]int64 {
	return map[string]int64{
		"label_settings": o.labelSettings, "restore_id": o.restoreID, "skips_history": formatFlag(o.skipsHistory), "unstored": formatFlag(o.isUnstored),
		"replaces_samples": formatFlag(o.replacesSamples), "may_interleave": formatFlag(o.mayInterleave), "from_client": formatFlag(o.isFromClient),
		"whole_runs": formatFlag(o.hasWholeRuns),
	}
}

func parseRestoreOptions(form url.Values) (options restoreOptions, err error) {
	if !form.Has("restore_id") {
		return parseLegacyOptions(form)
	}
	var skipsHistory, isUnstored int64
	err = parseIntegers(form, map[string]*int64{"label_settings": &options.labelSettings, "restore_id": &options.restoreID, "skips_history": &skipsHistory, "unstored": &isUnstored})
	options.skipsHistory, options.isUnstored, options.minTime, options.maxTime = skipsHistory != 0, isUnstored != 0, math.MinInt64, math.MaxInt64
	options.replacesSamples, options.isImport = form.Get("replaces_samples") == "1", options.restoreID == 0
	options.mayInterleave, options.isFromClient = form.Get("may_interleave") == "1", form.Get("from_client") == "1"
	options.hasWholeRuns = form.Get("whole_runs") == "1"
	return options, err
}

// announceWrite precedes each write of samples up to newestTime.
func (s *Service) announceWrite(ctx context.Context, options restoreOptions, newestTime int64) error {
	if options.skipsHistory {
		return s.skipHistory(ctx, options.historyEnd, newestTime)
	}
	return s.config.Rules.RenewRestore(ctx, options.restoreID)
}

func (s *Service) skipHistory(ctx context.Context, historyEnd, newestTime int64) error {
	err := s.config.Rules.SkipHistory(ctx, historyEnd, newestTime)
	if errors.Is(err, recording.ErrRestoreRunning) {
		return ErrImportPremature.Errorf("%v", err)
	}
	return err
}

// restorePage saves the samples of page, at any age.
func (s *Service) restorePage(ctx context.Context, page []byte, options restoreOptions) error {
	// NewComputedFilter depends on the start of the rules, and on their boundaries.
	if err := s.announceWrite(ctx, options, 0); err != nil {
		return err
	}
	if options.isUnstored {
		if err := s.config.Rules.RefreshBoundaries(ctx); err != nil {
			return err
		}
	}
	var relabel func(labels.Labels, int) (labels.Labels, bool)
	if options.isImport {
		var err error
		if relabel, err = s.config.Ingest.NewImportRelabeler(ctx); err != nil {
			return err
		}
	}
	var refusal error
	var newestTime int64
	pending, histogramBytes := make([]ingest.Sample, 0, samplesPerWrite), 0
	flush := func() error {
		newest := slices.MaxFunc(pending, func(a, b ingest.Sample) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
		err := s.saveSamples(ctx, pending, options, newest.Timestamp)
		newestTime = max(newestTime, newest.Timestamp)
		clear(pending)
		s.config.Memory.WaitForCollection(int64(histogramBytes))
		pending, histogramBytes = pending[:0], 0
		if errors.Is(err, ErrSamplesRefused) {
			refusal, err = err, nil
		}
		return err
	}
	err := decodePage(page, func(decoded Series) error {
		isKept := true
		if options.isImport {
			decoded.Labels, isKept = relabel(decoded.Labels, len(decoded.Timestamps))
		}
		if !isKept || !isRestorable(decoded) {
			return nil
		}
		isComputed := func(int64, bool) bool { return false }
		if options.isUnstored { // A stored copy would override the corrections of those points.
			var err error
			if isComputed, err = s.config.Rules.NewComputedFilter(ctx, decoded.Labels); err != nil {
				return err
			}
		}
		// The partition compares each run with its samples, and a short remainder would show no scrape interval.
		if len(pending) > 0 && len(pending)+len(decoded.Timestamps) > samplesPerWrite {
			if err := flush(); err != nil {
				return err
			}
		}
		for index, timestamp := range decoded.Timestamps {
			if timestamp < options.minTime || timestamp > options.maxTime || isComputed(timestamp, value.IsStaleNaN(decoded.Values[index])) {
				continue
			}
			sample := ingest.Sample{Labels: decoded.Labels, Timestamp: timestamp, Value: decoded.Values[index], Sender: decoded.Sender}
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
	if err == nil && options.isProgress {
		err = s.raiseHistoryEnd(ctx, newestTime)
	}
	if err != nil {
		return err
	}
	return refusal
}

// saveSamples may overwrite samples, the newest of which is at newestTime.
func (s *Service) saveSamples(ctx context.Context, samples []ingest.Sample, options restoreOptions, newestTime int64) error {
	err := s.announceWrite(ctx, options, newestTime)
	ruleOutputCount := 0
	if err == nil && options.isImport {
		comparison := recording.ImportComparison{ReplicaLabels: s.config.Coordinator.GetReplicaLabels(), SkipsHistory: options.skipsHistory}
		samples, ruleOutputCount, err = s.config.Rules.OmitRecordedSamples(ctx, samples, comparison)
	}
	if err == nil {
		err = s.config.Rules.MarkImportedSamples(ctx, samples)
	}
	if err == nil && options.isImport {
		err = s.raiseImportedTimes(ctx, samples)
	}
	if err != nil {
		return err
	} else if !options.hasWholeRuns {
		return s.appendSamples(ctx, samples, options)
	}
	refusal := s.appendSamples(ctx, samples[:len(samples)-ruleOutputCount], options)
	if refusal != nil && !errors.Is(refusal, ErrSamplesRefused) {
		return refusal
	}
	options.hasWholeRuns = false // The cluster's rules are no other source.
	if err := s.appendSamples(ctx, samples[len(samples)-ruleOutputCount:], options); err != nil && (refusal == nil || !errors.Is(err, ErrSamplesRefused)) {
		return err
	}
	return refusal
}

func (s *Service) appendSamples(ctx context.Context, samples []ingest.Sample, options restoreOptions) error {
	if len(samples) == 0 {
		return nil
	}
	err := s.config.Ingest.Append(ctx, samples, ingest.AppendOptions{
		Imported: true, ReplacesSamples: options.replacesSamples, MayInterleave: options.mayInterleave, HasWholeRuns: options.hasWholeRuns,
		IsFromClient: options.isFromClient, LabelSettings: options.labelSettings, LimitsBuckets: options.isImport,
	})
	if isRefusal(err) {
		return ErrSamplesRefused.Errorf("%v", err)
	}
	return err
}

func isRestorable(series Series) bool {
	return !recording.IsStateMetric(series.Labels.Get(model.MetricNameLabel))
}

func isRefusal(err error) bool {
	if err == nil {
		return false
	}
	_, kind := errid.From(err)
	return kind == errid.Invalid
}
