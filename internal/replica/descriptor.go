package replica

import (
	"encoding/binary"
	"errors"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"panedb/internal/replica/consensus"
	"panedb/internal/wire"
)

const descriptorVersion = 1

// descriptor is a checkpoint with its state machine's Snapshot. It is stored in
// a group's checkpoint file and sent in the header of a snapshot.
//
//	| version byte | checkpoint | generation | has manifest byte | manifest blob |
//	| file count | (name | size | XXH3-128 of the file)... | XXH3-64 of all this |
type descriptor struct {
	consensus.Checkpoint
	// generation numbers the state machine's directory.
	generation uint64
	manifest   []byte
	files      []fileDescriptor
}

type fileDescriptor struct {
	name string
	fileContents
}

// fileContents identifies the bytes of a file.
type fileContents struct {
	size     int64
	checksum xxh3.Uint128
}

func (d *descriptor) encode() []byte {
	var e wire.Encoder
	e.Byte(descriptorVersion)
	d.Encode(&e)
	e.Uvarint(d.generation)
	e.Bool(d.manifest != nil)
	e.Blob(d.manifest)
	e.Count(len(d.files))
	for _, file := range d.files {
		e.Text(file.name)
		e.Uvarint(uint64(file.size))
		e.Uint64(file.checksum.Lo)
		e.Uint64(file.checksum.Hi)
	}
	e.Uint64(xxh3.Hash(e.Bytes))
	return e.Bytes
}

var errDescriptorChecksum = errors.New("the checkpoint descriptor fails its checksum")

func decodeDescriptor(data []byte) (descriptor, error) {
	bodySize := len(data) - 8
	if bodySize < 0 || binary.LittleEndian.Uint64(data[bodySize:]) != xxh3.Hash(data[:bodySize]) {
		return descriptor{}, errDescriptorChecksum
	}
	d := wire.NewDecoder(data[:bodySize])
	d.Version("checkpoint descriptor", descriptorVersion)
	result := descriptor{Checkpoint: consensus.DecodeCheckpoint(d), generation: d.Uvarint()}
	if hasManifest, manifest := d.Bool(), d.Blob(); hasManifest {
		result.manifest = append([]byte{}, manifest...)
	}
	for range d.Count() {
		file := fileDescriptor{d.Text(), fileContents{int64(d.Uvarint()), xxh3.Uint128{Lo: d.Uint64(), Hi: d.Uint64()}}}
		if !filepath.IsLocal(file.name) {
			d.Failf("file name %q is outside the state machine's directory", file.name)
			break
		}
		result.files = append(result.files, file)
	}
	return result, d.Finish()
}

// indexFiles returns the files by name.
func (d *descriptor) indexFiles() map[string]fileContents {
	files := make(map[string]fileContents, len(d.files))
	for _, file := range d.files {
		files[file.name] = file.fileContents
	}
	return files
}
