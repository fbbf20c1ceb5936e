package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewestBackupIsTakenOnlyIfItsClusterIsEvident(t *testing.T) {
	newBackup := func(id string, restoredBackups ...string) Listed {
		return Listed{Result: Result{ID: id}, ClusterID: id[:1], restoredBackups: restoredBackups}
	}
	damaged := Listed{Result: Result{ID: "damaged"}, Err: ErrInvalid}
	for name, test := range map[string]struct {
		backups      []Listed
		ownClusterID string
		expectedIDs  []string
	}{
		"one cluster":                     {[]Listed{newBackup("a1"), newBackup("a2")}, "b", nil},
		"only its own":                    {[]Listed{newBackup("a1"), newBackup("a2")}, "a", nil},
		"its own is the newest":           {[]Listed{newBackup("a1"), newBackup("a2"), newBackup("b1")}, "b", []string{"b1", "a2"}},
		"its own after a restore":         {[]Listed{newBackup("a1"), newBackup("b1", "a1")}, "b", []string{"b1", "a1"}},
		"a replacement that was replaced": {[]Listed{newBackup("a1"), newBackup("b1")}, "c", []string{"b1", "a1"}},
		"a restored cluster":              {[]Listed{newBackup("a1"), newBackup("b1", "a1"), newBackup("c1", "a1", "b1")}, "d", nil},
		"a copy of a running cluster":     {[]Listed{newBackup("a1"), newBackup("a2"), newBackup("b1", "a1")}, "c", []string{"b1", "a2"}},
		"damage before another's":         {[]Listed{damaged, newBackup("a1")}, "b", nil},
		"damage before its own":           {[]Listed{damaged, newBackup("b1")}, "b", []string{"b1", "damaged"}},
	} {
		var ids []string
		for _, choice := range listChoices(test.backups, test.ownClusterID) {
			ids = append(ids, choice.ID)
		}
		require.Equal(t, test.expectedIDs, ids, name)
	}
}
