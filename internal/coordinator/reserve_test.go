package coordinator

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
		{"expired, but others added samples", 210, 26, 200, false, false, absent},
		{"reserved again", 190, 126, 200, false, false, 16},
	} {
		isReleased, err := updateReserve(path, usage{diskBytes: step.filesMiB * mebibyte, freeBytes: step.freeMiB * mebibyte}, step.limitMiB*mebibyte, time.Hour, step.isWriteFailing)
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
	path, measured := filepath.Join(t.TempDir(), reserveFileName), usage{diskBytes: 300 << 20}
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
