package otlp

import "google.golang.org/protobuf/encoding/protowire"

// maxNesting is the depth limit of the reference protobuf implementations.
const maxNesting = 100

// The memory that pdata and the translator need for one element of a request. An
// empty one takes only two or three bytes of the body.
const (
	dataPointBytes  = 256 // also a resource, scope or metric
	attributeBytes  = 128 // also an exemplar
	valueBytes      = 48
	jsonObjectBytes = 256
	// dataPointDepth is the level of a data point below the request.
	dataPointDepth = 5
)

func getFieldBytes(depth int) int {
	switch {
	case depth <= dataPointDepth:
		return dataPointBytes
	case depth == dataPointDepth+1:
		return attributeBytes
	}
	return valueBytes
}

// measureMessage returns the memory of the structs that a message at depth decodes to,
// and whether it nests over maxNesting levels. It has no schema, so it descends into
// every length-delimited field and leaves one at its first malformed byte. It accepts
// at least what pdata accepts.
func measureMessage(message []byte, depth int) (sizeBytes int, isTooDeep bool) {
	if depth > maxNesting {
		return 0, true
	}
	sizeBytes = getFieldBytes(depth)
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
			if size <= uint64(len(message)) {
				fieldBytes, isTooDeep := measureMessage(message[:size], depth+1)
				if isTooDeep {
					return 0, true
				}
				sizeBytes += fieldBytes
			}
		}
		message = message[min(size, uint64(len(message))):]
	}
	return sizeBytes, false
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
