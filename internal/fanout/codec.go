package fanout

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/prompb"
	"google.golang.org/protobuf/encoding/protowire"

	"panedb/internal/cell"
	"panedb/internal/errid"
	"panedb/internal/matrix"
	"panedb/internal/rpc"
	"panedb/internal/topology"
	"panedb/internal/wire"
	"panedb/internal/work"
)

// protocolVersion is the first byte of every request. A reply has the version
// of its request. The messages share these parts:
//
//	header     = version(1 byte) origin
//	epoch      = uvarint(number) varint(watermark)
//	partitions = uvarint(n) n*uvarint(partition)
//	assignment = partitions varint(barrier timeout, ns) relay level(1 byte)
//	error      = text(ID) text(message)                  (an empty ID, and no message, for none)
//	failures   = uvarint(n) n*( uvarint(partition) error )
//	matrix     = false | true steps rows points histograms
//	rows       = uvarint(n) n*labels, or in the reply of an owner the groups of cell.EncodeRows
//	points     = per 64 points, uint64(a bit per point that differs from the one before) and the float64 of each
//	histograms = false | true, and per point blob(remote-write 1.0 Histogram), empty for a float
const protocolVersion = 5

// From topology.ClusterVersion5 on, byte(agedProtocolVersion) varint(work.GetAge, ns) may precede the header.
const agedProtocolVersion = 6

// NewRequestEncoder writes the header, with the work.Origin of ctx.
func NewRequestEncoder(ctx context.Context) *wire.Encoder {
	encoder := &wire.Encoder{}
	work.EncodeAge(ctx, encoder, agedProtocolVersion)
	encoder.Byte(protocolVersion)
	work.GetOrigin(ctx).Encode(encoder)
	return encoder
}

// NewRequestDecoder reads the header, and returns a context with its work.Origin.
func NewRequestDecoder(ctx context.Context, request []byte) (context.Context, *wire.Decoder) {
	decoder := wire.NewDecoder(request)
	ctx = work.DecodeAge(ctx, decoder, agedProtocolVersion)
	decoder.Version("summary request", protocolVersion)
	return work.WithOrigin(ctx, work.DecodeOrigin(decoder)), decoder
}

// EncodeEpoch appends an epoch.
func EncodeEpoch(encoder *wire.Encoder, epoch topology.Epoch) {
	encoder.Uvarint(epoch.Number)
	encoder.Varint(epoch.Watermark)
}

// DecodeEpoch reads what EncodeEpoch wrote.
func DecodeEpoch(decoder *wire.Decoder) topology.Epoch {
	return topology.Epoch{Number: decoder.Uvarint(), Watermark: decoder.Varint()}
}

// EncodeID appends the ID of a node or partition.
func EncodeID[ID ~uint32](encoder *wire.Encoder, id ID) { encoder.Uvarint(uint64(id)) }

// DecodeID reads what EncodeID wrote.
func DecodeID[ID ~uint32](decoder *wire.Decoder) ID { return ID(decoder.Uvarint()) }

func (a assignment) encode(encoder *wire.Encoder) {
	wire.EncodeList(encoder, a.partitions, EncodeID)
	encoder.Varint(int64(a.barrierTimeout))
	encoder.Byte(byte(a.relayLevel))
}

func decodeAssignment(decoder *wire.Decoder) assignment {
	decoded := assignment{partitions: wire.DecodeList(decoder, DecodeID[topology.PartitionID]), barrierTimeout: time.Duration(decoder.Varint()), relayLevel: int(decoder.Byte())}
	if decoded.relayLevel > maxRelayLevel {
		decoder.Failf("relay level %d", decoded.relayLevel)
	}
	return decoded
}

