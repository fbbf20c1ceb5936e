package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"panedb/internal/api"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/ingest/batch"
)

// Uploader saves samples of any age in a cluster. It is not safe for concurrent use.
type Uploader struct {
	session
	epoch         epochInfo
	deletionCount uint64
	// Queries show nothing after the watermark, and imported samples do not move it. So newest holds
	// back every copy of the newest such sample, and Finish sends it as the progress of its producer.
	newest Series
}

// NewUploader fails at once for a wrong address or token.
func NewUploader(ctx context.Context, client api.Client, progress *Progress) (_ *Uploader, err error) {
	u := &Uploader{session: session{client: client, progress: progress}}
	if u.epoch, err = u.openEpoch(ctx, 0); err != nil {
		return nil, err
	}
	extent, err := u.fetchExtent(ctx, u.epoch)
	u.deletionCount = extent.DeletionCount
	return u, err
}

// GetHistoryID identifies the cluster, its deletions and its forced recoveries. Those remove a node or,
// if a log is damaged, add metadata.SkippedVersions to the epoch number.
func (u *Uploader) GetHistoryID() string {
	return fmt.Sprint(u.epoch.ClusterID, "/", u.deletionCount, "/", u.epoch.RemovedNodeCount, "/", u.epoch.Epoch/metadata.SkippedVersions)
}

// UploadResult describes the samples of one Upload.
type UploadResult struct {
	SampleCount int64
	// OldestTime is math.MaxInt64 if there is no sample.
	OldestTime int64
	// IsComplete is false if one sample is saved only by the next such upload or by Finish.
	IsComplete bool
}

// Upload saves the series that read visits. After ErrSamplesRefused the other samples are saved.
func (u *Uploader) Upload(ctx context.Context, read func(visit func(Series) error) error) (UploadResult, error) {
	result := UploadResult{OldestTime: math.MaxInt64, IsComplete: true}
	refusal, err := u.sendPages(ctx, restoreOptions{minTime: math.MinInt64, maxTime: math.MaxInt64}, func(send func([]byte) error) error {
		pages := pageSplitter{emit: func(page exportReply) error { return send(page.page) }}
		err := read(func(series Series) error {
			if len(series.Timestamps) == 0 {
				return nil
			}
			result.SampleCount, result.OldestTime = result.SampleCount+int64(len(series.Timestamps)), min(result.OldestTime, slices.Min(series.Timestamps))
			u.progress.SampleCount.Add(int64(len(series.Timestamps)))
			heldTime, isNewest := u.findHeldTime(series)
			if isNewest {
				if err := pages.addSeries(u.newest); err != nil {
					return err
				}
				u.newest, result.IsComplete = Series{Labels: series.Labels}, false
			} else if len(u.newest.Timestamps) == 0 || !labels.Equal(series.Labels, u.newest.Labels) {
				return pages.addSeries(series)
			}
			for index := slices.Index(series.Timestamps, heldTime); index >= 0; index = slices.Index(series.Timestamps, heldTime) {
				u.newest.appendSample(series, index)
				if err := pages.addSeries(series.slice(0, index)); err != nil {
					return err
				}
				series = series.slice(index+1, len(series.Timestamps))
			}
			return pages.addSeries(series)
		})
		if err != nil {
			return err
		}
		return pages.flush()
	})
	return result, cmp.Or(err, refusal)
}

// findHeldTime returns the timestamp of the sample to hold back, and whether series has a newer
// one than u.newest. That must be after the watermark, and not too far ahead to be saved.
func (u *Uploader) findHeldTime(series Series) (heldTime int64, isNewest bool) {
	heldTime, maxTime := u.epoch.Watermark, u.epoch.Clock+batch.MaxClockLead
	if len(u.newest.Timestamps) > 0 {
		heldTime = u.newest.Timestamps[0]
	}
	for _, timestamp := range series.Timestamps {
		if timestamp > heldTime && timestamp <= maxTime {
			heldTime, isNewest = timestamp, true
		}
	}
	return heldTime, isNewest
}

