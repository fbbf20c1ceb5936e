package store

import (
	"math"

	"panedb/internal/store/blockfile"
	"panedb/internal/store/mapped"
	"panedb/internal/store/runs"
	"panedb/internal/wire"
)

// LegacyEndID follows the last ID that release 0.4.0 can hold.
const LegacyEndID SeriesID = math.MaxUint32

// EnableWideIDs ends Options.HasLegacyIDs. It is a writer method, for the first command of topology.ClusterVersion3.
func (s *Store) EnableWideIDs() { s.hasLegacyIDs.Store(false) }

// getEndID returns the first ID that no series may have.
func (s *Store) getEndID() SeriesID {
	if s.hasLegacyIDs.Load() {
		return LegacyEndID
	}
	return math.MaxInt64
}

// selectFormat returns the format of a new file.
func (s *Store) selectFormat(current, legacy mapped.Format) mapped.Format {
	if s.hasLegacyIDs.Load() {
		return legacy
	}
	return current
}

// retiredFormatV1 has the IDs as []runs.NarrowRun.
var retiredFormatV1 = mapped.Format{Magic: retiredFormat.Magic, Version: 1, SectionCount: 1}

func encodeRetiredIDs(ids runs.List, format mapped.Format) []byte {
	if format == retiredFormat {
		return ids.AppendEncoded(nil)
	}
	narrow := make([]runs.NarrowRun, len(ids))
	for index, run := range ids {
		narrow[index] = run.ToNarrow()
	}
	return mapped.AsBytes(narrow)
}

func decodeRetiredIDs(file *mapped.File) runs.List {
	if file.Version() == retiredFormat.Version {
		encoded := mapped.GetSection[byte](file, 0)
		return runs.Decode(encoded.GetAll())
	}
	narrow := mapped.GetSection[runs.NarrowRun](file, 0)
	return runs.FromNarrow(narrow.GetAll())
}

// EncodeID appends 4 bytes, as release 0.4.0 does, and more only for an id that it cannot hold.
func EncodeID(encoder *wire.Encoder, id SeriesID) { encoder.WideUint32(id, math.MaxUint32) }

// DecodeID reads what EncodeID wrote.
func DecodeID(decoder *wire.Decoder) SeriesID { return decoder.WideUint32(math.MaxUint32) }

// selectBlockFormat returns the newest format that every node of the cluster can read.
func (s *Store) selectBlockFormat() mapped.Format {
	if s.needsLegacyManifest() {
		return s.selectFormat(blockfile.FormatV4, blockfile.FormatV3)
	}
	return s.selectFormat(blockfile.Format, blockfile.FormatV3)
}
