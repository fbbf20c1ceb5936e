package store

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"panedb/internal/changelist"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/store/source"
	"panedb/internal/wire"
)

// A manifest is encoded with package wire:
//
//	| version u8 | low word of the next ID | pending cutoff | retirement cutoff | retired epoch |
//	| expired barrier number | barrier count | barrier ... |
//	| block names | segment names | retired file name | history | pending | XXH3 of all before, u64 |
//
//	barrier: | number | watermark | cutoff | series count |, each minus that of the previous barrier
//	history: | deletion count of each block | deletion count | list of deletions | changelist.Index | has pending loss |
//	pending: | high word of the next ID | last pending ID | (selected at, pending ID, is pending, kept samples) of each deletion | savepoint count |
//
// Version 1 has no history. Version 2 has no pending part, and is written until the first BeginDeletion or ID of over 32 bits.
// Versions 2 and 3 have the changes of changes_legacy.go, and are written before topology.ClusterVersion4.
// Version 4 has no kept samples and no savepoint count, and is written unless needsManifest5.
const manifestVersion = 5

// needsManifest5 reports a savepoint or kept samples, which need topology.ClusterVersion6.
func (s *checkpointState) needsManifest5() bool {
	return s.savepointCount > 0 || slices.ContainsFunc(s.deletions, func(d *source.Deletion) bool { return len(d.Kept) > 0 })
}

// retiredFormat is that of a file with one section: the retired IDs as an encoded runs.List.
var retiredFormat = mapped.Format{Magic: "PANERET", Version: 2, SectionCount: 1}

// fileNames lists the files of a checkpoint. retired is empty if no series is retired.
type fileNames struct {
	blocks, segments []string
	retired          string
	// deletionCounts is parallel to blocks.
	deletionCounts []uint64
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
	isVersion2 := !state.isVersion4 && state.lastPendingID == 0 && state.nextID <= LegacyEndID
	isVersion5 := state.needsManifest5()
	switch {
	case isVersion2:
		encoder.Byte(2)
	case isVersion5:
		encoder.Byte(manifestVersion)
	case state.isVersion4:
		encoder.Byte(4)
	default:
		encoder.Byte(3)
	}
	encoder.Uint32(uint32(state.nextID))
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
		encoder.Uvarint(next.seriesCount - previous.seriesCount)
		previous = next
	}
	encoder.Texts(names.blocks)
	encoder.Texts(names.segments)
	encoder.Text(names.retired)
	encodeHistory(&encoder, state, names)
	if !isVersion2 {
		encoder.Uvarint(state.nextID >> 32)
		encoder.Uvarint(state.lastPendingID)
		for _, d := range state.deletions {
			encoder.Uvarint(d.SelectedAt)
			encoder.Uvarint(d.PendingID)
			if encoder.Bool(d.IsPending); isVersion5 {
				d.Kept.Encode(&encoder)
			}
		}
	}
	if isVersion5 {
		encoder.Uvarint(state.savepointCount)
	}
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
	version := min(max(manifest[0], 1), manifestVersion)
	decoder.Version("store manifest", version)
	state.nextID = SeriesID(decoder.Uint32())
	state.pendingCutoff, state.retirementCutoff = decoder.Varint(), decoder.Varint()
	state.retired = &retiredSet{epoch: decoder.Uvarint()}
	state.epochs.expiredNumber = decoder.Uvarint()
	next := barrier{appliedAt: time.Now()}
	for range decoder.Count() {
		next.number += decoder.Uvarint()
		next.watermark += decoder.Varint()
		next.cutoff += decoder.Varint()
		next.seriesCount += decoder.Uvarint()
		state.epochs.barriers = append(state.epochs.barriers, next)
	}
	state.epochs.updateLowestCutoff()
	names = fileNames{blocks: decoder.Texts(), segments: decoder.Texts(), retired: decoder.Text()}
	names.deletionCounts, state.isVersion4 = make([]uint64, len(names.blocks)), version > 3
	if version > 1 {
		decodeHistory(decoder, &state, names)
	}
	if version > 2 {
		state.nextID |= decoder.Uvarint() << 32
		state.lastPendingID = decoder.Uvarint()
	}
	for _, d := range state.deletions {
		if d.SelectedAt = d.Sequence; version > 2 {
			d.SelectedAt, d.PendingID, d.IsPending = decoder.Uvarint(), decoder.Uvarint(), decoder.Bool()
		}
		if d.SetKept(nil); version > 4 {
			d.SetKept(source.DecodeSampleSet(decoder))
		}
	}
	if version > 4 {
		state.savepointCount = decoder.Uvarint()
	}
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

func encodeHistory(encoder *wire.Encoder, state checkpointState, names fileNames) {
	for _, count := range names.deletionCounts {
		encoder.Uvarint(count)
	}
	encoder.Uvarint(state.deletionCount)
	encoder.Count(len(state.deletions))
	for _, d := range state.deletions {
		encoder.Uvarint(d.Sequence)
		encoder.Uvarint(d.Tag)
		encoder.Varint(d.MinTime)
		encoder.Varint(d.MaxTime)
		encoder.Blob(d.IDs.AppendEncoded(nil))
	}
	if !state.isVersion4 {
		encodeLegacyChanges(encoder, state)
		return
	}
	state.epochs.changes.Encode(encoder)
	encoder.Bool(state.hasPendingLoss)
}

func decodeHistory(decoder *wire.Decoder, state *checkpointState, names fileNames) {
	for index := range names.deletionCounts {
		names.deletionCounts[index] = decoder.Uvarint()
	}
	state.deletionCount = decoder.Uvarint()
	for range decoder.Count() {
		state.deletions = append(state.deletions, &source.Deletion{
			Sequence: decoder.Uvarint(), Tag: decoder.Uvarint(), MinTime: decoder.Varint(), MaxTime: decoder.Varint(), IDs: runs.Decode(decoder.Blob()),
		})
	}
	if !state.isVersion4 {
		decodeLegacyChanges(decoder, state)
		return
	}
	state.epochs.changes, state.hasPendingLoss = changelist.DecodeIndex(decoder), decoder.Bool()
}