// Finish returns when queries show the uploaded samples up to the cluster's clock. It returns
// ErrSamplesRefused if the sample at oldestTime has expired by then.
func (u *Uploader) Finish(ctx context.Context, oldestTime int64) error {
	newestTime := slices.Max(append(u.newest.Timestamps, 0))
	refusal, err := u.sendPages(ctx, restoreOptions{minTime: math.MinInt64, maxTime: math.MaxInt64, historyEnd: newestTime, isProgress: true}, func(send func([]byte) error) error {
		pages := pageSplitter{emit: func(page exportReply) error { return send(page.page) }}
		return errors.Join(pages.addSeries(u.newest), pages.flush())
	})
	if err != nil {
		return err
	}
	if refusal != nil {
		newestTime = 0 // The refused sample may not have moved the watermark.
	}
	epoch, err := u.waitForWatermark(ctx, newestTime)
	if err := cmp.Or(err, refusal); err != nil {
		return err
	}
	return u.checkRetention(ctx, epoch, oldestTime)
}

// waitForWatermark waits for an epoch with every sample sent so far, whose watermark has reached
// newestTime or, if that is earlier, the cluster's clock at the call.
func (s *session) waitForWatermark(ctx context.Context, newestTime int64) (epoch epochInfo, err error) {
	s.progress.StartStage("waiting for the watermark", 1)
	wait := func(minWatermark int64) error {
		return s.retry(ctx, func(ctx context.Context) (err error) {
			epoch, err = s.openEpoch(ctx, minWatermark)
			return err
		})
	}
	if err = wait(0); err == nil && epoch.Watermark < newestTime {
		err = wait(min(newestTime, epoch.Clock))
	}
	return epoch, err
}

// sendPages saves the pages that produce passes to
// send, several at a time. refusal is one ErrSamplesRefused, or nil.
func (s *session) sendPages(ctx context.Context, options restoreOptions, produce func(send func(page []byte) error) error) (refusal, err error) {
	parameters := options.formatParameters()
	var lastRefusal atomic.Pointer[error]
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(clientConcurrency)
	err = produce(func(page []byte) error {
		group.Go(func() error {
			_, err := s.send(ctx, http.MethodPost, restorePath, parameters, page)
			if errors.Is(err, ErrSamplesRefused) {
				lastRefusal.Store(&err)
				return nil
			}
			return err
		})
		return ctx.Err()
	})
	err = cmp.Or(group.Wait(), err)
	if stored := lastRefusal.Load(); stored != nil {
		refusal = *stored
	}
	return refusal, err
}

// pageSplitter divides series among pages of the target size.
type pageSplitter struct {
	emit    func(exportReply) error
	encoder pageEncoder
	current exportReply
}

// maxPartSamples and targetPageBytes bound one series of a page.
const maxPartSamples = 8 << 10

func (p *pageSplitter) addSeries(series Series) (err error) {
	for len(series.Timestamps) > 0 && err == nil {
		part := series.slice(0, min(maxPartSamples, len(series.Timestamps)))
		if len(part.Histograms) > 0 {
			part = part.slice(0, countFittingHistograms(part.Histograms, targetPageBytes))
		}
		series = series.slice(len(part.Timestamps), len(series.Timestamps))
		if newestTime := slices.Max(part.Timestamps); p.current.sampleCount == 0 || newestTime > p.current.newestTime {
			p.current.newestTime = newestTime
		}
		p.encoder.addSeries(part)
		p.current.sampleCount += int64(len(part.Timestamps))
		if p.current.sampleCount >= targetPageSamples || len(p.encoder.body.Bytes) >= targetPageBytes {
			err = p.flush()
		}
	}
	return err
}

func (p *pageSplitter) flush() error {
	if p.current.sampleCount == 0 {
		return nil
	}
	full := p.current
	full.page = p.encoder.finish()
	p.encoder, p.current = pageEncoder{}, exportReply{}
	return p.emit(full)
}
