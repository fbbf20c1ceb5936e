package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"
	"os"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"panedb/internal/rules/recording"
)

// confirmDeletion follows the beginning of a restored deletion, whose samples in the backup are those of files. It has
// also selected what senders wrote before it began. Those samples are written again, which it does not select.
func (r *sampleRun) confirmDeletion(ctx context.Context, files []File) error {
	epoch, err := r.openEpoch(ctx, map[string]int64{"min_watermark": 0, "rules": 1})
	if err != nil {
		return err
	}
	state, err := decodeRules(epoch.listRules()[r.getTenantName()])
	index := slices.IndexFunc(state.Deletions, func(pending recording.Deletion) bool { return pending.UnconfirmedBy == r.options.restoreID })
	if err != nil || index < 0 {
		return err
	}
	if err = r.rewriteSenderSamples(ctx, epoch, state.Deletions[index], files); err == nil {
		_, err = r.sendBegin(ctx, beginRequest{ConfirmedID: state.Deletions[index].ID})
	}
	return err
}

// rewriteSenderSamples saves the samples that pending has selected, and that files lack.
func (r *sampleRun) rewriteSenderSamples(ctx context.Context, epoch epochInfo, pending recording.Deletion, files []File) error {
	extent, err := r.fetchExtent(ctx, epoch)
	if err != nil {
		return err
	}
	export := r.session
	if export.directory, err = os.MkdirTemp(r.workDirectory, "selected-"); err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(export.directory) }() // A failure leaves only temporary files.
	parameters := map[string]int64{"epoch": int64(epoch.Epoch), "watermark": epoch.Watermark, "pending_id": int64(pending.ID), "last_pending_id": int64(pending.ID)}
	selected, err := export.copySlices(ctx, "checking a pending deletion", r.listUninstalledPartitions(epoch.PartitionCount), parameters,
		max(pending.MinTime, pending.PendingFrom, extent.OldestTime), min(cmp.Or(pending.NewestTime, pending.MaxTime), extent.NewestTime))
	if err != nil {
		return err
	}
	restoredHashes, err := readSampleHashes(r.directory, files, epoch.ReplicaLabels)
	if err != nil {
		return err
	}
	refusal, err := r.sendPages(ctx, restoreOptions{labelSettings: epoch.LabelSettings, restoreID: r.options.restoreID, replacesSamples: true}, func(send func([]byte) error) error {
		pages := pageSplitter{emit: func(page exportReply) error { return send(page.page) }}
		for _, file := range selected {
			if err := readSeries(export.directory, file, func(series Series) error {
				return pages.addSeries(omitSamples(series, restoredHashes, epoch.ReplicaLabels))
			}); err != nil {
				return err
			}
		}
		return pages.flush()
	})
	r.refusal = cmp.Or(r.refusal, refusal)
	return err
}

// omitSamples returns the samples that are not in sortedHashes. They have no sender, since they have passed deduplication.
func omitSamples(series Series, sortedHashes []uint64, replicaLabels []string) Series {
	kept := Series{Labels: series.Labels}
	for index, hash := range appendSampleHashes(nil, series, replicaLabels) {
		if _, found := slices.BinarySearch(sortedHashes, hash); !found {
			kept.appendSample(series, index)
		}
	}
	if len(series.Histograms) == 0 {
		kept.Histograms = nil
	}
	return kept
}

// readSampleHashes returns the sorted hashes of the samples of files.
func readSampleHashes(directory string, files []File, replicaLabels []string) (hashes []uint64, _ error) {
	for _, file := range files {
		if err := readSeries(directory, file, func(series Series) error {
			hashes = appendSampleHashes(hashes, series, replicaLabels)
			return nil
		}); err != nil {
			return nil, err
		}
	}
	slices.Sort(hashes)
	return hashes, nil
}

// appendSampleHashes hashes the timestamp and the value, or the histogram's sum, of each sample, and its
// labels without replicaLabels, which the target removes from the series of a source with other settings.
func appendSampleHashes(hashes []uint64, series Series, replicaLabels []string) []uint64 {
	var key [24]byte
	binary.LittleEndian.PutUint64(key[:], labels.NewBuilder(series.Labels).Del(replicaLabels...).Labels().Hash())
	for index, timestamp := range series.Timestamps {
		value := series.Values[index]
		if len(series.Histograms) > 0 && series.Histograms[index] != nil {
			value = series.Histograms[index].Sum
		}
		binary.LittleEndian.PutUint64(key[8:], uint64(timestamp))
		binary.LittleEndian.PutUint64(key[16:], math.Float64bits(value))
		hashes = append(hashes, xxh3.Hash(key[:]))
	}
	return hashes
}
