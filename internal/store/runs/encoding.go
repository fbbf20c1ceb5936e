package runs

import "encoding/binary"

// AppendEncoded appends the compressed form of l: for each run, the uvarint of twice its
// distance from the previous run, plus 1 if the uvarint of its length follows. A run
// with no length has one element.
func (l List) AppendEncoded(buffer []byte) []byte {
	var end uint32
	for _, run := range l {
		if distance := uint64(run.Start-end) << 1; run.End-run.Start == 1 {
			buffer = binary.AppendUvarint(buffer, distance)
		} else {
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, distance|1), uint64(run.End-run.Start))
		}
		end = run.End
	}
	return buffer
}

// Decode is the inverse of AppendEncoded. The caller's checksum must have covered data.
func Decode(data []byte) List {
	if len(data) == 0 {
		return nil
	}
	list := make(List, 0, len(data)/2+1)
	var run Run
	for offset := 0; offset < len(data); {
		run, offset = decodeRun(data, offset, run.End)
		list = append(list, run)
	}
	return list
}

// IntersectEncoded is Intersect(l, Decode(data)). It stops decoding after the end of l.
func IntersectEncoded(l List, data []byte) (result List) {
	var run Run
	for offset := 0; offset < len(data) && len(l) > 0; {
		run, offset = decodeRun(data, offset, run.End)
		if l[0].End <= run.Start {
			l = l.skipTo(run.Start)
		}
		for ; len(l) > 0 && l[0].Start < run.End; l = l[1:] {
			result = append(result, Run{max(run.Start, l[0].Start), min(run.End, l[0].End)})
			if l[0].End > run.End {
				break
			}
		}
	}
	return result
}

func decodeRun(data []byte, offset int, previousEnd uint32) (Run, int) {
	distance, offset := readUvarint(data, offset)
	length := uint64(1)
	if distance&1 != 0 {
		length, offset = readUvarint(data, offset)
	}
	start := previousEnd + uint32(distance>>1)
	return Run{start, start + uint32(length)}, offset
}

// readUvarint has no overflow check, so that the compiler inlines it.
func readUvarint(data []byte, offset int) (value uint64, next int) {
	for shift := 0; offset < len(data); shift += 7 {
		part := data[offset]
		offset++
		value |= uint64(part&0x7f) << (shift & 63)
		if part < 0x80 {
			break
		}
	}
	return value, offset
}
