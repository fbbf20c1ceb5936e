package backup

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClaimsAdmitOneBackupForEachTenant(t *testing.T) {
	var encoded []byte
	sendRequest := func(request claimRequest) (restoreClaim, error) {
		record := decodeClaims(encoded)
		claim, err := record.applyRequest(request)
		if err == nil {
			encoded, err = json.Marshal(record)
		}
		return claim, err
	}
	requireStep := func(step claimStep, claim restoreClaim) restoreClaim {
		reply, err := sendRequest(claimRequest{Step: step, Claim: claim})
		require.NoError(t, err)
		return reply
	}
	requireRefusal := func(step claimStep, claim restoreClaim, text string) {
		_, err := sendRequest(claimRequest{Step: step, Claim: claim})
		require.ErrorIs(t, err, ErrRestoreUnfinished)
		require.ErrorContains(t, err, text)
	}
	first, second := restoreClaim{BackupID: "first", LeaseIDs: []int64{1}}, restoreClaim{BackupID: "second", LeaseIDs: []int64{2}}
	blue, green := restoreClaim{BackupID: "first", Tenant: "blue", LeaseIDs: []int64{3}}, restoreClaim{BackupID: "second", Tenant: "green", LeaseIDs: []int64{4}}

	requireStep(claimStart, first)
	for range 2 {
		require.Equal(t, []int64{1}, requireStep(claimStart, second).ReplacedIDs)
	}
	requireRefusal(claimWrite, first, "backup second has replaced")
	require.Equal(t, []int64{2}, requireStep(claimStart, first).ReplacedIDs)
	requireStep(claimWrite, first)
	requireRefusal(claimStart, second, "finish that with --backup first,")
	requireRefusal(claimStart, green, "finish that with --backup first,")
	requireStep(claimStart, blue)
	requireStep(claimFinish, blue)
	require.True(t, requireStep(claimStart, first).HasWritten)
	requireStep(claimStart, blue)
	requireStep(claimFinish, first)
	require.Zero(t, requireStep(claimWrite, blue), "the whole backup is restored")

	for _, claim := range []restoreClaim{blue, green} {
		requireStep(claimStart, claim)
		requireStep(claimWrite, claim)
	}
	requireRefusal(claimStart, second, "--backup first --tenant blue")
	_, err := sendRequest(claimRequest{Step: claimStart, Claim: second, AbandonedID: "first"})
	require.NoError(t, err)
	requireStep(claimFinish, second)
	require.Empty(t, decodeClaims(encoded).Claims)
}
