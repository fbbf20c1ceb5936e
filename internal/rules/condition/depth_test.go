package condition

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/internal/rules/ruleset"
)

func TestChainOfDeepRecordingRulesHasBoundedPaths(t *testing.T) {
	const ruleCount, depth = 20, 400
	var definitions []ruleset.Definition
	for index := range ruleCount {
		expression := strings.Repeat("abs(", depth) + fmt.Sprint("level:", index) + strings.Repeat(")", depth)
		definitions = append(definitions, ruleset.Definition{Name: fmt.Sprint("level:", index+1), IsRecording: true, Expression: expression})
	}
	set, err := ruleset.NewSet(ruleset.Document{Rules: append(definitions, ruleset.Definition{Name: "Up", Expression: fmt.Sprint("level:", ruleCount, " > 0")})})
	require.NoError(t, err)
	selectors := newCondition(set, set.CurrentRules[ruleCount]).selectors
	require.Len(t, selectors, ruleCount+1, "every input is still listed")
	for _, listed := range selectors {
		require.LessOrEqual(t, len(listed.Path), maxExpandedDepth+depth+1)
	}
}
