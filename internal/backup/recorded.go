package backup

import (
	"context"
	"errors"
	"net/http"

	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// ruleProgressMetric holds epoch numbers, which mean nothing in another cluster. It is not restored.
const ruleProgressMetric = "panedb_rule_stored"

// serveRecorded returns the points of recording rules that queries show at an epoch but
// that are not stored yet, as a sequence of blob(exportReply).
func (s *Service) serveRecorded(_ http.ResponseWriter, r *http.Request) ([]byte, error) {
	var published topology.Published
	var number int64
	if err := parseIntegers(r.URL.Query(), map[string]*int64{"epoch": &number, "watermark": &published.Watermark, "lateness": &published.Lateness}); err != nil {
		return nil, err
	}
	if s.config.VisitUnstoredPoints == nil {
		return nil, nil
	}
	published.Number = uint64(number)
	var body wire.Encoder
	pages := pageSplitter{emit: func(page exportReply) error {
		body.Blob(page.encode())
		return nil
	}}
	err := s.config.VisitUnstoredPoints(r.Context(), published, func(batch []summary.Series) error {
		for _, series := range batch {
			if err := pages.addSeries(Series{series.Labels, series.Timestamps, series.Values, series.Histograms}); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = pages.flush()
	}
	return body.Bytes, err
}

// copyRecorded writes the unstored points of recording rules to at most one file.
func (s *session) copyRecorded(ctx context.Context, epoch epochInfo) ([]File, error) {
	body, err := s.send(ctx, http.MethodGet, recordedPath, map[string]int64{"epoch": int64(epoch.Epoch), "watermark": epoch.Watermark, "lateness": epoch.Lateness}, nil)
	writer := newFileWriter(s.directory, 0)
	writer.info.Name = "recorded.pages"
	for decoder := wire.NewDecoder(body); len(decoder.Rest()) > 0 && err == nil; {
		var reply exportReply
		if reply, err = decodeVerifiedReply(decoder.Blob()); err == nil {
			err = writer.addPage(reply)
		}
	}
	files, finishErr := writer.finish()
	return files, errors.Join(err, finishErr)
}
