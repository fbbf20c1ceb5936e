package query

import (
	"context"
	"errors"
	"math"
	"slices"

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
//	request = version text(query) varint(start) varint(end) varint(step) varint(limit) steps
//	          uvarint(epoch) varint(watermark) varint(producers) varint(lagging producers) bool(may wait)
//	          uvarint(cached steps) uvarint(their epoch)
//	reply   = matrix texts(warnings) texts(infos)    no matrix stands for summary.ErrReadAgain
//	texts   = uvarint(n) n*text
//
// The matrix lacks the cached steps if they are unchanged.
const forwardVersion = 2

// Forwarder reaches the owners of maintained summaries. *summary.Service implements it.
type Forwarder interface {
	// Forward returns the reply of ServeForwarded on the owner of all reads, or nil.
	Forward(ctx context.Context, reads []summary.Read, request []byte) []byte
}

// forwardQuery reports whether an owner has evaluated v.reads and the final
// operators into result. After any failure the query runs on this node, which
// then finds the error itself. The only error is summary.ErrReadAgain.
func (v *evaluation) forwardQuery(plan *compiler.Plan, steps matrix.Steps, cache cacheUse, result *Result) (isAnswered bool, err error) {
	forwarder := v.engine.config.Forwarder
	if forwarder == nil || v.request.isForwarded || v.request.At != nil || len(v.reads) == 0 ||
		plan.Type != parser.ValueTypeVector || plan.Root.Kind == compiler.KindSummary || plan.ReadsRawSamples() {
		return false, nil
	}
	request := v.request
	// A limit and an annotation apply to all steps.
	if request.Limit == 0 && cache.prefix != nil && len(cache.prefix.repairs) == 0 {
		request.cached = cache.cached
	}
	reply := forwarder.Forward(v.ctx, v.reads, encodeForwarded(request, steps, v.published))
	if reply == nil {
		return false, nil
	}
	decoder := wire.NewDecoder(reply)
	points, warnings, infos := summary.DecodeMatrix(decoder), decodeTexts(decoder), decodeTexts(decoder)
	if decoder.Finish() != nil {
		return false, nil
	} else if points == nil {
		return false, summary.ErrReadAgain
	}
	v.engine.metrics.forwarded.Inc()
	hasAnnotations := len(warnings) > 0 || !slices.Equal(infos, result.Coverage.listInfos())
	result.Matrix, result.Warnings, result.Infos = v.completeForwardedAnswer(points, steps, cache, hasAnnotations), warnings, infos
	return true, nil
}

// ServeForwarded evaluates a query for another node. That node applies the
// timeout, by canceling ctx, and counts the request.
func (e *Engine) ServeForwarded(ctx context.Context, data []byte) ([]byte, error) {
	request, steps, published, err := decodeForwarded(data)
	if err != nil {
		return nil, err
	}
	request.viewsVersion = e.getViewsVersion()
	plan, err := e.getPlan(request, e.getLevel(request.Query))
	if err != nil {
		return nil, err
	}
	result, err := e.execute(ctx, request, plan, published, steps)
	if errors.Is(err, summary.ErrReadAgain) {
		result = &Result{}
	} else if err != nil {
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
	for _, number := range []int64{request.Start, request.End, request.Step, int64(request.Limit)} {
		encoder.Varint(number)
	}
	cell.EncodeSteps(&encoder, steps)
	encoder.Uvarint(published.Number)
	for _, number := range []int64{published.Watermark, int64(published.Producers), int64(published.LaggingProducers)} {
		encoder.Varint(number)
	}
	encoder.Bool(request.mayWaitForWarmUps)
	encoder.Count(request.cached.Count)
	encoder.Uvarint(request.cached.Epoch)
	return encoder.Bytes
}

func decodeForwarded(data []byte) (request Request, steps matrix.Steps, published topology.Published, err error) {
	decoder := wire.NewDecoder(data)
	decoder.Version("forwarded query", forwardVersion)
	request = Request{
		Query: decoder.Text(), Start: decoder.Varint(), End: decoder.Varint(), Step: decoder.Varint(), Limit: int(decoder.Varint()),
		isForwarded: true,
	}
	steps = cell.DecodeSteps(decoder)
	published.Number, published.Watermark = decoder.Uvarint(), decoder.Varint()
	published.Producers, published.LaggingProducers = int(decoder.Varint()), int(decoder.Varint())
	request.mayWaitForWarmUps = decoder.Bool()
	request.cached = summary.CachedSteps{Count: int(min(decoder.Uvarint(), math.MaxInt32)), Epoch: decoder.Uvarint()}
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
