package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"

	"panedb/internal/topology"
)

func TestMetadataTableEvictsTheOldest(t *testing.T) {
	table := newMetadataTable()
	newEntry := func(family, help string) []MetricMetadata {
		return []MetricMetadata{{Family: family, Metadata: metadata.Metadata{Help: help}}}
	}
	table.addEntries(newEntry("first", "help"), kindLegacyMetadata)
	for variant := range maxLegacyVariants + 2 {
		table.addEntries(newEntry("varied", fmt.Sprint(variant)), kindLegacyMetadata)
	}
	require.Len(t, table.listEntries(""), 1+maxLegacyVariants)
	require.Equal(t, "2", table.listEntries("varied")[0].Help)

	help := strings.Repeat("x", 4096)
	for family := range 3000 {
		table.addEntries(newEntry(fmt.Sprint(family), help), kindLegacyMetadata)
	}
	require.Empty(t, table.listEntries("first"))
	require.Equal(t, newEntry("2999", help), table.listEntries("2999"))
	require.InDelta(t, maxMetadataBytes-2500, table.sizeBytes, 2500)
	require.Len(t, table.families, table.queue.Len())
}

func TestFloodOfDescriptionsEvictsOnlyItsOwn(t *testing.T) {
	listEntries := func(prefix string, familyCount, count int) (entries []MetricMetadata) {
		for index := range count {
			entries = append(entries, MetricMetadata{fmt.Sprint(prefix, index%familyCount), metadata.Metadata{Help: fmt.Sprintf("%0120d", index)}})
		}
		return entries
	}
	for _, familyCount := range []int{1, 500} {
		p, restarted, regular := newPairTest(t), newPairTest(t), listEntries("regular", 2_000, 4_000)
		for part := range slices.Chunk(slices.Concat(regular, listEntries("flood", familyCount, 50_000)), 10_000) {
			for _, local := range []*Replica{p.local, restarted.local} {
				require.Nil(t, applyCommand(local, local.EncodeNewMetadata(topology.ClusterVersion3, part)))
			}
			restarted.restart()
		}
		require.Empty(t, p.local.metadata.selectMissing(regular))
		require.InDelta(t, maxMetadataBytes-200, p.local.metadata.anonymous.sizeBytes, 200)
		require.True(t, slices.Equal(p.local.ListMetadata(""), restarted.local.ListMetadata("")))
	}
}
