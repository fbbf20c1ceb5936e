package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"

	"panedb/internal/budget"
	"panedb/internal/rules"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

const (
	recordedFileName = "recorded.pages"
	// omissionPrefix starts the error of a response that is complete but for the names that the error lists.
	omissionPrefix = "warning: "
)

// serveRecorded streams the points of recording rules that queries show at an epoch but
// that are not stored yet. It returns the end of the response:
//
//	response = blob(exportReply)* blob() text(error)
func (s *Service) serveRecorded(w http.ResponseWriter, r *http.Request, memory *budget.Reservation) ([]byte, error) {
	var published topology.Published
	var number int64
	if err := parseIntegers(r.URL.Query(), map[string]*int64{"epoch": &number, "watermark": &published.Watermark, "lateness": &published.Lateness}); err != nil {
		return nil, err
	}
	if err := memory.Grow(pageEncoderBytes); err != nil {
		return nil, err
	}
	published.Number = uint64(number)
	var message string
	if err := s.writeRecorded(r.Context(), w, published, memory); err != nil {
		message = err.Error()
		if errors.Is(err, rules.ErrPointsOmitted) {
			message = omissionPrefix + message
		}
	}
	var trailer wire.Encoder
	trailer.Blob(nil)
	trailer.Text(message)
	return trailer.Bytes, nil
}

func (s *Service) writeRecorded(ctx context.Context, w io.Writer, published topology.Published, memory *budget.Reservation) error {
	pages := pageSplitter{emit: func(page exportReply) error {
		var body wire.Encoder
		body.Blob(page.encode())
		_, err := w.Write(body.Bytes)
		return err
	}}
	err := s.config.Rules.VisitUnstoredPoints(ctx, published, func(batch []summary.Series) error {
		const seriesBytes, sampleBytes = 96, 16
		var size int64
		for _, series := range batch {
			size += seriesBytes + int64(series.Labels.ByteSize()) + sampleBytes*int64(len(series.Timestamps))
		}
		if err := memory.Grow(size); err != nil {
			return err
		}
		defer memory.Shrink(size)
		for _, series := range batch {
			if err := pages.addSeries(Series{series.Labels, series.Timestamps, series.Values, series.Histograms}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, rules.ErrPointsOmitted) {
		return err
	}
	return cmp.Or(pages.flush(), err)
}

// splitRecorded returns the encoded replies of a complete response of serveRecorded.
func splitRecorded(response []byte) (replies [][]byte, warning string, err error) {
	decoder := wire.NewDecoder(response)
	for reply := decoder.Blob(); len(reply) > 0; reply = decoder.Blob() {
		replies = append(replies, reply)
	}
	warning, isOmission := strings.CutPrefix(decoder.Text(), omissionPrefix)
	if warning != "" && !isOmission {
		return nil, "", fmt.Errorf("read the recorded points: %s", warning)
	}
	return replies, warning, decoder.Finish()
}

// copyRecorded writes the unstored points of recording rules to at most one file.
func (s *session) copyRecorded(ctx context.Context, epoch epochInfo) (files []File, warning string, err error) {
	parameters := formatIntegers(map[string]int64{"epoch": int64(epoch.Epoch), "watermark": epoch.Watermark, "lateness": epoch.Lateness})
	var replies [][]byte
	err = s.retry(ctx, func(ctx context.Context) error {
		response, err := s.client.Send(ctx, http.MethodGet, recordedPath, parameters, nil)
		if err == nil {
			replies, warning, err = splitRecorded(response)
		}
		return err
	})
	writer := newFileWriter(s.directory, 0)
	writer.info.Name = recordedFileName
	for ; len(replies) > 0 && err == nil; replies = replies[1:] {
		var reply exportReply
		if reply, err = decodeVerifiedReply(replies[0]); err == nil {
			err = writer.addPage(reply)
		}
	}
	files, finishErr := writer.finish()
	return files, warning, errors.Join(err, finishErr)
}
