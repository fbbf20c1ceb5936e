package labelset

import (
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"
)

func TestAppendPlainLabelsEqualsTheBytesOfLabels(t *testing.T) {
	for _, size := range []int{0, 1, 254, 255, 256, 1<<16 + 3, 1<<24 - 1} {
		set := []labels.Label{{Name: "a", Value: strings.Repeat("v", size)}, {Name: strings.Repeat("b", max(size, 1)), Value: "v"}}
		require.True(t, "prefix"+string(labels.New(set...).Bytes(nil)) == string(AppendPlainLabels([]byte("prefix"), set)), "size %d", size)
	}
	require.Panics(t, func() { AppendPlainLabels(nil, []labels.Label{{Name: "a", Value: strings.Repeat("v", 1<<24)}}) })
}
