package api

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/api/pointzip"
	"panedb/internal/matrix"
	"panedb/internal/query"
	"panedb/internal/work"
)

// flushBytes is the body size from which an answer is streamed. A smaller one
// is sent in one write, with a Content-Length.
const flushBytes = 1 << 20

// answerWriter encodes one successful answer.
type answerWriter struct {
	response  http.ResponseWriter
	body      []byte
	streaming bool
	// printedBytes counts the flushed bytes before compression. err is that of the last flush.
	printedBytes int64
	err          error
	// stepTexts holds the text of each of formattedSteps. Panels that refresh together share them.
	stepTexts      []stepText
	formattedSteps matrix.Steps
	// usesPointzip selects encoder, instead of the general compressor of compressResponses.
	usesPointzip bool
	encoder      pointzip.Encoder
	compressed   []byte
}

// stepText opens the point of one step: `[time,"`. Its fixed size makes it cheap to copy.
type stepText struct {
	text   [stepTextBytes]byte
	length int
}

const (
	stepTextBytes = 24 // Enough for any int64 time.
	// pointBufferBytes is the space that printing one point may overwrite.
	pointBufferBytes = stepTextBytes + floatBufferBytes
)

var answerWriterPool = sync.Pool{New: func() any { return new(answerWriter) }}

func setCoverageHeaders(header http.Header, coverage query.Coverage) {
	header.Set("X-Panedb-Watermark", strconv.FormatInt(coverage.Watermark, 10))
	header.Set("X-Panedb-Epoch", strconv.FormatUint(coverage.Number, 10))
	header.Set("X-Panedb-Quantile-Error", string(appendFloat(nil, coverage.QuantileError)))
}

func startAnswer(response http.ResponseWriter, coverage query.Coverage) *answerWriter {
	header := response.Header()
	header.Set("Content-Type", "application/json")
	setCoverageHeaders(header, coverage)
	w := answerWriterPool.Get().(*answerWriter)
	w.response, w.body, w.streaming, w.usesPointzip = response, w.body[:0], false, false
	w.printedBytes, w.err = 0, nil
	w.writeRaw(`{"status":"success","data":`)
	return w
}

func (w *answerWriter) finishAnswer(ctx context.Context, coverage query.Coverage, warnings, infos []string) {
	w.writeAnnotations(`,"warnings":`, warnings)
	w.writeAnnotations(`,"infos":`, infos)
	w.body = strconv.AppendInt(append(w.body, `,"coverage":{"watermark":`...), coverage.Watermark, 10)
	w.body = strconv.AppendUint(append(w.body, `,"epoch":`...), coverage.Number, 10)
	w.body = appendFloat(append(w.body, `,"quantileError":`...), coverage.QuantileError)
	w.body = strconv.AppendInt(append(w.body, `,"producers":`...), int64(coverage.Producers), 10)
	w.body = strconv.AppendInt(append(w.body, `,"laggingProducers":`...), int64(coverage.LaggingProducers), 10)
	w.writeRaw("}}")
	w.flush(true)
	work.Record(ctx, work.Counts{work.BytesSent: w.printedBytes})
	w.response = nil
	answerWriterPool.Put(w)
}

func (w *answerWriter) flush(isLast bool) {
	content := w.body
	if w.usesPointzip && (w.streaming || len(content) >= minCompressedBytes) {
		w.response.Header().Set("Content-Encoding", "gzip")
		w.compressed = w.encoder.Append(w.compressed[:0], content, isLast)
		content = w.compressed
	}
	if isLast && !w.streaming {
		w.response.Header().Set("Content-Length", strconv.Itoa(len(content)))
	}
	w.err = writeBody(w.response, content)
	w.printedBytes += int64(len(w.body))
	w.body, w.streaming = w.body[:0], true
}

func (w *answerWriter) writeRaw(text string) { w.body = append(w.body, text...) }

func (w *answerWriter) writeAnnotations(key string, texts []string) {
	if len(texts) > 0 {
		w.writeRaw(key)
		w.writeStrings(texts)
	}
}

// writeArray writes a JSON array of count elements.
func (w *answerWriter) writeArray(count int, writeElement func(index int)) {
	w.writeRaw("[")
	for index := 0; index < count && w.err == nil; index++ {
		if index > 0 {
			w.writeRaw(",")
		}
		writeElement(index)
		if len(w.body) >= flushBytes {
			w.flush(false)
		}
	}
	w.writeRaw("]")
}

func (w *answerWriter) writeStrings(texts []string) {
	w.writeArray(len(texts), func(i int) { w.body = appendString(w.body, texts[i]) })
}

