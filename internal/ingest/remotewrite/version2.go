package remotewrite

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/metadata"
	"google.golang.org/protobuf/encoding/protowire"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/protofield"
	"panedb/internal/wire"
)

// Tags of io.prometheus.write.v2.Request, TimeSeries and Metadata.
const (
	v2SymbolTag = 4<<3 | protofield.BytesType
	v2SeriesTag = 5<<3 | protofield.BytesType

	v2PackedLabelsTag   = 1<<3 | protofield.BytesType
	v2UnpackedLabelsTag = 1<<3 | protofield.VarintType
	v2SampleTag         = 2<<3 | protofield.BytesType
	v2HistogramTag      = 3<<3 | protofield.BytesType
	v2ExemplarTag       = 4<<3 | protofield.BytesType
	v2MetadataTag       = 5<<3 | protofield.BytesType
	v2CreatedTag        = 6<<3 | protofield.VarintType // the start timestamp in early drafts

	v2MetadataTypeTag = 1<<3 | protofield.VarintType
	v2MetadataHelpTag = 3<<3 | protofield.VarintType
	v2MetadataUnitTag = 4<<3 | protofield.VarintType
)

const (
	symbolBytes      = 64 // memory charged for one symbol
	maxPooledSymbols = 1 << 16
)

var (
	errUnexpectedVersion1 = errors.New("it is a 1.0 message, which needs Content-Type: application/x-protobuf")
	errOddReferenceCount  = errors.New("labels_refs has an odd length")
)

// symbol is one string of the request, as a range of the body.
type symbol struct {
	batch.Span
	isMetricNameLabel bool
	// label is the last label with this value, and labelName the index of its name plus 1.
	labelName uint32
	label     batch.Label
	// lastMetadata is what was last reported for the metric of this name, so
	// that the series of one metric add one entry to the batch.
	lastMetadata metadataReferences
}

type metadataReferences struct{ metricType, help, unit uint32 }

type v2Decoder struct {
	output  *batch.Batch
	body    []byte
	symbols []symbol

	// The state of the current series.
	references []uint32
	metricName *symbol // nil if it has no __name__
}

var v2Decoders = sync.Pool{New: func() any { return new(v2Decoder) }}

// DecodeV2 decodes the io.prometheus.write.v2.Request in output.Buffer.
func DecodeV2(output *batch.Batch) error {
	decoder := v2Decoders.Get().(*v2Decoder)
	decoder.output, decoder.body = output, output.Buffer
	err := decoder.readSymbols()
	if err == nil {
		err = decoder.readAllSeries()
	}
	if max(cap(decoder.symbols), cap(decoder.references)) <= maxPooledSymbols {
		*decoder = v2Decoder{symbols: decoder.symbols[:0], references: decoder.references}
		v2Decoders.Put(decoder)
	}
	return getDecodeError(output, "2.0", err)
}

func (d *v2Decoder) readSymbols() error {
	reader := protofield.Reader{Rest: d.body}
	for reader.ReadField() && d.output.Err() == nil {
		switch reader.Tag {
		case v2SymbolTag:
			d.output.Charge(symbolBytes)
			d.symbols = append(d.symbols, symbol{
				Span: getSpan(&reader, len(d.body)), isMetricNameLabel: string(reader.Bytes) == model.MetricNameLabel,
			})
		case v1SeriesTag:
			// Skipping it as an unknown field would acknowledge samples that are not saved.
			return errUnexpectedVersion1
		}
	}
	return reader.Err
}

func (d *v2Decoder) readAllSeries() error {
	reader := protofield.Reader{Rest: d.body}
	for reader.ReadField() && d.output.Err() == nil {
		if reader.Tag == v2SeriesTag {
			reader.SetError(d.addSeries(reader.Bytes))
		}
	}
	return reader.Err
}

func (d *v2Decoder) addSeries(message []byte) error {
	if err := d.addLabels(message); err != nil {
		return err
	}
	series := d.output.BindAddedLabels()
	reader := protofield.Reader{Rest: message}
	for reader.ReadField() {
		switch reader.Tag {
		case v2SampleTag:
			reader.SetError(addSample(d.output, &series, reader.Bytes))
		case v2HistogramTag:
			reader.SetError(addHistogram(d.output, &series, reader.Bytes))
		case v2ExemplarTag:
			d.output.Dropped.Exemplars++
		case v2CreatedTag:
			countStartTimestamp(d.output, reader.Integer)
		case v2MetadataTag:
			reader.SetError(d.addMetadata(reader.Bytes))
		}
	}
	return reader.Err
}

