package codec

import "unsafe"

// BatchDecoder decodes the same range of several sequences of equal length. The
// zero value is ready to use.
type BatchDecoder struct {
	job      batchJob
	position [1]uint32
	scratch  [MaxFrameLength]int64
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
	// patches has room for any index byte plus the order.
	patches [256 + 8]int64 //nolint:unused // The assembly uses it.
}

// DecodeFloats sets output[i*stride:][:length] to the elements after the first
// skipCount of the sequence at data[positions[i]:]. It overwrites positions.
// mayHaveNaN is false only if none of the elements is a NaN.
func (d *BatchDecoder) DecodeFloats(data []byte, positions []uint32, skipCount, length int, output []float64, stride int) (mayHaveNaN bool, err error) {
	d.job.data, d.job.positions, d.job.stride, d.job.asFloats = data, positions, stride, true
	return d.decode(skipCount, length, castToIntegers(output))
}

// DecodeIntegers sets output to the first elements of the sequence at data[position:],
// and returns the position after the frames that it has read.
func (d *BatchDecoder) DecodeIntegers(data []byte, position uint32, output []int64) (uint32, error) {
	d.position[0] = position
	d.job.data, d.job.positions, d.job.stride, d.job.asFloats = data, d.position[:], 0, false
	_, err := d.decode(0, len(output), output)
	return d.position[0], err
}

func castToIntegers(values []float64) []int64 {
	return unsafe.Slice((*int64)(unsafe.Pointer(unsafe.SliceData(values))), len(values))
}

func (d *BatchDecoder) decode(skipCount, length int, output []int64) (mayHaveNaN bool, err error) {
	job := &d.job
	for output = output[:(len(job.positions)-1)*job.stride+length]; length > 0; skipCount = max(skipCount-job.count, 0) {
		if int(job.positions[0]) >= len(job.data) || job.data[job.positions[0]]-1 >= MaxFrameLength {
			return false, ErrMalformed
		}
		job.count = int(job.data[job.positions[0]])
		job.from, job.to, job.output = min(skipCount, job.count), min(skipCount+length, job.count), output
		for row := decodeCommonFrames(job, 0); row < len(job.positions); row = decodeCommonFrames(job, row+1) {
			hasNaN, err := d.decodeFrame(row)
			if err != nil {
				return false, err
			}
			mayHaveNaN = mayHaveNaN || hasNaN
		}
		output, length = output[job.to-job.from:], length-(job.to-job.from)
	}
	return mayHaveNaN, nil
}

// decodeFrame runs the job for one sequence, whatever its frame holds.
func (d *BatchDecoder) decodeFrame(row int) (mayHaveNaN bool, err error) {
	job := &d.job
	frame, rest := NextFrame(job.data[min(int(job.positions[row]), len(job.data)):])
	if frame.Count != job.count {
		return false, ErrMalformed
	}
	job.positions[row] = uint32(len(job.data) - len(rest))
	switch output := job.output[row*job.stride:][:job.to-job.from]; {
	case len(output) == 0:
	case job.from == 0:
		return frame.decode(output, job.asFloats)
	default:
		mayHaveNaN, err = frame.decode(d.scratch[:job.to], job.asFloats)
		copy(output, d.scratch[job.from:])
	}
	return mayHaveNaN, err
}
