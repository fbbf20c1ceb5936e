package textformat

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/batch/batchtest"
)

var exampleLines = []string{
	"# HELP requests_total Requests.",
	"# TYPE requests_total counter",
	`requests_total{job="a",instance="h",empty=""} 1.5 1000`,
	"# a comment",
	"#",
	"# HELP up ",
	`# HELP "a b" `,
	`{"métrique.x", "clé"="a\"b\n",} +Inf`,
	"up\t0",
}

// drawLayout joins lines as editors and shells really save them.
func drawLayout(t *rapid.T, lines []string) (text string, lineNumbers []int) {
	text = rapid.SampledFrom([]string{"", byteOrderMark}).Draw(t, "prefix")
	newline := rapid.SampledFrom([]string{"\n", "\r\n"})
	spaces := rapid.SampledFrom([]string{"", " ", "\t "})
	for index, line := range lines {
		for range rapid.IntRange(0, 2).Draw(t, "blankLines") {
			text += spaces.Draw(t, "spaces") + newline.Draw(t, "newline")
		}
		lineNumbers = append(lineNumbers, 1+strings.Count(text, "\n"))
		text += spaces.Draw(t, "indent") + line + spaces.Draw(t, "trailing")
		if index < len(lines)-1 || rapid.Bool().Draw(t, "finalNewline") {
			text += newline.Draw(t, "newline")
		}
	}
	return text, lineNumbers
}

func TestLayoutDoesNotChangeTheResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text, _ := drawLayout(t, exampleLines)
		output := batchtest.NewBatch([]byte(text))
		require.NoError(t, DecodePrometheus(output))
		require.Equal(t, []string{
			batchtest.FormatSample(labels.FromStrings("__name__", "requests_total", "instance", "h", "job", "a"), 1000, 1.5, nil),
			batchtest.FormatSample(labels.FromStrings("__name__", "métrique.x", "clé", "a\"b\n"), batchtest.Now, math.Inf(1), nil),
			batchtest.FormatSample(labels.FromStrings("__name__", "up"), batchtest.Now, 0, nil),
		}, batchtest.FormatRows(output))
		require.Equal(t, []batch.Metadata{
			{Family: "requests_total", Metadata: metadata.Metadata{Type: model.MetricTypeCounter, Help: "Requests."}},
		}, output.Metadata)
	})
}

func TestSyntaxErrorsNameTheLine(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		index := rapid.IntRange(0, len(exampleLines)).Draw(t, "index")
		malformed := rapid.SampledFrom([]string{"m", "m one", `m{a=1} 1`, "m 1 2 3", "1m 1", "# TYPE m number", "\x00m 1", "m 1 1.5", "m{a=\"\n\"} 1"})
		text, lineNumbers := drawLayout(t, slices.Insert(slices.Clone(exampleLines), index, malformed.Draw(t, "malformed")))
		err := DecodePrometheus(batchtest.NewBatch([]byte(text)))
		require.ErrorIs(t, err, batch.ErrMalformedRequest)
		require.ErrorContains(t, err, fmt.Sprintf("line %d:", lineNumbers[index]))
	})
}

func TestEmptyText(t *testing.T) {
	for _, text := range []string{"", "\n", " \r\n", byteOrderMark} {
		require.NoError(t, DecodePrometheus(batchtest.NewBatch([]byte(text))))
	}
}

func TestOpenMetrics(t *testing.T) {
	output := batchtest.NewBatch([]byte("# TYPE a_seconds counter\r\n\r\n# UNIT a_seconds seconds\r\na_seconds_total 2 1.5 # {id=\"1\"} 1\r\n# EOF"))
	require.NoError(t, DecodeOpenMetrics(output))
	require.Equal(t, []string{batchtest.FormatSample(labels.FromStrings("__name__", "a_seconds_total"), 1500, 2, nil)}, batchtest.FormatRows(output))
	require.Equal(t, []batch.Metadata{{Family: "a_seconds", Metadata: metadata.Metadata{Type: model.MetricTypeCounter, Unit: "seconds"}}}, output.Metadata)
	require.ErrorContains(t, DecodeOpenMetrics(batchtest.NewBatch([]byte("a 1\n\nb 2\n"))), "does not end with # EOF")
	require.ErrorContains(t, DecodeOpenMetrics(batchtest.NewBatch([]byte("a 1\n\nb two\n# EOF\n"))), "line 3:")
}

func FuzzDecode(f *testing.F) {
	f.Add([]byte(strings.Join(exampleLines, "\n")))
	f.Add([]byte("# UNIT a_s s\na_s{b=\"c\"} 1 2 # {d=\"e\"} 3\n# EOF\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, decode := range []func(*batch.Batch) error{DecodePrometheus, DecodeOpenMetrics} {
			if output := batchtest.NewBatch(text); decode(output) == nil {
				require.NoError(t, batchtest.CheckIdentities(output))
			}
		}
	})
}

func TestCarriageReturnLineEndsAreRefused(t *testing.T) {
	require.ErrorContains(t, DecodePrometheus(batchtest.NewBatch([]byte("# HELP a The help.\ra 1\r"))), "CR alone")
}

func TestCommentThatAbsorbsSamplesIsRefused(t *testing.T) {
	decode := func(text string) error { return DecodePrometheus(batchtest.NewBatch([]byte(text))) }
	require.ErrorContains(t, decode("a 1\n\n# HELP b The help.\rb 1\r"), "line 3: a line ends with CR alone")
	require.ErrorContains(t, decode("# HELP a The help.# TYPE a countera 1"), "use --data-binary")
	require.NoError(t, decode("# HELP a Two\r\\nlines.\na 1"))
	require.NoError(t, decode("# HELP a The help.\n"))
	require.NoError(t, decode("a 1\n# HELP b First line.\rSecond line.\nb 1\n"))
	require.NoError(t, DecodeOpenMetrics(batchtest.NewBatch([]byte("# EOF"))))
}

func TestCurrentTimestampInSecondsIsRefused(t *testing.T) {
	output := batchtest.NewBatch(fmt.Appendf(nil, "seconds 1 %d\nmilliseconds 1 %d\nold 1 1000\n", batchtest.Now/1000-15, batchtest.Now))
	require.NoError(t, DecodePrometheus(output))
	require.Len(t, output.Rows, 2)
	require.ErrorContains(t, output.Refusals.Err(), "timestamp 1799999985 is the current time in seconds")
}
