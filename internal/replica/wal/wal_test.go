package wal

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/disk"
	"panedb/internal/longtest"
	"panedb/internal/replica/consensus"
	"panedb/internal/wire"
)

// collector is a Visitor that keeps the records with entries, and the last terms.
type collector struct {
	records         []Record
	terms           map[uint32]uint64
	corruptionCount int
}

func (c *collector) VisitRecord(record *Record) error {
	c.terms[record.Group] = record.Term
	if len(record.Entries) > 0 {
		kept := *record
		kept.Entries = slices.Clone(record.Entries)
		for i := range kept.Entries {
			kept.Entries[i].Data = append([]byte{}, kept.Entries[i].Data...)
		}
		c.records = append(c.records, kept)
	}
	return nil
}

func (c *collector) VisitCorruption(error) { c.corruptionCount++ }

func skipSync(*os.File) error { return nil }

func openLog(t require.TestingT, options Options) (*Log, *collector) {
	contents := &collector{terms: map[uint32]uint64{}}
	log, err := Open(options, contents)
	require.NoError(t, err)
	return log, contents
}

func replayLog(t require.TestingT, directory string) *collector {
	log, contents := openLog(t, Options{Directory: directory})
	require.NoError(t, log.Close())
	return contents
}

func newRecord(group uint32, index uint64, payloads ...[]byte) Record {
	record := Record{group, consensus.Record{Replica: 1, Term: index, Vote: 2, Commit: index - 1, Previous: consensus.Position{Term: 1, Index: index - 1}}}
	for i, data := range payloads {
		position := consensus.Position{Term: 1, Index: index + uint64(i)}
		record.Entries = append(record.Entries, consensus.Entry{Position: position, IsMembership: i == 1, Size: uint32(len(data)), Data: append([]byte{}, data...)})
	}
	return record
}

// writeLog writes 12 frames of one record each, over several segments.
func writeLog(t *testing.T) (directory string, records []Record) {
	directory = t.TempDir()
	log, _ := openLog(t, Options{Directory: directory, SegmentBytes: 150, Sync: skipSync})
	for i := range 12 {
		records = append(records, newRecord(1, uint64(i+2), []byte(fmt.Sprintf("payload %d", i))))
		require.NoError(t, log.Write(records[i:]))
	}
	require.Len(t, log.ListSegments(), 3)
	require.NoError(t, log.Close())
	return directory, records
}

func listPaths(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*.wal"))
	require.NoError(t, err)
	return paths
}

func TestAcknowledgedWritesAreReplayed(t *testing.T) {
	longtest.Skip(t)
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		directory, err := os.MkdirTemp(root, "")
		require.NoError(t, err)
		options := Options{Directory: directory, SegmentBytes: rapid.Int64Range(1, 2000).Draw(t, "segment bytes"), Sync: func(*os.File) error {
			if rapid.IntRange(0, 9).Draw(t, "sync fault") == 9 {
				return syscall.EIO
			}
			return nil
		}}
		var expected []Record
		for range 2 {
			log, contents := openLog(t, options)
			require.Equal(t, expected, contents.records)
			for range rapid.IntRange(0, 5).Draw(t, "frame count") {
				var frame []Record
				for group := range rapid.Uint32Range(1, 3).Draw(t, "record count") {
					frame = append(frame, newRecord(group, rapid.Uint64Range(1, 1<<62).Draw(t, "index"), rapid.SliceOfN(rapid.SliceOf(rapid.Byte()), 1, 3).Draw(t, "payloads")...))
				}
				if log.Write(frame) == nil {
					expected = append(expected, frame...)
				}
			}
			for _, record := range expected {
				for _, entry := range record.Entries {
					data, err := log.ReadEntry(entry, []byte{})
					require.NoError(t, err)
					require.Equal(t, entry.Data, data)
				}
			}
			require.NoError(t, log.Close())
		}
		contents := replayLog(t, directory)
		require.Equal(t, expected, contents.records)
		require.Zero(t, contents.corruptionCount)
	})
}

