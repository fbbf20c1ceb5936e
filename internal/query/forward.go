package query

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"panedb/internal/budget"
	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/errid"
	"panedb/internal/fanout"
	"panedb/internal/graph"
	"panedb/internal/matrix"
	"panedb/internal/summary"
	"panedb/internal/tenant"
	"panedb/internal/topology"
	"panedb/internal/wire"
	"panedb/internal/work"
)

// Final operators usually return far less than they read, and their maintained state
// should exist once in the cluster. So a query is evaluated on the home node of its
// summaries, at the same epoch (journal/query-forwarding.md).
//
//	request = version tenant text(query) varint(start) varint(end) varint(step) varint(lookback delta)
//	          varint(span) varint(timeout in ns) steps uvarint(epoch) varint(watermark) varint(producers)
//	          varint(lagging producers) bool(ignores views) bool(is prefix) bool(may restart) prefix
//	prefix  = text(query) uvarint(steps) varint(exact from)
//	reply   = counts stageCount*varint(duration in ns) text(error ID) (text(error) | matrix texts(warnings) texts(infos))
//	texts   = uvarint(n) n*text
//
// A reply without a matrix stands for summary.ErrEpochSkipped.
const forwardVersion = 4

// From topology.ClusterVersion5 on, byte(agedForwardVersion) varint(work.GetAge, ns) may precede a request.
const agedForwardVersion = 5

// From topology.ClusterVersion6 on, sharedForwardVersion replaces forwardVersion for a request with Request.IsShared.
const sharedForwardVersion = 6

// From topology.ClusterVersion4 on, a request may end with stepCountsVersion. Its result then ends with the summary.StepSources.
const stepCountsVersion = 1

// Forwarder reaches the home nodes of queries. *summary.Service implements it.
type Forwarder interface {
	// Forward returns the reply of ServeForwarded on the home node of reads, or nil if
	// that is this node or does not answer.
	Forward(ctx context.Context, reads []summary.Read, request []byte) []byte
}

// forwardQuery returns the outcome of the query on its home node. With neither a result
// nor an error, the query must run on this node.
func (v *evaluation) forwardQuery(plan *compiler.Plan, steps matrix.Steps) (*Result, error) {
	forwarder, request := v.engine.config.Forwarder, v.request
	hasHome := request.At == nil || request.IsShared && v.engine.hasClusterVersion(topology.ClusterVersion6)
	if forwarder == nil || !hasHome || plan.IsExperimental || !plan.ReadsSamples || steps.Count == 0 ||
		plan.Type != parser.ValueTypeVector || plan.ReadsRawSamples() {
		return nil, nil
	}
	reads := appendHomeReads(nil, plan.Root, steps)
	if deadline, found := v.ctx.Deadline(); found {
		request.Timeout = time.Until(deadline)
	}
	start := time.Now()
	// The plan reads no view, and a text that the rules have printed needs compiler.EscapePrinted on the home node too.
	request.ignoresViews = request.ignoresViews || request.IsShared
	request.countsSteps = summary.IsCountingSteps(v.ctx)
	var reply []byte
	encoded := encodeForwarded(v.engine.config.Tenant, request, steps, v.published)
	if !request.isForwarded {
		var header wire.Encoder
		work.EncodeAge(v.ctx, &header, agedForwardVersion)
		reply = forwarder.Forward(v.ctx, reads, append(header.Bytes, encoded...))
	}
	if reply == nil {
		if len(reads) > 0 && !request.isPrefix {
			v.homeQuery = &homeQuery{reads[0].Summary, encoded}
			v.pattern, _ = v.ctx.Value(patternKey{}).(*graph.Pattern)
		}
		return nil, nil
	}
	result, decoder := v.newResult(plan, steps), wire.NewDecoder(reply)
	work.Record(v.ctx, work.DecodeCounts(decoder))
	recordForwarded(v.ctx, decoder, start)
	if id := decoder.Text(); id != "" {
		return nil, errid.ID(id).WithText(decoder.Text())
	}
	result.Matrix, result.Warnings, result.Infos = fanout.DecodeMatrix(decoder), decodeTexts(decoder), decodeTexts(decoder)
	if request.countsSteps {
		summary.RecordSteps(v.ctx, summary.StepSources{Memory: int(decoder.Uvarint()), Disk: int(decoder.Uvarint()), Samples: int(decoder.Uvarint())})
	}
	if decoder.Finish() != nil {
		return nil, nil
	} else if result.Matrix == nil {
		return nil, summary.ErrEpochSkipped
	}
	v.engine.metrics.forwarded.Inc()
	return result, nil
}

// appendHomeReads puts first the read whose owner should evaluate the query. That is the
// "many" side of a join, because the other is smaller and its repeated points are not sent.
func appendHomeReads(reads []summary.Read, node *compiler.Node, steps matrix.Steps) []summary.Read {
	if node.Kind == compiler.KindSummary {
		return append(reads, summary.Read{Summary: node.Summary, Steps: steps})
	}
	for _, input := range graph.ListInputsBySize(node) {
		reads = appendHomeReads(reads, input, steps)
	}
	return reads
}