// sendAssignment calls a newAssignmentHandler on another node.
func sendAssignment[Reply any](ctx context.Context, s *Service, node topology.NodeID, method string, assigned assignment,
	encodeRequest func(*wire.Encoder), decodeReply func(*wire.Decoder) Reply,
) (reply Reply, failed failures, err error) {
	encoder := NewRequestEncoder(ctx)
	assigned.encode(encoder)
	encodeRequest(encoder)
	data, err := s.peers.call(ctx, node, method, encoder.Bytes, assigned.memory)
	if err == nil && assigned.memory != nil {
		// A decoded sample has under twice its encoded size.
		err = assigned.memory.Grow(3*int64(len(data)) - assigned.memory.GetBytes())
	}
	if err != nil {
		return reply, nil, err
	}
	decoder := wire.NewDecoder(data)
	failed, reply = decodeFailures(decoder), decodeReply(decoder)
	return reply, failed, decoder.Finish()
}

// newAssignmentHandler returns the handler of a method that fan-outs call.
func newAssignmentHandler[Request, Reply any](decodeRequest func(*wire.Decoder) Request,
	serve func(context.Context, Request, assignment) (Reply, failures, error), encodeReply func(Reply, *wire.Encoder),
) rpc.Handler {
	return func(ctx context.Context, data []byte) ([]byte, error) {
		ctx, decoder := NewRequestDecoder(ctx, data)
		assigned, request := decodeAssignment(decoder), decodeRequest(decoder)
		if err := decoder.Finish(); err != nil {
			return nil, err
		}
		reply, failed, err := serve(ctx, request, assigned)
		if err != nil {
			return nil, err
		}
		var encoder wire.Encoder
		failed.encode(&encoder)
		encodeReply(reply, &encoder)
		return encoder.Bytes, nil
	}
}

// EncodeError appends an error, which may be nil, with its ID.
func EncodeError(encoder *wire.Encoder, err error) {
	if err == nil {
		encoder.Text("")
		return
	}
	id, _ := errid.From(err)
	encoder.Text(string(id))
	encoder.Text(err.Error())
}

// DecodeError reads what EncodeError wrote.
func DecodeError(decoder *wire.Decoder) error {
	if id := errid.ID(decoder.Text()); id != "" {
		return id.WithText(decoder.Text())
	}
	return nil
}

func (f failures) encode(encoder *wire.Encoder) {
	encoder.Count(len(f))
	for partition, cause := range f {
		EncodeID(encoder, partition)
		EncodeError(encoder, cause)
	}
}

func decodeFailures(decoder *wire.Decoder) failures {
	result := failures{}
	for range decoder.Count() {
		partition := DecodeID[topology.PartitionID](decoder)
		result[partition] = DecodeError(decoder)
	}
	return result
}

// EncodeMatrix appends a matrix, which may be nil.
func EncodeMatrix(encoder *wire.Encoder, m *matrix.Matrix) {
	encodeMatrix(encoder, m, func(pointBytes int) {
		cell.ReserveBytes(encoder, int(m.MeasureBytes())-8*len(m.Values)+pointBytes)
		wire.EncodeList(encoder, m.Labels, cell.EncodeLabels)
	})
}

// DecodeMatrix reads what EncodeMatrix wrote.
func DecodeMatrix(decoder *wire.Decoder) *matrix.Matrix {
	return DecodeMatrixWith(decoder, func(decoder *wire.Decoder, m *matrix.Matrix) { m.Labels = wire.DecodeList(decoder, cell.DecodeLabels) })
}

// EncodeMatrixFor is EncodeMatrix for a cell.Receiver that has the labels of the known groups.
func EncodeMatrixFor(encoder *wire.Encoder, m *matrix.Matrix, known cell.KnownGroups) {
	encodeMatrix(encoder, m, func(pointBytes int) { cell.EncodeRows(encoder, m, known, pointBytes) })
}

func encodeMatrix(encoder *wire.Encoder, m *matrix.Matrix, encodeRows func(pointBytes int)) {
	encoder.Bool(m != nil)
	if m != nil {
		cell.EncodeSteps(encoder, m.Steps)
		encodeRows(measurePoints(m.Values))
		encodePoints(encoder, m.Values)
		encodeHistograms(encoder, m.Histograms)
	}
}

