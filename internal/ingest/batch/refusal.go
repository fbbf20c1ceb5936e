package batch

import (
	"fmt"
	"strings"

	"panedb/internal/errid"
	"panedb/internal/serieskey"
)

// Errors that refuse a request as a whole. They are all 400, never 413: vmagent
// retries a 413 forever, which blocks every sample queued behind it.
var (
	ErrMalformedRequest = errid.Define("write-malformed", errid.Invalid)
	ErrRequestTooLarge  = errid.Define("write-too-large", errid.Invalid)
)

// Reason is one cause for which a single sample is refused.
type Reason uint8

// The reasons, in the order in which a reply lists them.
const (
	TooLate Reason = iota
	TooFarAhead
	Conflict
	InvalidLabels
	TooManyLabels
	LabelTooLong
	TooManySeries
	InvalidHistogram
	Untranslatable
	Collision
	AmbiguousDelta
	Interleaved
	MetadataLimit
	ReasonCount
)

var reasons = [ReasonCount]struct {
	id          errid.ID
	description string
}{
	TooLate:          {errid.Define("sample-too-late", errid.Invalid), "further behind the watermark than the lateness window"},
	TooFarAhead:      {errid.Define("sample-too-far-ahead", errid.Invalid), "more than 10 minutes ahead of the clock"},
	Conflict:         {errid.Define("sample-conflict", errid.Invalid), "another value is saved at that timestamp, and it stays"},
	InvalidLabels:    {errid.Define("invalid-labels", errid.Invalid), "invalid labels"},
	TooManyLabels:    {errid.Define("too-many-labels", errid.Invalid), "over the limit on labels per series"},
	LabelTooLong:     {errid.Define("label-too-long", errid.Invalid), "over a limit on label length"},
	TooManySeries:    {errid.Define("too-many-series", errid.Invalid), "new series over a limit on active series"},
	InvalidHistogram: {errid.Define("invalid-histogram", errid.Invalid), "invalid histogram"},
	Untranslatable:   {errid.Define("otlp-untranslatable", errid.Invalid), "the OTLP data point has no Prometheus equivalent"},
	Collision:        {errid.Define("otlp-collision", errid.Invalid), "another OTLP stream has the same labels, and has written that series within 5 minutes"},
	AmbiguousDelta:   {errid.Define("replica-delta-ambiguous", errid.Invalid), "the delta may overlap one of another replica; set --replica-deltas to forwarded or independent"},
	Interleaved: {errid.Define("import-sources-merge", errid.Invalid), "the series has other scrapes at those times, and no replica labels show that both are of one pair; " +
		"import another source with its own --tenant or --external-label, and a replica with its replica label"},
	MetadataLimit: {errid.Define("too-much-metadata", errid.Invalid), "new descriptions of metrics over the memory for those of all tenants; their samples are saved"},
}

// ID returns the stable error ID of the reason.
func (r Reason) ID() errid.ID { return reasons[r].id }

// Length limits for text that comes from a request, in bytes.
const (
	maxSeriesText  = 512
	maxExampleText = 1024
)

// Refusals counts refused samples by reason, with one example for each. Its
// size does not depend on the number of samples.
type Refusals struct {
	Counts   [ReasonCount]int
	examples [ReasonCount]string
}

// Add counts samples and reports whether the reason still needs an example.
func (r *Refusals) Add(reason Reason, count int) (needsExample bool) {
	r.Counts[reason] += count
	return count > 0 && r.examples[reason] == ""
}

// SetExample sets the example of a reason.
func (r *Refusals) SetExample(reason Reason, format string, arguments ...any) {
	r.examples[reason] = TruncateText(fmt.Sprintf(format, arguments...), maxExampleText)
}

// RevertReason gives one reason the count and the example that it has in earlier.
func (r *Refusals) RevertReason(reason Reason, earlier *Refusals) {
	r.Counts[reason], r.examples[reason] = earlier.Counts[reason], earlier.examples[reason]
}

// GetTotal returns the number of refused samples.
func (r *Refusals) GetTotal() int {
	total := 0
	for _, count := range r.Counts {
		total += count
	}
	return total
}

// Err returns nil if no sample was refused. Otherwise its text has one line per
// reason, and it carries the ID of the first.
func (r *Refusals) Err() error {
	var lines []string
	var firstID errid.ID
	for reason, count := range r.Counts {
		if count == 0 {
			continue
		}
		if firstID == "" {
			firstID = reasons[reason].id
		}
		lines = append(lines, fmt.Sprintf("%s: %d refused: %s; example: %s",
			string(reasons[reason].id), count, reasons[reason].description, r.examples[reason]))
	}
	if lines == nil {
		return nil
	}
	return firstID.WithText(strings.Join(lines, "\n"))
}

// DescribeSample names a sample in an error message. Label text is quoted.
func DescribeSample(key []byte, timestamp int64) string {
	var pairs []string
	size := 0
	for name, value, rest, ok := serieskey.Next(key); ok && size <= maxSeriesText; name, value, rest, ok = serieskey.Next(rest) {
		quotedName := fmt.Sprintf("%.128q", name)
		pair := fmt.Sprintf("%s=%.128q", quotedName[1:len(quotedName)-1], value)
		pairs, size = append(pairs, pair), size+len(pair)+2
	}
	return fmt.Sprintf("{%s} at %d (%s)", TruncateText(strings.Join(pairs, ", "), maxSeriesText), timestamp, FormatTime(timestamp))
}

// TruncateText returns valid UTF-8 made of at most maxBytes bytes of text,
// followed by "..." if there is more.
func TruncateText(text string, maxBytes int) string {
	if len(text) > maxBytes {
		text = text[:maxBytes] + "..."
	}
	return strings.ToValidUTF8(text, "")
}