// isFinalError reports whether another node would only repeat err, or add to an overload.
func isFinalError(err error) bool {
	_, kind := errid.From(err)
	return kind == errid.Execution || kind == errid.Limit || errors.Is(err, work.ErrOverloaded) || errors.Is(err, budget.ErrExhausted)
}

// ServeForwarded evaluates a query of any tenant for another node, which counts the request.
func (e *Engine) ServeForwarded(ctx context.Context, data []byte) ([]byte, error) {
	header := wire.NewDecoder(data)
	ctx = work.DecodeAge(ctx, header, agedForwardVersion)
	tenantID, request, steps, published, err := decodeForwarded(header.Rest())
	if err != nil {
		return nil, err
	}
	var meter work.Meter
	var trace Trace
	ctx, cancel := context.WithTimeout(WithTrace(work.WithMeter(ctx, &meter), &trace), request.Timeout)
	defer cancel()
	var result *Result
	var sources summary.StepSources
	execute := func(ctx context.Context) {
		engine := e.ForTenant(tenantID)
		result, err = engine.executeText(engine.withTenant(ctx), request, published, steps)
	}
	if request.countsSteps {
		sources = summary.CountSteps(ctx, execute)
	} else {
		execute(ctx)
	}
	if errors.Is(err, summary.ErrEpochSkipped) {
		result, err = &Result{}, nil
	}
	var encoder wire.Encoder
	meter.GetCounts().Encode(&encoder)
	trace.encode(&encoder)
	switch {
	case err == nil:
		encoder.Text("")
		fanout.EncodeMatrix(&encoder, result.Matrix)
		encodeTexts(&encoder, result.Warnings)
		encodeTexts(&encoder, result.Infos)
		if request.countsSteps {
			encoder.Count(sources.Memory)
			encoder.Count(sources.Disk)
			encoder.Count(sources.Samples)
		}
	case isFinalError(err):
		id, _ := errid.From(err)
		encoder.Text(string(id))
		encoder.Text(err.Error())
	default:
		return nil, err
	}
	return encoder.Bytes, nil
}

func encodeForwarded(tenantID tenant.ID, request Request, steps matrix.Steps, published topology.Published) []byte {
	encoder := wire.Encoder{Bytes: append(make([]byte, 0, len(request.Query)+64), forwardVersion)}
	if request.IsShared {
		encoder.Bytes[0] = sharedForwardVersion
	}
	tenantID.Encode(&encoder)
	encoder.Text(request.Query)
	for _, number := range []int64{request.Start, request.End, request.Step, request.LookbackDelta, request.span, int64(request.Timeout)} {
		encoder.Varint(number)
	}
	cell.EncodeSteps(&encoder, steps)
	encoder.Uvarint(published.Number)
	for _, number := range []int64{published.Watermark, int64(published.Producers), int64(published.LaggingProducers)} {
		encoder.Varint(number)
	}
	encoder.Bool(request.ignoresViews)
	encoder.Bool(request.isPrefix)
	encoder.Bool(request.mayRestart)
	encoder.Text(request.prefix.query)
	encoder.Count(request.prefix.stepCount)
	encoder.Varint(request.prefix.exactFrom)
	if request.countsSteps {
		encoder.Byte(stepCountsVersion)
	}
	return encoder.Bytes
}

func decodeForwarded(data []byte) (tenantID tenant.ID, request Request, steps matrix.Steps, published topology.Published, err error) {
	decoder, version := wire.NewDecoder(data), byte(forwardVersion)
	if len(data) > 0 && data[0] == sharedForwardVersion {
		version = sharedForwardVersion
	}
	decoder.Version("forwarded query", version)
	tenantID = tenant.Decode(decoder)
	request = Request{
		Query: decoder.Text(), Start: decoder.Varint(), End: decoder.Varint(), Step: decoder.Varint(), LookbackDelta: decoder.Varint(),
		span: decoder.Varint(), isForwarded: true, IsShared: version == sharedForwardVersion,
	}
	request.Timeout = time.Duration(decoder.Varint())
	steps = cell.DecodeSteps(decoder)
	published.Number, published.Watermark = decoder.Uvarint(), decoder.Varint()
	published.Producers, published.LaggingProducers = int(decoder.Varint()), int(decoder.Varint())
	request.ignoresViews, request.isPrefix, request.mayRestart = decoder.Bool(), decoder.Bool(), decoder.Bool()
	request.prefix = prefix{decoder.Text(), int(min(decoder.Uvarint(), uint64(steps.Count))), decoder.Varint()}
	if request.countsSteps = len(decoder.Rest()) > 0; request.countsSteps {
		decoder.Version("step counts", stepCountsVersion)
	}
	return tenantID, request, steps, published, decoder.Finish()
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
