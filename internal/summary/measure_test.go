package summary

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtrapolateSample(t *testing.T) {
	for halfGroupCount, expected := range map[int]int{1000: 1000, 400: 16_000} {
		whole := extrapolateSample(Measurement{SeriesCount: 9000, GroupCount: 1000}, Measurement{GroupCount: halfGroupCount}, 16)
		require.Equal(t, Measurement{SeriesCount: 144_000, GroupCount: expected}, whole)
	}
}
