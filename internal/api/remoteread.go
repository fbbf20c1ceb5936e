package api

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"google.golang.org/protobuf/encoding/protowire"

	"panedb/internal/query"
)

// sampledPointBytes is the memory of a float in a prompb.ReadResponse, with its two encodings.
const sampledPointBytes = 96

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// serveRemoteRead implements Prometheus's remote read. All its queries read one epoch.
func (x exportEndpoints) serveRemoteRead(ctx context.Context, e exchange) error {
	request, err := decodeReadRequest(e)
	if err != nil {
		return err
	}
	selectors, err := x.parseReadSelectors(request.Queries)
	if err != nil {
		return err
	}
	visitQueries := func(visit func(queryIndex int, series promql.Series) error) error {
		next := query.ExportRequest{LaterSelectors: selectors[min(1, len(selectors)):]}
		for index, current := range request.Queries {
			next.Selectors, next.Start, next.End = selectors[index:index+1], current.StartTimestampMs, current.EndTimestampMs
			export, err := x.openExport(ctx, e, next)
			if err != nil {
				return err
			}
			next.At, next.LaterSelectors = new(export.Coverage.Published), nil
			if err := export.VisitSeries(ctx, func(series promql.Series) error { return visit(index, series) }); err != nil {
				return err
			}
		}
		return nil
	}
	if !slices.Contains(request.AcceptedResponseTypes, prompb.ReadRequest_STREAMED_XOR_CHUNKS) {
		return writeSampledResponse(e, len(request.Queries), visitQueries)
	}
	frames := frameWriter{body: bodyStream{exchange: e, contentType: "application/x-streamed-protobuf; proto=prometheus.ChunkedReadResponse"}}
	if err = visitQueries(frames.addSeries); err == nil {
		err = frames.finishFrame()
	}
	return frames.body.finish(err)
}

func decodeReadRequest(e exchange) (request prompb.ReadRequest, err error) {
	var body []byte
	err = e.receiveBody(func() (err error) {
		body, err = io.ReadAll(e.request.Body)
		return err
	})
	if err != nil {
		return request, err
	}
	size, err := snappy.DecodedLen(body)
	if err == nil && size > maxFormBytes {
		return request, ErrInvalidParameter.Errorf("the read request has %d bytes, over the limit of %d", size, maxFormBytes)
	} else if err == nil {
		// An empty matcher has 2 bytes, and takes about 100 when decoded.
		const decodedBytesPerByte = 64
		if err := e.memory.Grow(decodedBytesPerByte * int64(size)); err != nil {
			return request, err
		}
		body, err = snappy.Decode(nil, body)
	}
	if err == nil {
		err = request.Unmarshal(body)
	}
	if err != nil {
		return request, ErrInvalidParameter.Errorf("the body is not a prometheus.ReadRequest in snappy: %w", err)
	}
	return request, nil
}

// parseReadSelectors keeps the equalities on replica labels exact where the other matchers are no selector. Its user has then written one.
func (x exportEndpoints) parseReadSelectors(queries []*prompb.Query) ([][]*labels.Matcher, error) {
	texts := make([]string, len(queries))
	for index, current := range queries {
		texts[index] = formatMatchers(current.Matchers, x.getReplicaLabels())
	}
	selectors, err := x.engine.ParseSelectors("matchers", texts)
	hasChanged := false
	for index, matchers := range selectors {
		if !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool { return !matcher.Matches("") }) {
			texts[index], hasChanged = formatMatchers(queries[index].Matchers, nil), true
		}
	}
	if !hasChanged {
		return selectors, err
	}
	return x.engine.ParseSelectors("matchers", texts)
}

// formatMatchers returns a selector, so that the limits of a query apply to its patterns. Prometheus adds an
// equality for each of its external labels. Its writes have lost those of replicaLabels, so they may be absent.
func formatMatchers(matchers []*prompb.LabelMatcher, replicaLabels []string) string {
	operators := map[prompb.LabelMatcher_Type]string{prompb.LabelMatcher_EQ: "=", prompb.LabelMatcher_NEQ: "!=", prompb.LabelMatcher_RE: "=~", prompb.LabelMatcher_NRE: "!~"}
	texts := make([]string, len(matchers))
	for index, matcher := range matchers {
		operator, isKnown := operators[matcher.Type]
		if !isKnown {
			operator = fmt.Sprintf(" type %d ", matcher.Type)
		}
		value := matcher.Value
		if matcher.Type == prompb.LabelMatcher_EQ && slices.Contains(replicaLabels, matcher.Name) {
			operator, value = "=~", regexp.QuoteMeta(value)+"|"
		}
		texts[index] = strconv.QuoteToASCII(matcher.Name) + operator + strconv.QuoteToASCII(value)
	}
	return "{" + strings.Join(texts, ",") + "}"
}

