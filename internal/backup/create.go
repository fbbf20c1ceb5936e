package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"panedb/internal/api"
	"panedb/internal/disk"
	"panedb/internal/store"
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
	epoch, err := s.openEpoch(ctx, 0)
	if err != nil {
		return Manifest{}, err
	}
	if err := disk.CreateDirectory(directory); err != nil {
		return Manifest{}, err
	}
	manifest := Manifest{Version: manifestVersion, Epoch: epoch.Epoch, Watermark: epoch.Watermark, LabelSettings: epoch.LabelSettings}

	// These points come first: they are computed, which only a recent epoch allows.
	progress.StartStage("reading the newest points of recording rules", 1)
	if manifest.Files, manifest.Warning, err = s.copyRecorded(ctx, epoch); err != nil {
		return manifest, err
	}
	recentStart := epoch.Watermark - epoch.Lateness - recordedMargin + 1
	progress.StartStage("reading the newest samples", ((epoch.Watermark-recentStart)/sliceWidth+1)*int64(epoch.PartitionCount))
	var recentFiles []File
	oldestTime := recentStart
	for start := recentStart; start <= epoch.Watermark; start += sliceWidth {
		files, sliceOldestTime, err := s.copySlice(ctx, epoch.PartitionCount, map[string]int64{"epoch": int64(epoch.Epoch)}, start, min(start+sliceWidth-1, epoch.Watermark))
		if err != nil {
			return manifest, err
		}
		recentFiles, oldestTime = append(recentFiles, files...), min(oldestTime, sliceOldestTime)
	}
	openFiles, err := s.copyOpenPanes(ctx, epoch)
	if err != nil {
		return manifest, err
	}
	// The oldest slice comes first, because retention removes it first.
	sliceCount := (recentStart - min(oldestTime, recentStart) + sliceWidth - 1) / sliceWidth
	progress.StartStage("reading older samples", sliceCount*int64(epoch.PartitionCount))
	for start := recentStart - sliceCount*sliceWidth; start < recentStart; start += sliceWidth {
		files, _, err := s.copySlice(ctx, epoch.PartitionCount, map[string]int64{"epoch": 0}, start, start+sliceWidth-1)
		if err != nil {
			return manifest, err
		}
		manifest.Files = append(manifest.Files, files...)
	}
	manifest.Files = slices.Concat(manifest.Files, recentFiles, openFiles)
	return manifest, writeManifest(directory, manifest)
}

// copyOpenPanes writes the samples after the watermark of epoch.
func (s *session) copyOpenPanes(ctx context.Context, epoch epochInfo) (files []File, err error) {
	extent, err := s.fetchExtent(ctx, epoch)
	start := max(epoch.Watermark+1, extent.OldestTime)
	if err != nil || start > extent.NewestTime {
		return nil, err
	}
	s.progress.StartStage("reading the samples after the watermark", ((extent.NewestTime-start)/sliceWidth+1)*int64(epoch.PartitionCount))
	for ; start <= extent.NewestTime; start += sliceWidth {
		added, _, err := s.copySlice(ctx, epoch.PartitionCount, map[string]int64{"epoch": int64(epoch.Epoch), "watermark": epoch.Watermark}, start, start+sliceWidth-1)
		if err != nil {
			return nil, err
		}
		files = append(files, added...)
	}
	return files, nil
}

// copySlice writes the samples of [minTime, maxTime] to at most one file. epochParameters are
// those of exportPath. oldestTime is at most the cluster's oldest timestamp.
func (s *session) copySlice(ctx context.Context, partitionCount int, epochParameters map[string]int64, minTime, maxTime int64) (files []File, oldestTime int64, err error) {
	writer, oldestTimes := newFileWriter(s.directory, minTime), make([]int64, partitionCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(clientConcurrency)
	for partition := range partitionCount {
		group.Go(func() (err error) {
			defer s.progress.Done.Add(1)
			parameters := maps.Clone(epochParameters)
			parameters["partition"] = int64(partition)
			oldestTimes[partition], err = s.copyPages(ctx, writer, parameters, 0, minTime, maxTime)
			return err
		})
	}
	copyErr := group.Wait()
	files, err = writer.finish()
	return files, slices.Min(append(oldestTimes, minTime)), errors.Join(copyErr, err)
}

// copyPages writes the samples in [minTime, maxTime] of a partition's series from firstID on.
// It halves a range in which the histograms of a series are too large.
func (s *session) copyPages(ctx context.Context, writer *fileWriter, parameters map[string]int64, firstID store.SeriesID, minTime, maxTime int64) (oldestTime int64, err error) {
	for firstID != store.NoSeries {
		parameters["first_id"], parameters["min_time"], parameters["max_time"] = int64(firstID), minTime, maxTime
		reply, err := s.fetchPage(ctx, parameters)
		if errors.Is(err, store.ErrMemoryLimit) && minTime < maxTime {
			middle := minTime + (maxTime-minTime)/2
			if _, err := s.copyPages(ctx, writer, parameters, firstID, minTime, middle); err != nil {
				return 0, err
			}
			minTime = middle + 1
			continue
		} else if err == nil && reply.sampleCount > 0 {
			err = writer.addPage(reply)
		}
		if err != nil {
			return 0, err
		}
		firstID, oldestTime = reply.nextID, reply.oldestTime
	}
	return oldestTime, nil
}

func (s *session) fetchPage(ctx context.Context, parameters map[string]int64) (exportReply, error) {
	body, err := s.send(ctx, http.MethodGet, exportPath, parameters, nil)
	if err != nil {
		return exportReply{}, err
	}
	return decodeVerifiedReply(body)
}

// decodeVerifiedReply also decodes the page, so that a backup holds only pages that can be restored.
func decodeVerifiedReply(body []byte) (exportReply, error) {
	reply, err := decodeExportReply(body)
	if err == nil && reply.sampleCount > 0 {
		err = decodePage(reply.page, func(Series) error { return nil })
	}
	return reply, err
}
