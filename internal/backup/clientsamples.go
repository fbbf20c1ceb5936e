package backup

import (
	"cmp"
	"context"
	"slices"

	"panedb/internal/partition"
	"panedb/internal/rules/recording"
	"panedb/internal/store"
)

// A pending deletion removes the selected points of rules when it ends, but not what clients have written under those names since it
// began. Only the checkpoint tells the two apart, so a restore by samples sends the latter once more, marked as those of a client.

const clientFileName = "client.pages"

// convertClientSamples returns pageSet.ClientFiles of one partition. request is that of the samples without a pending deletion.
func (c *converter) convertClientSamples(ctx context.Context, set *partition.Set, request exportRequest, namePrefix string) ([]File, error) {
	deletedPoints := c.states[request.tenant.String()].DeletedPoints
	local, err := set.Get(request.partition)
	if err != nil || len(deletedPoints) == 0 {
		return nil, err
	}
	deleted, err := newRangeMatcher(deletedPoints)
	if err != nil {
		return nil, err
	}
	reader, err := set.OpenReader(ctx, request.partition, request.epoch, request.tenant)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	minTime := slices.MinFunc(deletedPoints, func(a, b recording.SampleRange) int { return cmp.Compare(a.MinTime, b.MinTime) }).MinTime
	maxTime := slices.MaxFunc(deletedPoints, func(a, b recording.SampleRange) int { return cmp.Compare(a.MaxTime, b.MaxTime) }).MaxTime
	guarded, isKept := local.ListGuardedSeries()
	ids, minTime, maxTime := reader.SelectPendingSamples(0, uint64(request.lastPendingID), minTime, maxTime)
	ids = slices.DeleteFunc(ids, func(id store.SeriesID) bool { return !guarded.Contains(id) })
	writer := newFileWriter(c.workDirectory, minTime)
	writer.info.Name = namePrefix + clientFileName
	pages := pageSplitter{emit: writer.addPage}
	scanErr := reader.Scan(ids, minTime, maxTime, func(index int, samples *store.Samples) {
		series := Series{Labels: reader.Labels(ids[index]), Timestamps: samples.Timestamps, Values: samples.Values, Histograms: samples.Histograms}
		for start, end, found := deleted.findSamples(series); err == nil && found != nil; start, end, found = deleted.findSamples(series) {
			part := series.slice(start, end)
			err = pages.addSeries(part.selectSamples(func(position int) bool { return isKept(ids[index], part.Timestamps[position]) }))
			series = series.slice(end, len(series.Timestamps))
		}
	})
	if err = cmp.Or(err, scanErr, reader.Err()); err == nil {
		err = pages.flush()
	}
	files, finishErr := writer.finish()
	return files, cmp.Or(err, finishErr)
}

// sendClientSamples follows the other samples of the run, and its pending deletions.
func (r *sampleRun) sendClientSamples(ctx context.Context) error {
	options := restoreOptions{labelSettings: r.epoch.LabelSettings, restoreID: r.options.restoreID, mayInterleave: true, isFromClient: true}
	refusal, err := r.sendPages(ctx, options, func(send func([]byte) error) error {
		for _, file := range r.manifest.ClientFiles {
			if err := readPages(r.directory, file, send); err != nil {
				return err
			}
		}
		return nil
	})
	r.refusal = cmp.Or(r.refusal, refusal)
	return err
}
