package backup

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"panedb/internal/api"
)

// Uploader saves samples of any age in a cluster. It is not safe for concurrent use.
type Uploader struct {
	session
	epoch epochInfo
	// A cluster with no watermark shows nothing. For it, newest holds back the newest
	// sample so far, and Finish sends that as the progress of its producer.
	newest Series
}

// NewUploader fails at once for a wrong address or token.
func NewUploader(ctx context.Context, client api.Client, progress *Progress) (_ *Uploader, err error) {
	u := &Uploader{session: session{client: client, progress: progress}}
	u.epoch, err = u.openEpoch(ctx, 0)
	return u, err
}

// GetClusterID returns the identity of the cluster.
func (u *Uploader) GetClusterID() string { return u.epoch.ClusterID }

// Upload saves the series that read visits. If isComplete is false, one sample is saved only by
// the next such call or by Finish. After ErrSamplesRefused the other samples are saved.
func (u *Uploader) Upload(ctx context.Context, read func(visit func(Series) error) error) (sampleCount int64, isComplete bool, err error) {
	isComplete = true
	refusal, err := u.sendPages(ctx, math.MinInt64, math.MaxInt64, false, func(send func([]byte) error) error {
		pages := pageSplitter{emit: func(page exportReply) error { return send(page.page) }}
		err := read(func(series Series) error {
			count := len(series.Timestamps)
			sampleCount += int64(count)
			u.progress.SampleCount.Add(int64(count))
			if u.epoch.Watermark != 0 || count == 0 || (u.newest.Timestamps != nil && slices.Max(series.Timestamps) <= u.newest.Timestamps[0]) {
				return pages.addSeries(series)
			}
			index, released := slices.Index(series.Timestamps, slices.Max(series.Timestamps)), u.newest
			held := series.slice(index, index+1)
			u.newest, isComplete = Series{held.Labels, slices.Clone(held.Timestamps), slices.Clone(held.Values), slices.Clone(held.Histograms)}, false
			return errors.Join(pages.addSeries(released), pages.addSeries(series.slice(0, index)), pages.addSeries(series.slice(index+1, count)))
		})
		if err != nil {
			return err
		}
		return pages.flush()
	})
	return sampleCount, isComplete, cmp.Or(err, refusal)
}

// Finish returns when queries show the uploaded samples, as far as the watermark has passed them.
func (u *Uploader) Finish(ctx context.Context) error {
	refusal, err := u.sendPages(ctx, math.MinInt64, math.MaxInt64, true, func(send func([]byte) error) error {
		pages := pageSplitter{emit: func(page exportReply) error { return send(page.page) }}
		return errors.Join(pages.addSeries(u.newest), pages.flush())
	})
	if err := cmp.Or(err, refusal); err != nil {
		return err
	}
	return u.waitForWatermark(ctx, slices.Max(append(u.newest.Timestamps, 0)))
}

// waitForWatermark waits for an epoch with every sample sent so far and at least minWatermark.
func (s *session) waitForWatermark(ctx context.Context, minWatermark int64) error {
	s.progress.StartStage("waiting for the watermark", 1)
	return s.retry(ctx, func(ctx context.Context) error {
		_, err := s.openEpoch(ctx, minWatermark)
		return err
	})
}

// sendPages saves the samples in [minTime, maxTime] of the pages that produce passes to
// send, several at a time. refusal is one ErrSamplesRefused, or nil.
func (s *session) sendPages(ctx context.Context, minTime, maxTime int64, isProgress bool, produce func(send func(page []byte) error) error) (refusal, err error) {
	parameters := map[string]int64{"min_time": minTime, "max_time": maxTime, "progress": 0}
	if isProgress {
		parameters["progress"] = 1
	}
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

// maxPartSamples bounds one series of a page, so that long series of histograms also fit.
const maxPartSamples = 8 << 10

func (p *pageSplitter) addSeries(series Series) (err error) {
	for start := 0; start < len(series.Timestamps) && err == nil; start += maxPartSamples {
		part := series.slice(start, min(start+maxPartSamples, len(series.Timestamps)))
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
