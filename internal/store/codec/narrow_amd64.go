package codec

import "golang.org/x/sys/cpu"

// This file decodes, on CPUs with AVX2 but no AVX-512, the floats whose differences
// can be summed in 32 bits. Most counters and gauges are such.

var hasAVX2 = cpu.X86.HasAVX2

// maxNarrowBitCount bounds the magnitude of a first difference, so that 128 sum to less than 2^31.
const maxNarrowBitCount = 23

// narrowLayout locates 8 residuals of one width. Each half of a vector is loaded by itself.
type narrowLayout struct {
	bytes  [32]uint8
	shifts [8]uint32
}

var narrowLayouts = func() (layouts [maxNarrowBitCount]narrowLayout) {
	for width := range layouts {
		for lane := range 8 {
			offset := lane*width - lane/4*(width/2*8)
			layouts[width].shifts[lane] = uint32(offset % 8)
			for i := range 4 {
				layouts[width].bytes[4*lane+i] = uint8(offset/8 + i)
			}
		}
	}
	return layouts
}()

// unpackNarrow runs job, or reports false if it needs 64 bits.
func unpackNarrow(job *unpackJob) bool {
	const overreadBytes, secondOrderBitCount, maxExactBitCount = 32, 15, 52
	if !hasAVX2 || job.order == 0 || job.divisor == 0 || len(job.output) == 0 || len(job.packed)+overreadBytes > cap(job.packed) {
		return false
	}
	bitCount := uint64(maxNarrowBitCount)
	if job.order == 2 {
		bitCount = secondOrderBitCount
	}
	fits := func(value int64, bitCount uint64) bool { return (value^value>>63)>>bitCount == 0 }
	if job.width+job.shift >= bitCount || !fits(job.base, bitCount) || !fits(job.delta, maxNarrowBitCount) || !fits(job.value, maxExactBitCount) {
		return false
	}
	unpackNarrowAVX2(job, &narrowLayouts[job.width])
	return true
}

//go:noescape
func unpackNarrowAVX2(job *unpackJob, layout *narrowLayout)
