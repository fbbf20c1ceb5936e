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
