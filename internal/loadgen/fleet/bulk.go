package fleet

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
)

// labelTemplate holds the uncompressed Label messages of one slot. Its patches copy from the
// variable buffer of the layout's whole-scrape template.
type labelTemplate struct {
	encoded []byte
	patches []patch
}

func newLabelTemplate(symbols []symbol) (t labelTemplate) {
	for i, s := range symbols {
		if s >= firstVariable {
			t.patches = appendPatch(t.patches, i, s)
		}
		t.encoded = append(t.encoded, byte(s))
	}
	return t
}

var uncompressedBuffers = sync.Pool{New: func() any { return new([]byte) }}

// encodeBulkRequest is EncodeRequest for segments with a ScrapeCount. Values are most of such a
// request, and templates cannot compress those, so it uses a general-purpose compressor.
func (e *Encoder) encodeBulkRequest(buffer []byte, segments []Segment) (grown, body []byte, sampleCount int) {
	uncompressed := uncompressedBuffers.Get().(*[]byte)
	defer uncompressedBuffers.Put(uncompressed)
	w := bulkWriter{output: (*uncompressed)[:0]}
	for _, segment := range segments {
		part := &e.parts[segment.Target.layout.index][WholeScrape+1]
		scrapes := e.fleet.ListScrapes(segment.Target, segment.Number, segment.Number+int64(segment.ScrapeCount)-1)
		w.appendScrapes(part.first, scrapes)
		w.appendScrapes(part.histograms, scrapes)
	}
	*uncompressed = w.output
	buffer = slices.Grow(buffer[:0], s2.MaxEncodedLen(len(w.output)))
	return buffer, s2.EncodeSnappy(buffer[:cap(buffer)], w.output), w.sampleCount
}

// bulkWriter writes uncompressed TimeSeries messages.
type bulkWriter struct {
	output      []byte
	sampleCount int
	// These are scratch space for one series.
	sampleFields []byte
	timestamps   []int64
	values       []float64
}

// appendScrapes appends one message for each series of t in consecutive scrapes of one target.
func (w *bulkWriter) appendScrapes(t *template, scrapes []Scrape) {
	if len(t.slotIndexes) == 0 {
		return
	}
	first, last := getGenerationRange(scrapes)
	variables := make([][]byte, last-first+1)
	for index := range variables {
		variables[index] = t.appendVariables(nil, &scrapes[0], first+int64(index))
	}
	for position, slotIndex := range t.slotIndexes {
		for index := 0; index == 0 || scrapes[0].target.layout.inPod[slotIndex] && index < len(variables); index++ {
			w.appendSeries(&t.labels[position], variables[index], Series{scrapes: scrapes, slotIndex: slotIndex, generation: first + int64(index)})
		}
	}
}

func (w *bulkWriter) appendSeries(t *labelTemplate, variables []byte, series Series) {
	w.sampleCount += w.encodeSampleFields(series)
	output := binary.AppendUvarint(append(w.output, 1<<3|2), uint64(len(t.encoded)+len(w.sampleFields)))
	output = append(output, t.encoded...)
	applyPatches(output[len(output)-len(t.encoded):], t.patches, variables)
	w.output = append(output, w.sampleFields...)
}

// encodeSampleFields sets w.sampleFields.
func (w *bulkWriter) encodeSampleFields(series Series) (sampleCount int) {
	const sampleSize = 1 + 8 + 1 + timestampSize
	fields := w.sampleFields[:0]
	if series.IsHistogram() {
		w.sampleFields, sampleCount = series.appendHistogramFields(fields)
		return sampleCount
	}
	w.timestamps, w.values = series.AppendSamples(w.timestamps[:0], w.values[:0])
	for i, value := range w.values {
		fields = binary.LittleEndian.AppendUint64(append(fields, 2<<3|2, sampleSize, 1<<3|1), math.Float64bits(value))
		fields = binary.AppendUvarint(append(fields, 2<<3), uint64(w.timestamps[i]))
	}
	w.sampleFields = fields
	return len(w.values)
}