// frameWriter encodes a streamed response. A series has one frame, since Prometheus's client takes each frame for another series.
//
//	frame = uvarint(size) crc32c:uint32be ChunkedReadResponse
type frameWriter struct {
	body bodyStream
	// These describe the frame that is being filled.
	queryIndex int
	metric     labels.Labels
	// chunks holds encoded fields of a ChunkedSeries, so that a frame needs no second copy.
	chunks [][]byte
	// reservedBytes is the largest chunkBytes so far, which is in the exchange's reservation.
	chunkBytes, reservedBytes int
}

func (w *frameWriter) addSeries(queryIndex int, series promql.Series) error {
	if queryIndex != w.queryIndex || !labels.Equal(series.Metric, w.metric) {
		if err := w.finishFrame(); err != nil {
			return err
		}
		w.queryIndex, w.metric = queryIndex, series.Metric
	}
	for index, point := range series.Histograms { // The encoder can change their buckets.
		series.Histograms[index].H = point.H.Copy()
	}
	chunks := storage.NewSeriesToChunkEncoder(promql.NewStorageSeries(series)).Iterator(nil)
	for chunks.Next() {
		meta := chunks.At()
		if err := w.addChunk(prompb.Chunk{MinTimeMs: meta.MinTime, MaxTimeMs: meta.MaxTime, Type: prompb.Chunk_Encoding(meta.Chunk.Encoding()), Data: meta.Chunk.Bytes()}); err != nil {
			return err
		}
	}
	return chunks.Err()
}

func (w *frameWriter) addChunk(chunk prompb.Chunk) error {
	field, err := (&prompb.ChunkedSeries{Chunks: []prompb.Chunk{chunk}}).Marshal()
	if w.chunks, w.chunkBytes = append(w.chunks, field), w.chunkBytes+len(field); err == nil && w.chunkBytes > w.reservedBytes {
		err = w.body.memory.Grow(int64(w.chunkBytes - w.reservedBytes))
		w.reservedBytes = w.chunkBytes
	}
	return err
}

func (w *frameWriter) finishFrame() error {
	if len(w.chunks) == 0 {
		return nil
	}
	const seriesField = 1
	labelFields, labelErr := (&prompb.ChunkedSeries{Labels: prompb.FromLabels(w.metric, nil)}).Marshal()
	prefix, err := (&prompb.ChunkedReadResponse{QueryIndex: int64(w.queryIndex)}).Marshal()
	if err = cmp.Or(labelErr, err); err != nil {
		return err
	}
	prefix = protowire.AppendVarint(protowire.AppendTag(prefix, seriesField, protowire.BytesType), uint64(len(labelFields)+w.chunkBytes))
	prefix = append(prefix, labelFields...)
	checksum := crc32.Checksum(prefix, castagnoliTable)
	for _, field := range w.chunks {
		checksum = crc32.Update(checksum, castagnoliTable, field)
	}
	header := binary.BigEndian.AppendUint32(binary.AppendUvarint(w.body.pending, uint64(len(prefix)+w.chunkBytes)), checksum)
	w.body.pending = append(header, prefix...)
	for _, field := range w.chunks {
		w.body.pending = append(w.body.pending, field...)
		if err := w.body.flushIfFull(); err != nil {
			return err
		}
	}
	clear(w.chunks)
	w.chunks, w.chunkBytes = w.chunks[:0], 0
	return nil
}

// writeSampledResponse answers a client that cannot stream. The whole response is in memory.
func writeSampledResponse(e exchange, queryCount int, visitQueries func(func(int, promql.Series) error) error) error {
	response := prompb.ReadResponse{Results: make([]*prompb.QueryResult, queryCount)}
	for index := range response.Results {
		response.Results[index] = &prompb.QueryResult{}
	}
	var previous labels.Labels
	err := visitQueries(func(queryIndex int, series promql.Series) error {
		size := int(series.Metric.ByteSize())*formCopyCount + sampledPointBytes*len(series.Floats)
		for _, point := range series.Histograms {
			size += formCopyCount * point.H.Size()
		}
		if err := e.memory.Grow(int64(size)); err != nil {
			return fmt.Errorf("select fewer samples, or use a client that accepts STREAMED_XOR_CHUNKS: %w", err)
		}
		result := response.Results[queryIndex]
		if len(result.Timeseries) == 0 || !labels.Equal(previous, series.Metric) {
			result.Timeseries, previous = append(result.Timeseries, &prompb.TimeSeries{Labels: prompb.FromLabels(series.Metric, nil)}), series.Metric
		}
		target := result.Timeseries[len(result.Timeseries)-1]
		target.Samples = slices.Grow(target.Samples, len(series.Floats))
		for _, point := range series.Floats {
			target.Samples = append(target.Samples, prompb.Sample{Timestamp: point.T, Value: point.F})
		}
		for _, point := range series.Histograms {
			target.Histograms = append(target.Histograms, prompb.FromFloatHistogram(point.T, point.H))
		}
		return nil
	})
	if err != nil {
		return err
	}
	message, err := response.Marshal()
	if err != nil {
		return err
	}
	e.response.Header().Set("Content-Type", "application/x-protobuf")
	e.response.Header().Set("Content-Encoding", "snappy")
	e.response.WriteHeader(http.StatusOK)
	_ = writeBody(e.response, snappy.Encode(nil, message))
	return nil
}
