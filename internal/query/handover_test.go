package query_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/longtest"
	"panedb/internal/topology"
)

// moveWork makes one random handover, takeover, return or save.
func (h *storedHistory) moveWork() {
	switch node := h.random.IntN(2); h.random.IntN(8) {
	case 0, 1:
		h.TakeShare(1 - node)
		h.HandOver(node)
	case 2, 3:
		h.TakeOver(node)
	case 4, 5:
		h.TakeShare(node)
	case 6:
		h.disturbNode()
		h.Handovers[node].AdoptSavedDemands(h.t.Context(), func(topology.NodeID) bool { return true })
	}
}

func TestMovedWorkGivesTheBytesOfARebuild(t *testing.T) {
	longtest.Skip(t)
	forEachSeed(t, 3, func(t *testing.T, random *rand.Rand) {
		h := newStoredHistory(t, random)
		h.checkRandomHistory(func() {
			h.moveWork()
			if random.IntN(2) == 0 { // The changes of the next round then lie between this save and a takeover.
				h.Handovers[random.IntN(2)].SaveState(t.Context())
			}
		})
	})
}

func TestMovedAnswersAreMaintainedBeforeTheirNextRequest(t *testing.T) {
	for name, event := range map[string]func(h *storedHistory, node int){
		"handover": (*storedHistory).HandOver,
		"takeover": (*storedHistory).TakeOver,
		"return": func(h *storedHistory, node int) {
			h.HandOver(node)
			h.scrape(1)
			h.TakeShare(node)
		},
		"restart of all nodes": func(h *storedHistory, _ int) {
			for node := range 2 {
				h.Handovers[node].Close()
				h.RestartNode(node, nil)
				h.Handovers[node].AdoptSavedDemands(h.t.Context(), func(topology.NodeID) bool { return true })
			}
		},
	} {
		for node := range 2 {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				h, panels := newStoredHistory(t, rand.New(rand.NewPCG(1, 1))), []storedPanel{storedPanels[0], storedPanels[3], storedPanels[6]}
				for range 3 {
					h.scrape(1)
					for _, panel := range panels {
						h.checkPanel(panel)
					}
				}
				h.Handovers[node].SaveState(t.Context())
				for _, metric := range storedMetrics {
					h.Append(newLabels(metric, "0"), h.Epoch().Watermark-4*storedMinute+1, 1e6)
				}
				h.scrape(1)
				event(h, node)
				h.scrape(1)
				for _, panel := range panels {
					sources := h.checkPanel(panel)
					require.Zero(t, sources.Disk+sources.Samples, "%s: %+v", panel.text, sources)
				}
			})
		}
	}
}
