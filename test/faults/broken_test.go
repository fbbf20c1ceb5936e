package faults

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"panedb/test/faults/history"
	"panedb/test/harness"
)

// The broken builds test the checker, not the product, and take five more builds and clusters. Turn
// them on after a change to the checker or the workload. See journal/fault-checker.md.
var runsBrokenBuilds = flag.Bool("broken-builds", false, "require that the checker fails on deliberately broken builds")

// sourceEdit changes one product file in an overlay. The repository's files stay as they are.
type sourceEdit struct {
	path string
	// replacements holds pairs of a text that occurs once and its replacement.
	replacements []string
	appended     string
}

// unsyncedWrites stands for a page cache that is written back after 10 s, and lost with the process.
const unsyncedWrites = `
type unsyncedKey struct {
	file   *os.File
	offset int64
}

var unsyncedFrames sync.Map

func writeUnsynced(file *os.File, frame []byte, offset int64) (int, error) {
	if offset == 0 {
		return file.WriteAt(frame, offset)
	}
	frame = slices.Clone(frame)
	unsyncedFrames.Store(unsyncedKey{file, offset}, frame)
	time.AfterFunc(10*time.Second, func() {
		file.WriteAt(frame, offset)
		unsyncedFrames.Delete(unsyncedKey{file, offset})
	})
	return len(frame), nil
}

func readUnsynced(file *os.File, data []byte, offset int64) (int, error) {
	for key, value := range unsyncedFrames.Range {
		if key, frame := key.(unsyncedKey), value.([]byte); key.file == file && offset >= key.offset && offset < key.offset+int64(len(frame)) {
			return copy(data, frame[offset-key.offset:]), nil
		}
	}
	return file.ReadAt(data, offset)
}
`

const cachedEpoch = `
var epochCache struct {
	sync.Mutex
	published Published
	readAt    time.Time
}

func (s *Service) ReadEpoch(ctx context.Context) (Published, error) {
	epochCache.Lock()
	defer epochCache.Unlock()
	if time.Since(epochCache.readAt) > time.Second {
		published, err := s.readUncachedEpoch(ctx)
		if err != nil {
			return published, err
		}
		epochCache.published, epochCache.readAt = published, time.Now()
	}
	return epochCache.published, nil
}
`

var brokenBuilds = map[string]struct {
	edit     sourceEdit
	faults   []string
	expected history.Rule
}{
	"no-fsync": {
		sourceEdit{"internal/replica/wal/wal.go", []string{
			`"sync"`, `"sync"; "time"`,
			"segment.file.WriteAt(", "writeUnsynced(segment.file, ",
			"file.ReadAt(", "readUnsynced(file, ",
		}, unsyncedWrites},
		[]string{"partition", "kill-all"}, history.RuleLost,
	},
	"no-deduplication": {
		sourceEdit{"internal/store/append.go", []string{"if step.existing != nil {", "if false {", "if step.mayBeSealed {", "if false {"}, ""},
		[]string{"kill"}, history.RuleCountedOnce,
	},
	"cached-epoch": {
		sourceEdit{"internal/coordinator/epochs.go", []string{"func (s *Service) ReadEpoch(", "func (s *Service) readUncachedEpoch("}, cachedEpoch},
		[]string{"partition"}, history.RuleMonotonic,
	},
	"no-I1": {
		sourceEdit{"internal/replica/consensus/recovery.go", []string{"return g.recovery.reports[node].Report != nil", "return true"}, ""},
		[]string{"kill", "rollback-majority"}, history.RuleLost,
	},
	"delta-applied-twice": {
		sourceEdit{"internal/cell/update.go", []string{"if !u.after.correct(", "if u.after.correct(run.offset+pane, retracted, added, from+pane); !u.after.correct("}, ""},
		[]string{"partition", "pause"}, history.RuleCountedOnce,
	},
}

func buildBroken(t *testing.T, edit sourceEdit) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("..", "..", edit.path))
	require.NoError(t, err)
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	for index := 0; index < len(edit.replacements); index += 2 {
		require.Equal(t, 1, strings.Count(string(source), edit.replacements[index]), "occurrences of %q in %s", edit.replacements[index], edit.path)
	}
	edited := harness.WriteFile(t, "edited.go", strings.NewReplacer(edit.replacements...).Replace(string(source))+edit.appended)
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{path: edited}})
	require.NoError(t, err)
	executable := filepath.Join(t.TempDir(), "panedb")
	output, err := exec.Command("go", "build", "-overlay", harness.WriteFile(t, "overlay.json", string(overlay)), "-o", executable, "panedb/cmd/panedb").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return executable
}

func TestCheckerFailsOnBrokenBuilds(t *testing.T) {
	if !*runsBrokenBuilds {
		t.Skip("pass -broken-builds to run it")
	}
	for name, broken := range brokenBuilds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			report := runFaults(t, buildBroken(t, broken.edit), "maintain-all", broken.faults...)
			require.Positive(t, report.Violations[broken.expected], "violations of %s among %v", broken.expected, report.Violations)
		})
	}
}