func writeMetadata(ctx context.Context, response http.ResponseWriter, result *query.MetadataResult) {
	w := startAnswer(response, result.Coverage)
	if len(result.Series) > 0 {
		w.writeArray(len(result.Series), func(i int) { w.body = appendLabels(w.body, result.Series[i]) })
	} else {
		w.writeStrings(result.Values)
	}
	w.finishAnswer(ctx, result.Coverage, result.Warnings, result.Infos)
}

// writeResult adds stats, which is JSON, unless it is nil.
func writeResult(ctx context.Context, response http.ResponseWriter, result *query.Result, stats []byte) {
	w := startAnswer(response, result.Coverage)
	w.writeRaw(`{"resultType":"` + string(result.Type) + `","result":`)
	m := result.Matrix
	switch {
	case result.Type == parser.ValueTypeString:
		w.body = append(appendTime(append(w.body, '['), result.Time), ',')
		w.body = append(appendString(w.body, result.String), ']')
	case result.Type == parser.ValueTypeScalar:
		w.body = appendFloatPoint(w.body, m.Steps.Start, m.Values[0])
	case m == nil:
		w.writeArray(len(result.Samples), func(i int) { w.writeSamples(result.Samples[i]) })
	case result.Type == parser.ValueTypeVector:
		w.writeArray(m.RowCount(), func(row int) { w.writeVectorRow(m, row) })
	default:
		w.usesPointzip = acceptsCompression(response) && suitsPointzip(m)
		if m.RowCount() > 0 {
			w.formatSteps(m.Steps)
		}
		w.writeArray(m.RowCount(), func(row int) { w.writeMatrixRow(m, row) })
	}
	if stats != nil {
		w.body = append(append(w.body, `,"stats":`...), stats...)
	}
	w.writeRaw("}")
	w.finishAnswer(ctx, result.Coverage, result.Warnings, result.Infos)
}

func (w *answerWriter) startSeries(set labels.Labels) {
	w.body = appendLabels(append(w.body, `{"metric":`...), set)
}

func (w *answerWriter) writeVectorRow(m *matrix.Matrix, row int) {
	w.startSeries(m.Labels[row])
	if point := m.Histogram(row, 0); point != nil {
		w.body = appendHistogramPoint(append(w.body, `,"histogram":`...), m.Steps.Start, point)
	} else {
		w.body = appendFloatPoint(append(w.body, `,"value":`...), m.Steps.Start, m.Values[row])
	}
	w.writeRaw("}")
}

// formatSteps prints each timestamp once for all rows.
func (w *answerWriter) formatSteps(steps matrix.Steps) {
	if steps == w.formattedSteps {
		return
	}
	w.formattedSteps, w.stepTexts = steps, slices.Grow(w.stepTexts[:0], steps.Count)[:steps.Count]
	for step := range w.stepTexts {
		target := &w.stepTexts[step]
		target.length = len(append(appendTime(append(target.text[:0], '['), steps.Time(step)), `,"`...))
	}
}

func (w *answerWriter) writeMatrixRow(m *matrix.Matrix, row int) {
	w.startSeries(m.Labels[row])
	w.writeRowFloats(m.Row(row))
	if m.Histograms != nil {
		var points []promql.HPoint
		for step := range m.Steps.Count {
			if point := m.Histogram(row, step); point != nil {
				points = append(points, promql.HPoint{T: m.Steps.Time(step), H: point})
			}
		}
		w.writeHistograms(points)
	}
	w.writeRaw("}")
}

func (w *answerWriter) writeRowFloats(points []float64) {
	body := slices.Grow(append(w.body, `,"values":[`...), len(points)*pointBufferBytes)
	length, output := len(body), body[:cap(body)]
	for step, point := range points {
		if matrix.IsAbsent(point) {
			continue
		}
		opening := &w.stepTexts[step]
		*(*[stepTextBytes]byte)(output[length:]) = opening.text
		length += opening.length
		length += putFloat((*[floatBufferBytes]byte)(output[length:]), point)
		length += copy(output[length:length+3], `"],`)
	}
	if length > len(body) {
		output[length-1] = ']'
		w.body = output[:length]
	}
}

func (w *answerWriter) writeSamples(series promql.Series) {
	w.startSeries(series.Metric)
	if len(series.Floats) > 0 {
		w.writeRaw(`,"values":`)
		w.writeArray(len(series.Floats), func(i int) { w.body = appendFloatPoint(w.body, series.Floats[i].T, series.Floats[i].F) })
	}
	w.writeHistograms(series.Histograms)
	w.writeRaw("}")
}

func (w *answerWriter) writeHistograms(points []promql.HPoint) {
	if len(points) > 0 {
		w.writeRaw(`,"histograms":`)
		w.writeArray(len(points), func(i int) { w.body = appendHistogramPoint(w.body, points[i].T, points[i].H) })
	}
}
