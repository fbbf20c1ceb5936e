package backup

import (
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"panedb/internal/backup/repository"
	"panedb/internal/partition"
	"panedb/internal/store/codec"
	"panedb/internal/wire"
)

// A page holds some series of one partition over one time slice:
//
//	page   = version:byte zstd(series*)        the zstd frame carries a checksum
//	series = labels sampleCount [sender] blob(timestamp frames) blob(value frames) histograms
//
// The frames are those of package codec. Empty timestamp frames stand for the
// timestamps of the previous series. docs/storage-formats.md describes the files.
// Version 1 has no sampleCount, and frames of codec.Version1.
const (
	pageVersionWithoutSenders = 2
	pageVersion               = 3
)

const (
	// maxPageBytes bounds a page, compressed or not.
	maxPageBytes = 256 << 20
	// maxSeriesSamples is the number of milliseconds in the longest time slice.
	maxSeriesSamples = int(sliceWidth)
	// maxPartBytes bounds the histograms that are decoded at once. Those of a series take up to 16 times their encoding.
	maxPartBytes = 1 << 20
)

// ErrInvalid reports a backup that is incomplete, corrupt or of an unknown version.
var ErrInvalid = repository.ErrInvalid

// The constructors fail only for invalid options, and start no goroutine without a stream.
var (
	getCompressor = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(maxConcurrentPages), zstd.WithWindowSize(1<<20), zstd.WithZeroFrames(true))
		return encoder
	})
	getDecompressor = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxPageBytes), zstd.WithDecodeAllCapLimit(true))
		return decoder
	})
)

// Series holds samples of one label set. Histograms is nil or parallel to Timestamps, with nil for a float.
type Series struct {
	Labels     labels.Labels
	Timestamps []int64
	Values     []float64
	Histograms []*histogram.FloatHistogram
	// Sender is the result of partition.Replica.FindSenders in the source of a backup.
	Sender partition.SenderID
}

func (s Series) slice(start, end int) Series {
	s.Timestamps, s.Values = s.Timestamps[start:end], s.Values[start:end]
	if len(s.Histograms) > 0 {
		s.Histograms = s.Histograms[start:end]
	}
	return s
}

func (s *Series) appendSample(source Series, index int) {
	var sample *histogram.FloatHistogram
	if len(source.Histograms) > 0 {
		sample = source.Histograms[index]
	}
	s.Timestamps, s.Values, s.Histograms = append(s.Timestamps, source.Timestamps[index]), append(s.Values, source.Values[index]), append(s.Histograms, sample)
}

// pageEncoder builds one page. The zero value is an empty page.
type pageEncoder struct {
	body       wire.Encoder
	codec      codec.Encoder
	frames     []byte
	timestamps []int64
	hasSenders bool
}

func (e *pageEncoder) addSeries(added Series) {
	e.body.Labels(added.Labels)
	e.body.Uvarint(uint64(len(added.Timestamps)))
	if e.hasSenders {
		e.body.Uvarint(uint64(added.Sender))
	}
	e.frames = e.frames[:0]
	if !slices.Equal(added.Timestamps, e.timestamps) {
		e.timestamps = append(e.timestamps[:0], added.Timestamps...)
		e.frames = e.codec.AppendIntegers(e.frames, added.Timestamps)
	}
	e.body.Blob(e.frames)
	e.frames = e.codec.AppendFloats(e.frames[:0], added.Values)
	e.body.Blob(e.frames)
	partition.EncodeHistograms(&e.body, added.Histograms)
}

func (e *pageEncoder) finish() []byte {
	version := byte(pageVersionWithoutSenders)
	if e.hasSenders {
		version = pageVersion
	}
	return getCompressor().EncodeAll(e.body.Bytes, []byte{version})
}

// getDecompressedSize returns the most that decodePage decompresses.
func getDecompressedSize(page []byte) int {
	// The compressor may leave a size below minSize out of the header.
	const minSize = 256
	var header zstd.Header
	_ = header.Decode(page[min(1, len(page)):]) // Decompression reports an invalid header.
	return int(min(max(header.FrameContentSize, minSize), maxPageBytes))
}

