package backup

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/common/model"

	"panedb/internal/rules/recording"
)

// replaceCorrectedPoints precedes the other samples of files. If the cluster has no sender, and has last restored an earlier backup of
// the same source, late samples can have changed the newest recorded points of that. Those of files then replace them.
func (r *sampleRun) replaceCorrectedPoints(ctx context.Context, files []File, omittedRanges []recording.SampleRange) error {
	if !r.plan.SkipsHistory || r.epoch.Watermark == 0 || r.sourceID == "" || r.sourceID != r.plan.RestoredSourceID || r.request.HistoryEnd <= r.plan.RecordingSince {
		return nil
	}
	settledTime := r.plan.RecordingSince - 2*r.epoch.Lateness // The second window covers query offsets.
	omitted, err := newRangeMatcher(append(slices.Clip(omittedRanges), recording.SampleRange{Selectors: []string{`{__name__!=""}`}, MinTime: math.MinInt64, MaxTime: settledTime}))
	if err != nil {
		return err
	}
	files = slices.DeleteFunc(slices.Clone(files), func(file File) bool { return file.NewestTime <= settledTime })
	_, size := sumFiles(files)
	r.progress.StartStage("correcting recorded points", size)
	options := r.options
	options.labelSettings, options.replacesSamples = r.epoch.LabelSettings, true
	return r.sendSelectedSeries(ctx, options, files, omitted, func(series Series) bool {
		_, isRecorded := r.request.Source.Names[series.Labels.Get(model.MetricNameLabel)]
		return isRecorded
	})
}
