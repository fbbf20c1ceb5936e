package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/summary"
)

func TestMoveEqualizesUtilizationOrDoesNotHappen(t *testing.T) {
	local := nodeLoad{Node: 1, Bytes: 100, Budget: 100, ShardBytes: map[summary.Shard]int64{7: 65, 8: 30, 9: 5}}
	shard, owner := chooseMove(local, []nodeLoad{{Node: 2, Bytes: 50, Budget: 100}, {Node: 3, Bytes: 20, Budget: 100}})
	require.EqualValues(t, 8, shard)
	require.EqualValues(t, 3, owner)

	_, owner = chooseMove(local, []nodeLoad{{Node: 2, Bytes: 70, Budget: 100}, {Node: 3}})
	require.Zero(t, owner)
}
