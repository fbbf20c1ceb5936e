package shapes

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/loadgen/fleet"
)

func TestParse(t *testing.T) {
	f, err := fleet.New(fleet.Config{Hosts: 5, SeriesPerHost: 1, Interval: 20_000})
	require.NoError(t, err)
	shapes, err := Parse("\ufeff"+`{"expr": "sum by (mode) (rate(a_total{pod=\"x\"}[5m])) > 1"}`+"\r\n\r\n"+
		`{"expr": "(sum by (cpu) (rate(b_total{instance=\"y\",job=\"z\"}[5m]))) > 2"}
		{"expr": "c_bucket{code=~\"4..|500\"} * on (instance) group_left d_info", "kind": "alert"}`, f)
	require.NoError(t, err)
	require.Len(t, shapes, 2)
	require.Len(t, shapes[0].Series, valuesPerLabel)
	require.Len(t, shapes[1].Series, 3*len(bucketBounds)+1)
	require.True(t, shapes[1].IsInstant && !shapes[1].IsPinned)
	shapes[0].Series = nil
	require.Equal(t, &Shape{
		Example: `sum by (mode) (rate(a_total{pod="x"}[5m])) > 1`, QueryCount: 2, IsPinned: true,
		Text: `sum by (mode) (rate(s0_a_total{pod="host-000000.moraine.internal:9100"}[5m])) > 1`,
	}, shapes[0])

	for text, expected := range map[string]string{"\n" + `{"expr": "sum("}`: "line 2", "up": "line 1", "\n": "no query"} {
		_, err = Parse(text, f)
		require.ErrorContains(t, err, expected)
	}
}
