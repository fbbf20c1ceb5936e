package partition

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func readAlertState(table *AlertTable, ruleID string) (version uint64, records map[string]string) {
	records = map[string]string{}
	for afterKey := ""; ; {
		page := table.ReadPage(ruleID, afterKey)
		for _, record := range page.Records {
			records[string(record.Key)], afterKey = string(record.Value), string(record.Key)
		}
		if page.IsLast {
			return page.Version, records
		}
	}
}

// Transactions of several commands are abandoned, interrupted by restarts, and mixed with delayed duplicates.
func TestAlertTransactionsAreAtomicAndConditional(t *testing.T) {
	random, directory := rand.New(rand.NewPCG(1, 1)), t.TempDir()
	local := openTestReplica(t, directory, nil)
	expectedVersion, expected := uint64(0), map[string]string{}
	var committedCommands [][]byte
	maxCommandCount := 0
	for version := uint64(1); version <= 40; version++ {
		transaction, next := AlertTransaction{RuleID: "a", BaseVersion: expectedVersion, Version: version}, maps.Clone(expected)
		for range random.IntN(8) {
			key, value := strconv.Itoa(random.IntN(6)), bytes.Repeat([]byte{byte(version)}, []int{0, 5, alertChunkBytes}[random.IntN(3)])
			transaction.Records, next[key] = append(transaction.Records, AlertRecord{[]byte(key), value}), string(value)
		}
		maps.DeleteFunc(next, func(_, value string) bool { return value == "" })
		commands := transaction.EncodeCommands()
		maxCommandCount = max(maxCommandCount, len(commands))
		appliedCount := min(len(commands), random.IntN(2*len(commands)+1))
		for index, command := range commands[:appliedCount] {
			require.Nil(t, applyCommand(local, command))
			if random.IntN(4) == 0 {
				snapshot, err := local.Checkpoint()()
				require.NoError(t, err)
				require.NoError(t, local.Close())
				local = openTestReplica(t, directory, snapshot.Manifest)
			}
			require.Nil(t, applyCommand(local, commands[random.IntN(index+1)]))
			if len(committedCommands) > 0 {
				applyCommand(local, committedCommands[random.IntN(len(committedCommands))])
			}
		}
		if appliedCount == len(commands) {
			competing := AlertTransaction{RuleID: "a", BaseVersion: expectedVersion, Version: 1000 + version}
			require.Equal(t, AlertConflict{}, applyCommand(local, competing.EncodeCommands()[0]))
			expectedVersion, expected, committedCommands = version, next, append(committedCommands, commands...)
		}
		actualVersion, actual := readAlertState(local.GetAlertTable(), "a")
		require.Equal(t, expectedVersion, actualVersion)
		require.True(t, maps.Equal(expected, actual), "version %d", version)
	}
	require.Greater(t, maxCommandCount, 2)
	require.Positive(t, local.set.CountAlertStateBytes())
	deletion := AlertTransaction{RuleID: "a", BaseVersion: expectedVersion}
	require.Nil(t, applyCommand(local, deletion.EncodeCommands()[0]))
	require.True(t, local.alerts.isEmpty())
}

func FuzzAlertCommand(f *testing.F) {
	transaction := AlertTransaction{RuleID: "a", Version: 1, Records: []AlertRecord{{[]byte("key"), []byte("value")}}}
	f.Add(transaction.EncodeCommands()[0])
	f.Fuzz(func(t *testing.T, command []byte) {
		var table AlertTable
		if _, err := table.ApplyCommand(command); err != nil {
			require.True(t, table.isEmpty())
		}
	})
}
