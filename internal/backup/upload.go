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

	"panedb/internal/api"
	"panedb/internal/coordinator/metadata"
	"panedb/internal/ingest/batch"
	"panedb/internal/panics"
)

// Uploader saves samples of any age in a cluster. It is not safe for concurrent use.
type Uploader struct {
	session
	epoch     epochInfo
	historyID string
	options   restoreOptions
	// deferredSeries holds the samples of deferred, which is recording.ImportPlan.Deferred, by the coverage of their upload.
	deferred       rangeMatcher
	deferredSeries [WholeCoverage + 1][]Series
}

// NewUploader fails at once for a wrong address or token.
func NewUploader(ctx context.Context, client api.Client, progress *Progress) (*Uploader, error) {
	u := &Uploader{session: session{client: client, progress: progress}}
	_, err := u.openEpoch(ctx, map[string]int64{"min_watermark": 0})
	return u, err
}

// Begin precedes all other calls. sources holds the names of the labeled sources, by the labels that
// their series get. readAll visits all series. It is called only if the cluster refuses some now.
func (u *Uploader) Begin(ctx context.Context, sources map[string]string, readAll func(visit func(Series) error) error) error {
	epoch, plan, err := u.fetchPlanWithParameters(ctx, formatIntegers(map[string]int64{"import": 1}))
	if err != nil {
		return err
	}
	if u.historyID, err = u.fetchHistoryID(ctx); err != nil {
		return err
	}
	u.epoch, u.options.skipsHistory = epoch, plan.SkipsHistory
	if !plan.SkipsHistory {
		if u.deferred, err = newRangeMatcher(plan.Deferred); err != nil {
			return err
		}
	}
	refused, err := newRangeMatcher(plan.Refused)
	if err == nil && len(plan.Refused) > 0 {
		err = readAll(refused.checkSeries)
	}
	if err == nil && len(sources) > 0 {
		_, err = u.sendBegin(ctx, beginRequest{Sources: sources})
	}
	return err
}

// GetHistoryID returns the result of fetchHistoryID at Begin.
func (u *Uploader) GetHistoryID() string { return u.historyID }

// fetchHistoryID identifies the cluster, the tenant, its deletions and its forced recoveries. Those remove a node or,
// if a log is damaged, add metadata.SkippedVersions to the epoch number.
func (s *session) fetchHistoryID(ctx context.Context) (string, error) {
	epoch, err := s.waitForEpoch(ctx, map[string]int64{"min_watermark": 0})
	if err != nil {
		return "", err
	}
	extent, err := s.fetchExtent(ctx, epoch)
	return fmt.Sprint(s.client.Tenant+epoch.ClusterID, "/", extent.DeletionCount, "/", epoch.formatRecoveries()), err
}

// formatRecoveries returns a text that changes with each forced recovery.
func (e epochInfo) formatRecoveries() string {
	return fmt.Sprint(e.RemovedNodeCount, "/", e.Epoch/metadata.SkippedVersions)
}

// UploadResult describes the samples of one Upload.
type UploadResult struct {
	SampleCount int64
	// OldestTime is math.MaxInt64 if there is no sample.
	OldestTime int64
	// NewestTime is the newest timestamp that is not too far ahead of the clock to be saved, or 0.
	NewestTime int64
	// IsComplete is false if UploadDeferred has yet to save some.
	IsComplete bool
}

// Coverage says which other samples the source of an upload has within the time range of each series.
type Coverage int

const (
	// UnknownCoverage is that of a text file, whose author can divide the samples in any way.
	UnknownCoverage Coverage = iota
	// PartialCoverage means that the source has uploaded others.
	PartialCoverage
	// WholeCoverage means that it has no others, so that any saved one is of another source.
	WholeCoverage
)

