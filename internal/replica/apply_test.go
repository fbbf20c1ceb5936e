package replica

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Small entries share a goroutine; large ones and checkpoints get their own.
func TestSharedAndSeparateAppliesKeepEachGroupInOrder(t *testing.T) {
	t.Parallel()
	const groupCount, roundCount = 8, 60
	c := newTestCluster(t, 1, nil)
	for group := range GroupID(groupCount) {
		c.createGroup(group+1, 1)
	}
	host, expected := c.getHost(1), map[GroupID][]string{}
	small, large := makeCommands("small", roundCount, 10), makeCommands("large", roundCount, sharedApplyBytes)
	var finished sync.WaitGroup
	for round := range roundCount {
		for group := GroupID(1); group <= groupCount; group++ {
			command := small[round]
			switch (round + int(group)) % 10 {
			case 3:
				command = large[round]
			case 7:
				command = checkpointCommand
			}
			expected[group] = append(expected[group], command)
			finished.Add(1)
			require.NoError(t, host.Enqueue(group, []byte(command), func(result any, err error) {
				assert.NoError(t, err)
				assert.Equal(t, round+1, result)
				finished.Done()
			}))
		}
		if host.Flush(); round%4 == 0 {
			finished.Wait()
		}
	}
	finished.Wait()
	c.stop(1)
	c.start(1)
	for group, commands := range expected {
		c.requireCommands(group, commands, 1)
	}
}
