package api

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"time"
	"unsafe"

	"panedb/internal/budget"
	"panedb/internal/query"
)

const (
	maxFormBytes = 16 << 20
	// formCopyCount is the memory of a parsed form over its size.
	formCopyCount = 4
	// transferTimeout is how long a client may take to send a form, and to read each
	// flushBytes of an answer.
	transferTimeout = 30 * time.Second
)

// exchange is one request with a form, and its response.
type exchange struct {
	response http.ResponseWriter
	request  *http.Request
	// memory holds the form, and the answer until the client has read it.
	memory *budget.Reservation
}

// reservingReader reserves memory for the bytes that have arrived, so a stalled
// upload holds none for the rest.
type reservingReader struct {
	io.ReadCloser
	memory *budget.Reservation
}

func (r reservingReader) Read(buffer []byte) (int, error) {
	count, err := r.ReadCloser.Read(buffer)
	if refusal := r.memory.Grow(formCopyCount * int64(count)); refusal != nil {
		return 0, refusal
	}
	return count, err
}

// DecodeJSONBody decodes a body of at most maxBytes into value, and reserves the memory of both.
func DecodeJSONBody(w http.ResponseWriter, r *http.Request, maxBytes int64, memory *budget.Reservation, value any) error {
	return json.NewDecoder(reservingReader{http.MaxBytesReader(w, r.Body, maxBytes), memory}).Decode(value)
}

func (e exchange) parseForm() error {
	r := e.request
	if r.ContentLength != 0 {
		r.Body = reservingReader{http.MaxBytesReader(e.response, r.Body, maxFormBytes), e.memory}
	}
	return e.receiveBody(func() error {
		err := r.ParseForm()
		if err == nil {
			err = r.ParseMultipartForm(maxFormBytes)
		}
		if errors.Is(err, http.ErrNotMultipart) {
			return nil
		}
		return err
	})
}

// receiveBody bounds the duration of read, which consumes the body of the request.
func (e exchange) receiveBody(read func() error) error {
	connection := http.NewResponseController(e.response)
	if e.request.ContentLength != 0 {
		_ = connection.SetReadDeadline(time.Now().Add(transferTimeout)) // It fails only if there is no connection.
	}
	switch err := read(); {
	case errors.Is(err, budget.ErrExhausted):
		return err
	case err != nil:
		return ErrInvalidParameter.Errorf("cannot parse the form (the limit is %d bytes): %w", maxFormBytes, err)
	}
	_ = connection.SetReadDeadline(time.Time{}) // An expired deadline would cancel the query.
	return nil
}

// writeBody sends a part of a response. A write fails only if the client has gone or
// has stopped reading.
func writeBody(response http.ResponseWriter, content []byte) error {
	timeout := transferTimeout * time.Duration(1+len(content)/(2*flushBytes))
	_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(timeout)) // net/http clears it after the request.
	_, err := response.Write(content)
	return err
}

// reserveAnswer reserves a result, and the buffers that print and compress it.
func (e exchange) reserveAnswer(resultBytes int64) error {
	const printedBytesPerByte = 4
	return e.memory.Grow(resultBytes + 2*min(printedBytesPerByte*resultBytes, 2*flushBytes))
}

const rowOverheadBytes = 16

func measureResult(result *query.Result) (bytes int64) {
	if m := result.Matrix; m != nil {
		// The writer holds the text of each step, and that of one whole row.
		bytes += m.MeasureBytes() + int64(min(m.RowCount(), 1)*m.Steps.Count)*(int64(unsafe.Sizeof(stepText{}))+pointBufferBytes)
		for index, point := range m.Histograms {
			if index > 0 && point != nil && point == m.Histograms[index-1] { // Each use has a text of its own.
				bytes += int64(point.Size())
			}
		}
	}
	for _, series := range result.Samples {
		bytes += int64(series.Metric.ByteSize()) + rowOverheadBytes + 16*int64(len(series.Floats))
		for _, point := range series.Histograms {
			bytes += int64(point.H.Size())
		}
	}
	return bytes
}

func measureMetadata(result *query.MetadataResult) (bytes int64) {
	for _, set := range result.Series {
		bytes += int64(set.ByteSize()) + rowOverheadBytes
	}
	for _, value := range result.Values {
		bytes += int64(len(value)) + rowOverheadBytes
	}
	return bytes
}
