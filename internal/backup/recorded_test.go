package backup

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"panedb/internal/api"
	"panedb/internal/budget"
	"panedb/internal/summary"
)

// bufferedResponse sends its bytes only when the buffer is full or flushed, as net/http does.
type bufferedResponse struct {
	http.ResponseWriter
	buffer *bufio.Writer
}

func (r bufferedResponse) Write(content []byte) (int, error) { return r.buffer.Write(content) }
func (r bufferedResponse) FlushError() error                 { return r.buffer.Flush() }

// recordedTransport answers every request with serveRecorded, in memory.
type recordedTransport struct {
	rules           Rules
	omitsHeartbeats bool
}

func (r recordedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if r.omitsHeartbeats {
		request.URL.RawQuery = strings.Replace(request.URL.RawQuery, "heartbeat=1", "", 1)
	}
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(context.Cause(request.Context())) })
	go func() {
		service, response := Service{config: Config{Rules: r.rules}}, bufferedResponse{buffer: bufio.NewWriter(writer)}
		trailer, err := service.serveRecorded(response, request, budget.New(64<<20).NewAccount("backup", budget.ClassRead).NewReservation())
		_, _ = response.Write(trailer)
		_ = response.FlushError()
		writer.CloseWithError(err)
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestCopyOfRecordedPointsTimesOutOnlyIfTheNodeIsSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		points := []summary.Series{{Labels: labels.FromStrings("__name__", "recorded"), Timestamps: []int64{1}, Values: []float64{1}}}
		omitsHeartbeats := false
		copyPoints := func(directory string, batchDuration time.Duration) ([]File, error) {
			transport := recordedTransport{visitingRules{visitPoints: func(visit func([]summary.Series) error) error {
				for _, batch := range [][]summary.Series{points, points, points} {
					time.Sleep(batchDuration)
					if err := visit(batch); err != nil {
						return err
					}
				}
				return nil
			}}, omitsHeartbeats}
			client := session{api.Client{HTTP: &http.Client{Transport: transport}}, directory, new(Progress)}
			files, _, err := client.copyRecorded(t.Context(), epochInfo{})
			time.Sleep(3 * batchDuration) // The handler of a canceled request ends.
			return files, err
		}
		directory := t.TempDir()
		files, err := copyPoints(directory, 2*requestTimeout)
		require.NoError(t, err)
		require.EqualValues(t, 3, files[0].SampleCount)
		// No heartbeat is saved as a page.
		require.NoError(t, readPages(directory, files[0], func(page []byte) error { return decodePage(page, func(Series) error { return nil }) }))
		// A restore awaits an epoch for each page, so fast batches must share one.
		directory, pageCount := t.TempDir(), 0
		files, err = copyPoints(directory, time.Second)
		require.NoError(t, err)
		require.NoError(t, readPages(directory, files[0], func([]byte) error { pageCount++; return nil }))
		require.Equal(t, 1, pageCount)
		omitsHeartbeats = true
		_, err = copyPoints(t.TempDir(), requestTimeout+time.Second)
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
