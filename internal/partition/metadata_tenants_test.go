package partition

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/metadata"
	"github.com/stretchr/testify/require"

	"panedb/internal/tenant"
	"panedb/internal/topology"
)

func TestFloodOfMetadataEvictsNoneOfASmallerTenant(t *testing.T) {
	p, restarted, help := newPairTest(t), newPairTest(t), strings.Repeat("x", 4096)
	ids := []tenant.ID{tenant.Anonymous, tenant.MustParse("small")}
	for index := range 6 {
		ids = append(ids, tenant.MustParse(fmt.Sprint("large-", index)))
	}
	for index, id := range ids {
		entries := make([]MetricMetadata, []int{100, 2500}[min(index/2, 1)])
		for family := range entries {
			entries[family] = MetricMetadata{id.QualifyName(fmt.Sprint(family)), metadata.Metadata{Help: help}}
		}
		for _, local := range []*Replica{p.local, restarted.local} {
			require.Nil(t, applyCommand(local, local.EncodeNewMetadata(topology.ClusterVersion5, entries)))
		}
		restarted.restart()
	}
	for _, id := range ids[:2] {
		require.Len(t, p.local.ListMetadata(id.QualifyName("")), 100)
		require.Len(t, p.local.ListMetadata(id.QualifyName("7")), 1)
	}
	require.InDelta(t, maxTenantMetadataBytes-2500, p.local.metadata.otherBytes, 2500)
	require.True(t, slices.Equal(p.local.metadata.listAllEntries(), restarted.local.metadata.listAllEntries()))
}

func TestMetadataOfOneTenantNeverEvictsAnothers(t *testing.T) {
	p, help := newPairTest(t), strings.Repeat("x", 4096)
	saveEntries := func(name string, count int) error {
		entries := make([]MetricMetadata, count)
		for family := range entries {
			entries[family] = MetricMetadata{tenant.MustParse(name).QualifyName(fmt.Sprint(family)), metadata.Metadata{Help: help}}
		}
		err := p.local.CheckMetadataCapacity(topology.ClusterVersion7, entries)
		if command := p.local.EncodeNewMetadata(topology.ClusterVersion7, entries); err == nil && command != nil {
			require.Nil(t, applyCommand(p.local, command))
		}
		return err
	}
	const largeCount, entryCount = 17, 1800
	for index := range largeCount {
		require.NoError(t, saveEntries(fmt.Sprint("large-", index), entryCount))
	}
	require.ErrorIs(t, saveEntries("last", entryCount), ErrMetadataFull)
	require.NoError(t, saveEntries("small", 1500))
	require.NoError(t, saveEntries("large-0", entryCount), "a resend")
	p.restart()
	require.Len(t, p.local.metadata.listAllEntries(), largeCount*entryCount+1500)
}
