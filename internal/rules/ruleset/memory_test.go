package ruleset

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/budget"
)

func newPatternGroup(ruleCount int) Group {
	group := Group{Name: "g"}
	for index := range ruleCount {
		group.Rules = append(group.Rules, GroupRule{Alert: fmt.Sprint("Errors", index), Expr: fmt.Sprintf(`errors{pod!~"service%d-[a-z0-9]{5,63}-[a-z0-9]{5,63}"} > 1`, index)})
	}
	return group
}

func TestSetKeepsBoundedPatterns(t *testing.T) {
	const ruleCount = 300
	set, err := NewSet(Document{Rules: Namespaces{"team": {newPatternGroup(ruleCount)}}.listDefinitions()})
	require.NoError(t, err)
	require.LessOrEqual(t, set.keptPatternBytes, int64(maxKeptPatternBytes))
	require.Less(t, len(set.keptPatterns), ruleCount)
	for range 2 {
		for index, member := range set.AllRules {
			require.False(t, CanSelectLabel(member.Selectors[0], "pod", fmt.Sprintf("service%d-abcde-12345", index)))
			require.True(t, CanSelectLabel(member.Selectors[0], "pod", fmt.Sprintf("service%d-abcd-12345", index)))
		}
		runtime.GC()
	}
}

func TestOnlyNewRulesGrowASet(t *testing.T) {
	group := newPatternGroup(10)
	namespaces := Namespaces{"team": {group}}
	set, err := NewSet(Document{Rules: namespaces.listDefinitions(), Namespaces: namespaces})
	require.NoError(t, err)
	require.Zero(t, set.EstimateGrowth("team", group))
	require.Equal(t, set.EstimateBytes(), set.EstimateGrowth("next", group))
	require.InEpsilon(t, set.EstimateBytes()/10, set.EstimateGrowth("team", newPatternGroup(11)), 0.01)
}

func TestEncodingReservesItsOutputAndOneRule(t *testing.T) {
	namespaces := Namespaces{"team": {newPatternGroup(5000)}}
	memory := budget.New(4<<20).NewAccount("responses", budget.ClassRead).NewReservation()
	encoded, err := namespaces.Encode(memory)
	require.NoError(t, err)
	require.GreaterOrEqual(t, memory.GetBytes(), int64(len(encoded)))

	_, err = namespaces.Encode(budget.New(int64(len(encoded))).NewAccount("responses", budget.ClassRead).NewReservation())
	require.ErrorIs(t, err, budget.ErrExhausted)
}
