package codec

import "unsafe"

// BatchDecoder decodes the same range of several sequences of equal length. The
// zero value is ready for SetInput.
type BatchDecoder struct {
	job     batchJob
	version Version
	length  int
	frame   Frame
	scratch [MaxFrameLength]int64
	// These are the buffers of DecodeRanges.
	selected    []Range
	frameValues []float64
}

// batchJob describes the decoding of one frame of each sequence.
type batchJob struct {
	data []byte
	// positions holds the offset of each frame in data. Decoding moves it to the next frame.
	positions []uint32
	// The elements [from, to) of frame i, which has count, go to output[i*stride:].
	count, from, to, stride int
	output                  []int64
	asFloats                bool

	// The remaining fields are for the vector kernel. mask has the bits [from, to).
	mask [2]uint64
	// refusedFlags is flagExceptions, or 0 if the caller applies the exceptions and finds the end of the frame.
	refusedFlags uint32
	// patches has room for any index byte plus the order.
	patches [256 + 8]int64 //nolint:unused // The assembly uses it.
}

// SetInput selects, for one call of a Decode method, the sequences of length elements
// at data[positions[i]:]. That call overwrites positions.
func (d *BatchDecoder) SetInput(version Version, data []byte, positions []uint32, length int) {
	d.version, d.job.data, d.job.positions, d.length = version, data, positions, length
}

// DecodeFloats sets output[i*stride:][:to-from] to the elements [from, to) of sequence i.
// mayHaveNaN is false only if none of them is a NaN.
func (d *BatchDecoder) DecodeFloats(from, to int, output []float64, stride int) (mayHaveNaN bool, err error) {
	d.job.stride, d.job.asFloats = stride, true
	return d.decode(from, to, castToIntegers(output))
}

// DecodeIntegers sets output to the first elements of the only sequence.
func (d *BatchDecoder) DecodeIntegers(output []int64) error {
	d.job.stride, d.job.asFloats = 0, false
	_, err := d.decode(0, len(output), output)
	return err
}

func castToIntegers(values []float64) []int64 {
	return unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(values))), len(values))
}

func (d *BatchDecoder) decode(from, to int, output []int64) (mayHaveNaN bool, err error) {
	job := &d.job
	output = output[:(len(job.positions)-1)*job.stride+to-from]
	for start := 0; start < min(to, d.length); start += MaxFrameLength {
		job.count, job.output = min(d.length-start, MaxFrameLength), output[max(start-from, 0):]
		job.from, job.to = min(max(from-start, 0), job.count), min(to-start, job.count)
		for row := 0; ; row++ {
			if d.version == CurrentVersion {
				job.refusedFlags = flagExceptions
				row = decodeCommonFrames(job, row)
			}
			if row >= len(job.positions) {
				break
			}
			hasNaN, err := d.decodeFrame(row)
			if err != nil {
				return false, err
			}
			mayHaveNaN = mayHaveNaN || hasNaN
		}
	}
	return mayHaveNaN, nil
}

// decodeFrame runs the job for one sequence, whatever its frame holds.
func (d *BatchDecoder) decodeFrame(row int) (mayHaveNaN bool, err error) {
	job, frame := &d.job, &d.frame
	rest, err := frame.Parse(d.version, job.data[min(int(job.positions[row]), len(job.data)):], job.count)
	if err != nil || frame.Count != job.count {
		return false, ErrMalformed
	}
	switch output := job.output[row*job.stride:][:job.to-job.from]; {
	case len(output) == 0:
	case len(frame.exceptions) > 0 && d.version == CurrentVersion && d.decodeIgnoringExceptions(row):
		mayHaveNaN = frame.applyExceptions(output, job.from)
	case job.from == 0:
		mayHaveNaN, err = frame.decode(output, job.asFloats)
	default:
		mayHaveNaN, err = frame.decode(d.scratch[:job.to], job.asFloats)
		copy(output, d.scratch[job.from:])
	}
	job.positions[row] = uint32(len(job.data) - len(rest))
	return mayHaveNaN, err
}

// decodeIgnoringExceptions reports whether the vector kernel has run the job for one sequence.
// The last frame of most ended series has an exception: the stale marker.
func (d *BatchDecoder) decodeIgnoringExceptions(row int) bool {
	positions := d.job.positions
	d.job.positions, d.job.refusedFlags = positions[:row+1], 0
	isDecoded := decodeCommonFrames(&d.job, row) > row
	d.job.positions = positions
	return isDecoded
}