func TestEveryTruncationOfTheLastSegmentIsATornWrite(t *testing.T) {
	longtest.Skip(t)
	directory, records := writeLog(t)
	path := slices.Max(listPaths(t, directory))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for size := range len(data) {
		require.NoError(t, os.WriteFile(path, data[:size], disk.FileMode))
		expected := slices.DeleteFunc(slices.Clone(records), func(record Record) bool {
			entry := record.Entries[0]
			return entry.Location.Segment == 3 && int(entry.Location.Offset+entry.Size) > size
		})
		// A later write must not turn the torn one into corruption.
		log, _ := openLog(t, Options{Directory: directory, Sync: skipSync})
		expected = append(expected, newRecord(2, 2, []byte("later")))
		require.NoError(t, log.Write(expected[len(expected)-1:]))
		require.NoError(t, log.Close())
		contents := replayLog(t, directory)
		require.Equal(t, expected, contents.records)
		require.Zero(t, contents.corruptionCount)
		require.NoError(t, os.Remove(slices.Max(listPaths(t, directory))))
	}
}

func TestEveryCorruptByteCostsOneFrameAndIsReported(t *testing.T) {
	longtest.Skip(t)
	directory, records := writeLog(t)
	for i, path := range listPaths(t, directory) {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		end := len(data)
		if i == 2 { // damage to the very last frame is indistinguishable from a torn write
			previous := records[len(records)-2].Entries[0]
			end = int(previous.Location.Offset + previous.Size)
		}
		for offset := range end {
			corrupt := bytes.Clone(data)
			corrupt[offset] ^= 0x10
			require.NoError(t, os.WriteFile(path, corrupt, disk.FileMode))
			contents := replayLog(t, directory)
			require.Equal(t, 1, contents.corruptionCount, "offset %d of %s", offset, path)
			require.Subset(t, records, contents.records)
			require.GreaterOrEqual(t, len(contents.records), len(records)-1)
		}
		require.NoError(t, os.WriteFile(path, data, disk.FileMode))
	}
}

func TestMissingOrTruncatedSegmentIsReported(t *testing.T) {
	directory, _ := writeLog(t)
	path := listPaths(t, directory)[1]
	require.NoError(t, os.Truncate(path, 60))
	require.Equal(t, 1, replayLog(t, directory).corruptionCount)
	require.NoError(t, os.Remove(path))
	require.Equal(t, 1, replayLog(t, directory).corruptionCount)
}

func TestReadEntryVerifiesChecksum(t *testing.T) {
	directory, records := writeLog(t)
	log, _ := openLog(t, Options{Directory: directory})
	defer log.Close()
	entry := records[0].Entries[0]
	_, err := log.segments[0].file.WriteAt([]byte("X"), int64(entry.Location.Offset))
	require.NoError(t, err)
	_, err = log.ReadEntry(entry, nil)
	require.ErrorContains(t, err, "fails its checksum")
}

func TestReleaseKeepsTheTermOfAnIdleGroup(t *testing.T) {
	directory, records := writeLog(t)
	log, _ := openLog(t, Options{Directory: directory})
	require.NoError(t, log.Write([]Record{newRecord(2, 5, []byte("other group"))}))
	require.NoError(t, log.Release(100))
	_, err := log.ReadEntry(records[0].Entries[0], nil)
	require.ErrorIs(t, err, ErrReleased)
	require.NoError(t, log.Close())

	require.Len(t, listPaths(t, directory), 1)
	contents := replayLog(t, directory)
	require.Equal(t, map[uint32]uint64{1: 13, 2: 5}, contents.terms)
	require.Zero(t, contents.corruptionCount)
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(encodeFrame(nil, Segment{}, nil, []Record{newRecord(1, 2, []byte("a"), nil)})[frameHeaderBytes:])
	f.Fuzz(func(t *testing.T, body []byte) {
		var record Record
		d := wire.NewDecoder(body)
		decodeRecord(d, Segment{1, int64(len(body))}, &record)
		if d.Err() != nil {
			return
		}
		for _, entry := range record.Entries {
			require.True(t, bytes.Equal(entry.Data, body[entry.Location.Offset:][:entry.Size]))
		}
	})
}

// BenchmarkWrite commits frames of 64 groups, with a real fdatasync.
func BenchmarkWrite(b *testing.B) {
	for _, entrySize := range []int{16, 1600, 64 << 10} {
		b.Run(fmt.Sprintf("frame=%dB", 64*entrySize), func(b *testing.B) {
			log, _ := openLog(b, Options{Directory: b.TempDir(), SegmentBytes: 64 << 20})
			defer log.Close()
			var frame []Record
			for group := range uint32(64) {
				frame = append(frame, newRecord(group, 2, make([]byte, entrySize)))
			}
			b.SetBytes(int64(64 * entrySize))
			b.ReportAllocs()
			for b.Loop() {
				if err := log.Write(frame); err != nil {
					b.Fatal(err)
				}
				_ = log.Release(log.GetLastSegmentNumber())
			}
		})
	}
}
