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
		w.template = e.parts[segment.Target.layout.index][WholeScrape+1].first
		var scrapes []Scrape
		for number := segment.Number; number < segment.Number+int64(segment.ScrapeCount); number++ {
			scrapes = append(scrapes, e.fleet.GetScrape(segment.Target, number))
		}
		w.appendScrapes(scrapes)
	}
	*uncompressed = w.output
	buffer = slices.Grow(buffer[:0], s2.MaxEncodedLen(len(w.output)))
	return buffer, s2.EncodeSnappy(buffer[:cap(buffer)], w.output), w.sampleCount
}

type bulkWriter struct {
	template    *template
	output      []byte
	sampleCount int
}

// appendScrapes appends one TimeSeries message for each series of consecutive scrapes of one target.
func (w *bulkWriter) appendScrapes(scrapes []Scrape) {
	first, last := getGenerationRange(scrapes)
	variables := make([][]byte, last-first+1)
	for index := range variables {
		variables[index] = w.template.appendVariables(nil, &scrapes[0], first+int64(index))
	}
	var timestamps []int64
	var values []float64
	for slotIndex, inPod := range scrapes[0].target.layout.inPod {
		for index := 0; index == 0 || inPod && index < len(variables); index++ {
			timestamps, values = Series{scrapes: scrapes, slotIndex: slotIndex, generation: first + int64(index)}.AppendSamples(timestamps[:0], values[:0])
			w.appendSeries(&w.template.labels[slotIndex], variables[index], timestamps, values)
		}
	}
}

func (w *bulkWriter) appendSeries(t *labelTemplate, variables []byte, timestamps []int64, values []float64) {
	const sampleSize = 1 + 8 + 1 + timestampSize
	output := binary.AppendUvarint(append(w.output, 1<<3|2), uint64(len(t.encoded)+len(values)*(2+sampleSize)))
	output = append(output, t.encoded...)
	applyPatches(output[len(output)-len(t.encoded):], t.patches, variables)
	for i, value := range values {
		output = binary.LittleEndian.AppendUint64(append(output, 2<<3|2, sampleSize, 1<<3|1), math.Float64bits(value))
		output = binary.AppendUvarint(append(output, 2<<3), uint64(timestamps[i]))
	}
	w.output, w.sampleCount = output, w.sampleCount+len(values)
}
