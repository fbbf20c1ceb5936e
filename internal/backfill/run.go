package backfill

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"panedb/internal/api"
	"panedb/internal/backup"
)

// tenantRun imports the units of one tenant.
type tenantRun struct {
	client    api.Client
	units     []unit
	stateFile string
	progress  *backup.Progress

	uploader   *backup.Uploader
	state      *importState
	oldestTime int64
	// refusal is one backup.ErrSamplesRefused, or nil.
	refusal error
}

// importTenants sends nothing before all runs are checked, and checks no retention before all have moved the watermark.
// If mayHaveLostSamples, the caller must repeat the import.
func importTenants(ctx context.Context, runs []*tenantRun, result *Result) (mayHaveLostSamples bool, err error) {
	for _, run := range runs {
		if err := run.beginImport(ctx); err != nil {
			return false, err
		}
	}
	for _, run := range runs {
		if err := run.sendUnits(ctx, result); err != nil {
			return false, err
		}
	}
	for _, run := range runs {
		mayHaveLostSamples, warning, err := run.uploader.Finish(ctx, run.state.newestTime)
		if mayHaveLostSamples || err != nil {
			return mayHaveLostSamples, err
		}
		result.Warning = cmp.Or(result.Warning, warning)
	}
	if len(runs) == 0 {
		return false, nil
	}
	sizeCutoff, err := runs[0].uploader.MeasureSizeCutoff(ctx)
	if err != nil {
		return false, err
	}
	var failures []error
	for _, run := range runs {
		err := run.uploader.CheckRetention(ctx, run.oldestTime, sizeCutoff)
		if err != nil && !errors.Is(err, backup.ErrSamplesRefused) {
			return false, err
		}
		if refusal := cmp.Or(run.refusal, err); refusal != nil {
			failures = append(failures, fmt.Errorf("the cluster refused some samples and saved the others; for example: %w", refusal))
		}
	}
	for _, run := range runs {
		failures = append(failures, run.state.remove())
	}
	return false, errors.Join(failures...)
}

func (r *tenantRun) beginImport(ctx context.Context) (err error) {
	if r.uploader, err = backup.NewUploader(ctx, r.client, r.progress); err != nil {
		return err
	}
	sources, err := checkSources(ctx, r.units, r.progress)
	if err == nil {
		err = r.uploader.Begin(ctx, sources, func(visit func(backup.Series) error) error {
			r.progress.StartStage("checking the samples", int64(len(r.units)))
			return readUnits(ctx, r.units, r.progress, func(_ source, series backup.Series) error { return visit(series) })
		})
	}
	if err == nil {
		r.state, err = readState(r.stateFile, r.uploader.GetHistoryID())
	}
	return err
}

func (r *tenantRun) sendUnits(ctx context.Context, result *Result) error {
	r.progress.StartStage("importing", int64(len(r.units)))
	// Once the cluster has shown the scrapes of another source, no unit may assume that they are its own.
	hasMetOtherSource := false
	for index, next := range r.units {
		if earlier, isFinished := r.state.find(next.key); isFinished {
			result.SkippedUnitCount, r.oldestTime = result.SkippedUnitCount+1, min(r.oldestTime, earlier.oldestTime)
		} else {
			upload, err := r.uploader.Upload(ctx, r.findCoverage(index, hasMetOtherSource), next.read)
			result.SampleCount, r.oldestTime = result.SampleCount+upload.SampleCount, min(r.oldestTime, upload.OldestTime)
			if r.state.newestTime = max(r.state.newestTime, upload.NewestTime); err == nil && upload.IsComplete {
				err = r.state.add(finishedUnit{next.key, upload.OldestTime})
			}
			if err != nil && !errors.Is(err, backup.ErrSamplesRefused) {
				return err
			}
			hasMetOtherSource = hasMetOtherSource || err != nil && strings.Contains(err.Error(), string(backup.ErrSourcesMerge)+":")
			r.refusal = cmp.Or(r.refusal, err)
		}
		r.progress.Done.Add(1)
	}
	err := r.uploader.UploadDeferred(ctx)
	if errors.Is(err, backup.ErrSamplesRefused) {
		r.refusal, err = cmp.Or(r.refusal, err), nil
	}
	return err
}

// findCoverage returns that of the unit at index. A later unit of its source can be in the cluster too, from an earlier run.
func (r *tenantRun) findCoverage(index int, hasMetOtherSource bool) backup.Coverage {
	next := r.units[index]
	switch {
	case !hasMetOtherSource && slices.ContainsFunc(r.units[:index], next.overlapsInSource):
		return backup.PartialCoverage
	case next.isWhole && !slices.ContainsFunc(r.units[:index], next.overlapsInSource) && !slices.ContainsFunc(r.units[index+1:], next.overlapsInSource):
		return backup.WholeCoverage
	}
	return backup.UnknownCoverage
}

// overlapsInSource reports whether two units of one server or tenant share a time range, as an out-of-order block does with its original.
func (u unit) overlapsInSource(other unit) bool {
	return !u.source.isText && u.source.name == other.source.name && u.minTime <= other.maxTime && other.minTime <= u.maxTime
}
