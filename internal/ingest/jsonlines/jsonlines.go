// Package jsonlines reads and writes VictoriaMetrics's format for export and import. A line holds samples of one series:
//
//	{"metric":{"__name__":"up","job":"node"},"values":[1,0.5,null,"NaN","Infinity"],"timestamps":[1000,2000,3000,4000,5000]}
//
// null is a stale marker. So is a bare NaN, which is how vmctl prints one. As an extension,
// "histograms" lists native histograms, each a base64 Histogram message of remote write 1.0.
package jsonlines

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/valyala/fastjson"

	"panedb/internal/ingest/batch"
)

const (
	// MaxLineBytes is VictoriaMetrics's default limit.
	MaxLineBytes = 10 << 20
	// targetLineBytes keeps the lines of AppendSeries far below MaxLineBytes.
	targetLineBytes = 1 << 20
	maxFloatCount   = targetLineBytes / 40
	// parsedValueBytes bounds the memory of parsing and converting one JSON value.
	parsedValueBytes = 128
	// maxBracketCount is far above the five brackets of a line and those in its label values.
	maxBracketCount = 1 << 16
	// histogramBytesPerCharacter bounds the memory of decoding one histogram, in which a bucket can have one byte and a span two.
	histogramBytesPerCharacter = 24
)

// AppendSeries appends the lines of series to buffer. metric is the JSON object of its labels.
func AppendSeries(buffer, metric []byte, series promql.Series) []byte {
	for floats := range slices.Chunk(series.Floats, maxFloatCount) {
		buffer = append(append(append(buffer, `{"metric":`...), metric...), `,"values":[`...)
		for _, point := range floats {
			buffer = append(appendValue(buffer, point.F), ',')
		}
		buffer = append(buffer[:len(buffer)-1], `],"timestamps":[`...)
		for _, point := range floats {
			buffer = append(strconv.AppendInt(buffer, point.T, 10), ',')
		}
		buffer = append(buffer[:len(buffer)-1], "]}\n"...)
	}
	for points := series.Histograms; len(points) > 0; {
		buffer = append(append(append(buffer, `{"metric":`...), metric...), `,"histograms":[`...)
		for start := len(buffer); len(points) > 0 && len(buffer)-start < targetLineBytes; points = points[1:] {
			message := prompb.FromFloatHistogram(points[0].T, points[0].H)
			encoded, _ := message.Marshal() // The message has no field that can fail.
			buffer = append(base64.StdEncoding.AppendEncode(append(buffer, '"'), encoded), `",`...)
		}
		buffer = append(buffer[:len(buffer)-1], "]}\n"...)
	}
	return buffer
}

func appendValue(buffer []byte, number float64) []byte {
	switch magnitude := math.Abs(number); {
	case value.IsStaleNaN(number):
		return append(buffer, "null"...)
	case math.IsNaN(number):
		return append(buffer, `"NaN"`...)
	case math.IsInf(number, 1):
		return append(buffer, `"Infinity"`...)
	case math.IsInf(number, -1):
		return append(buffer, `"-Infinity"`...)
	case magnitude >= 1 && magnitude < 1<<53 && number == math.Trunc(number):
		return strconv.AppendInt(buffer, int64(number), 10)
	}
	return strconv.AppendFloat(buffer, number, 'g', -1, 64)
}

// Decode calls visit for each line of input. visit must not keep the slices of a series. reserve is
// called for each growth of the decoder's memory. An error of the format is batch.ErrMalformedRequest.
func Decode(input io.Reader, reserve func(bytes int64) error, visit func(promql.Series) error) error {
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, MaxLineBytes)
	decoder, lineNumber := lineDecoder{reserve: reserve}, 1
	for ; lines.Scan(); lineNumber++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(lines.Bytes(), []byte("\ufeff")))
		if lines.Err() != nil { // The line is the part that has arrived.
			break
		} else if len(line) == 0 {
			continue
		}
		if err := decoder.decodeLine(line); decoder.refusal != nil {
			return decoder.refusal
		} else if err != nil {
			return batch.ErrMalformedRequest.Errorf("line %d: %s", lineNumber, batch.TruncateText(err.Error(), 256))
		} else if err := visit(decoder.series); err != nil {
			return err
		}
	}
	if errors.Is(lines.Err(), bufio.ErrTooLong) {
		return batch.ErrRequestTooLarge.Errorf("line %d is longer than %d bytes; divide its samples among several lines", lineNumber, MaxLineBytes)
	}
	return lines.Err()
}

type lineDecoder struct {
	parser  fastjson.Parser
	builder labels.ScratchBuilder
	series  promql.Series
	text    []byte

	reserve func(bytes int64) error
	// reservedBytes covers the largest line so far. refusal is the error of reserve.
	reservedBytes int
	refusal       error
}

// reserveLine makes the reservation cover a line that takes size bytes.
func (d *lineDecoder) reserveLine(size int) error {
	if size > d.reservedBytes {
		d.refusal, d.reservedBytes = d.reserve(int64(size-d.reservedBytes)), size
	}
	return d.refusal
}

