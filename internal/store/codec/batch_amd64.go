package codec

import "encoding/binary"

// This file holds the tables with which batch_amd64.s parses a frame header without branches.

// vectorLayout locates the residuals of one vector: 16 of a narrow frame, or else 8. Element
// i of a frame is treated as the residual i-order, so that every vector is aligned with
// batchJob.mask, and the initial values replace the first lanes.
type vectorLayout struct {
	// bytes is the permutation of the input, and shifts has each lane's offset in its first byte.
	bytes, shifts [64]byte
	valueMask     uint64
	// The residuals take (count*width + sizeBias) / 8 bytes. The first vector starts startOffset before them.
	width, sizeBias, startOffset int
	order                        int
	initialLanes                 uint16
	// isSupported is false for a code that the kernel leaves to decodeFrame.
	isSupported, isNarrow bool
	_                     [20]byte
	// partBytes is bytes for AVX2, which loads each part of 16 bytes from its own first byte.
	partBytes [64]byte
}

var vectorLayouts [256]vectorLayout

func (l *vectorLayout) setPacking(code packingCode) {
	l.order, l.width, l.isNarrow = code.splitFields()
	l.isSupported, l.valueMask, l.initialLanes = l.width <= maxLoadWidth, 1<<l.width-1, 1<<l.order-1
	l.sizeBias, l.startOffset = 7-l.order*l.width, (l.order*l.width+7)/8
	laneSize := 8
	if l.isNarrow {
		laneSize = 4
	}
	for index := range l.bytes {
		bitOffset := (index/laneSize-l.order)*l.width + 8*l.startOffset
		l.bytes[index], l.shifts[index-index%laneSize] = byte(bitOffset/8+index%laneSize), byte(bitOffset%8)
		l.partBytes[index] = l.bytes[index] - l.bytes[index-index%16]
	}
}

// headerLayout describes the header of a frame with one value of the sizes byte.
type headerLayout struct {
	// optionalMask spreads the optional bytes to scale and shift.
	optionalMask [2]byte
	// The offsets count from the start of the frame. The header ends at deltaOffset unless the order is 2.
	firstOffset, baseOffset, deltaOffset uint8
	firstWidth, baseWidth, baseSize      uint8
}

var headerLayouts [256]headerLayout

func (l *headerLayout) setSizes(sizes byte) {
	l.firstOffset = 2 + sizes/flagScale&1 + sizes/flagShift
	binary.LittleEndian.PutUint16(l.optionalMask[:], uint16(sizes/flagScale&1)*0xff+uint16(sizes/flagShift)*0x3f00)
	l.firstWidth, l.baseSize = uint8(8*getFieldSize(sizes)), uint8(getFieldSize(sizes>>3))
	l.baseOffset, l.baseWidth = l.firstOffset+l.firstWidth/8, 8*l.baseSize
	l.deltaOffset = l.baseOffset + l.baseSize
}

var (
	// divisors and reciprocals are indexed by the scale, and powersOfTwo by the shift.
	divisors, reciprocals [scaleMask + 1]float64
	powersOfTwo           [64]float64
	// prefixMasks[n] has the bits [0, n).
	prefixMasks [MaxFrameLength + 1][2]uint64
)

// constantTable holds the constant vectors of the AVX2 loops.
type constantTable struct {
	narrowLanes [8]uint32
	// maskShifts moves the high bits of a repeated byte to the signs of the lanes.
	lanes, maskShifts            [4]uint64
	lowBias, highBias, totalBias [4]float64
}

var vectorConstants = constantTable{narrowLanes: [8]uint32{0, 1, 2, 3, 4, 5, 6, 7}, lanes: [4]uint64{0, 1, 2, 3}, maskShifts: [4]uint64{3, 2, 1, 0}}

// scaleCount is the number of decimal scales.
const scaleCount = len(powersOfTen) //nolint:unused // The assembly reads it.

// noPatches stands for batchJob.patches in a frame that has none.
var noPatches [MaxFrameLength]int64 //nolint:unused // The assembly reads it.

func init() {
	for code := range packingCode(packingCodeCount) {
		vectorLayouts[code].setPacking(code)
	}
	for sizes := range headerLayouts {
		headerLayouts[sizes].setSizes(byte(sizes))
	}
	for scale, power := range powersOfTen {
		divisors[scale], reciprocals[scale] = power, 1/power
	}
	for shift := range powersOfTwo {
		powersOfTwo[shift] = float64(uint64(1) << shift)
	}
	for lane := range vectorConstants.lanes {
		vectorConstants.lowBias[lane], vectorConstants.highBias[lane], vectorConstants.totalBias[lane] = 1<<52, 1<<84+1<<63, 1<<84+1<<63+1<<52
	}
	for count := range prefixMasks {
		prefixMasks[count] = [2]uint64{1<<count - 1, 1<<max(count-64, 0) - 1}
	}
}

// decodeCommonFrames runs job from row on, and returns the first row that it leaves to
// decodeFrame: one with exceptions, residuals of 64 bits or an error, or near an end of job.data.
func decodeCommonFrames(job *batchJob, row int) int {
	if !hasAVX2 {
		return row
	}
	from, to := &prefixMasks[job.from], &prefixMasks[job.to]
	job.mask[0], job.mask[1] = to[0]&^from[0], to[1]&^from[1]
	return decodeFramesAVX(job, row)
}

//go:noescape
func decodeFramesAVX(job *batchJob, row int) int
