package partition

import (
	"github.com/klauspost/compress/s2"

	"panedb/internal/wire"
)

// maxKeyListBytes bounds the allocation for a decompressed list of keys.
const maxKeyListBytes = 1 << 30

// encodeKeys appends series keys, compressed. The keys of one request repeat
// most of their bytes, and while a fleet's series are created they are nearly
// all of the log and the network traffic.
func encodeKeys(encoder *wire.Encoder, keys [][]byte) {
	if len(keys) == 0 {
		encoder.Count(0)
		return
	}
	size := 0
	for _, key := range keys {
		size += len(key) + 2
	}
	list := wire.Encoder{Bytes: make([]byte, 0, size+4)}
	list.Count(len(keys))
	for _, key := range keys {
		list.Blob(key)
	}
	encoder.Blob(s2.Encode(nil, list.Bytes))
}

// decodeKeys returns nil for an empty list. The keys do not alias the input.
func decodeKeys(decoder *wire.Decoder) [][]byte {
	compressed := decoder.Blob()
	if len(compressed) == 0 {
		return nil
	}
	if size, err := s2.DecodedLen(compressed); err == nil && size > maxKeyListBytes {
		decoder.Failf("%d bytes of keys exceed the limit of %d", size, maxKeyListBytes)
		return nil
	}
	data, err := s2.Decode(nil, compressed)
	if err != nil {
		decoder.Failf("decompress the keys: %v", err)
		return nil
	}
	list := wire.NewDecoder(data)
	keys := make([][]byte, list.Count())
	for index := range keys {
		keys[index] = list.Blob()
	}
	if err := list.Finish(); err != nil {
		decoder.Failf("keys: %v", err)
	}
	return keys
}
