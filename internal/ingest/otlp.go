package ingest

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"panedb/internal/ingest/batch"
	"panedb/internal/ingest/otlp"
	"panedb/internal/partition"
)

// ServeOTLP handles OTLP/HTTP metrics, in protobuf and JSON.
func (s *Service) ServeOTLP(writer http.ResponseWriter, httpRequest *http.Request) {
	mediaType, _ := parseContentType(httpRequest.Header)
	encoding, rejectedPointCount := otlp.Encoding(mediaType), 0
	selected := format{protocol: protocolOTLP, defaultEncoding: encodingIdentity}
	selected.save = func(ctx context.Context, r *request, extraLabels map[string]string) (err error) {
		rejectedPointCount, err = r.saveOTLP(ctx, encoding, extraLabels)
		return err
	}
	if encoding != otlp.Protobuf && encoding != otlp.JSON {
		selected.err = newContentTypeError(httpRequest.Header, string(otlp.Protobuf+" or "+otlp.JSON))
		encoding = otlp.JSON
	}
	writeOTLPReply(writer, s.serveWrite(writer, httpRequest, selected), encoding, rejectedPointCount)
}

func (r *request) saveOTLP(ctx context.Context, encoding otlp.Encoding, extraLabels map[string]string) (rejectedPointCount int, err error) {
	defer func() { r.deltaCounts = nil }()
	options := otlp.Options{MemoryLimit: r.service.memory.getRequestLimit(), SenderLabels: r.listSenderLabels()}
	body, unparsed := r.batch.Buffer, r.batch.MarkRows()
	parsed, err := encoding.Parse(&r.batch, options)
	if err == nil && r.batch.GetUsedBytes() <= options.MemoryLimit-options.MemoryLimit/translationDivisor {
		return r.saveParsedOTLP(ctx, parsed, extraLabels)
	} else if err != nil && !errors.Is(r.batch.Err(), batch.ErrRequestTooLarge) {
		return 0, err
	}
	r.batch.Restart(unparsed)
	chunks := encoding.Divide(body, &r.batch, options)
	if err := r.batch.Err(); err != nil {
		return 0, err
	} else if chunks == nil { // It is malformed or unusual.
		r.batch.Restart(unparsed)
		r.batch.Buffer = body
		if parsed, err = encoding.Parse(&r.batch, options); err != nil {
			return 0, err
		}
		return r.saveParsedOTLP(ctx, parsed, extraLabels)
	}
	// Nothing of a malformed request is saved.
	if err := chunks.ParseEach(func(*otlp.Request) error { return ctx.Err() }); err != nil {
		return 0, err
	}
	r.batch.Restart(r.batch.MarkRows())
	err = chunks.ParseEach(func(chunk *otlp.Request) error {
		count, err := r.saveParsedOTLP(ctx, chunk, extraLabels)
		if rejectedPointCount += count; err != nil {
			return err
		}
		return r.saveMetadata(ctx)
	})
	return rejectedPointCount, err
}

// A request is saved in chunks unless its parsed form leaves 1/translationDivisor of its memory limit.
const translationDivisor = 8

func (r *request) saveParsedOTLP(ctx context.Context, parsed *otlp.Request, extraLabels map[string]string) (rejectedPointCount int, err error) {
	if err := r.applyLabelSwitch(ctx, parsed, extraLabels); err != nil {
		return 0, err
	}
	err = parsed.Translate(ctx, func() error { return r.changeLabels(ctx, extraLabels) }, func(points []otlp.PointRows) error {
		refusedCount, err := r.savePoints(ctx, points, extraLabels)
		rejectedPointCount += refusedCount
		return err
	})
	return rejectedPointCount + parsed.RejectedPointCount, err
}

// otlpColumns are parallel to batch.Rows during savePoints, and nil otherwise.
type otlpColumns struct {
	isRowRefused []bool
	// deltaTags, instruments and mergeTags stay nil if no row has one.
	deltaTags   []partition.DeltaTag
	instruments []uint64
	mergeTags   []partition.MergeTag
	// mergesStreams is that of partition.Samples.
	mergesStreams bool
	tagOwners     map[uint64]uint64 // see resolveTagCollision
	failedScrapes map[scrapeKey]bool
	// probes holds the samples of which some are refused, but not yet known; see locateRefusedRows.
	probes     []share
	mergedRows []mergedRow
}

// savePoints saves the rows of the batch. A point counts as refused if any of its rows is.
func (r *request) savePoints(ctx context.Context, points []otlp.PointRows, extraLabels map[string]string) (refusedCount int, err error) {
	if err := r.applyTenantLimits(); err != nil {
		return 0, err
	} else if err := r.indexDeltaPoints(ctx, points); err != nil {
		return 0, err
	}
	r.isRowRefused = make([]bool, len(r.batch.Rows))
	defer func() { r.otlpColumns = otlpColumns{} }()
	if err := r.identifyRows(ctx, points); err != nil {
		return 0, err
	}
	earlierRefusals := r.batch.Refusals
	if err := r.saveSuccessors(ctx, points); err != nil {
		return 0, err
	}
	if err := r.locateRefusedRows(ctx); err != nil {
		return 0, err
	}
	for _, merged := range r.mergedRows {
		r.isRowRefused[merged.index] = r.isRowRefused[merged.target]
	}
	for _, point := range points {
		if slices.Contains(r.isRowRefused[point.Start:point.End], true) {
			refusedCount++
		}
	}
	if refusedCount == 0 {
		// Only a resend has saved points beside a too late target_info, which another grouping or release gave other timestamps or none.
		r.batch.Refusals.RevertReason(batch.TooLate, &earlierRefusals)
	}
	if err := r.saveImpliedMarkers(ctx, points, extraLabels); err != nil {
		return 0, err
	}
	return refusedCount, r.saveDeltaMarkers(ctx, r.listDeltaMarkers(points))
}

func (r *request) attachOTLPColumns() {
	for index := range r.shares {
		share := &r.shares[index]
		share.samples.Deltas, share.samples.Instruments = selectElements(r.deltaTags, share.rowIndexes), selectElements(r.instruments, share.rowIndexes)
		share.samples.MergeTags, share.samples.MergesStreams = selectElements(r.mergeTags, share.rowIndexes), r.mergesStreams
		if getMode := r.service.config.GetReplicaDeltas; getMode != nil && r.flags&partition.UsesVersion3 != 0 {
			share.samples.ReplicaDeltas = getMode()
		}
	}
}

// markRefusedRows takes indexes of the samples of share.
func (r *request) markRefusedRows(share *share, indexes []int) {
	for position := 0; r.isRowRefused != nil && position < len(indexes); position++ {
		r.isRowRefused[share.rowIndexes[indexes[position]]] = true
	}
}

func writeOTLPReply(writer http.ResponseWriter, outcome *writeOutcome, encoding otlp.Encoding, rejectedPointCount int) {
	status := http.StatusOK
	var body []byte
	if outcome.err != nil {
		status, body = getErrorStatus(outcome.err), encoding.EncodeStatus(outcome.err.Error())
	} else {
		body = encoding.EncodeResponse(rejectedPointCount, outcome.refusals.Err())
	}
	writeHeaders(writer, outcome, status, string(encoding))
	// A failed write means that the client is gone.
	_, _ = writer.Write(body)
}
