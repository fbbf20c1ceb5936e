package tilestore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/zeebo/xxh3"

	"panedb/internal/wire"
)

// A file holds one tile. It is never synced, since a damaged one is detected and deleted. The version also
// covers the payloads and their meaning: raise it when an expression gives other results than before.
//
//	file = version(1 byte) text(cluster ID) text(file name) zstd(payload) uint64(XXH3 of all before)
const fileVersion = 3

// From topology.ClusterVersion6 on, live tails have blockFileVersion. They are large and soon replaced, and
// zstd took two thirds of their saves. No other goroutine can stop the world during a block, so blocks are small.
//
//	compressed payload = uvarint(size) *blob(S2 block)
const blockFileVersion, compressedBlockBytes = 4, 256 << 10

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

func encodeFile(version byte, clusterID string, tile Tile, payload []byte) []byte {
	encoder := wire.Encoder{Bytes: append(make([]byte, 0, len(payload)/2+256), version)}
	encoder.Text(clusterID)
	encoder.Text(tile.getFileName())
	if version == blockFileVersion {
		compressBlocks(&encoder, payload)
	} else {
		encoder.Bytes = getCompressor().EncodeAll(payload, encoder.Bytes)
	}
	encoder.Uint64(xxh3.Hash(encoder.Bytes))
	return encoder.Bytes
}

func compressBlocks(encoder *wire.Encoder, payload []byte) {
	encoder.Bytes = slices.Grow(encoder.Bytes, len(payload)+len(payload)/1024+64)
	encoder.Count(len(payload))
	buffer := make([]byte, s2.MaxEncodedLen(min(len(payload), compressedBlockBytes)))
	for block := range slices.Chunk(payload, compressedBlockBytes) {
		encoder.Blob(s2.Encode(buffer, block))
	}
}

// decompressPayload takes the first byte of a file, and the result of decodeFile.
func decompressPayload(version byte, compressed []byte) ([]byte, error) {
	if version != blockFileVersion {
		return getDecompressor().DecodeAll(compressed, nil)
	}
	decoder := wire.NewDecoder(compressed)
	payload := make([]byte, min(decoder.Uvarint(), MaxPayloadBytes))
	for block := range slices.Chunk(payload, compressedBlockBytes) {
		encoded := decoder.Blob()
		if size, err := s2.DecodedLen(encoded); err != nil || size != len(block) {
			return nil, fmt.Errorf("a block of the tile does not have %d bytes", len(block))
		} else if _, err := s2.Decode(block, encoded); err != nil {
			return nil, err
		}
	}
	return payload, decoder.Finish()
}

// decodeFile verifies a file.
func decodeFile(clusterID string, data []byte) (tile Tile, compressedPayload []byte, _ error) {
	size := len(data) - 8
	if size < 0 || xxh3.Hash(data[:size]) != binary.LittleEndian.Uint64(data[size:]) {
		return Tile{}, nil, errors.New("the checksum does not match")
	}
	decoder := wire.NewDecoder(data[:size])
	decoder.Version("tile file", min(max(data[0], fileVersion), blockFileVersion))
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
