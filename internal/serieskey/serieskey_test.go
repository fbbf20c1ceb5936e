package serieskey

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestKeyEqualsRemoteWriteEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringN(1, 200, -1)
		set := labels.FromMap(rapid.MapOfN(text, text, 1, 12).Draw(t, "labels"))
		expected, err := (&prompb.TimeSeries{Labels: prompb.FromLabels(set, nil)}).Marshal()
		require.NoError(t, err)
		require.Equal(t, expected, Append(nil, set))
		set.Range(func(label labels.Label) {
			name, value, rest, _ := Next(expected)
			require.Equal(t, label, labels.Label{Name: string(name), Value: string(value)})
			expected = rest
		})
		require.Empty(t, expected)
	})
}

func TestEmptyValueDoesNotChangeKey(t *testing.T) {
	require.Equal(t, Append(nil, labels.FromStrings("a", "1")), Append(nil, labels.FromStrings("a", "1", "b", "")))
}

func FuzzNext(f *testing.F) {
	f.Add(AppendLabel(nil, "name", "value"))
	f.Fuzz(func(t *testing.T, key []byte) {
		if name, value, rest, ok := Next(key); ok {
			require.LessOrEqual(t, len(AppendLabel(nil, name, value))+len(rest), len(key))
		}
	})
}
