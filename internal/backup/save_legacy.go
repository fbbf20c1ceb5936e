package backup

import (
	"context"
	"net/url"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/ingest"
	"panedb/internal/matrix"
	"panedb/internal/rules/recording"
	"panedb/internal/topology"
)

// legacyOptions are sent only by the commands of release 0.4.0 and earlier, which call neither beginPath nor finishPath.
type legacyOptions struct {
	// Only the samples in [minTime, maxTime] are saved.
	minTime, maxTime int64
	// historyEnd is the time through which the source has evaluated its rules, or 0 if that is not known yet.
	historyEnd int64
	// isProgress makes the watermark follow the samples.
	isProgress bool
}

func parseLegacyOptions(form url.Values) (options restoreOptions, err error) {
	var isProgress, isUnstored int64
	targets := map[string]*int64{"min_time": &options.minTime, "max_time": &options.maxTime, "progress": &isProgress}
	if form.Has("history_end") { // Releases before 0.4.0 send none of these.
		targets["history_end"], targets["unstored"], targets["label_settings"] = &options.historyEnd, &isUnstored, &options.labelSettings
	}
	err = parseIntegers(form, targets)
	options.skipsHistory, options.isProgress, options.isUnstored = true, isProgress != 0, isUnstored != 0
	return options, err
}

// raiseHistoryEnd also reaches a coordinator of release 0.4.0, whose watermark follows only the samples of senders.
// So it writes a stale marker as a sender, of a series that no rule reads and no restore copies.
func (s *Service) raiseHistoryEnd(ctx context.Context, newestTime int64) error {
	if s.config.Coordinator.Map().ClusterVersion < topology.ClusterVersion3 && newestTime > s.config.Coordinator.GuessEpoch().Watermark {
		marker := ingest.Sample{
			Labels: labels.FromStrings(model.MetricNameLabel, recording.SizeMetric), Timestamp: min(newestTime, s.config.Coordinator.GetClusterTime().UnixMilli()), Value: matrix.Absent,
		}
		if err := s.config.Ingest.Append(ctx, []ingest.Sample{marker}, ingest.AppendOptions{BypassSeriesLimits: true}); err != nil && !isRefusal(err) {
			return err
		}
	}
	return s.config.Coordinator.RaiseHistoryEnd(ctx, newestTime)
}
