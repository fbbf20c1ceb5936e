package backup

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"time"

	"panedb/internal/panics"
	"panedb/internal/store"
)

const (
	// sliceWidth is the time range of a file.
	sliceWidth = int64(time.Hour / time.Millisecond)
	// recordedMargin and the lateness window are the range that later epochs can still add
	// to. The points of recording rules are stored shortly after they leave the window.
	recordedMargin = int64(5 * time.Minute / time.Millisecond)
)

// copySlices writes a file for each slice of [minTime, maxTime] that has samples.
func (s *session) copySlices(ctx context.Context, stage string, partitions []int, parameters map[string]int64, minTime, maxTime int64) (files []File, err error) {
	if minTime <= maxTime {
		s.progress.StartStage(stage, ((maxTime-minTime)/sliceWidth+1)*int64(len(partitions)))
	}
	for start := minTime; err == nil && start <= maxTime; start += sliceWidth {
		var added []File
		added, err = s.copySlice(ctx, partitions, parameters, start, min(start+sliceWidth-1, maxTime))
		files = append(files, added...)
	}
	return files, err
}

// copySlice writes the samples of [minTime, maxTime] to at most one file. epochParameters are
// those of exportPath.
func (s *session) copySlice(ctx context.Context, partitions []int, epochParameters map[string]int64, minTime, maxTime int64) (files []File, err error) {
	writer := newFileWriter(s.directory, minTime)
	group, ctx := panics.NewGroup(ctx)
	group.SetLimit(clientConcurrency)
	for _, partition := range partitions {
		group.Go(func() error {
			defer s.progress.Done.Add(1)
			parameters := maps.Clone(epochParameters)
			parameters["partition"] = int64(partition)
			return copyPages(writer, 0, minTime, maxTime, func(firstID store.SeriesID, minTime, maxTime int64) (exportReply, error) {
				parameters["first_id"], parameters["min_time"], parameters["max_time"] = int64(firstID), minTime, maxTime
				return s.fetchPage(ctx, parameters)
			})
		})
	}
	copyErr := group.Wait()
	files, err = writer.finish()
	return files, errors.Join(copyErr, err)
}

// copyPages writes the samples in [minTime, maxTime] of a partition's series from firstID on.
// It halves a range in which the histograms of a series are too large.
func copyPages(writer *fileWriter, firstID store.SeriesID, minTime, maxTime int64, readPage func(firstID store.SeriesID, minTime, maxTime int64) (exportReply, error)) error {
	for firstID != store.NoSeries {
		reply, err := readPage(firstID, minTime, maxTime)
		if errors.Is(err, store.ErrMemoryLimit) && minTime < maxTime {
			middle := minTime + (maxTime-minTime)/2
			if err := copyPages(writer, firstID, minTime, middle, readPage); err != nil {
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
	if err == nil && reply.sampleCount > 0 {
		err = decodePage(reply.page, func(Series) error { return nil })
	}
	return reply, err
}