// Upload saves the series that read visits. After ErrSamplesRefused the other samples are saved.
func (u *Uploader) Upload(ctx context.Context, coverage Coverage, read func(visit func(Series) error) error) (UploadResult, error) {
	result := UploadResult{OldestTime: math.MaxInt64, IsComplete: true}
	err := u.sendSeries(ctx, coverage, func(send func(Series) error) error {
		return read(func(series Series) error {
			for _, timestamp := range series.Timestamps {
				if result.OldestTime = min(result.OldestTime, timestamp); timestamp <= u.epoch.Clock+batch.MaxClockLead {
					result.NewestTime = max(result.NewestTime, timestamp)
				}
			}
			result.SampleCount += int64(len(series.Timestamps))
			u.progress.SampleCount.Add(int64(len(series.Timestamps)))
			if start, _, found := u.deferred.findSamples(series); found != nil {
				deferred := series.selectSamples(func(index int) bool { return index >= start })
				deferred.Labels = series.Labels.Copy()
				u.deferredSeries[coverage], series, result.IsComplete = append(u.deferredSeries[coverage], deferred), series.slice(0, start), false
			}
			return send(series)
		})
	})
	return result, err
}

// UploadDeferred follows the last Upload. After ErrSamplesRefused the other samples are saved.
func (u *Uploader) UploadDeferred(ctx context.Context) (refusal error) {
	for coverage, all := range u.deferredSeries {
		if len(all) == 0 {
			continue
		} else if _, err := u.waitForEpoch(ctx, map[string]int64{"min_watermark": 0}); err != nil {
			return err
		}
		err := u.sendSeries(ctx, Coverage(coverage), func(send func(Series) error) (err error) {
			for index := 0; err == nil && index < len(all); index++ {
				err = send(all[index])
			}
			return err
		})
		if err != nil && !errors.Is(err, ErrSamplesRefused) {
			return err
		}
		refusal, u.deferredSeries[coverage] = cmp.Or(refusal, err), nil
	}
	return refusal
}

func (u *Uploader) sendSeries(ctx context.Context, coverage Coverage, read func(send func(Series) error) error) error {
	options := u.options
	options.mayInterleave, options.hasWholeRuns = coverage == PartialCoverage, coverage == WholeCoverage
	refusal, err := u.sendPages(ctx, options, func(send func([]byte) error) error {
		pages := pageSplitter{emit: func(page exportReply) error { return send(page.page) }}
		if err := read(pages.addSeries); err != nil {
			return err
		}
		return pages.flush()
	})
	return cmp.Or(err, refusal)
}

// Finish returns when queries show the samples up to newestTime, or up to the cluster's clock. It returns a warning instead if the senders of a restored backup are awaited.
// mayHaveLostSamples reports a forced recovery since Begin, or another cluster at the address.
func (u *Uploader) Finish(ctx context.Context, newestTime int64) (mayHaveLostSamples bool, warning string, err error) {
	epoch, err := u.sendFinish(ctx, u.options, newestTime)
	if end := min(newestTime, u.epoch.Clock); err == nil && epoch.Watermark < end {
		warning = formatHiddenSamples(epoch, end)
	}
	return epoch.ClusterID != u.epoch.ClusterID || epoch.formatRecoveries() != u.epoch.formatRecoveries(), warning, err
}

// MeasureSizeCutoff follows the Finish of all tenants, which share the watermark and --retention-size.
func (u *Uploader) MeasureSizeCutoff(ctx context.Context) (int64, error) {
	return u.measureSizeCutoff(ctx, u.epoch)
}

// CheckRetention takes the result of MeasureSizeCutoff. It returns ErrSamplesRefused if the sample at oldestTime has expired, or is about to.
func (u *Uploader) CheckRetention(ctx context.Context, oldestTime, sizeCutoff int64) error {
	epoch, err := u.waitForEpoch(ctx, map[string]int64{"min_watermark": 0})
	if err != nil {
		return err
	}
	return u.checkRetention(ctx, epoch, oldestTime, sizeCutoff)
}

// sendPages saves the pages that produce passes to
// send, several at a time. refusal is one ErrSamplesRefused, or nil.
func (s *session) sendPages(ctx context.Context, options restoreOptions, produce func(send func(page []byte) error) error) (refusal, err error) {
	parameters := options.formatParameters()
	var lastRefusal atomic.Pointer[error]
	group, ctx := panics.NewGroup(ctx)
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
	if series.Sender != 0 && !p.encoder.hasSenders { // Only a whole page has senders.
		err = p.flush()
	}
	for len(series.Timestamps) > 0 && err == nil {
		p.encoder.hasSenders = p.encoder.hasSenders || series.Sender != 0
		partCount := (len(series.Timestamps) + maxPartSamples - 1) / maxPartSamples // Equal parts leave no short remainder.
		part := series.slice(0, len(series.Timestamps)/partCount)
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
