// Package textformat decodes the Prometheus text exposition format and
// OpenMetrics 1.0 into a batch.Batch, with Prometheus's parsers.
//
// A byte-order mark, CRLF line endings, blank lines and a missing final newline
// do not change the result. A sample with no timestamp gets the arrival time of
// the request. A syntax error refuses the whole request and names the line.
package textformat

import (
	"bytes"
	"errors"
	"io"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/textparse"

	"panedb/internal/ingest/batch"
)

const (
	byteOrderMark  = "\ufeff"
	whitespace     = " \t\n"
	maxParserError = 300 // bytes of the parser's message that a reply repeats
)

var errUnexpectedCharacter = errors.New("unexpected NUL character; the text must be UTF-8")

// DecodePrometheus decodes the text exposition format in output.Buffer.
func DecodePrometheus(output *batch.Batch) error {
	return decodeText(output, func(text []byte) textparse.Parser {
		return textparse.NewPromParser(text, labels.NewSymbolTable(), false)
	})
}

// DecodeOpenMetrics decodes the OpenMetrics 1.0 text in output.Buffer.
func DecodeOpenMetrics(output *batch.Batch) error {
	return decodeText(output, func(text []byte) textparse.Parser {
		return textparse.NewOpenMetricsParser(text, labels.NewSymbolTable())
	})
}

type decoder struct {
	output *batch.Batch
	parser textparse.Parser
	text   []byte
	// offset is the start of the first line that the parser has not returned.
	// The parsers do not report positions.
	offset      int
	family      string
	description metadata.Metadata
}

func decodeText(output *batch.Batch, newParser func(text []byte) textparse.Parser) error {
	if !output.Charge(len(output.Buffer)) {
		return output.Err()
	}
	text := bytes.ReplaceAll(bytes.TrimPrefix(output.Buffer, []byte(byteOrderMark)), []byte("\r\n"), []byte("\n"))
	text = append(bytes.TrimRight(text, whitespace), '\n')
	output.Buffer = output.Buffer[:0]
	d := decoder{output: output, parser: newParser(text), text: text}
	for output.Err() == nil {
		entry, err := d.parser.Next()
		d.offset = len(text) - len(bytes.TrimLeft(text[d.offset:], whitespace))
		if errors.Is(err, io.EOF) {
			return d.finishText()
		}
		if err != nil {
			return d.newSyntaxError(err)
		}
		d.addEntry(entry)
		d.offset += bytes.IndexByte(text[d.offset:], '\n') + 1
	}
	return output.Err()
}

func (d *decoder) addEntry(entry textparse.Entry) {
	switch entry {
	case textparse.EntrySeries:
		d.addSample()
	case textparse.EntryHelp:
		family, help := d.parser.Help()
		d.startFamily(family)
		d.description.Help = string(help)
	case textparse.EntryUnit:
		family, unit := d.parser.Unit()
		d.startFamily(family)
		d.description.Unit = string(unit)
	case textparse.EntryType:
		family, metricType := d.parser.Type()
		d.startFamily(family)
		d.description.Type = metricType
	}
}

func (d *decoder) addSample() {
	seriesText, explicitTimestamp, value := d.parser.Series()
	// A label value can hold a raw newline, so skip the whole series text.
	d.offset += len(bytes.TrimLeft(seriesText, whitespace))
	timestamp := d.output.Now
	if explicitTimestamp != nil {
		timestamp = *explicitTimestamp
	}
	var set labels.Labels
	d.parser.Labels(&set)
	series := d.output.BindLabels(set)
	d.output.AddFloat(&series, timestamp, value)
}

// startFamily adds the metadata of the current family if family is another one.
func (d *decoder) startFamily(family []byte) {
	if string(family) != d.family {
		d.output.AddMetadata(d.family, d.description)
		d.family, d.description = string(family), metadata.Metadata{Type: model.MetricTypeUnknown}
	}
}

// finishText checks that the parser consumed everything: it takes a NUL
// character at the start of a line for the end of the input.
func (d *decoder) finishText() error {
	if rest := d.text[d.offset:]; len(rest) > 0 && string(rest) != "# EOF\n" {
		return d.newSyntaxError(errUnexpectedCharacter)
	}
	d.startFamily(nil)
	return d.output.Err()
}

func (d *decoder) newSyntaxError(cause error) error {
	lineNumber := 1 + bytes.Count(d.text[:d.offset], []byte("\n"))
	return batch.ErrMalformedRequest.Errorf("line %d: %s; no sample of this request is saved",
		lineNumber, batch.TruncateText(cause.Error(), maxParserError))
}
