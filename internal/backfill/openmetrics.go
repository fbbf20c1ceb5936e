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
)

// textRange is whole lines of an OpenMetrics file.
type textRange struct {
	path         string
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

// listTextUnits parses an OpenMetrics file and divides it into units of about unitBytes.
func listTextUnits(ctx context.Context, path string, unitBytes int64) (units []unit, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	current, typeLine, hasEnded, content := textRange{path: path, firstLine: 1}, "", false, xxh3.New()
	addUnit := func() error {
		units = append(units, unit{fmt.Sprintf("%x", content.Sum128().Bytes()), current.readSeries})
		return errors.Join(ctx.Err(), current.readSeries(func(backup.Series) error { return nil }))
	}
	err = scanLines(file, 1, func(line []byte, number int, end int64) (err error) {
		_, _ = content.Write(line) // A hash cannot fail.
		hasEnded, current.size = string(line) == endLine, end-current.offset
		if bytes.HasPrefix(line, []byte("# TYPE ")) {
			typeLine = string(line)
		}
		if current.size >= unitBytes {
			err = addUnit()
			current = textRange{path: path, offset: end, firstLine: number + 1, typeLine: typeLine}
		}
		return err
	})
	if err == nil && current.size > 0 {
		err = addUnit()
	}
	if err == nil && !hasEnded {
		err = fmt.Errorf("the file does not end with %q, so it is truncated or not OpenMetrics", endLine)
	}
	return units, err
}

// readText returns the samples and types of the range as a complete exposition, and the
// number in the file of each of its lines.
func (r textRange) readText() (text []byte, lineNumbers []int, err error) {
	file, err := os.Open(r.path)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	text = make([]byte, 0, int(r.size)+len(r.typeLine)+len(endLine)+3)
	if r.typeLine != "" {
		text, lineNumbers = append(text, r.typeLine+"\n"...), []int{r.firstLine}
	}
	err = scanLines(io.NewSectionReader(file, r.offset, r.size), r.firstLine, func(line []byte, number int, _ int64) error {
		if line[0] != '#' || bytes.HasPrefix(line, []byte("# TYPE ")) {
			text, lineNumbers = append(append(text, line...), '\n'), append(lineNumbers, number)
		}
		return nil
	})
	return append(text, endLine+"\n"...), lineNumbers, err
}

func (r textRange) readSeries(visit func(backup.Series) error) error {
	text, lineNumbers, err := r.readText()
	if err != nil {
		return err
	}
	var ordered []*backup.Series
	seriesByText := map[string]*backup.Series{}
	parser := textparse.NewOpenMetricsParser(text, labels.NewSymbolTable())
	for _, number := range lineNumbers {
		entry, err := parser.Next()
		if err != nil {
			return fmt.Errorf("line %d: %.300s", number, err.Error())
		}
		if entry != textparse.EntrySeries {
			continue
		}
		name, timestamp, value := parser.Series()
		if timestamp == nil {
			return fmt.Errorf("line %d: the sample of %.200s has no timestamp", number, name)
		}
		series := seriesByText[string(name)]
		if series == nil {
			series = new(backup.Series)
			parser.Labels(&series.Labels)
			seriesByText[string(name)], ordered = series, append(ordered, series)
		}
		series.Timestamps, series.Values = append(series.Timestamps, *timestamp), append(series.Values, value)
	}
	for _, series := range ordered {
		if err := visit(*series); err != nil {
			return err
		}
	}
	return nil
}
