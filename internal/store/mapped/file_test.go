package mapped

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

var testFormat = Format{Magic: "PANETST", Version: 1, SectionCount: 3}

func writeTestFile(t testing.TB, numbers []uint64) *File {
	writer, err := Create(filepath.Join(t.TempDir(), "file"), testFormat, new(VerifiedPages))
	require.NoError(t, err)
	writer.Append([]byte("ab"))
	writer.EndSection([]byte("c"))
	writer.EndSection(nil)
	writer.EndSection(AsBytes(numbers))
	file, err := writer.Finish()
	require.NoError(t, err)
	t.Cleanup(file.Close)
	return file
}

func verifyContent(t testing.TB, path string, content []byte) error {
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := Open(path, new(VerifiedPages), testFormat)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.VerifyAll()
}

func TestSectionsRoundTrip(t *testing.T) {
	numbers := make([]uint64, syncBytes/4+1) // It spans two syncs.
	for index := range numbers {
		numbers[index] = uint64(index) * 77
	}
	file := writeTestFile(t, numbers)
	require.NoError(t, file.VerifyAll())
	require.Equal(t, []byte("abc"), GetSection[byte](file, 0).Unverified)
	require.Empty(t, GetSection[uint32](file, 1).Unverified)
	require.Equal(t, numbers, GetSection[uint64](file, 2).Unverified)

	_, err := Open(file.Path(), new(VerifiedPages), Format{Magic: testFormat.Magic, Version: 2, SectionCount: 3})
	require.ErrorContains(t, err, "version 1, expected")
	require.NotErrorIs(t, err, ErrInvalid, "a file of another version must not be treated as corrupt")
}

func TestEveryBitFlipAndTruncationIsDetected(t *testing.T) {
	content, err := os.ReadFile(writeTestFile(t, []uint64{1, 2, 3}).Path())
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "corrupt")
	for offset := range content {
		require.ErrorIs(t, verifyContent(t, path, content[:offset]), ErrInvalid)
		content[offset] ^= 1 << (offset % 8)
		require.ErrorIs(t, verifyContent(t, path, content), ErrInvalid)
		content[offset] ^= 1 << (offset % 8)
	}
	require.NoError(t, verifyContent(t, path, content))
}

func TestCursorFailsExactlyForElementsInADamagedPage(t *testing.T) {
	// Elements of this size straddle pages. The section starts after the header and "abc".
	const elementSize, elementCount, sectionOffset = 24, 200, 16
	random := rand.New(rand.NewPCG(1, 2))
	for damagedPage := range elementSize*elementCount/pageSize + 1 {
		file := writeTestFile(t, make([]uint64, elementSize/8*elementCount))
		descriptor, err := os.OpenFile(file.Path(), os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = descriptor.WriteAt([]byte{1}, int64(damagedPage*pageSize+100))
		require.NoError(t, err)
		require.NoError(t, descriptor.Close())
		elements := GetSection[[elementSize]byte](file, 2)
		cursor := NewCursor(&elements)
		for range 20000 {
			start := random.IntN(elementCount)
			end := min(start+1+random.IntN(40), elementCount)
			cursor.Prefetch(start, end+10)
			err := file.CatchDamage(func() error { cursor.Verify(start, end); return nil })
			isDamaged := (sectionOffset+start*elementSize)/pageSize <= damagedPage && (sectionOffset+end*elementSize-1)/pageSize >= damagedPage
			require.Equal(t, isDamaged, err != nil, "elements %d to %d", start, end)
		}
	}
}

func TestFailedWriteDeletesTheFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	writer, err := Create(path, testFormat, new(VerifiedPages))
	require.NoError(t, err)
	require.NoError(t, writer.file.Close())
	writer.EndSection(make([]byte, 1<<20))
	_, err = writer.Finish()
	require.ErrorIs(t, err, os.ErrClosed)
	require.NoFileExists(t, path)
}

func FuzzOpen(f *testing.F) {
	content, err := os.ReadFile(writeTestFile(f, []uint64{1}).Path())
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) { _ = verifyContent(t, filepath.Join(t.TempDir(), "file"), content) })
}
