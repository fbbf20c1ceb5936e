package metadata

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"

	"github.com/klauspost/compress/s2"

	"panedb/internal/wire"
)

const formatVersion = 1

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Encode returns value, which must be plain data, in the envelope of all the coordinator's
// infrequent messages and of its files:
//
//	+---------+------------------+------+
//	| version | CRC-32C of JSON  | JSON |
//	| 1 byte  | 4 bytes, LE      |      |
//	+---------+------------------+------+
func Encode(value any) []byte {
	body, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return append(binary.LittleEndian.AppendUint32([]byte{formatVersion}, crc32.Checksum(body, castagnoli)), body...)
}

// Decode reads the result of Encode.
func Decode[T any](data []byte) (T, error) {
	var value T
	decoder := wire.NewDecoder(data)
	decoder.Version("coordinator record", formatVersion)
	if stored, computed := decoder.Uint32(), crc32.Checksum(decoder.Rest(), castagnoli); stored != computed {
		decoder.Failf("coordinator record has checksum %#x, expected %#x", computed, stored)
	}
	if decoder.Err() == nil {
		if err := json.Unmarshal(decoder.Rest(), &value); err != nil {
			decoder.Failf("%T: %v", value, err)
		}
	}
	return value, decoder.Err()
}

// EncodeCompressed returns the result of Encode as an S2 block, for messages that hold a catalog.
func EncodeCompressed(value any) []byte { return s2.EncodeBetter(nil, Encode(value)) }

// DecodeCompressed reads the result of EncodeCompressed.
func DecodeCompressed[T any](data []byte) (value T, err error) {
	if data, err = s2.Decode(nil, data); err != nil {
		return value, fmt.Errorf("decompress %T: %w", value, err)
	}
	return Decode[T](data)
}
