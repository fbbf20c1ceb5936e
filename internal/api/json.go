package api

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"strconv"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
)

// appendTime prints Unix milliseconds as seconds.
func appendTime(buffer []byte, milliseconds int64) []byte {
	magnitude := uint64(milliseconds)
	if milliseconds < 0 {
		buffer, magnitude = append(buffer, '-'), -magnitude
	}
	if seconds := magnitude / 1000; seconds >= 1e9 && seconds < 1e10 { // From 2001 to 2286.
		const zeroDigits = 0x30303030_30303030
		buffer = binary.LittleEndian.AppendUint64(append(buffer, '0'+byte(seconds/1e9), '0'+byte(seconds/1e8%10)), spreadDigits(seconds%1e8)|zeroDigits)
	} else {
		buffer = strconv.AppendUint(buffer, seconds, 10)
	}
	if fraction := magnitude % 1000; fraction != 0 {
		buffer = append(buffer, '.', '0'+byte(fraction/100), '0'+byte(fraction/10%10), '0'+byte(fraction%10))
	}
	return buffer
}

func appendString(buffer []byte, text string) []byte {
	for i := range len(text) {
		if c := text[i]; c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' {
			quoted, _ := json.Marshal(text) // Marshaling a string cannot fail.
			return append(buffer, quoted...)
		}
	}
	return append(append(append(buffer, '"'), text...), '"')
}

func appendLabels(buffer []byte, set labels.Labels) []byte {
	buffer = append(buffer, '{')
	set.Range(func(label labels.Label) {
		buffer = append(appendString(buffer, label.Name), ':')
		buffer = append(appendString(buffer, label.Value), ',')
	})
	return append(bytes.TrimSuffix(buffer, []byte{','}), '}')
}

func appendFloatPoint(buffer []byte, time int64, value float64) []byte {
	buffer = append(appendTime(append(buffer, '['), time), `,"`...)
	return append(appendFloat(buffer, value), `"]`...)
}

// appendHistogramPoint takes the histogram's JSON form from Prometheus.
func appendHistogramPoint(buffer []byte, time int64, point *histogram.FloatHistogram) []byte {
	encoded, _ := promql.HPoint{H: point}.MarshalJSON() // It marshals only strings and integers.
	return append(appendTime(append(buffer, '['), time), encoded[len("[0"):]...)
}
