package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/internal/api"
	"panedb/internal/disk"
	"panedb/internal/partition"
	"panedb/internal/rules/recording"
	"panedb/internal/store"
	"panedb/internal/topology"
)

const (
	// sliceWidth is the time range of a file.
	sliceWidth = int64(time.Hour / time.Millisecond)
	// recordedMargin and the lateness window are the range that later epochs can still add
	// to. The points of recording rules are stored shortly after they leave the window.
	recordedMargin = int64(5 * time.Minute / time.Millisecond)
)

// Create writes a backup of a new epoch to directory, which must be empty or absent. It
// holds every sample that was acknowledged before the call, those after the watermark too.
func Create(ctx context.Context, client api.Client, directory string, progress *Progress) (Manifest, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return Manifest{}, fmt.Errorf("output directory %s is not empty", directory)
	}
	s := &session{client, directory, progress}
	epoch, err := s.openEpoch(ctx, map[string]int64{"min_watermark": 0, "rules": 1})
	if err != nil {
		return Manifest{}, err
	}
	if err := disk.CreateDirectory(directory); err != nil {
		return Manifest{}, err
	}
	manifest := Manifest{Version: manifestVersion, Epoch: epoch.Epoch, Watermark: epoch.Watermark, LabelSettings: epoch.LabelSettings, Rules: epoch.Rules}
	state, err := manifest.decodeRules()
	if err != nil {
		return manifest, err
	}
	// Both need the epoch, so slow rules must not delay the samples.
	var recordedFiles []File
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		recordedFiles, manifest.Warning, err = s.copyRecorded(ctx, epoch)
		if errors.Is(err, errPointsUnavailable) && len(state.Definitions) > 0 {
			manifest.Warning, err = "the newest recorded points are omitted, and only a restore into an empty cluster computes them again: "+err.Error(), nil
		}
		return err
	})
	group.Go(func() (err error) {
		manifest.Files, manifest.StateFiles, manifest.PendingFiles, err = s.copySamples(ctx, epoch, state.Deletions)
		progress.StartStage("reading the newest points of recording rules", 1)
		return err
	})
	if err := group.Wait(); err != nil {
		return manifest, err
	}
	manifest.Files = append(recordedFiles, manifest.Files...)
	return manifest, writeManifest(directory, manifest)
}

// copySamples returns Manifest.Files, without the unstored points, Manifest.StateFiles and Manifest.PendingFiles.
func (s *session) copySamples(ctx context.Context, epoch epochInfo, deletions []recording.Deletion) (files, stateFiles []File, pendingFiles [][]File, err error) {
	extent, err := s.fetchExtent(ctx, epoch)
	parameters := map[string]int64{"epoch": int64(epoch.Epoch), "watermark": epoch.Watermark, "pending_id": 0, "last_pending_id": 0}
	// copyRange does nothing after an error.
	copyRange := func(stage string, minTime, maxTime int64) (files []File) {
		if err == nil {
			files, err = s.copySlices(ctx, stage, epoch.PartitionCount, parameters, max(minTime, extent.OldestTime), min(maxTime, extent.NewestTime))
		}
		return files
	}
	if len(deletions) > 0 {
		parameters["last_pending_id"] = int64(deletions[len(deletions)-1].ID)
	}
	recentStart := epoch.Watermark - epoch.Lateness - recordedMargin + 1
	recentFiles := copyRange("reading the newest samples", recentStart, epoch.Watermark)
	openFiles := copyRange("reading the samples after the watermark", epoch.Watermark+1, math.MaxInt64)
	if err == nil && epoch.ClusterVersion >= topology.ClusterVersion4 && extent.NewestTime >= recentStart-sliceWidth {
		stateFiles, err = s.copySenderStates(ctx, epoch, parameters, recentStart-sliceWidth, extent.NewestTime)
	}
	for _, pending := range deletions {
		parameters["pending_id"] = int64(pending.ID)
		pendingFiles = append(pendingFiles, copyRange("reading the samples of a pending deletion", max(pending.MinTime, pending.PendingFrom), pending.MaxTime))
	}
	// The oldest slice comes first, because retention removes it first.
	parameters["epoch"], parameters["pending_id"] = 0, 0
	files = slices.Concat(copyRange("reading older samples", math.MinInt64, recentStart-1), recentFiles, openFiles)
	return files, stateFiles, pendingFiles, err
}

