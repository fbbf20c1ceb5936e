package remotewrite

import (
	"bytes"
	"errors"

	"github.com/prometheus/prometheus/model/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"panedb/internal/ingest/batch"
	"panedb/internal/serieskey"
	"panedb/internal/wire"
)

// Tags of prometheus.WriteRequest, TimeSeries and MetricMetadata.
const (
	v1SeriesTag   = 1<<3 | bytesType
	v1MetadataTag = 3<<3 | bytesType

	v1SampleTag    = 2<<3 | bytesType
	v1HistogramTag = 4<<3 | bytesType

	v1MetadataTypeTag   = 1<<3 | varintType
	v1MetadataFamilyTag = 2<<3 | bytesType
	v1MetadataHelpTag   = 4<<3 | bytesType
	v1MetadataUnitTag   = 5<<3 | bytesType
)

var errUnexpectedVersion2 = errors.New(
	"it is a 2.0 message, which needs Content-Type: application/x-protobuf;proto=io.prometheus.write.v2.Request")

// DecodeV1 decodes the prometheus.WriteRequest in output.Buffer.
func DecodeV1(output *batch.Batch) error {
	body := output.Buffer
	reader := fieldReader{rest: body}
	for reader.readField() {
		switch reader.tag {
		case v1SeriesTag:
			offset := len(body) - len(reader.rest) - len(reader.bytes)
			reader.setError(addV1Series(output, reader.bytes, offset))
		case v1MetadataTag:
			reader.setError(addV1Metadata(output, reader.bytes))
		case v2SeriesTag:
			// Skipping it as an unknown field would acknowledge samples that are not saved.
			reader.setError(errUnexpectedVersion2)
		}
		reader.setError(output.Err())
	}
	return getDecodeError(output, "1.0", reader.err)
}

// addV1Series decodes the TimeSeries message that starts at output.Buffer[offset].
func addV1Series(output *batch.Batch, message []byte, offset int) error {
	keyLength, instance := scanCanonicalLabels(message, output.PartitionLabel())
	rest := message[keyLength:]
	if len(rest) >= 2 && uint64(rest[0]) == v1SampleTag && rest[1] < 0x80 && int(rest[1]) == len(rest)-2 {
		// The usual series: canonical labels, then exactly one sample.
		series := output.BindKey(offset, keyLength, instance)
		return addSample(output, &series, rest[2:])
	}

	var series batch.Series
	if hasLabelField(rest) {
		if err := addV1Labels(output, message); err != nil {
			return err
		}
		series = output.BindAddedLabels()
	} else {
		series = output.BindKey(offset, keyLength, instance)
	}
	reader := fieldReader{rest: rest}
	for reader.readField() {
		switch reader.tag {
		case v1SampleTag:
			reader.setError(addSample(output, &series, reader.bytes))
		case v1HistogramTag:
			reader.setError(addHistogram(output, &series, reader.bytes))
		}
	}
	return reader.err
}

// scanCanonicalLabels returns the length of the longest prefix of message that
// is a series key, and the value of partitionLabel in that prefix.
func scanCanonicalLabels(message []byte, partitionLabel string) (keyLength int, instance []byte) {
	var previousName []byte
	rest := message
	for len(rest) > 4 && rest[0] == serieskey.LabelTag {
		var name, value []byte
		size := 2 + int(rest[1])
		if nameEnd := 4 + int(rest[3]); rest[1] < 0x80 {
			if size > len(rest) || nameEnd+2 > size || rest[2] != serieskey.NameTag ||
				rest[nameEnd] != serieskey.ValueTag || int(rest[nameEnd+1]) != size-nameEnd-2 {
				break
			}
			name, value = rest[4:nameEnd], rest[nameEnd+2:size]
		} else {
			name, value, size = splitLongLabel(rest)
		}
		if len(name) == 0 || len(value) == 0 {
			break
		}
		if len(previousName) > 0 && name[0] <= previousName[0] && bytes.Compare(name, previousName) <= 0 {
			break
		}
		if string(name) == partitionLabel {
			instance = value
		}
		previousName, rest = name, rest[size:]
	}
	return len(message) - len(rest), instance
}

// splitLongLabel reads a label of 128 bytes or more. It returns empty results
// unless the label has its canonical encoding.
func splitLongLabel(data []byte) (name, value []byte, size int) {
	name, value, rest, ok := serieskey.Next(data)
	size = 1 + protowire.SizeBytes(2+protowire.SizeBytes(len(name))+protowire.SizeBytes(len(value)))
	if !ok || size != len(data)-len(rest) {
		return nil, nil, 0
	}
	return name, value, size
}

func hasLabelField(message []byte) bool {
	reader := fieldReader{rest: message}
	for reader.readField() {
		if reader.tag == serieskey.LabelTag {
			return true
		}
	}
	return false
}

// addV1Labels passes every label of a TimeSeries message to output.AddLabel.
func addV1Labels(output *batch.Batch, message []byte) error {
	for {
		name, value, rest, ok := serieskey.Next(message)
		if !ok {
			break
		}
		output.AddLabel(name, value)
		message = rest
	}
	reader := fieldReader{rest: message}
	for reader.readField() {
		if reader.tag != serieskey.LabelTag {
			continue
		}
		var name, value []byte
		label := fieldReader{rest: reader.bytes}
		for label.readField() {
			switch label.tag {
			case serieskey.NameTag:
				name = label.bytes
			case serieskey.ValueTag:
				value = label.bytes
			}
		}
		output.AddLabel(name, value)
		reader.setError(label.err)
	}
	return reader.err
}

func addV1Metadata(output *batch.Batch, message []byte) error {
	var family string
	description := metadata.Metadata{Type: getMetricType(0)}
	reader := fieldReader{rest: message}
	for reader.readField() {
		switch reader.tag {
		case v1MetadataTypeTag:
			description.Type = getMetricType(reader.integer)
		case v1MetadataFamilyTag:
			family = wire.BorrowString(reader.bytes)
		case v1MetadataHelpTag:
			description.Help = wire.BorrowString(reader.bytes)
		case v1MetadataUnitTag:
			description.Unit = wire.BorrowString(reader.bytes)
		}
	}
	output.AddMetadata(family, description)
	return reader.err
}
