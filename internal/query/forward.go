package query

import (
	"context"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// Final operators usually return far less than they read: the top 5 of 300
// services' quantiles read 3,600 rows. So a query whose summaries all have one
// remote owner is evaluated there, at the same epoch (journal/query-forwarding.md).
//
//	request = version text(query) varint(start) varint(end) varint(step) varint(lookback delta) steps
//	          uvarint(epoch) varint(watermark) varint(producers) varint(lagging producers) bool(ignores views)
//	reply   = matrix texts(warnings) texts(infos)
//	texts   = uvarint(n) n*text
const forwardVersion = 3

// Forwarder reaches the owners of maintained summaries. *summary.Service implements it.
type Forwarder interface {
	// Forward returns the reply of ServeForwarded on the owner of all reads, or nil.
	Forward(ctx context.Context, reads []summary.Read, request []byte) []byte
}

// forwardQuery reports whether an owner has evaluated v.reads and the final
// operators into result. After any failure the query runs on this node, which
// then finds the error itself.
func (v *evaluation) forwardQuery(plan *compiler.Plan, steps matrix.Steps, result *Result) (isAnswered bool, err error) {
	forwarder := v.engine.config.Forwarder
	if forwarder == nil || v.request.isForwarded || v.request.At != nil || len(v.reads) == 0 ||
		plan.Type != parser.ValueTypeVector || plan.Root.Kind == compiler.KindSummary || plan.ReadsRawSamples() {
		return false, nil
	}
	reply := forwarder.Forward(v.ctx, v.reads, encodeForwarded(v.request, steps, v.published))
	if reply == nil {
		return false, nil
	}
	decoder := wire.NewDecoder(reply)
	points, warnings, infos := summary.DecodeMatrix(decoder), decodeTexts(decoder), decodeTexts(decoder)
	if decoder.Finish() != nil || points == nil {
		return false, nil
	}
	v.engine.metrics.forwarded.Inc()
	result.Matrix, result.Warnings, result.Infos = points, warnings, infos
	return true, nil
}

// ServeForwarded evaluates a query for another node. That node applies the
// timeout, by canceling ctx, and counts the request.
func (e *Engine) ServeForwarded(ctx context.Context, data []byte) ([]byte, error) {
	request, steps, published, err := decodeForwarded(data)
	if err != nil {
		return nil, err
	}
	result, err := e.executeText(ctx, request, published, steps)
	if err != nil {
		return nil, err
	}
	var encoder wire.Encoder
	summary.EncodeMatrix(&encoder, result.Matrix)
	encodeTexts(&encoder, result.Warnings)
	encodeTexts(&encoder, result.Infos)
	return encoder.Bytes, nil
}

func encodeForwarded(request Request, steps matrix.Steps, published topology.Published) []byte {
	encoder := wire.Encoder{Bytes: append(make([]byte, 0, len(request.Query)+64), forwardVersion)}
	encoder.Text(request.Query)
	for _, number := range []int64{request.Start, request.End, request.Step, request.LookbackDelta} {
		encoder.Varint(number)
	}
	cell.EncodeSteps(&encoder, steps)
	encoder.Uvarint(published.Number)
	for _, number := range []int64{published.Watermark, int64(published.Producers), int64(published.LaggingProducers)} {
		encoder.Varint(number)
	}
	encoder.Bool(request.ignoresViews)
	return encoder.Bytes
}

func decodeForwarded(data []byte) (request Request, steps matrix.Steps, published topology.Published, err error) {
	decoder := wire.NewDecoder(data)
	decoder.Version("forwarded query", forwardVersion)
	request = Request{
		Query: decoder.Text(), Start: decoder.Varint(), End: decoder.Varint(), Step: decoder.Varint(), LookbackDelta: decoder.Varint(),
		isForwarded: true,
	}
	steps = cell.DecodeSteps(decoder)
	published.Number, published.Watermark = decoder.Uvarint(), decoder.Varint()
	published.Producers, published.LaggingProducers = int(decoder.Varint()), int(decoder.Varint())
	request.ignoresViews = decoder.Bool()
	return request, steps, published, decoder.Finish()
}

func encodeTexts(encoder *wire.Encoder, texts []string) {
	encoder.Count(len(texts))
	for _, text := range texts {
		encoder.Text(text)
	}
}

func decodeTexts(decoder *wire.Decoder) (texts []string) {
	for count := decoder.Count(); count > 0 && decoder.Err() == nil; count-- {
		texts = append(texts, decoder.Text())
	}
	return texts
}
