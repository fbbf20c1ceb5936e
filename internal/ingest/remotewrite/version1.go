package remotewrite

import (
	"errors"

	"github.com/prometheus/prometheus/model/metadata"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/protofield"
	"panedb/internal/serieskey"
	"panedb/internal/wire"
)

// Tags of prometheus.WriteRequest, TimeSeries and MetricMetadata.
const (
	v1SeriesTag   = 1<<3 | protofield.BytesType
	v1MetadataTag = 3<<3 | protofield.BytesType

	v1SampleTag    = 2<<3 | protofield.BytesType
	v1ExemplarTag  = 3<<3 | protofield.BytesType
	v1HistogramTag = 4<<3 | protofield.BytesType

	v1MetadataTypeTag   = 1<<3 | protofield.VarintType
	v1MetadataFamilyTag = 2<<3 | protofield.BytesType
	v1MetadataHelpTag   = 4<<3 | protofield.BytesType
	v1MetadataUnitTag   = 5<<3 | protofield.BytesType
)

// The first four bytes of a label under 128 bytes, as a little-endian number,
// are its tag, its size, the tag of its name and the length of its name.
const (
	shortLabelMask   = 0x00_ff_80_ff
	shortLabelHeader = serieskey.NameTag<<16 | serieskey.LabelTag
)

var errUnexpectedVersion2 = errors.New(
	"it is a 2.0 message, which needs Content-Type: application/x-protobuf;proto=io.prometheus.write.v2.Request")

// DecodeV1 decodes the prometheus.WriteRequest in output.Buffer.
func DecodeV1(output *batch.Batch) error {
	body := output.Buffer
	reader, scanner := protofield.Reader{Rest: body}, newKeyScanner(output)
	for reader.ReadField() {
		switch reader.Tag {
		case v1SeriesTag:
			reader.SetError(addV1Series(output, &scanner, reader.Bytes, int(getSpan(&reader, len(body)).Offset)))
		case v1MetadataTag:
			reader.SetError(addV1Metadata(output, reader.Bytes))
		case v2SeriesTag:
			// Skipping it as an unknown field would acknowledge samples that are not saved.
			reader.SetError(errUnexpectedVersion2)
		}
		reader.SetError(output.Err())
	}
	return getDecodeError(output, "1.0", reader.Err)
}

// addV1Series decodes the TimeSeries message that starts at output.Buffer[offset].
func addV1Series(output *batch.Batch, scanner *keyScanner, message []byte, offset int) error {
	keyLength, instance := scanner.scanKey(message)
	rest := message[keyLength:]
	var series batch.Series
	switch isWholeKey := isOneSample(rest) || !hasLabelField(rest); {
	case isWholeKey && scanner.replicas.Length == 0:
		output.BindKey(&series, offset, keyLength, instance)
	case isWholeKey:
		output.BindReplicaKey(&series, offset, keyLength, scanner.replicas, instance)
	default:
		var err error
		if rest, err = addV1Labels(output, message, offset); err != nil {
			return err
		}
		series = output.BindAddedLabels()
	}
	if isOneSample(rest) {
		return addSample(output, &series, rest[2:])
	}
	reader := protofield.Reader{Rest: rest}
	for reader.ReadField() {
		switch reader.Tag {
		case v1SampleTag:
			reader.SetError(addSample(output, &series, reader.Bytes))
		case v1ExemplarTag:
			output.Dropped.Exemplars++
		case v1HistogramTag:
			reader.SetError(addHistogram(output, &series, reader.Bytes))
		}
	}
	return reader.Err
}

// isOneSample reports whether fields is exactly one sample, as it nearly always is.
func isOneSample(fields []byte) bool {
	return len(fields) >= 2 && uint64(fields[0]) == v1SampleTag && fields[1] < 0x80 && int(fields[1]) == len(fields)-2
}

// addShortLabels adds the leading labels of the message at output.Buffer[offset] that are
// canonical and under 128 bytes, and returns their length. It may read the capacity of message.
func addShortLabels(output *batch.Batch, message []byte, offset int) (length int) {
	for limit := min(len(message), cap(message)-windowBytes); length < limit; {
		window := (*labelWindow)(message[length : length+windowBytes : length+windowBytes])
		size := 2 + int(window[1])
		if !window.isShortLabel() || length+size > len(message) {
			break
		}
		output.AddLabel(batch.Label{Span: batch.Span{Offset: uint32(offset + length), Length: uint32(size)}, NamePrefix: window.getNamePrefix()})
		length += size
	}
	return length
}

func hasLabelField(message []byte) bool {
	if len(message) > 0 && message[0] == serieskey.LabelTag {
		return true
	}
	reader := protofield.Reader{Rest: message}
	for reader.ReadField() {
		if reader.Tag == serieskey.LabelTag {
			return true
		}
	}
	return false
}

// addV1Labels passes every label of the TimeSeries message at output.Buffer[offset]
// to output.AddLabel. It returns a suffix of message that has all other fields.
func addV1Labels(output *batch.Batch, message []byte, offset int) (rest []byte, err error) {
	rest = message[addShortLabels(output, message, offset):]
	if isOneSample(rest) {
		return rest, nil
	}
	reader := protofield.Reader{Rest: rest}
	for reader.ReadField() {
		if reader.Tag == serieskey.LabelTag {
			reader.SetError(addV1Label(output, reader.Bytes))
			reader.Rest = reader.Rest[addShortLabels(output, reader.Rest, offset+len(message)-len(reader.Rest)):]
		}
	}
	return rest, reader.Err
}

// addV1Label adds a Label message of any encoding.
func addV1Label(output *batch.Batch, message []byte) error {
	var name, value []byte
	reader := protofield.Reader{Rest: message}
	for reader.ReadField() {
		switch reader.Tag {
		case serieskey.NameTag:
			name = reader.Bytes
		case serieskey.ValueTag:
			value = reader.Bytes
		}
	}
	output.AddLabel(output.EncodeLabel(name, value))
	return reader.Err
}

func addV1Metadata(output *batch.Batch, message []byte) error {
	var family string
	description := metadata.Metadata{Type: getMetricType(0)}
	reader := protofield.Reader{Rest: message}
	for reader.ReadField() {
		switch reader.Tag {
		case v1MetadataTypeTag:
			description.Type = getMetricType(reader.Integer)
		case v1MetadataFamilyTag:
			family = wire.BorrowString(reader.Bytes)
		case v1MetadataHelpTag:
			description.Help = wire.BorrowString(reader.Bytes)
		case v1MetadataUnitTag:
			description.Unit = wire.BorrowString(reader.Bytes)
		}
	}
	output.AddMetadata(family, description)
	return reader.Err
}
