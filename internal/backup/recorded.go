package backup

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"panedb/internal/budget"
	"panedb/internal/rules/recording"
	"panedb/internal/summary"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

const (
	recordedFileName = "recorded.pages"
	// omissionPrefix starts the error of a response that is complete but for the names that the error lists.
	omissionPrefix = "warning: "
)

var errPointsUnavailable = errors.New("the node cannot compute the recorded points")

func (f File) isRecorded() bool { return filepath.Base(f.Name) == recordedFileName }

// serveRecorded streams the points of recording rules that queries show at an epoch but
// that are not stored yet. It returns the end of the response:
//
//	response = blob(exportReply)* blob() text(error)
//
// With the parameter heartbeat it also sends a reply without samples every heartbeatInterval.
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
	stream := &replyStream{writer: w}
	if r.URL.Query().Has("heartbeat") {
		defer stream.startHeartbeats(r.Context())()
	}
	if err := s.writeRecorded(r.Context(), stream, published, memory); err != nil {
		message = err.Error()
		if errors.Is(err, recording.ErrPointsOmitted) {
			message = omissionPrefix + message
		}
	}
	var trailer wire.Encoder
	trailer.Blob(nil)
	trailer.Text(message)
	return trailer.Bytes, nil
}

// heartbeatInterval is far below requestTimeout, which each reply restarts.
const heartbeatInterval = 10 * time.Second

// replyStream writes the replies of serveRecorded, from any goroutine.
type replyStream struct {
	mutex  sync.Mutex
	writer http.ResponseWriter
}

func (s *replyStream) writeReply(reply exportReply) error {
	var body wire.Encoder
	body.Blob(reply.encode())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, err := s.writer.Write(body.Bytes); err != nil {
		return err
	}
	return http.NewResponseController(s.writer).Flush()
}

func (s *replyStream) startHeartbeats(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sender sync.WaitGroup
	sender.Go(func() {
		for syncutil.Sleep(ctx, heartbeatInterval) {
			_ = s.writeReply(exportReply{}) // A write fails only if the client has gone, which ends ctx.
		}
	})
	return func() {
		cancel()
		sender.Wait()
	}
}

func (s *Service) writeRecorded(ctx context.Context, stream *replyStream, published topology.Published, memory *budget.Reservation) error {
	pages := pageSplitter{emit: stream.writeReply}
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
			if err := pages.addSeries(Series{Labels: series.Labels, Timestamps: series.Timestamps, Values: series.Values, Histograms: series.Histograms}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil && !errors.Is(err, recording.ErrPointsOmitted) {
		return err
	}
	return cmp.Or(pages.flush(), err)
}

// readBlob reads what wire.Encoder.Blob has written.
func readBlob(reader *bufio.Reader) ([]byte, error) {
	size, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	} else if size > 2*maxPageBytes {
		return nil, fmt.Errorf("a part of the response has %d bytes, over the limit of %d", size, 2*maxPageBytes)
	}
	blob := make([]byte, size)
	_, err = io.ReadFull(reader, blob)
	return blob, err
}

// readRecorded calls visit with each encoded reply of a response of serveRecorded. It fails if that is incomplete.
func readRecorded(response io.Reader, visit func(reply []byte) error) (warning string, err error) {
	reader := bufio.NewReader(response)
	for isLast := false; !isLast; {
		reply, err := readBlob(reader)
		if isLast = len(reply) == 0; err == nil && !isLast {
			err = visit(reply)
		}
		if err != nil {
			return "", fmt.Errorf("copy the recorded points: %w", err)
		}
	}
	message, err := readBlob(reader)
	if err != nil {
		return "", fmt.Errorf("copy the recorded points: %w", err)
	}
	warning, isOmission := strings.CutPrefix(string(message), omissionPrefix)
	if warning != "" && !isOmission {
		return "", fmt.Errorf("%w: %s", errPointsUnavailable, warning)
	}
	return warning, nil
}

// copyRecorded writes the unstored points of recording rules to at most one file.
func (s *session) copyRecorded(ctx context.Context, epoch epochInfo) (files []File, warning string, err error) {
	parameters := formatIntegers(map[string]int64{"epoch": int64(epoch.Epoch), "watermark": epoch.Watermark, "lateness": epoch.Lateness, "heartbeat": 1})
	err = s.retryStream(ctx, func(ctx context.Context, timeout *time.Timer) error {
		response, err := s.client.OpenStream(ctx, http.MethodGet, recordedPath, parameters, nil)
		if err != nil {
			return err
		}
		defer response.Close()
		files, warning, err = s.saveRecorded(timeoutReader{response, timeout})
		return err
	})
	return files, warning, err
}

// saveRecorded leaves no file after an error, so that it can be repeated.
func (s *session) saveRecorded(response io.Reader) (files []File, warning string, err error) {
	writer := newFileWriter(s.directory, 0)
	writer.info.Name = recordedFileName
	warning, err = readRecorded(response, func(encoded []byte) error {
		reply, err := decodeVerifiedReply(encoded)
		if err != nil || reply.sampleCount == 0 {
			return err
		}
		return writer.addPage(reply)
	})
	files, finishErr := writer.finish()
	if err = errors.Join(err, finishErr); err != nil && len(files) > 0 {
		return nil, "", errors.Join(err, os.Remove(filepath.Join(s.directory, recordedFileName)))
	}
	return files, warning, err
}
