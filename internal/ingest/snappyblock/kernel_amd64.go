package snappyblock

import "golang.org/x/sys/cpu"

var hasKernel = cpu.X86.HasAVX2

// decodeShortElements decodes from input[read] to output[written]. It returns the offsets before the first element
// that is within 65 bytes of the end of either, has over 2 bytes of length or offset, overlaps its source, or is invalid.
//
//go:noescape
func decodeShortElements(output, input []byte, read, written int) (nextRead, nextWritten int)
