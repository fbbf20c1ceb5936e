package store

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// A manifest is encoded with package wire:
//
//	| version u8 | next ID | pending cutoff | retirement cutoff | retired epoch |
//	| expired barrier number | barrier count | barrier ... |
//	| block names | segment names | retired file name | XXH3 of all before, u64 |
//
//	barrier: | number | watermark | cutoff | series count |, each minus that of the previous barrier
const manifestVersion = 1

// retiredFormat is that of a file with one section: the retired IDs as []runs.Run.
var retiredFormat = mapped.Format{Magic: "PANERET", Version: 1, SectionCount: 1}

// eagerVerificationBytes is how much of the newest blocks Open verifies in full.
const eagerVerificationBytes = 32 << 20

// fileNames lists the files of a checkpoint. retired is empty if no series is retired.
type fileNames struct {
	blocks, segments []string
	retired          string
}

func (n fileNames) listAll() []string {
	all := slices.Concat(n.blocks, n.segments)
	if n.retired != "" {
		all = append(all, n.retired)
	}
	return all
}

func encodeManifest(state checkpointState, names fileNames) []byte {
	var encoder wire.Encoder
	encoder.Byte(manifestVersion)
	encoder.Uint32(state.nextID)
	encoder.Varint(state.pendingCutoff)
	encoder.Varint(state.retirementCutoff)
	encoder.Uvarint(state.retired.epoch)
	encoder.Uvarint(state.epochs.expiredNumber)
	encoder.Count(len(state.epochs.barriers))
	var previous barrier
	for _, next := range state.epochs.barriers {
		encoder.Uvarint(next.number - previous.number)
		encoder.Varint(next.watermark - previous.watermark)
		encoder.Varint(next.cutoff - previous.cutoff)
		encoder.Uvarint(uint64(next.seriesCount - previous.seriesCount))
		previous = next
	}
	encoder.Texts(names.blocks)
	encoder.Texts(names.segments)
	encoder.Text(names.retired)
	encoder.Uint64(xxh3.Hash(encoder.Bytes))
	return encoder.Bytes
}

// decodeManifest is the inverse of encodeManifest. It leaves state.retired.ids empty.
func decodeManifest(manifest []byte) (state checkpointState, names fileNames, err error) {
	size := len(manifest) - 8
	if size < 1 || xxh3.Hash(manifest[:size]) != binary.LittleEndian.Uint64(manifest[size:]) {
		return state, names, ErrCorrupt.Errorf("the store manifest of %d bytes fails its checksum", len(manifest))
	}
	decoder := wire.NewDecoder(manifest[:size])
	decoder.Version("store manifest", manifestVersion)
	state.nextID = decoder.Uint32()
	state.pendingCutoff, state.retirementCutoff = decoder.Varint(), decoder.Varint()
	state.retired = &retiredSet{epoch: decoder.Uvarint()}
	state.epochs.expiredNumber = decoder.Uvarint()
	next := barrier{appliedAt: time.Now()}
	for range decoder.Count() {
		next.number += decoder.Uvarint()
		next.watermark += decoder.Varint()
		next.cutoff += decoder.Varint()
		next.seriesCount += SeriesID(decoder.Uvarint())
		state.epochs.barriers = append(state.epochs.barriers, next)
	}
	names = fileNames{blocks: decoder.Texts(), segments: decoder.Texts(), retired: decoder.Text()}
	for _, name := range names.listAll() {
		if !filepath.IsLocal(name) {
			decoder.Failf("file name %q is outside the store directory", name)
		}
	}
	if err := decoder.Finish(); err != nil {
		return state, names, fmt.Errorf("decode the store manifest: %w", err)
	}
	return state, names, nil
}

// openFiles returns the active view of a checkpoint and fills state.retired.ids.
func openFiles(directory string, names fileNames, state checkpointState) (*view, error) {
	opened := &view{heads: []*head{newHead(0)}, memtables: []*memtable{newMemtable(state.nextID)}, retired: state.retired}
	err := opened.loadFiles(directory, names)
	for _, file := range opened.listFiles() {
		file.listed = true
	}
	if opened.activate(); err != nil {
		opened.release()
		return nil, err
	}
	return opened, nil
}

func (v *view) loadFiles(directory string, names fileNames) error {
	for _, name := range names.segments {
		file, err := mapped.Open(filepath.Join(directory, name), segmentFormat)
		loaded, err := loadFile(loadSegment, file, err)
		if err != nil {
			return err
		}
		v.segments = append(v.segments, loaded)
	}
	for _, name := range names.blocks {
		file, err := mapped.Open(filepath.Join(directory, name), blockFormat)
		loaded, err := loadFile(loadBlock, file, err)
		if err != nil {
			return err
		}
		v.blocks = append(v.blocks, loaded)
	}
	budget := int64(eagerVerificationBytes)
	for _, block := range slices.Backward(v.blocks) {
		if budget -= block.file.Size(); budget < 0 {
			break
		}
		if err := block.file.VerifyAll(); err != nil {
			return err
		}
	}
	if names.retired == "" {
		return nil
	}
	file, err := mapped.Open(filepath.Join(directory, names.retired), retiredFormat)
	if err != nil {
		return err
	}
	defer file.Close()
	v.retired.ids = slices.Clone(mapped.Section[runs.Run](file, 0))
	return file.VerifyAll()
}