// copySlices writes a file for each slice of [minTime, maxTime] that has samples.
func (s *session) copySlices(ctx context.Context, stage string, partitionCount int, parameters map[string]int64, minTime, maxTime int64) (files []File, err error) {
	if minTime <= maxTime {
		s.progress.StartStage(stage, ((maxTime-minTime)/sliceWidth+1)*int64(partitionCount))
	}
	for start := minTime; err == nil && start <= maxTime; start += sliceWidth {
		var added []File
		added, err = s.copySlice(ctx, partitionCount, parameters, start, min(start+sliceWidth-1, maxTime))
		files = append(files, added...)
	}
	return files, err
}

// copySlice writes the samples of [minTime, maxTime] to at most one file. epochParameters are
// those of exportPath.
func (s *session) copySlice(ctx context.Context, partitionCount int, epochParameters map[string]int64, minTime, maxTime int64) (files []File, err error) {
	writer := newFileWriter(s.directory, minTime)
	if id := epochParameters["pending_id"]; id != 0 {
		writer.info.Name = fmt.Sprintf("deletion-%d-%s", id, writer.info.Name)
	} else if part := epochParameters["state_part"]; part != 0 {
		writer.info.Name = stateFileNames[partition.StatePart(part)]
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(clientConcurrency)
	for partition := range partitionCount {
		group.Go(func() error {
			defer s.progress.Done.Add(1)
			parameters := maps.Clone(epochParameters)
			parameters["partition"] = int64(partition)
			return s.copyPages(ctx, writer, parameters, 0, minTime, maxTime)
		})
	}
	copyErr := group.Wait()
	files, err = writer.finish()
	return files, errors.Join(copyErr, err)
}

// copyPages writes the samples in [minTime, maxTime] of a partition's series from firstID on.
// It halves a range in which the histograms of a series are too large.
func (s *session) copyPages(ctx context.Context, writer *fileWriter, parameters map[string]int64, firstID store.SeriesID, minTime, maxTime int64) error {
	for firstID != store.NoSeries {
		parameters["first_id"], parameters["min_time"], parameters["max_time"] = int64(firstID), minTime, maxTime
		reply, err := s.fetchPage(ctx, parameters)
		if errors.Is(err, store.ErrMemoryLimit) && minTime < maxTime {
			middle := minTime + (maxTime-minTime)/2
			if err := s.copyPages(ctx, writer, parameters, firstID, minTime, middle); err != nil {
				return err
			}
			minTime = middle + 1
			continue
		} else if err == nil && reply.sampleCount > 0 {
			err = writer.addPage(reply)
		}
		if err != nil {
			return err
		}
		firstID = reply.nextID
	}
	return nil
}

func (s *session) fetchPage(ctx context.Context, parameters map[string]int64) (exportReply, error) {
	parameters["senders"] = 1
	body, err := s.send(ctx, http.MethodGet, exportPath, parameters, nil)
	if err != nil {
		return exportReply{}, err
	}
	return decodeVerifiedReply(body)
}

// decodeVerifiedReply also decodes the page, so that a backup holds only pages that can be restored.
func decodeVerifiedReply(body []byte) (exportReply, error) {
	reply, err := decodeExportReply(body)
	if err == nil && isStatePage(reply.page) {
		_, err = decodeStatePage(reply.page)
	} else if err == nil && reply.sampleCount > 0 {
		err = decodePage(reply.page, func(Series) error { return nil })
	}
	return reply, err
}
