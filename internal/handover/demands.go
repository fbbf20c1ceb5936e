package handover

import (
	"context"
	"maps"
	"slices"
	"time"

	"panedb/internal/compiler"
	"panedb/internal/panics"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
	"panedb/internal/wire"
)

// demand is one result of Holder.ExportDemands.
//
//	demands = uvarint(n) n*( byte(index of the holder) summary blob )
type demand struct {
	holderIndex byte
	home        compiler.Summary
	data        []byte
}

func encodeDemand(encoder *wire.Encoder, d demand) {
	encoder.Byte(d.holderIndex)
	d.home.Encode(encoder)
	encoder.Blob(d.data)
}

func decodeDemand(decoder *wire.Decoder) demand {
	return demand{decoder.Byte(), compiler.DecodeSummary(decoder), decoder.Blob()}
}

// exportDemands returns the selected demands that have an owner, by their first other owner. That is 0 if there is none.
func (s *Service) exportDemands(isSelected func(home compiler.Summary) bool) map[topology.NodeID][]demand {
	byPeer := map[topology.NodeID][]demand{}
	for index, holder := range s.config.Holders {
		holder.ExportDemands(func(home compiler.Summary, data []byte) {
			if location := s.config.Summaries.LocateTiles(home); location.IsOwned && isSelected(home) {
				byPeer[location.Peer] = append(byPeer[location.Peer], demand{byte(index), home, data})
			}
		})
	}
	return byPeer
}

// adoptDemands restores the tails and the state of those demands that this node owns at the topology.Stage of ctx.
func (s *Service) adoptDemands(ctx context.Context, epoch topology.Epoch, demands []demand) {
	defer s.countSeconds("adopt", time.Now())
	isForeign := func(d demand) bool {
		return int(d.holderIndex) >= len(s.config.Holders) || s.config.Summaries.FindOwnerAt(d.home, topology.GetStage(ctx)) != s.config.Cluster.LocalNode()
	}
	demands = slices.DeleteFunc(demands, isForeign)
	homes := make([]compiler.Summary, len(demands))
	for i, d := range demands {
		homes[i] = d.home
	}
	s.config.Summaries.RestoreTails(ctx, epoch, homes)
	for index, holder := range s.config.Holders {
		groups := groupByFamily(demands, index)
		syncutil.RunParallel(len(groups), s.config.Summaries.CountHandoverCores(), func(i int) {
			for _, d := range groups[i] {
				if ctx.Err() != nil || isForeign(d) {
					continue
				}
				if err := panics.Catch(func() error { return holder.ImportDemand(ctx, d.home, d.data) }); err != nil {
					s.config.Logger.Debug("Importing a demand failed", "summary", d.home, "err", err)
				}
			}
		})
	}
}

// groupByFamily returns the demands of one holder, the largest group first. Those of one group
// share most of their work, so concurrent imports of them would only wait for each other.
func groupByFamily(demands []demand, holderIndex int) [][]demand {
	groups := map[compiler.Fingerprint][]demand{}
	for _, d := range demands {
		if int(d.holderIndex) == holderIndex {
			family := d.home.Family()
			groups[family] = append(groups[family], d)
		}
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b []demand) int { return len(b) - len(a) })
}
