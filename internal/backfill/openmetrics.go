package backfill

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/textparse"
	"github.com/zeebo/xxh3"

	"panedb/internal/backup"
)

const (
	textUnitBytes = 64 << 20
	maxLineBytes  = 1 << 20
	endLine       = "# EOF"
	// defaultTypeLine applies to the samples before the first "# TYPE".
	defaultTypeLine = "# TYPE metric unknown"
)

// textRange is whole lines of an OpenMetrics file.
type textRange struct {
	offset, size int64
	firstLine    int
	// typeLine is the last "# TYPE" before the range. It decides how le and quantile are spelled.
	typeLine string
}

// scanLines calls visit with each trimmed line of input that is not blank, its number, and
// the offset after it.
func scanLines(input io.Reader, firstLine int, visit func(line []byte, number int, end int64) error) error {
	scanner, number := bufio.NewScanner(input), firstLine
	scanner.Buffer(nil, maxLineBytes)
	var end int64
	scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		size, line, err := bufio.ScanLines(data, isAtEnd)
		end += int64(size)
		return size, line, err
	})
	for ; scanner.Scan(); number++ {
		if line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff"))); len(line) > 0 {
			if err := visit(line, number, end); err != nil {
				return err
			}
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d is longer than %d bytes", number, maxLineBytes)
	}
	return scanner.Err()
}

// textLine is the position of a line: its number, and the offset after it.
type textLine struct {
	number int
	end    int64
}

// listTextUnits parses an OpenMetrics file and divides it into units of about unitBytes, in time order.
func listTextUnits(ctx context.Context, path string, unitBytes int64) (units []unit, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	current, typeLine, hasEnded, content := textRange{firstLine: 1, typeLine: defaultTypeLine}, defaultTypeLine, false, xxh3.New()
	var index textIndex
	err = scanLines(file, 1, func(line []byte, number int, end int64) (err error) {
		_, _ = content.Write(line) // A hash cannot fail.
		hasEnded, current.size = string(line) == endLine, end-current.offset
		if bytes.HasPrefix(line, []byte("# TYPE ")) {
			typeLine = string(line)
		}
		if current.size >= unitBytes {
			err = errors.Join(ctx.Err(), index.addRange(file, current))
			current = textRange{offset: end, firstLine: number + 1, typeLine: typeLine}
		}
		return err
	})
	if err == nil && current.size > 0 {
		err = index.addRange(file, current)
	}
	if err == nil && !hasEnded {
		err = fmt.Errorf("the file does not end with %q, so it is truncated or not OpenMetrics", endLine)
	}
	for number, ranges := range index.groupRuns(unitBytes) {
		units = append(units, unit{key: fmt.Sprintf("%x#%d", content.Sum128().Bytes(), number), read: func(visit func(backup.Series) error) error {
			return readTextSeries(path, ranges, visit)
		}})
	}
	return units, err
}

// readText returns the samples and types of the ranges as a complete exposition, and the
// position in the file of each of its lines.
func readText(file io.ReaderAt, ranges []textRange) (text []byte, lines []textLine, err error) {
	for _, r := range ranges {
		text, lines = append(text, r.typeLine+"\n"...), append(lines, textLine{r.firstLine - 1, r.offset})
		err = scanLines(io.NewSectionReader(file, r.offset, r.size), r.firstLine, func(line []byte, number int, end int64) error {
			if line[0] != '#' || bytes.HasPrefix(line, []byte("# TYPE ")) {
				text, lines = append(append(text, line...), '\n'), append(lines, textLine{number, r.offset + end})
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
	}
	return append(text, endLine+"\n"...), lines, nil
}

// parseText calls visit with the parser at each sample of the ranges, and with the last "# TYPE" before it.
func parseText(file io.ReaderAt, ranges []textRange, visit func(parser textparse.Parser, line textLine, typeLine []byte)) error {
	text, lines, err := readText(file, ranges)
	if err != nil {
		return err
	}
	parser := textparse.NewOpenMetricsParser(text, labels.NewSymbolTable())
	var lineText, typeLine []byte
	for _, line := range lines {
		lineText, text, _ = bytes.Cut(text, []byte("\n"))
		entry, err := parser.Next()
		if err != nil {
			return fmt.Errorf("line %d: %.300s", line.number, err.Error())
		}
		if entry != textparse.EntrySeries {
			typeLine = lineText
			continue
		}
		if name, timestamp, _ := parser.Series(); timestamp == nil {
			return fmt.Errorf("line %d: the sample of %.200s has no timestamp", line.number, name)
		}
		visit(parser, line, typeLine)
	}
	return nil
}

func readTextSeries(path string, ranges []textRange, visit func(backup.Series) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var ordered []*backup.Series
	seriesByText := map[string]*backup.Series{}
	err = parseText(file, ranges, func(parser textparse.Parser, _ textLine, _ []byte) {
		name, timestamp, value := parser.Series()
		series := seriesByText[string(name)]
		if series == nil {
			series = new(backup.Series)
			parser.Labels(&series.Labels)
			seriesByText[string(name)], ordered = series, append(ordered, series)
		}
		series.Timestamps, series.Values = append(series.Timestamps, *timestamp), append(series.Values, value)
	})
	if err != nil {
		return err
	}
	for _, series := range ordered {
		if err := visit(*series); err != nil {
			return err
		}
	}
	return nil
}