// DecodeMatrixWith reads a matrix whose labels decodeRows reads.
func DecodeMatrixWith(decoder *wire.Decoder, decodeRows func(*wire.Decoder, *matrix.Matrix)) *matrix.Matrix {
	if !decoder.Bool() {
		return nil
	}
	m := &matrix.Matrix{Steps: cell.DecodeSteps(decoder)}
	decodeRows(decoder, m)
	pointCount := m.RowCount() * m.Steps.Count
	if pointCount/8 > len(decoder.Rest()) {
		decoder.Failf("matrix has %d points in %d bytes", pointCount, len(decoder.Rest()))
		return nil
	}
	m.Values = make([]float64, pointCount)
	decodePoints(decoder, m.Values)
	m.Histograms = decodeHistograms(decoder, pointCount)
	return m
}

// measurePoints returns the bytes that encodePoints appends.
func measurePoints(points []float64) int {
	previous, wordCount := math.Float64bits(matrix.Absent), (len(points)+63)/64
	for _, point := range points {
		if math.Float64bits(point) != previous {
			wordCount++
		}
		previous = math.Float64bits(point)
	}
	return 8 * wordCount
}

// encodePoints leaves out repeated points, which are most of a top-k result or an info series.
func encodePoints(encoder *wire.Encoder, points []float64) {
	previous := math.Float64bits(matrix.Absent)
	for chunk := range slices.Chunk(points, 64) {
		var changed [64]float64
		mask, count := uint64(0), 0
		for i, point := range chunk {
			if math.Float64bits(point) != previous {
				changed[count], mask, count, previous = point, mask|1<<i, count+1, math.Float64bits(point)
			}
		}
		encoder.Uint64(mask)
		encoder.Float64s(changed[:count])
	}
}

func decodePoints(decoder *wire.Decoder, points []float64) {
	var changed [65]float64
	changed[0] = matrix.Absent
	for chunk := range slices.Chunk(points, 64) {
		mask := decoder.Uint64()
		if mask>>len(chunk) != 0 {
			decoder.Failf("mask %#x has bits beyond its %d points", mask, len(chunk))
			return
		}
		if mask == 0 {
			for i := range chunk {
				chunk[i] = changed[0]
			}
			continue
		}
		decoder.Float64s(changed[1 : 1+bits.OnesCount64(mask)])
		index := uint64(0)
		for i := range chunk {
			index += mask >> i & 1
			chunk[i] = changed[index]
		}
		changed[0] = changed[index]
	}
}

// encodeHistograms appends nil, or the histograms that are parallel to some floats.
func encodeHistograms(encoder *wire.Encoder, points []*histogram.FloatHistogram) {
	encoder.Bool(points != nil)
	for _, point := range points {
		var data []byte
		if point != nil {
			message := prompb.FromFloatHistogram(0, point)
			data, _ = message.Marshal() // The generated method has no failing path.
			data = appendNegativeZero(appendNegativeZero(data, histogramSumField, point.Sum), histogramZeroThresholdField, point.ZeroThreshold)
		}
		encoder.Blob(data)
	}
}

// Field numbers of prompb.Histogram.
const (
	histogramSumField           = 3
	histogramZeroThresholdField = 5
)

// appendNegativeZero adds a field that the generated Marshal has omitted because it equals 0.
func appendNegativeZero(message []byte, field protowire.Number, value float64) []byte {
	if value != 0 || !math.Signbit(value) {
		return message
	}
	return protowire.AppendFixed64(protowire.AppendTag(message, field, protowire.Fixed64Type), math.Float64bits(value))
}

func decodeHistograms(decoder *wire.Decoder, pointCount int) []*histogram.FloatHistogram {
	if !decoder.Bool() {
		return nil
	}
	points := make([]*histogram.FloatHistogram, pointCount)
	for i := range points {
		if data := decoder.Blob(); len(data) > 0 {
			var message prompb.Histogram
			if err := message.Unmarshal(data); err != nil {
				decoder.Failf("histogram point: %v", err)
			}
			points[i] = message.ToFloatHistogram()
		}
	}
	return points
}
