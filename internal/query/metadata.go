package query

import (
	"context"
	"math"

	"panedb/internal/summary"
	"panedb/internal/topology"
)

// truncationWarning is Prometheus's text, which Grafana recognizes.
const truncationWarning = "results truncated due to limit"

// Series returns the label sets of the selected series.
func (e *Engine) Series(ctx context.Context, request MetadataRequest) (*MetadataResult, error) {
	return e.readMetadata(ctx, request, func(ctx context.Context, epoch topology.Epoch, selection summary.Selection, result *MetadataResult) (err error) {
		result.Series, err = e.config.Summaries.ListSeries(ctx, epoch, selection)
		return err
	})
}

// LabelNames returns the label names of the selected series.
func (e *Engine) LabelNames(ctx context.Context, request MetadataRequest) (*MetadataResult, error) {
	return e.readMetadata(ctx, request, func(ctx context.Context, epoch topology.Epoch, selection summary.Selection, result *MetadataResult) (err error) {
		result.Values, err = e.config.Summaries.ListLabelNames(ctx, epoch, selection)
		return err
	})
}

// LabelValues returns the values of one label in the selected series.
func (e *Engine) LabelValues(ctx context.Context, name string, request MetadataRequest) (*MetadataResult, error) {
	return e.readMetadata(ctx, request, func(ctx context.Context, epoch topology.Epoch, selection summary.Selection, result *MetadataResult) (err error) {
		result.Values, err = e.config.Summaries.ListLabelValues(ctx, epoch, name, selection)
		return err
	})
}

type metadataReader func(context.Context, topology.Epoch, summary.Selection, *MetadataResult) error

func (e *Engine) readMetadata(ctx context.Context, request MetadataRequest, read metadataReader) (result *MetadataResult, err error) {
	ctx, finish := e.beginRequest(ctx, request.Consistency, "metadata")
	defer finish(&err)
	return runAtEpoch(ctx, e, &request.Consistency, func(ctx context.Context, published topology.Published) (*MetadataResult, error) {
		return e.executeMetadata(ctx, request, published, read)
	})
}

func (e *Engine) executeMetadata(ctx context.Context, request MetadataRequest, published topology.Published, read metadataReader) (*MetadataResult, error) {
	result := &MetadataResult{Coverage: Coverage{Published: published}}
	result.Infos = result.Coverage.listInfos()
	minTime, maxTime := getMetadataRange(request, published.Watermark)
	selection := summary.Selection{
		Tenant:      e.config.Tenant,
		MatcherSets: request.Selectors,
		MinTime:     minTime,
		MaxTime:     maxTime,
		MaxBytes:    e.config.Limits.MaxMemoryBytes,
	}
	if text := e.describeOldWatermark(published, request.End); text != "" && request.End != math.MaxInt64 {
		result.Warnings = append(result.Warnings, "the answer is incomplete: "+text+", and later series are missing")
	}
	if published.Watermark == 0 || selection.MaxTime < selection.MinTime {
		return result, nil
	}
	if request.Limit > 0 {
		selection.Limit = max(request.Limit, request.Limit+1) // One more reveals truncation.
	}
	if err := read(ctx, published.Epoch, selection, result); err != nil {
		return nil, err
	}
	result.Series = truncate(result.Series, request.Limit, &result.Warnings)
	result.Values = truncate(result.Values, request.Limit, &result.Warnings)
	return result, nil
}

// getMetadataRange returns the inclusive range that a request reads. If it ends after the
// watermark, both ends move back, as an instant query's time does, so that it still spans
// a scrape. Only maxWatermarkAge of that excess can have elapsed. No clock is read, because
// an answer depends only on the request and the epoch.
func getMetadataRange(request MetadataRequest, watermark int64) (start, end int64) {
	excess := min(max(request.End, watermark)-watermark, maxWatermarkAge.Milliseconds())
	return max(request.Start, -maxTime) - excess, min(request.End, watermark)
}

// truncate applies a positive limit to values, with a warning if it removes any.
func truncate[S ~[]E, E any](values S, limit int, warnings *[]string) S {
	if limit <= 0 || len(values) <= limit {
		return values
	}
	*warnings = append(*warnings, truncationWarning)
	return values[:limit]
}
