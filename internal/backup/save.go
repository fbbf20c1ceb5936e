package backup

import (
	"context"

	"github.com/prometheus/common/model"

	"panedb/internal/errid"
	"panedb/internal/ingest"
	"panedb/internal/rules"
)

// samplesPerWrite bounds the memory of restoring a page.
const samplesPerWrite = 32 << 10

// ErrSamplesRefused reports samples that the cluster refused. The others are saved.
var ErrSamplesRefused = errid.Define("restore-samples-refused", errid.Invalid)

// restorePage saves the samples of page in [minTime, maxTime], at any age. With
// isProgress they also count as their producers' progress, which moves the watermark.
func (s *Service) restorePage(ctx context.Context, page []byte, minTime, maxTime int64, isProgress bool) error {
	var refusal error
	pending := make([]ingest.Sample, 0, samplesPerWrite)
	flush := func() error {
		err := s.config.Ingest.Append(ctx, pending, ingest.AppendOptions{Imported: !isProgress})
		if isProgress && isRefusal(err) {
			// The watermark may already be past the lateness window of these samples.
			err = s.config.Ingest.Append(ctx, pending, ingest.AppendOptions{Imported: true})
		}
		pending = pending[:0]
		if isRefusal(err) {
			refusal, err = ErrSamplesRefused.Errorf("%v", err), nil
		}
		return err
	}
	err := decodePage(page, func(decoded Series) error {
		if !isRestorable(decoded) {
			return nil
		}
		for index, timestamp := range decoded.Timestamps {
			if timestamp < minTime || timestamp > maxTime {
				continue
			}
			sample := ingest.Sample{Labels: decoded.Labels, Timestamp: timestamp, Value: decoded.Values[index]}
			if decoded.Histograms != nil {
				sample.Histogram = decoded.Histograms[index]
			}
			pending = append(pending, sample)
			if len(pending) == samplesPerWrite {
				if err := flush(); err != nil {
					return err
				}
			}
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

// isRestorable is false for the metric that holds epoch numbers, which mean nothing in another cluster.
func isRestorable(series Series) bool {
	return series.Labels.Get(model.MetricNameLabel) != rules.BoundaryMetric
}

func isRefusal(err error) bool {
	if err == nil {
		return false
	}
	_, kind := errid.From(err)
	return kind == errid.Invalid
}
