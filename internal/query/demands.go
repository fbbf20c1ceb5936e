package query

import (
	"context"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/graph"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// homeQuery implements graph.Query. request is in the format of a forwarded one.
type homeQuery struct {
	home    compiler.Summary
	request []byte
}

func (q *homeQuery) GetHome() compiler.Summary { return q.home }

func (q *homeQuery) Encode() []byte { return q.request }

// patternKey is the context key of the graph.Request.Pattern of ImportDemand.
type patternKey struct{}

// ExportDemands passes each repeating query that this node evaluates to add.
func (e *Engine) ExportDemands(add func(home compiler.Summary, demand []byte)) {
	for query, pattern := range e.graph.ListQueries() {
		var encoder wire.Encoder
		pattern.Encode(&encoder)
		add(query.GetHome(), append(encoder.Bytes, query.Encode()...))
	}
}

// ImportDemand evaluates a query of ExportDemands, moved to the newest epoch, so that its answer is maintained.
func (e *Engine) ImportDemand(ctx context.Context, _ compiler.Summary, demand []byte) error {
	decoder := wire.NewDecoder(demand)
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, patternKey{}, graph.DecodePattern(decoder)), e.config.Limits.Timeout)
	defer cancel()
	tenantID, request, steps, previous, err := decodeForwarded(decoder.Rest())
	if err != nil {
		return err
	}
	e = e.ForTenant(tenantID)
	_, err = runAtEpoch(ctx, e, &request.Consistency, func(ctx context.Context, published topology.Published) (*Result, error) {
		moved, movedSteps, grid := request, steps, cell.GetGrid(steps)
		shift := grid.AlignDown(published.Watermark) - grid.AlignDown(previous.Watermark)
		if shift < 0 {
			return nil, ErrWatermarkBehind.Errorf("the query had the watermark %d, and the cluster has %d", previous.Watermark, published.Watermark)
		}
		if request.IsShared { // Its start does not follow the watermark.
			movedSteps.Count += int(shift / steps.Interval)
		} else {
			moved.Start, moved.End, movedSteps.Start = moved.Start+shift, moved.End+shift, movedSteps.Start+shift
		}
		return e.executeText(ctx, moved, published, movedSteps)
	})
	return err
}

// DropDemands removes the answers of the queries whose home isMoved accepts.
func (e *Engine) DropDemands(isMoved func(home compiler.Summary) bool) { e.graph.DropQueries(isMoved) }