func (d *v2Decoder) addLabels(message []byte) error {
	if err := d.readReferences(message); err != nil {
		return err
	}
	if len(d.references)%2 != 0 {
		return errOddReferenceCount
	}
	d.metricName = nil
	for pairs, symbols := d.references, d.symbols; len(pairs) >= 2; pairs = pairs[2:] {
		if highest := max(pairs[0], pairs[1]); int(highest) >= len(symbols) {
			return d.newReferenceError("labels_refs", highest)
		}
		name, value := &symbols[pairs[0]], &symbols[pairs[1]]
		if name.isMetricNameLabel {
			d.metricName = value
		}
		if value.labelName != pairs[0]+1 {
			value.labelName, value.label = pairs[0]+1, d.output.EncodeLabel(d.getBytes(name), d.getBytes(value))
		}
		d.output.AddLabel(value.label)
	}
	return nil
}

// readReferences sets d.references to the labels_refs of a TimeSeries message.
func (d *v2Decoder) readReferences(message []byte) error {
	if len(message) > cap(d.references) {
		if !d.output.Charge(4 * len(message)) {
			return d.output.Err()
		}
		d.references = make([]uint32, len(message))
	}
	references := d.references[:0]
	reader := protofield.Reader{Rest: message}
	for reader.ReadField() {
		switch reader.Tag {
		case v2UnpackedLabelsTag:
			references = append(references, uint32(reader.Integer))
		case v2PackedLabelsTag:
			for packed, position := reader.Bytes, 0; position < len(packed); {
				reference, size := uint64(packed[position]), 1
				if reference >= 0x80 {
					reference, size = protowire.ConsumeVarint(packed[position:])
					if size < 0 {
						return fmt.Errorf("labels_refs: %w", protowire.ParseError(size))
					}
				}
				references, position = append(references, uint32(reference)), position+size
			}
		}
	}
	d.references = references
	return reader.Err
}

func (d *v2Decoder) getBytes(symbol *symbol) []byte { return d.body[symbol.Offset:][:symbol.Length] }

func (d *v2Decoder) getText(symbol *symbol) string { return wire.BorrowString(d.getBytes(symbol)) }

func (d *v2Decoder) newReferenceError(field string, reference uint32) error {
	return fmt.Errorf("%s refers to symbol %d, and the request has %d symbols", field, reference, len(d.symbols))
}

func (d *v2Decoder) addMetadata(message []byte) error {
	var references metadataReferences
	reader := protofield.Reader{Rest: message}
	for reader.ReadField() {
		switch reader.Tag {
		case v2MetadataTypeTag:
			references.metricType = uint32(reader.Integer)
		case v2MetadataHelpTag:
			references.help = uint32(reader.Integer)
		case v2MetadataUnitTag:
			references.unit = uint32(reader.Integer)
		}
	}
	if reader.Err != nil || d.metricName == nil || d.metricName.lastMetadata == references {
		return reader.Err
	}
	if highest := max(references.help, references.unit); int(highest) >= len(d.symbols) {
		return d.newReferenceError("metadata", highest)
	}
	d.metricName.lastMetadata = references
	metricType := getMetricType(uint64(references.metricType))
	d.output.AddMetadata(getFamilyName(d.getText(d.metricName), metricType), metadata.Metadata{
		Type: metricType,
		Help: d.getText(&d.symbols[references.help]),
		Unit: d.getText(&d.symbols[references.unit]),
	})
	return nil
}

var compositeTypes = []model.MetricType{model.MetricTypeHistogram, model.MetricTypeGaugeHistogram, model.MetricTypeSummary}

// getFamilyName removes the suffix that a classic histogram or a summary adds to its series.
func getFamilyName(metricName string, metricType model.MetricType) string {
	if slices.Contains(compositeTypes, metricType) {
		for _, suffix := range [...]string{"_bucket", "_sum", "_count", "_gsum", "_gcount"} {
			if family, found := strings.CutSuffix(metricName, suffix); found {
				return family
			}
		}
	}
	return metricName
}