// decompressPage returns what follows the version of a page.
func decompressPage(page []byte) ([]byte, error) {
	body, err := getDecompressor().DecodeAll(page[1:], make([]byte, 0, getDecompressedSize(page)))
	if err != nil {
		return nil, ErrInvalid.Errorf("decompress a backup page: %w", err)
	}
	return body, nil
}

// decodePage calls visit for each series, or for its consecutive parts. visit must not keep the slices of a Series.
func decodePage(page []byte, visit func(Series) error) error {
	header, version, frameVersion := wire.NewDecoder(page), byte(pageVersionWithoutSenders), codec.CurrentVersion
	if len(page) > 0 && page[0] == 1 {
		version, frameVersion = 1, codec.Version1
	} else if len(page) > 0 && page[0] == pageVersion {
		version = pageVersion
	}
	header.Version("backup page", version)
	if header.Err() != nil {
		return ErrInvalid.Errorf("%w", header.Err())
	}
	body, err := decompressPage(page)
	if err != nil {
		return err
	}
	var current Series
	for decoder := wire.NewDecoder(body); len(decoder.Rest()) > 0; {
		current.Labels = decoder.Labels()
		sequence := frameSequence{version: frameVersion, maxCount: maxSeriesSamples}
		if version > 1 {
			sequence.maxCount = int(min(decoder.Uvarint(), uint64(maxSeriesSamples)))
		}
		if version == pageVersion {
			current.Sender = partition.SenderID(decoder.Uvarint())
		}
		sequence.frames = decoder.Blob()
		if len(sequence.frames) > 0 {
			current.Timestamps = decodeFrames(decoder, sequence, current.Timestamps, (*codec.Frame).DecodeIntegers)
		}
		sequence.frames = decoder.Blob()
		current.Values = decodeFrames(decoder, sequence, current.Values, (*codec.Frame).DecodeFloats)
		if len(current.Values) != len(current.Timestamps) || len(current.Values) == 0 {
			decoder.Failf("a series has %d timestamps and %d values", len(current.Timestamps), len(current.Values))
		}
		if err := visitParts(decoder, current, visit); err != nil {
			return err
		}
	}
	return nil
}

// visitParts decodes the histograms of series, which has none yet, and visits it in parts of about maxPartBytes.
func visitParts(decoder *wire.Decoder, series Series, visit func(Series) error) error {
	start, partBytes := 0, 0
	for index, sample := range partition.IterateHistograms(decoder, len(series.Values)) {
		if series.Histograms == nil {
			series.Histograms = make([]*histogram.FloatHistogram, len(series.Values))
		}
		if partBytes >= maxPartBytes {
			if err := visit(series.slice(start, index)); err != nil {
				return err
			}
			clear(series.Histograms[start:index])
			start, partBytes = index, 0
		}
		series.Histograms[index], partBytes = sample, partBytes+sample.Size()
	}
	if decoder.Err() != nil {
		return ErrInvalid.Errorf("decode a backup page: %w", decoder.Err())
	}
	return visit(series.slice(start, len(series.Values)))
}

// frameSequence has at most maxCount elements.
type frameSequence struct {
	version  codec.Version
	frames   []byte
	maxCount int
}

// decodeFrames decodes a sequence into buffer, and leaves an error in decoder.
func decodeFrames[T any](decoder *wire.Decoder, sequence frameSequence, buffer []T, decode func(*codec.Frame, []T) error) []T {
	var frame codec.Frame
	for buffer = buffer[:0]; len(sequence.frames) > 0; {
		start := len(buffer)
		rest, err := frame.Parse(sequence.version, sequence.frames, sequence.maxCount-start)
		sequence.frames, buffer = rest, slices.Grow(buffer, frame.Count)[:start+frame.Count]
		if err != nil || decode(&frame, buffer[start:]) != nil {
			decoder.Failf("malformed frame after %d samples", start)
			break
		}
	}
	return buffer
}

// countFittingHistograms returns the length of the longest prefix of at most maxBytes: at least 1, if there is an element.
func countFittingHistograms(histograms []*histogram.FloatHistogram, maxBytes int) int {
	for count, sample := range histograms {
		if sample == nil {
			continue
		}
		if maxBytes -= sample.Size(); maxBytes < 0 {
			return max(count, 1)
		}
	}
	return len(histograms)
}
