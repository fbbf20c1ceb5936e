package ruleset

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"panedb/internal/topology"
)

// The nodes of two releases must agree on the part of each rule, so these texts can change only with a cluster version.
func TestPartOfARuleIsThatOfEarlierReleases(t *testing.T) {
	for expression, keys := range map[string]map[topology.ClusterVersion]string{
		`(age != +Inf) > 3600`:                {2: `age != +Inf >`, 3: `age != Inf >`},
		`rate(errors[90s]) * 1e21 < 5`:        {2: `rate(errors[1m30s]) * 1000000000000000000000 <`, 3: `rate(errors[1m30s]) * 1000000000000000000000 <`},
		`sum by (job) (up{b="x",a="y"}) == 0`: {2: `sum by (job) (up{a="y",b="x"}) == 0`, 3: `sum by (job) (up{a="y",b="x"}) == 0`},
	} {
		set, err := NewSet(Document{Rules: []Definition{{Name: "A", Expression: expression}}})
		require.NoError(t, err)
		rule := set.CurrentRules[0]
		for version := topology.MinClusterVersion; version <= topology.GetMaxClusterVersion(); version++ {
			cluster, key := topology.NewStaticMap(make([]string, 3), 1, 1), keys[min(version, topology.ClusterVersion3)]
			cluster.ClusterVersion = version
			part := newAssignment(set, cluster, map[string]int{rule.ShardKey: MaxPartCount}).GetPart(rule)
			require.EqualValues(t, xxh3.HashString(key)%MaxPartCount, part.index, "%s at version %d; its SharingKey is %s", expression, version, rule.SharingKey)
		}
	}
}
