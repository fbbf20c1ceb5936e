package placement

import (
	"context"
	"time"

	"panedb/internal/cell"
	"panedb/internal/compiler"
	"panedb/internal/summary"
	"panedb/internal/wire"
)

// ExportDemands passes each demand that needs a live tail to add.
//
//	demand = varint(pane width) varint(phase) steps varint(max age) bool(incremental) uvarint(refreshes) 4*float64
func (s *Service) ExportDemands(add func(home compiler.Summary, demand []byte)) {
	for _, d := range s.demands.copyDemands() {
		if d.paneWidth == 0 || !d.isActive(time.Now()) || !d.needsLiveTail() {
			continue
		}
		var encoder wire.Encoder
		encoder.Varint(d.last.PaneWidth)
		encoder.Varint(d.last.Phase)
		cell.EncodeSteps(&encoder, d.last.Steps)
		encoder.Varint(d.last.MaxAge)
		encoder.Bool(d.last.IsIncremental)
		encoder.Count(d.refreshCount)
		encoder.Float64s([]float64{d.readCount, d.seconds, d.squaredSeconds, d.rebuildCost})
		add(d.last.Summary, encoder.Bytes)
	}
}

// ImportDemand adds a demand of ExportDemands, as if its last read had just ended.
func (s *Service) ImportDemand(_ context.Context, home compiler.Summary, data []byte) error {
	decoder, now := wire.NewDecoder(data), time.Now()
	usage := summary.Usage{
		Source: summary.Source{Summary: home, PaneWidth: decoder.Varint(), Phase: decoder.Varint()},
		Steps:  cell.DecodeSteps(decoder), MaxAge: decoder.Varint(), IsIncremental: decoder.Bool(), IsOwned: true,
	}
	imported := demand{
		last: usage, grid: findGrid(usage), readAt: now, refreshedAt: now, refreshCount: int(decoder.Uvarint()),
		readCount: decoder.Float64(), seconds: decoder.Float64(), squaredSeconds: decoder.Float64(), rebuildCost: decoder.Float64(),
	}
	if err := decoder.Finish(); err != nil {
		return err
	}
	s.demands.updateDemand(usage, now, func(d *demand) { *d = imported })
	return nil
}

// DropDemands forgets the demands for the summaries that isMoved accepts.
func (s *Service) DropDemands(isMoved func(home compiler.Summary) bool) {
	for _, d := range s.demands.copyDemands() {
		if d.last.IsOwned && isMoved(d.last.Summary) {
			s.demands.updateDemand(d.last, time.Now(), func(d *demand) { *d = demand{last: d.last, grid: d.grid} })
		}
	}
}

func (s *demandSet) copyDemands() []demand {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	copies := make([]demand, 0, len(s.demands))
	for _, d := range s.demands {
		copies = append(copies, *d)
	}
	return copies
}
