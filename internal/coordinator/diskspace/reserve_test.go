package diskspace

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestReserveIsReleasedOnlyForExpiryOnAFullDisk(t *testing.T) {
	const mebibyte, absent = 1 << 20, -1
	path := filepath.Join(t.TempDir(), reserveFileName)
	for _, step := range []struct {
		name                          string
		filesMiB, freeMiB, limitMiB   int64
		isWriteFailing, expectRelease bool
		expectedMiB                   int64
	}{
		{"few files", 1, 1000, 0, false, false, absent},
		{"no room for a reserve", 600, 20, 0, false, false, absent},
		{"first growth", 600, 1000, 0, false, false, 16},
		{"second growth", 600, 1000, 0, false, false, 32},
		{"complete", 600, 1000, 0, false, false, 32},
		{"fewer files", 300, 1000, 0, false, false, 16},
		{"full without a limit", 300, 0, 0, true, false, 16},
		{"full within the limit", 300, 0, 400, true, false, 16},
		{"failing with room", 300, 1000, 200, true, false, 16},
		{"almost full", 300, 1, 200, false, false, 16},
		{"full over the limit", 300, 0, 200, true, true, 0},
		{"expiry is pending", 300, 16, 200, false, true, 0},
		{"expiry has begun", 290, 26, 200, false, true, 0},
		{"expired, but others added samples", 210, 26, 200, false, false, 16},
		{"reserved again", 190, 126, 200, false, false, 16},
	} {
		isReleased, err := updateReserve(path, Usage{DiskBytes: step.filesMiB * mebibyte, FreeBytes: step.freeMiB * mebibyte}, step.limitMiB*mebibyte, time.Hour, step.isWriteFailing)
		require.NoError(t, err, step.name)
		require.Equal(t, step.expectRelease, isReleased, step.name)
		sizeMiB := int64(absent)
		if info, err := os.Stat(path); err == nil {
			sizeMiB = info.Size() / mebibyte
		}
		require.Equal(t, step.expectedMiB, sizeMiB, step.name)
	}
}

func TestReleaseOfTheReserveEndsIfNothingExpires(t *testing.T) {
	path, measured := filepath.Join(t.TempDir(), reserveFileName), Usage{DiskBytes: 300 << 20}
	require.NoError(t, appendRandomBytes(path, 1<<10))
	for _, expected := range []bool{true, false} {
		isReleased, err := updateReserve(path, measured, 200<<20, time.Hour, expected)
		require.NoError(t, err)
		require.Equal(t, expected, isReleased)
		if isReleased {
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-2*time.Hour)))
		}
	}
}

func TestFreedSpaceEndsTheReleaseWithAFullReserve(t *testing.T) {
	const mebibyte = 1 << 20
	for name, test := range map[string]struct {
		freeMiBAtRelease, filesMiB, freeMiB int64
		expectRelease                       bool
	}{
		"space is freed":                       {0, 300, 18, false},
		"space is freed after a checkpoint":    {0, 303, 17, false},
		"the reserve does not fit":             {0, 310, 12, true},
		"writes have failed with this space":   {10, 300, 26, true},
		"expiry alone has freed a small share": {0, 295, 21, true},
	} {
		path := filepath.Join(t.TempDir(), reserveFileName)
		requireRelease := func(expected bool, filesMiB, freeMiB int64, isWriteFailing bool) {
			isReleased, err := updateReserve(path, Usage{DiskBytes: filesMiB * mebibyte, FreeBytes: freeMiB * mebibyte}, 200*mebibyte, time.Hour, isWriteFailing)
			require.NoError(t, err, name)
			require.Equal(t, expected, isReleased, name)
			info, err := os.Stat(path)
			require.NoError(t, err, name)
			require.Equal(t, expected, info.Size() < minReserveBytes, name)
		}
		requireRelease(false, 300, 1000, false)
		requireRelease(true, 300, test.freeMiBAtRelease, true)
		requireRelease(test.expectRelease, test.filesMiB, test.freeMiB, false)
		requireRelease(true, test.filesMiB, 0, true)
	}
}

func TestDiskThatFillsAgainAfterAReleaseCanExpireAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), reserveFileName)
	updateUsage := func(filesMiB, freeMiB int64) bool {
		isReleased, err := updateReserve(path, Usage{DiskBytes: filesMiB << 20, FreeBytes: freeMiB << 20}, 200<<20, time.Hour, freeMiB == 0)
		require.NoError(t, err)
		return isReleased
	}
	require.False(t, updateUsage(205, 1000))
	require.True(t, updateUsage(205, 0))
	require.False(t, updateUsage(195, 26))
	require.True(t, updateUsage(205, 0))
}

// This is an expected failure: see docs/known-issues.md.
func TestFullDiskCannotExpireWithoutAReserveOrASizeLimit(t *testing.T) {
	for name, test := range map[string]struct{ reserveBytes, limit int64 }{
		"only --retention is lowered":         {minReserveBytes, 0},
		"it was full before it had a reserve": {0, 200 << 20},
	} {
		path := filepath.Join(t.TempDir(), reserveFileName)
		if test.reserveBytes > 0 {
			require.NoError(t, appendRandomBytes(path, test.reserveBytes))
		}
		isReleased, err := updateReserve(path, Usage{DiskBytes: 300 << 20}, test.limit, time.Hour, true)
		require.NoError(t, err)
		require.False(t, isReleased, "unexpected pass: %s", name)
	}
}
