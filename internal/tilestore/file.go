package tilestore

import (
	"encoding/binary"
	"errors"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"panedb/internal/wire"
)

// A file holds one tile. It is never synced, since a damaged one is detected and deleted. The version also
// covers the payloads and their meaning: raise it when an expression gives other results than before.
//
//	file = version(1 byte) text(cluster ID) text(file name) zstd(payload) uint64(XXH3 of all before)
const fileVersion = 4

// MaxPayloadBytes is the size of the largest payload that is stored.
const MaxPayloadBytes = 256 << 20

// The options of both are valid, so neither constructor fails.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2), zstd.WithWindowSize(1<<18), zstd.WithEncoderCRC(false))
		return compressor
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decompressor, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxPayloadBytes))
		return decompressor
	})
)

func encodeFile(clusterID string, tile Tile, payload []byte) []byte {
	encoder := wire.Encoder{Bytes: append(make([]byte, 0, len(payload)/2+256), fileVersion)}
	encoder.Text(clusterID)
	encoder.Text(tile.getFileName())
	encoder.Bytes = getCompressor().EncodeAll(payload, encoder.Bytes)
	encoder.Uint64(xxh3.Hash(encoder.Bytes))
	return encoder.Bytes
}

// decodeFile verifies a file.
func decodeFile(clusterID string, data []byte) (tile Tile, compressedPayload []byte, _ error) {
	size := len(data) - 8
	if size < 0 || xxh3.Hash(data[:size]) != binary.LittleEndian.Uint64(data[size:]) {
		return Tile{}, nil, errors.New("the checksum does not match")
	}
	decoder := wire.NewDecoder(data[:size])
	decoder.Version("tile file", fileVersion)
	if id := decoder.Text(); id != clusterID {
		decoder.Failf("the tile is from cluster %q", id)
	}
	name := decoder.Text()
	tile, isValid := parseFileName(name)
	if !isValid {
		decoder.Failf("the tile has the invalid name %q", name)
	}
	return tile, decoder.Rest(), decoder.Err()
}
