package fleet

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMembersHaveTheirOwnLabelAndInstances(t *testing.T) {
	for _, isKubernetes := range []bool{false, true} {
		f, err := New(Config{Hosts: 12, SeriesPerHost: 60, ExporterSeries: 1, Interval: 20_000, IsKubernetes: isKubernetes, MemberCount: 3})
		require.NoError(t, err)
		require.Equal(t, 3*f.Members[0].MachineCount, f.MachineCount)
		selector, memberByInstance := f.NewSelector(nil), map[string]*Fleet{}
		for _, member := range f.Members {
			for index := range member.Targets {
				target := &member.Targets[index]
				require.Same(t, &f.Targets[target.Index], target)
				set := selector.AppendSeries(nil, f.ListScrapes(target, 60_000_000, 60_000_000))[0].Labels
				require.Equal(t, member.GetMemberName(), set.Get(MemberLabel))
				if owner := memberByInstance[set.Get("instance")]; owner != nil {
					require.Same(t, member, owner, set.String())
				}
				memberByInstance[set.Get("instance")] = member
			}
		}
	}
}
