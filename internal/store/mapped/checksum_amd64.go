package mapped

import (
	"hash/crc32"

	"golang.org/x/sys/cpu"
)

var hasChecksumInstructions = cpu.X86.HasSSE42 && cpu.X86.HasPCLMULQDQ && cpu.X86.HasAVX

// quarterFactors[i] moves the checksum of quarter i of a page to the end of the page. It is
// x to the number of bits in between, less the 33 that the multiplication and CRC32 add.
var quarterFactors = func() (factors [4]uint64) { //nolint:unused // The assembly reads it.
	for quarter := range 3 {
		power := uint64(1) << 31
		for range 8*(3-quarter)*pageSize/4 - 33 {
			power = power>>1 ^ power&1*crc32.Castagnoli
		}
		factors[quarter] = power
	}
	return factors
}()

// countIntactPages returns a lower bound of the leading pages of pageSize that match checksums.
func countIntactPages(pages []byte, checksums []uint32) int {
	if !hasChecksumInstructions {
		return 0
	}
	return countIntactPagesAVX(pages, checksums[:min(len(checksums), len(pages)/pageSize)])
}

//go:noescape
func countIntactPagesAVX(pages []byte, checksums []uint32) int
