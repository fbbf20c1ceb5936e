package labelset

import (
	"fmt"

	"panedb/internal/wire"
)

// Allocations are aligned to 4 bytes, so a location of 32 bits addresses 16 GiB.
const alignmentShift = 2

func alignSize(size int) int { return (size + 1<<alignmentShift - 1) &^ (1<<alignmentShift - 1) }

// chunkList is append-only memory: a copy stays valid while the original grows.
type chunkList struct {
	// A chunk has at most 1<<shift bytes, or else a single allocation.
	chunks [][]byte
	shift  int
	// freeBytes is what remains of the last chunk, and totalBytes the size of all.
	freeBytes, totalBytes int
}

// allocate returns size bytes, which must be positive, and their location.
func (c *chunkList) allocate(size int) (data []byte, location uint32) {
	size = alignSize(size)
	if size > c.freeBytes {
		if maxCount := 1 << (32 + alignmentShift - c.shift); len(c.chunks) == maxCount-1 {
			panic(fmt.Sprintf("labelset: %d bytes of labels exceed the limit of %d chunks", c.totalBytes, maxCount))
		}
		c.freeBytes = max(size, min(c.totalBytes, 1<<c.shift))
		c.chunks, c.totalBytes = append(c.chunks, make([]byte, c.freeBytes)), c.totalBytes+c.freeBytes
	}
	index := len(c.chunks) - 1
	offset := len(c.chunks[index]) - c.freeBytes
	c.freeBytes -= size
	return c.chunks[index][offset:][:size], uint32((index<<c.shift | offset) >> alignmentShift)
}

// getSuffix returns the bytes from a location to the end of its chunk.
func (c *chunkList) getSuffix(location uint32) string {
	address := int(location) << alignmentShift
	return wire.BorrowString(c.chunks[address>>c.shift][address&(1<<c.shift-1):])
}
