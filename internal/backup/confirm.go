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
	return r.confirmDeletions(ctx, func(pending recording.Deletion) ([]File, bool) {
		return files, pending.UnconfirmedBy == r.options.restoreID
	})
}

// confirmAbandonedDeletions confirms those that the restore of another backup has left. One that this backup lacks
// keeps all its samples, since nothing tells them from the senders'. The result has the indexes of the others.
func (r *sampleRun) confirmAbandonedDeletions(ctx context.Context) (isPending map[int]bool, err error) {
	if !r.plan.HasUnconfirmedDeletions {
		return nil, nil
	}
	isPending = map[int]bool{}
	return isPending, r.confirmDeletions(ctx, func(pending recording.Deletion) ([]File, bool) {
		if pending.UnconfirmedBy == r.options.restoreID {
			return nil, false
		}
		index := slices.IndexFunc(r.request.Source.Deletions, func(own recording.Deletion) bool {
			return own.Watermark == pending.Watermark && own.MinTime == pending.MinTime && own.MaxTime == pending.MaxTime && slices.Equal(own.Selectors, pending.Selectors)
		})
		isPending[index] = true
		return r.getPendingFiles(index), true
	})
}

// confirmOrphanedDeletions confirms those that an abandoned restore has left in the tenants that this one has not restored. They keep all their samples.
func (h *claimHolder) confirmOrphanedDeletions(ctx context.Context, workDirectory string) error {
	if !h.abandonsRestore {
		return nil
	}
	epoch, err := h.openEpoch(ctx, map[string]int64{"min_watermark": 0, "rules": 1})
	for name, rules := range epoch.listRules() {
		var state recording.BackupState
		if err == nil {
			state, err = decodeRules(rules)
		}
		if err != nil || !slices.ContainsFunc(state.Deletions, func(pending recording.Deletion) bool { return pending.UnconfirmedBy != 0 }) {
			continue
		}
		run := h.newSampleRun(name, h.LeaseIDs[0], workDirectory, pageSet{})
		run.workDirectory = workDirectory
		if _, run.plan, err = run.fetchPlan(ctx); err == nil {
			err = run.confirmDeletions(ctx, func(pending recording.Deletion) ([]File, bool) {
				return nil, !slices.Contains(run.plan.UnfinishedIDs, pending.UnconfirmedBy)
			})
		}
	}
	return err
}

// getPendingFiles returns the samples of a deletion of the backup, or nil for a negative index.
func (r *sampleRun) getPendingFiles(index int) []File {
	if index < 0 || index >= len(r.manifest.PendingFiles) {
		return nil
	}
	return r.manifest.PendingFiles[index]
}

// confirmDeletions confirms the unconfirmed deletions for which findFiles returns true.
func (r *sampleRun) confirmDeletions(ctx context.Context, findFiles func(recording.Deletion) ([]File, bool)) error {
	epoch, err := r.openEpoch(ctx, map[string]int64{"min_watermark": 0, "rules": 1})
	if err != nil {
		return err
	}
	state, err := decodeRules(epoch.listRules()[r.getTenantName()])
	for _, pending := range state.Deletions {
		if err != nil || pending.UnconfirmedBy == 0 {
			continue
		} else if files, isIncluded := findFiles(pending); isIncluded {
			if err = r.rewriteSenderSamples(ctx, epoch, pending, files); err == nil {
				_, err = r.sendBegin(ctx, beginRequest{ConfirmedID: pending.ID})
			}
		}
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
	selected, err := export.copySlices(ctx, "checking a pending deletion", r.listSelectingPartitions(pending, epoch.PartitionCount), parameters,
		max(pending.MinTime, pending.PendingFrom, extent.OldestTime), min(cmp.Or(pending.NewestTime, pending.MaxTime), extent.NewestTime))
	if err != nil {
		return err
	}
	restoredHashes, err := readSampleHashes(r.directory, files, epoch.ReplicaLabels)
	if err != nil {
		return err
	}
	refusal, err := r.sendPages(ctx, restoreOptions{labelSettings: epoch.LabelSettings, restoreID: r.options.restoreID, replacesSamples: true, isFromClient: true}, func(send func([]byte) error) error {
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
	hashes := appendSampleHashes(nil, series, replicaLabels)
	return series.selectSamples(func(index int) bool {
		_, found := slices.BinarySearch(sortedHashes, hashes[index])
		return !found
	})
}

// selectSamples returns a copy, without a sender, of the samples for whose index isSelected holds.
func (s Series) selectSamples(isSelected func(index int) bool) Series {
	kept := Series{Labels: s.Labels}
	for index := range s.Timestamps {
		if isSelected(index) {
			kept.appendSample(s, index)
		}
	}
	if len(s.Histograms) == 0 {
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
