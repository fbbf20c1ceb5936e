package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAddSteadyMonitorSetting(t *testing.T) {
	environment, isChanged := addSteadyMonitorSetting([]string{"GODEBUG=gctrace=1", "HOME=/root"})
	require.True(t, isChanged)
	require.Equal(t, []string{"HOME=/root", "GODEBUG=schedtrace=2147483647,gctrace=1"}, environment)

	_, isChanged = addSteadyMonitorSetting(environment)
	require.False(t, isChanged, "the process must be executed again only once")
	_, isChanged = addSteadyMonitorSetting([]string{"GODEBUG=schedtrace=0"})
	require.False(t, isChanged)
}
