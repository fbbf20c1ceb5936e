package backup

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"panedb/internal/api"
	"panedb/internal/backup/transfer"
	"panedb/internal/budget"
	"panedb/internal/ingest"
	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/jsonlines"
	"panedb/internal/store"
	"panedb/internal/topology"
)

// handleLines serves the import of JSON lines. With the admin token they may have any age and number. Otherwise they are an ordinary write.
func (s *Service) handleLines(server *api.Server) {
	server.Handle(api.Write, "POST "+ingest.JSONImportPath, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !server.HasAdminToken(r) {
			s.config.Ingest.ServeJSONImport(w, r)
			return
		}
		memory := s.memory.NewReservation()
		defer memory.Close()
		if err := s.importLines(w, r, memory); err != nil {
			ingest.RefuseWrite(w, r, err)
			return
		}
		w.WriteHeader(http.StatusNoContent)
	}))
}

func (s *Service) importLines(w http.ResponseWriter, r *http.Request, memory *budget.Reservation) error {
	extraLabels, err := ingest.ParseExtraLabels(r.URL.RawQuery)
	if err != nil {
		return err
	}
	body, err := openBody(w, r)
	if err != nil {
		return err
	} else if err := memory.Grow(pageEncoderBytes); err != nil {
		return err
	}
	return s.importSeries(r.Context(), func(visit func(Series) error) error {
		builder := labels.NewBuilder(labels.EmptyLabels())
		return jsonlines.Decode(body, memory.Grow, func(series promql.Series) error {
			builder.Reset(series.Metric)
			for name, value := range extraLabels {
				if name != topology.TemporalityLabel || series.Metric.Get(name) != topology.DeltaTemporality {
					builder.Set(name, value)
				}
			}
			return visit(convertPoints(builder.Labels(), series))
		})
	})
}

// deadlineReader fails a request whose client sends nothing for requestTimeout.
type deadlineReader struct {
	io.Reader
	connection *http.ResponseController
}

func (r deadlineReader) Read(buffer []byte) (int, error) {
	_ = r.connection.SetReadDeadline(time.Now().Add(requestTimeout)) // These fail only if there is no connection.
	defer func() { _ = r.connection.SetReadDeadline(time.Time{}) }()
	size, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) {
		err = ingest.ErrUnavailable.Errorf("the body has not arrived; sending it again is safe: %v", err)
	}
	return size, err
}

// gzipReader tells a damaged stream, which no resend repairs, from a failure of the connection.
type gzipReader struct{ *gzip.Reader }

func (r gzipReader) Read(buffer []byte) (int, error) {
	size, err := r.Reader.Read(buffer)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, ingest.ErrUnavailable) {
		err = batch.ErrMalformedRequest.Errorf("the gzip stream of the body is damaged: %v", err)
	}
	return size, err
}

func openBody(w http.ResponseWriter, r *http.Request) (io.Reader, error) {
	body := deadlineReader{r.Body, http.NewResponseController(w)}
	switch encoding := r.Header.Get("Content-Encoding"); encoding {
	case "", "identity":
		return body, nil
	case "gzip":
		decompressed, err := gzip.NewReader(body)
		if errors.Is(err, ingest.ErrUnavailable) {
			return nil, err
		} else if err != nil {
			return nil, batch.ErrMalformedRequest.Errorf("the body is not compressed with gzip: %v", err)
		}
		return gzipReader{decompressed}, nil
	default:
		return nil, ingest.ErrUnsupportedFormat.Errorf("Content-Encoding %.64q is not one of gzip, identity", encoding)
	}
}

func convertPoints(set labels.Labels, points promql.Series) Series {
	count := len(points.Floats) + len(points.Histograms)
	series := Series{Labels: set, Timestamps: make([]int64, 0, count), Values: make([]float64, count)}
	for index, point := range points.Floats {
		series.Timestamps, series.Values[index] = append(series.Timestamps, point.T), point.F
	}
	if len(points.Histograms) > 0 {
		series.Histograms = make([]*histogram.FloatHistogram, len(points.Floats), count)
	}
	for _, point := range points.Histograms {
		series.Timestamps, series.Histograms = append(series.Timestamps, point.T), append(series.Histograms, point.H)
	}
	return series
}

// importSeries does on this node what an Uploader does from a command, but waits for the watermark only if samples may expire.
func (s *Service) importSeries(ctx context.Context, read func(visit func(Series) error) error) error {
	plan, err := s.planImport(ctx)
	if err != nil {
		return err
	}
	refused, err := newRangeMatcher(plan.Refused)
	if err != nil {
		return err
	}
	options := restoreOptions{isImport: true, skipsHistory: plan.SkipsHistory}
	options.minTime, options.maxTime = math.MinInt64, math.MaxInt64
	var refusal error
	oldestTime, newestTime := int64(math.MaxInt64), int64(0)
	pages := pageSplitter{emit: func(page exportReply) error {
		release, err := transfer.AcquireSlot(ctx, s.restoreSlots)
		if err != nil {
			return err
		}
		defer release()
		if err = s.restorePage(ctx, page.page, options); errors.Is(err, ErrSamplesRefused) {
			refusal, err = err, nil
		}
		return err
	}}
	now := s.config.Coordinator.GetClusterTime().UnixMilli()
	err = read(func(series Series) error {
		for _, timestamp := range series.Timestamps {
			if oldestTime = min(oldestTime, timestamp); timestamp <= now+batch.MaxClockLead {
				newestTime = max(newestTime, min(timestamp, now))
			}
		}
		if start, _, found := refused.findSamples(series); found != nil {
			return ErrImportPremature.Errorf("the import has stopped at the sample of %.500s at %s: %s", series.Labels, formatTime(series.Timestamps[start]), found.Reason)
		}
		return pages.addSeries(series)
	})
	if err == nil {
		err = pages.flush()
	}
	if err == nil && refusal != nil {
		_, err = s.finishImport(ctx, options, newestTime)
	} else if err == nil {
		err = s.finishLines(ctx, options, oldestTime, newestTime)
	}
	return cmp.Or(err, refusal)
}

// finishLines moves the watermark to newestTime, and returns ErrSamplesRefused if that expires the sample at oldestTime.
// Until the first current watermark, that also covers the samples of earlier requests: a client divides its history among many.
func (s *Service) finishLines(ctx context.Context, options restoreOptions, oldestTime, newestTime int64) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	readExtent := func(minWatermark int64) (store.Extent, error) {
		published, err := s.config.Coordinator.WaitEpoch(ctx, minWatermark)
		if err != nil {
			return store.Extent{}, err
		}
		return s.gatherExtent(ctx, published.Number)
	}
	if !s.config.Coordinator.HasLiveWatermark() && newestTime > s.config.Coordinator.GuessEpoch().Watermark {
		extent, err := readExtent(0)
		if err != nil {
			return err
		}
		oldestTime = min(oldestTime, extent.OldestTime)
	}
	newestTime, err := s.finishImport(ctx, options, newestTime)
	if err != nil {
		return err
	}
	if oldestTime >= max(newestTime, s.config.Coordinator.GuessEpoch().Watermark)+topology.PaneWidth-s.config.Coordinator.GetMinRetention().Milliseconds() {
		return nil
	}
	extent, err := readExtent(newestTime)
	if err != nil {
		return err
	}
	return checkCutoff(extent, oldestTime)
}
