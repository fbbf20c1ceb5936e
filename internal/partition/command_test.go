package partition

import (
	"fmt"
	"math"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"panedb/internal/serieskey"
	"panedb/internal/store"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

func drawWriteCommand(t *rapid.T) *writeCommand {
	write := &writeCommand{
		flags: store.Flags(rapid.IntRange(0, 1).Draw(t, "flags")),
		keys:  rapid.SliceOfN(rapid.SliceOf(rapid.Byte()), 0, 3).Draw(t, "keys"),
	}
	var reference store.SeriesID
	var timestamp int64
	for range rapid.IntRange(0, 40).Draw(t, "count") {
		reference = rapid.OneOf(rapid.Just(reference+1), rapid.Uint64()).Draw(t, "reference")
		timestamp = rapid.OneOf(rapid.Just(timestamp), rapid.Int64()).Draw(t, "timestamp")
		bits := rapid.OneOf(rapid.Uint64(), rapid.Just(value.StaleNaN)).Draw(t, "bits") << rapid.IntRange(0, 64).Draw(t, "shift")
		write.references, write.timestamps = append(write.references, reference), append(write.timestamps, timestamp)
		write.values = append(write.values, math.Float64frombits(bits))
	}
	if len(write.values) > 0 && rapid.Bool().Draw(t, "hasHistograms") {
		write.histograms = make([]*histogram.FloatHistogram, len(write.values))
		write.histograms[0] = tsdbutil.GenerateTestCustomBucketsFloatHistogram(3)
		write.histograms[len(write.values)/2] = tsdbutil.GenerateTestGaugeFloatHistogram(int64(len(write.values)))
	}
	if rapid.Bool().Draw(t, "hasSenders") {
		write.senders = rapid.SliceOfN(rapid.Uint32(), len(write.values), len(write.values)).Draw(t, "senders")
	}
	if rapid.Bool().Draw(t, "usesVersion3") {
		write.flags |= UsesVersion3
		write.replicaDeltas = topology.ReplicaDeltas(rapid.IntRange(0, 2).Draw(t, "replicaDeltas"))
		count := len(write.values) * rapid.IntRange(0, 1).Draw(t, "hasInstruments")
		write.instruments = rapid.SliceOfN(rapid.Uint64(), count, count).Draw(t, "instruments")
		count = len(write.values) * rapid.IntRange(0, 1).Draw(t, "hasMergeTags")
		write.mergeTags = rapid.SliceOfN(rapid.Make[MergeTag](), count, count).Draw(t, "mergeTags")
	}
	return write
}

func formatColumns(timestamps []int64, values []float64, histograms []*histogram.FloatHistogram) string {
	text := fmt.Sprint(timestamps)
	for _, value := range values {
		text += fmt.Sprintf(" %x", math.Float64bits(value))
	}
	for index, sample := range histograms {
		if sample != nil {
			text += fmt.Sprintf(" %d:%+v", index, *sample)
		}
	}
	return text
}

func formatCommand(write *writeCommand) string {
	return fmt.Sprint(write.flags, write.keys, write.references, write.senders, write.instruments, write.mergeTags, byte(write.replicaDeltas), formatColumns(write.timestamps, write.values, write.histograms))
}

func decodeCommand(command []byte) (*writeCommand, error) {
	write, decoder := new(writeCommand), wire.NewDecoder(command)
	decoder.Byte()
	write.decode(decoder, decoder.Byte())
	return write, decoder.Finish()
}

func TestWriteCommandRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		write := drawWriteCommand(t)
		command := write.appendTo(nil)
		decoded, err := decodeCommand(command)
		require.NoError(t, err)
		require.Equal(t, formatCommand(write), formatCommand(decoded))
		_, err = decodeCommand(command[:rapid.IntRange(0, len(command)-1).Draw(t, "length")])
		require.ErrorIs(t, err, wire.ErrMalformed)
	})
}

func TestSamplesRoundTrip(t *testing.T) {
	var decoded Samples // reused, as a peer does
	rapid.Check(t, func(t *rapid.T) {
		write := drawWriteCommand(t)
		samples := Samples{Flags: write.flags, Timestamps: write.timestamps, Values: write.values, Histograms: write.histograms, Senders: write.senders}
		samples.Instruments, samples.MergeTags, samples.ReplicaDeltas = write.instruments, write.mergeTags, write.replicaDeltas
		samples.HasRepeats = rapid.Bool().Draw(t, "hasRepeats")
		seriesCount := rapid.Uint64Min(1).Draw(t, "seriesCount")
		for _, reference := range write.references {
			reference %= seriesCount
			key := fmt.Append(nil, reference)
			samples.Hashes = append(samples.Hashes, serieskey.Sum(key))
			if len(write.keys) > 0 {
				samples.Keys = append(samples.Keys, key[:reference%2])
			}
		}
		var encoder wire.Encoder
		samples.Encode(&encoder)
		decoder := wire.NewDecoder(encoder.Bytes)
		decoded.Decode(decoder)
		require.NoError(t, decoder.Finish())
		formatSamples := func(s *Samples) string {
			return fmt.Sprint(s.Flags, s.Hashes, s.Keys, s.Senders, s.Instruments, s.MergeTags, s.ReplicaDeltas, formatColumns(s.Timestamps, s.Values, s.Histograms))
		}
		require.Equal(t, formatSamples(&samples), formatSamples(&decoded))
	})
}

// The log outlives a release, so a change to these bytes needs a new commandVersion.
func TestWriteCommandFormat(t *testing.T) {
	write := writeCommand{keys: [][]byte{[]byte("k")}, references: []store.SeriesID{5, 6, 0}, timestamps: []int64{7, 7, 7}, values: []float64{1, 0, 2}}
	require.Equal(t, []byte{
		1, 1, 0, // version, kind, flags
		5, 3, 8, 1, 1, 'k', // keys: one S2 literal
		3, 0x02, 0x3f, 0xf0, 0x01, 0x40, // values
		14, 3, // timestamps
		10, 2, 11, 1, // references
		0, // histograms
	}, write.appendTo(nil))
}

func FuzzDecodeWriteCommand(f *testing.F) {
	for seed := range 4 {
		f.Add(rapid.Custom(drawWriteCommand).Example(seed).appendTo(nil))
	}
	f.Fuzz(func(t *testing.T, command []byte) {
		if write, err := decodeCommand(command); err == nil {
			write.flags = addDeltaFlag(write.flags, write.deltas) // A command without samples has no deltas, whatever its flag says.
			again, err := decodeCommand(write.appendTo(nil))
			require.NoError(t, err)
			require.Equal(t, formatCommand(write), formatCommand(again))
		}
	})
}
