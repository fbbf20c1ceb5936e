package runs

import (
	"encoding/binary"
	"math"
	"slices"

	"panedb/internal/store/codec"
)

// ChunkLength is the number of runs that IntersectEncoded can skip at once.
const ChunkLength = 32

// AppendEncoded appends the compressed form of l, whose elements are below 2^63. All numbers are uvarints:
//
//	list  = chunk* 0 run*
//	chunk = size span run*              size in bytes, and span from the end of the previous run to its own
//	run   = 2*distance+hasLength length?     distance from the previous run; the default length is 1
func (l List) AppendEncoded(buffer []byte) []byte {
	var end uint64
	for ; len(l) > ChunkLength; l, end = l[ChunkLength:], l[ChunkLength-1].End {
		chunk := l[:ChunkLength].appendRuns(make([]byte, 0, 10*ChunkLength), end)
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(chunk))), l[ChunkLength-1].End-end)
		buffer = append(buffer, chunk...)
	}
	return l.appendRuns(append(buffer, 0), end)
}

func (l List) appendRuns(buffer []byte, end uint64) []byte {
	for _, run := range l {
		if distance := (run.Start - end) << 1; run.End-run.Start == 1 {
			buffer = binary.AppendUvarint(buffer, distance)
		} else {
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, distance|1), run.End-run.Start)
		}
		end = run.End
	}
	return buffer
}

// Decode is the inverse of AppendEncoded. The caller's checksum must have covered data.
func Decode(data []byte) List { return IntersectEncoded(List{{0, math.MaxUint64}}, data) }

// IntersectEncoded is Intersect(l, Decode(data)). It decodes only the chunks that l overlaps.
func IntersectEncoded(l List, data []byte) List { return IntersectEncodedPrefix(l, data, math.MaxInt) }

// IntersectEncodedPrefix returns up to the first runCount runs of IntersectEncoded.
func IntersectEncodedPrefix(l List, data []byte, runCount int) (result List) {
	// One run that starts at 0 usually stands for all elements. Otherwise the first runs predict the rest.
	const sampledCount = 32
	estimatedCount := min(2*len(l), sampledCount)
	if len(l) == 1 && l[0].Start == 0 {
		estimatedCount = len(data)/3 + 1
	}
	var run Run
	for offset := 0; offset < len(data) && len(l) > 0; {
		var size, span uint64
		chunkEnd := len(data)
		size, offset = codec.ReadUvarint(data, offset)
		if size > 0 {
			span, offset = codec.ReadUvarint(data, offset)
			chunkEnd = offset + int(min(size, uint64(len(data)-offset)))
			if end := run.End + span; end <= l[0].Start {
				run.End, offset = end, chunkEnd
			}
		}
		for offset < chunkEnd && len(l) > 0 {
			run, offset = decodeRun(data, offset, run.End)
			if l[0].End <= run.Start {
				l = l.skipTo(run.Start)
			}
			for ; len(l) > 0 && l[0].Start < run.End; l = l[1:] {
				if len(result) == cap(result) {
					predictedCount := len(result) * (len(data) - offset) / offset
					result = slices.Grow(result, min(max(estimatedCount, len(result), min(predictedCount+predictedCount/4, 16*len(result))), (len(data)-offset)/2+1, runCount))
				}
				result = append(result, Run{max(run.Start, l[0].Start), min(run.End, l[0].End)})
				if len(result) == runCount {
					return result
				}
				if l[0].End > run.End {
					break
				}
			}
		}
	}
	return result
}

func decodeRun(data []byte, offset int, previousEnd uint64) (Run, int) {
	distance, offset := codec.ReadUvarint(data, offset)
	length := uint64(1)
	if distance&1 != 0 {
		length, offset = codec.ReadUvarint(data, offset)
	}
	start := previousEnd + distance>>1
	return Run{start, start + length}, offset
}
