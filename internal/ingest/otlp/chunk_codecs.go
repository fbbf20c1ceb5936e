package otlp

import (
	"bytes"
	"slices"
	"strconv"

	"panedb/internal/ingest/protofield"
)

// childTags and childNames have, by level, the fields that hold the messages of the next one.
var (
	childTags = [pointLevel][]uint64{
		{resourceMetricsTag}, {scopeMetricsTag}, {metricTag}, {gaugeTag, sumTag, histogramTag, exponentialHistogramTag, summaryTag}, {dataPointTag},
	}
	childNames = [pointLevel][]string{
		{"resourceMetrics", "resource_metrics"}, {"scopeMetrics", "scope_metrics"}, {"metrics"},
		{"gauge", "sum", "histogram", "exponentialHistogram", "exponential_histogram", "summary"}, {"dataPoints", "data_points"},
	}
)

const exponentialHistogramTag, timestampTag = 10<<3 | bytesType, 3<<3 | fixed64Type

type protobufCodec struct{}

func (protobufCodec) splitMessage(message []byte, level int, visit func(child []byte)) (rest envelope, isUsual bool) {
	reader := protofield.Reader{Rest: message}
	for field := reader.Rest; reader.ReadField(); field = reader.Rest {
		switch {
		case !slices.Contains(childTags[level], reader.Tag):
			rest.prefix = append(rest.prefix, field[:len(field)-len(reader.Rest)]...)
		case level == metricLevel && rest.childTag != 0:
			return rest, false
		default:
			rest.childTag = reader.Tag
			visit(reader.Bytes)
		}
	}
	return rest, reader.Err == nil
}

func (protobufCodec) readTimestamp(point []byte) (timestamp uint64) {
	for reader := (protofield.Reader{Rest: point}); reader.ReadField(); {
		if reader.Tag == timestampTag {
			timestamp = reader.Integer
		}
	}
	return timestamp
}

func (protobufCodec) appendChild(children []byte, parent *envelope, child []byte) []byte {
	return appendField(children, parent.childTag, child)
}

// jsonCodec takes valid JSON. The decoders of the libraries would copy each message.
type jsonCodec struct{}

func (jsonCodec) splitMessage(message []byte, level int, visit func(child []byte)) (rest envelope, isUsual bool) {
	isUsual = true
	visitJSONFields(message, func(name []byte, start, end int) {
		switch {
		case !slices.Contains(childNames[level], string(name)) || message[start] == 'n':
		case rest.prefix != nil || level != metricLevel && message[start] != '[':
			isUsual = false
		case level == metricLevel:
			rest = envelope{prefix: message[:start], suffix: message[end:]}
			visit(message[start:end])
		default:
			rest = envelope{prefix: message[:start+1], suffix: message[end-1:]}
			for start, end = findJSONValue(message, start+1); start < end; start, end = findJSONValue(message, end) {
				visit(message[start:end])
			}
		}
	})
	return rest, isUsual
}

func (jsonCodec) readTimestamp(point []byte) (timestamp uint64) {
	visitJSONFields(point, func(name []byte, start, end int) {
		if string(name) == "timeUnixNano" || string(name) == "time_unix_nano" {
			timestamp, _ = strconv.ParseUint(string(bytes.Trim(point[start:end], `"`)), 10, 64) // Parse reports a wrong number.
		}
	})
	return timestamp
}

func (jsonCodec) appendChild(children []byte, _ *envelope, child []byte) []byte {
	if len(children) > 0 {
		children = append(children, ',')
	}
	return append(children, child...)
}

// visitJSONFields passes the name of each field and the range of its value. A value that is no object has none.
func visitJSONFields(object []byte, visit func(name []byte, start, end int)) {
	first := len(object) - len(bytes.TrimLeft(object, " \t\r\n"))
	if object[first] != '{' {
		return
	}
	for nameStart, nameEnd := findJSONValue(object, first+1); nameStart < nameEnd; {
		start, end := findJSONValue(object, nameEnd)
		visit(object[nameStart+1:nameEnd-1], start, end)
		nameStart, nameEnd = findJSONValue(object, end)
	}
}

// findJSONValue returns the range of the next name or value from offset on. It is empty at the end of an object or a list.
func findJSONValue(text []byte, offset int) (start, end int) {
	start = len(text) - len(bytes.TrimLeft(text[offset:], " \t\r\n,:"))
	if first := text[start]; first != '"' && first != '{' && first != '[' {
		return start, start + bytes.IndexAny(text[start:], " \t\r\n,]}")
	}
	for depth, index := 0, start; ; index++ {
		switch text[index] {
		case '"':
			index = findStringEnd(text, index+1)
		case '{', '[':
			depth++
		case '}', ']':
			depth--
		}
		if depth == 0 {
			return start, index + 1
		}
	}
}

// findStringEnd returns the index of the quote that ends the JSON string whose content begins at start.
func findStringEnd(text []byte, start int) (end int) {
	for end = start; text[end] != '"'; end++ {
		if text[end] == '\\' {
			end++
		}
	}
	return end
}
