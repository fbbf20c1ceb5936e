package dictionary

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

// FuzzLabelDelta takes two lists of names and values, separated by commas.
func FuzzLabelDelta(f *testing.F) {
	random, parts := rand.New(rand.NewPCG(1, 1)), []string{",", ",", "a", "b", "\xff", strings.Repeat("x", equalField-1)}
	generateText := func() string {
		var text strings.Builder
		for range random.IntN(20) {
			text.WriteString(parts[random.IntN(len(parts))])
		}
		return text.String()
	}
	for range 300 {
		common := generateText()
		f.Add(common+generateText(), common+generateText())
	}
	parseLabels := func(text string) labels.Labels {
		fields, set := strings.Split(text, ","), map[string]string{}
		for i := 1; i < len(fields); i += 2 {
			set[fields[i-1]] = fields[i]
		}
		return labels.FromMap(set)
	}
	f.Fuzz(func(t *testing.T, anchorText, text string) {
		anchor, expected := appendLabelDelta(nil, parseLabels(anchorText), nil), parseLabels(text)
		require.Equal(t, parseLabels(anchorText), decodeLabelDelta(anchor, anchor))
		require.Equal(t, expected, decodeLabelDelta(appendLabelDelta(nil, expected, anchor), anchor))
	})
}
