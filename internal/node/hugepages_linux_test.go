package node

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestComputeHugePageRange(t *testing.T) {
	const gibibyte, base = 1 << 30, 0xc000000000
	for name, test := range map[string]struct {
		mappedBytes, memoryLimit int64
		expectedBytes            uintptr
	}{
		"small heap":          {gibibyte / 2, 32 * gibibyte, 0},
		"small limit":         {2 * gibibyte, 2 * gibibyte, 0},
		"large heap":          {5 * gibibyte, 32 * gibibyte, 4 * gibibyte},
		"heap over its share": {20 * gibibyte, 32 * gibibyte, 15 * gibibyte},
	} {
		start, end := computeHugePageRange(base+8192, test.mappedBytes, test.memoryLimit)
		require.Equal(t, uintptr(base+gibibyte), start, name)
		require.Equal(t, test.expectedBytes, end-start, name)
	}
}

// The advice relies on the runtime growing the heap upward in one address range.
func TestHeapRangeContainsNewAllocations(t *testing.T) {
	heapStart := findHeapStart()
	buffer := make([]byte, 256<<20)
	address := reflect.ValueOf(buffer[len(buffer)/2:]).Pointer()
	require.Greater(t, address, heapStart)
	require.Less(t, address, heapStart+uintptr(readMappedHeapBytes()))
}
