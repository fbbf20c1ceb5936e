// Package textformat decodes the Prometheus text exposition format and
// OpenMetrics 1.0 into a batch.Batch, with Prometheus's parsers.
//
// A byte-order mark, CRLF line endings, blank lines, indentation and a missing
// final newline do not change the result. A sample with no timestamp gets the arrival time of
// the request. A syntax error refuses the whole request and names the line.
package textformat

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/exemplar"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/model/textparse"

	"panedb/internal/ingest/batch"
)

const (
	byteOrderMark  = "\ufeff"
	whitespace     = " \t\r\n"
	maxParserError = 300 // bytes of the parser's message that a reply repeats
	// lineExpansion bounds the parser's memory per byte of a line of very short labels.
	lineExpansion = 32
)

var (
	errUnexpectedCharacter = errors.New("unexpected NUL character; the text must be UTF-8")
	errCarriageReturn      = errors.New("a line ends with CR alone; use LF or CRLF")
	errJoinedLines         = errors.New("the body is one comment with no line end; curl -d removes line ends, so use --data-binary")
	errUnescapedNewline    = errors.New(`a quoted string continues on the next line; write a newline as \n`)
)

// absorbedSample matches a sample after a carriage return. A help text can hold one for other reasons.
var absorbedSample = regexp.MustCompile(`\r\s*([a-zA-Z_:][\w:]*(\s*\{[^\r]*\}|[ \t])|\{[^\r]*\})[ \t]*[-+]?(\.?\d|NaN|Inf)`)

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
	offset int
	// removedLines holds, for each blank line of the body, its offset in text.
	removedLines []uint32
	hasLineEnd   bool
	family       string
	description  metadata.Metadata
	exemplar     exemplar.Exemplar
}

func decodeText(output *batch.Batch, newParser func(text []byte) textparse.Parser) error {
	d := decoder{output: output}
	d.normalizeLines()
	if err := d.checkComments(); err != nil {
		return err
	}
	d.parser = newParser(d.text)
	for output.Err() == nil {
		entry, err := d.parser.Next()
		if errors.Is(err, io.EOF) {
			return d.finishText()
		}
		if err == nil {
			err = d.addEntry(entry)
		}
		if err != nil {
			return d.newSyntaxError(err)
		}
		d.offset += bytes.IndexByte(d.text[d.offset:], '\n') + 1
		// A parser rewrites le and quantile according to the last type that it has read. A new one keeps them as written.
		if entry == textparse.EntryType && !output.RewritesTypedBounds {
			d.parser = newParser(d.text[d.offset:])
		}
	}
	return output.Err()
}

// normalizeLines moves the body to d.text, without blank lines and without the
// whitespace around each line, which the parsers accept only in some positions.
func (d *decoder) normalizeLines() {
	body := bytes.TrimPrefix(d.output.Buffer, []byte(byteOrderMark))
	if !d.output.Charge(len(body)) {
		return
	}
	d.text = make([]byte, 0, len(body)+2) // A line may lack its end, and the parser appends another.
	d.hasLineEnd = bytes.ContainsRune(body, '\n')
	longestLine := 0
	for line := range bytes.Lines(body) {
		longestLine = max(longestLine, len(line))
		line = bytes.Trim(line, whitespace)
		if len(line) > 0 && !isEmptyDescription(line) {
			d.text = append(append(d.text, line...), '\n')
		} else if d.output.Charge(8) {
			d.removedLines = append(d.removedLines, uint32(len(d.text)))
		}
	}
	d.output.Charge(lineExpansion * longestLine)
	d.output.Buffer = d.output.Buffer[:0]
}

// checkComments refuses a comment that may have absorbed samples, which would be lost silently:
// one with a carriage return that ends a line, or one that is the whole body and has no line end.
func (d *decoder) checkComments() error {
	if !d.hasLineEnd && bytes.HasPrefix(d.text, []byte("#")) && string(d.text) != "# EOF\n" && !bytes.ContainsRune(d.text, '\r') {
		return d.newSyntaxError(errJoinedLines)
	}
	offset := 0
	for line := range bytes.Lines(d.text) {
		if line[0] == '#' && bytes.ContainsRune(line, '\r') && absorbedSample.Match(line) {
			d.offset = offset
			return d.newSyntaxError(errCarriageReturn)
		}
		offset += len(line)
	}
	return nil
}

// isEmptyDescription reports a HELP or UNIT line with a name and no text. It says
// nothing, and the parsers need the trailing space that normalizeLines removes.
func isEmptyDescription(line []byte) bool {
	return (bytes.HasPrefix(line, []byte("# HELP ")) || bytes.HasPrefix(line, []byte("# UNIT "))) &&
		(!bytes.ContainsAny(line[7:], whitespace) || line[7] == '"' && bytes.IndexByte(line[8:], '"') == len(line)-9)
}

func (d *decoder) addEntry(entry textparse.Entry) error {
	switch entry {
	case textparse.EntrySeries:
		return d.addSample()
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
	return nil
}

const secondsPerDay = 24 * 60 * 60

func (d *decoder) addSample() error {
	seriesText, explicitTimestamp, value := d.parser.Series()
	if bytes.IndexByte(seriesText, '\n') >= 0 {
		return errUnescapedNewline
	}
	if len(seriesText) > batch.MaxLabelBytes {
		return fmt.Errorf("the labels have %d bytes, the limit is %d", len(seriesText), batch.MaxLabelBytes)
	}
	timestamp := d.output.Now
	if explicitTimestamp != nil {
		timestamp = *explicitTimestamp
	} else {
		d.output.HasDefaultTimestamps = true
	}
	// A new cluster would take such a sample for history, and keep its watermark in 1970.
	if nowSeconds := d.output.Now / 1000; timestamp >= nowSeconds-secondsPerDay && timestamp <= nowSeconds+secondsPerDay {
		if d.output.Refusals.Add(batch.TooLate, 1) {
			d.output.Refusals.SetExample(batch.TooLate, "timestamp %d is the current time in seconds, but must be in milliseconds: %.200q", timestamp, seriesText)
		}
		return nil
	}
	var set labels.Labels
	d.parser.Labels(&set)
	series := d.output.BindLabels(set)
	d.output.AddFloat(&series, timestamp, value)
	if d.parser.Exemplar(&d.exemplar) {
		d.output.Dropped.Exemplars++
	}
	return nil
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
	removedCount, _ := slices.BinarySearch(d.removedLines, uint32(d.offset)+1)
	lineNumber := 1 + bytes.Count(d.text[:d.offset], []byte("\n")) + removedCount
	return batch.ErrMalformedRequest.Errorf("line %d: %s; no sample of this request is saved",
		lineNumber, batch.TruncateText(cause.Error(), maxParserError))
}
