package mapped

import (
	"hash/crc32"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChecksumKernelEqualsPackageCRC32(t *testing.T) {
	if !hasChecksumInstructions {
		t.Skip("the CPU lacks the instructions of the kernel")
	}
	pages, checksums := make([]byte, 3*pageSize), make([]uint32, 3)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pages)
	for page := range checksums {
		checksums[page] = crc32.Checksum(pages[page*pageSize:][:pageSize], castagnoli)
	}
	require.Equal(t, 3, countIntactPages(pages, checksums))
	require.Equal(t, 2, countIntactPages(pages[:len(pages)-1], checksums))
	for bit := range 8 * len(pages) {
		pages[bit/8] ^= 1 << (bit % 8)
		require.Equal(t, bit/8/pageSize, countIntactPages(pages, checksums))
		pages[bit/8] ^= 1 << (bit % 8)
	}
}
