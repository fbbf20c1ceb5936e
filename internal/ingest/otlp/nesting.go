package otlp

import "google.golang.org/protobuf/encoding/protowire"

// maxNesting is the depth limit of the reference protobuf implementations.
const maxNesting = 100

// exceedsNesting reports whether message has over depth levels of fields. It
// has no schema, so it descends into every length-delimited field and leaves
// one at its first malformed byte. It accepts at least what pdata accepts.
func exceedsNesting(message []byte, depth int) bool {
	if depth < 0 {
		return true
	}
	for len(message) > 0 {
		var tag, size uint64
		tag, message = readVarint(message)
		switch protowire.Type(tag & 7) {
		case protowire.VarintType:
			_, message = readVarint(message)
		case protowire.Fixed32Type:
			size = 4
		case protowire.Fixed64Type:
			size = 8
		case protowire.BytesType:
			size, message = readVarint(message)
			if size <= uint64(len(message)) && exceedsNesting(message[:size], depth-1) {
				return true
			}
		}
		message = message[min(size, uint64(len(message))):]
	}
	return false
}

// readVarint ignores overflowing bits, as pdata does.
func readVarint(data []byte) (value uint64, rest []byte) {
	for index, next := range data {
		value |= uint64(next&0x7f) << (7 * uint(index))
		if next < 0x80 {
			return value, data[index+1:]
		}
	}
	return 0, nil
}