func (d *lineDecoder) decodeLine(line []byte) (err error) {
	bracketCount := bytes.Count(line, []byte{'['}) + bytes.Count(line, []byte{'{'})
	if bracketCount > maxBracketCount {
		return fmt.Errorf("it has over %d opening brackets, expected one object of arrays", maxBracketCount)
	}
	size := 2 * (len(line) + parsedValueBytes*(bracketCount+bytes.Count(line, []byte{','})+bytes.Count(line, []byte{':'})))
	if err := d.reserveLine(size); err != nil {
		return err
	}
	if bytes.IndexByte(line, '\\') >= 0 {
		if d.text, err = appendUnescaped(d.text[:0], line); err != nil {
			return err
		}
		line = d.text // The parser copies it.
	}
	root, err := d.parser.ParseBytes(line)
	if err != nil {
		return fmt.Errorf("invalid JSON: %w", err)
	}
	if err := d.decodeLabels(root.GetObject("metric")); err != nil {
		return err
	}
	values, timestamps, histograms := root.GetArray("values"), root.GetArray("timestamps"), root.GetArray("histograms")
	if len(values) != len(timestamps) || len(values)+len(histograms) == 0 {
		return fmt.Errorf(`got %d "values" and %d "timestamps", expected two arrays of equal length that are not empty`, len(values), len(timestamps))
	}
	d.series.Floats, d.series.Histograms = slices.Grow(d.series.Floats[:0], len(values))[:len(values)], d.series.Histograms[:0]
	for index := range values {
		point := &d.series.Floats[index]
		if point.T, err = timestamps[index].Int64(); err != nil {
			return fmt.Errorf(`"timestamps" has %s, expected an integer of Unix milliseconds`, timestamps[index])
		} else if point.F, err = d.decodeValue(values[index]); err != nil {
			return fmt.Errorf(`"values" has %s, expected a number, null, "NaN", "Infinity" or "-Infinity"`, values[index])
		}
	}
	for _, element := range histograms {
		var message prompb.Histogram
		if err := d.reserveLine(size + histogramBytesPerCharacter*len(element.GetStringBytes())); err != nil {
			return err
		}
		if d.text, err = base64.StdEncoding.AppendDecode(d.text[:0], element.GetStringBytes()); err != nil || len(d.text) == 0 || message.Unmarshal(d.text) != nil {
			return fmt.Errorf(`"histograms" has %.64s, expected a Histogram message in base64`, element)
		}
		d.series.Histograms = append(d.series.Histograms, promql.HPoint{T: message.Timestamp, H: message.ToFloatHistogram()})
		size += d.series.Histograms[len(d.series.Histograms)-1].H.Size()
	}
	return nil
}

func (d *lineDecoder) decodeLabels(metric *fastjson.Object) (err error) {
	if metric == nil || metric.Len() == 0 {
		return errors.New(`expected an object whose "metric" is an object of labels`)
	}
	d.builder.Reset()
	metric.Visit(func(name []byte, labelValue *fastjson.Value) {
		if labelValue.Type() != fastjson.TypeString {
			err = fmt.Errorf("the label %q has the value %s, expected a string", name, labelValue)
		} else if text := labelValue.GetStringBytes(); len(text) > 0 {
			d.builder.Add(string(name), string(text))
		}
	})
	d.builder.Sort()
	d.series.Metric = d.builder.Labels()
	if name, isRepeated := d.series.Metric.HasDuplicateLabelNames(); isRepeated {
		return fmt.Errorf("the label %q is repeated", name)
	}
	return err
}

// decodeValue does not use the library's conversion, which can be wrong in the last bit.
func (d *lineDecoder) decodeValue(element *fastjson.Value) (float64, error) {
	if element.Type() == fastjson.TypeString {
		number, err := strconv.ParseFloat(string(element.GetStringBytes()), 64)
		if math.IsNaN(number) {
			number = math.Float64frombits(value.NormalNaN)
		}
		return number, err
	}
	d.text = element.MarshalTo(d.text[:0])
	number, err := strconv.ParseFloat(string(d.text), 64)
	if math.IsNaN(number) || element.Type() == fastjson.TypeNull {
		return math.Float64frombits(value.StaleNaN), nil
	}
	return number, err
}

// DecodeBatch decodes the lines in output.Buffer.
func DecodeBatch(output *batch.Batch) error {
	output.SeriesMajor = true
	reserve := func(size int64) error {
		output.Charge(int(size))
		return output.Err()
	}
	return Decode(bytes.NewReader(output.Buffer), reserve, func(decoded promql.Series) error {
		series := output.BindLabels(decoded.Metric)
		for _, point := range decoded.Floats {
			output.AddFloat(&series, point.T, point.F)
		}
		for _, point := range decoded.Histograms {
			if output.Charge(batch.EstimateSampleBytes(point.H)) {
				output.AddHistogram(&series, point.T, point.H)
			}
		}
		return output.Err()
	})
}
