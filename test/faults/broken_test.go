package faults

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"panedb/test/faults/history"
	"panedb/test/faults/injector"
	"panedb/test/harness"
)

// The broken builds test the checker, not the product, and each takes a build and a cluster, so CI
// runs them as a step of their own. Turn them on after a change to the checker, the workload or an
// edited line. See journal/fault-checker.md.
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

type brokenBuild struct {
	edit     sourceEdit
	run      scenario
	expected history.Rule
}

func newWitnessScenario(faults ...string) scenario { return scenario{"maintain-all", faults, false} }
func newFleetScenario(faults ...string) scenario   { return scenario{"auto", faults, true} }

// newReturnEdit makes the function whose declaration ends with signature return result at once.
func newReturnEdit(path, signature, result string) sourceEdit {
	return sourceEdit{path, []string{signature + " {", signature + " { return " + result + ";"}, ""}
}

var brokenBuilds = map[string]brokenBuild{
	"no-fsync": {
		sourceEdit{"internal/replica/wal/wal.go", []string{
			`"sync"`, `"sync"; "time"`,
			"segment.file.WriteAt(", "writeUnsynced(segment.file, ",
			"file.ReadAt(", "readUnsynced(file, ",
		}, unsyncedWrites},
		newWitnessScenario("partition", "kill-all"), history.RuleLost,
	},
	"no-deduplication": {
		sourceEdit{"internal/store/append.go", []string{"value, encoded); outcome != Saved {", "value, encoded); false && outcome != Saved {", "; found {", "; false && found {"}, ""},
		newWitnessScenario("kill"), history.RuleCountedOnce,
	},
	"cached-epoch": {
		sourceEdit{"internal/coordinator/epochs.go", []string{"func (s *Service) ReadEpoch(", "func (s *Service) readUncachedEpoch("}, cachedEpoch},
		newWitnessScenario("partition"), history.RuleMonotonic,
	},
	"no-I1": {
		sourceEdit{"internal/replica/consensus/recovery.go", []string{"return g.recovery.reports[node].Report != nil", "return true"}, ""},
		newWitnessScenario("kill", "rollback-majority"), history.RuleLost,
	},
	"delta-applied-twice": {
		sourceEdit{"internal/cell/update.go", []string{"if !u.after.correct(", "if u.after.correct(index, removed, added, index); !u.after.correct("}, ""},
		newWitnessScenario("partition", "pause"), history.RuleCountedOnce,
	},
	"graph-ignores-corrections": {
		sourceEdit{"internal/graph/sourceread.go", []string{"if result.Changed != nil {", "if false {"}, ""},
		newWitnessScenario("none"), history.RuleRecomputation,
	},
	"stale-prefetch": {
		sourceEdit{"internal/graph/prefetch.go", []string{
			"start := time.Now()", "start := time.Now(); stale := *expected.version.Load(); stale.epoch = epoch; expected.version.Store(&stale)",
		}, ""},
		newWitnessScenario("none", "none"), history.RuleRecomputation,
	},
	"wrong-tile-cells": {
		sourceEdit{"internal/summary/tails.go", []string{"o.liveAccount.Add(", "tail.table.Merge(decodeSnapshot(wire.NewDecoder(payload)).table); o.liveAccount.Add("}, ""},
		newWitnessScenario("none", "tiles-missing"), history.RuleCountedOnce,
	},
	"no-relay": {
		newReturnEdit("internal/coordinator/remote.go", "ChooseRelay(target string) string", `""`),
		newFleetScenario("cut-link"), history.RuleAvailability,
	},
	"rules-never-wait": {
		newReturnEdit("internal/rules/timeline/wait.go", "isHeld(previous Status, time int64) bool", "false"),
		newFleetScenario("none"), history.RuleFalseNotification,
	},
	"late-samples-ignored": {
		newReturnEdit("internal/rules/condition/revisions.go", "needsRevisions(published topology.Published) bool", "false"),
		newFleetScenario("none"), history.RuleFalseNotification,
	},
	"wait-not-reported": {
		sourceEdit{"internal/rules/alerting/confirm.go", []string{"state.held = r.describeHeldAlerts(state, &effects)", ""}, ""},
		newFleetScenario("none", "none"), history.RuleHealthReported,
	},
	"both-replicas-saved": {
		newReturnEdit("internal/partition/pair/tracker.go", "Elect(sample *Sample, flush func()) Verdict", "Saved"),
		newFleetScenario(), history.RuleReplicaPair,
	},
}

// writeOverlay returns the path of a file for `go build -overlay`.
func writeOverlay(t *testing.T, edit sourceEdit) string {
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
	return harness.WriteFile(t, "overlay.json", string(overlay))
}

func TestEditsOfBrokenBuildsMatchTheSource(t *testing.T) {
	for name, broken := range brokenBuilds {
		t.Run(name, func(t *testing.T) { require.FileExists(t, writeOverlay(t, broken.edit)) })
	}
}

// violationWatcher is a log that ends the run at the first violation of a rule.
type violationWatcher struct {
	rule   history.Rule
	cancel context.CancelFunc
}

func (w violationWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("VIOLATION "+w.rule)) {
		w.cancel()
	}
	return len(line), nil
}

// faultRepeatCount repeats the faults of a broken build, because one can miss the moment that shows the bug.
const faultRepeatCount = 6

func TestCheckerFailsOnBrokenBuilds(t *testing.T) {
	if !*runsBrokenBuilds {
		t.Skip("pass -broken-builds to run it")
	}
	runSubtests(t, brokenBuilds, func(t *testing.T, broken brokenBuild) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		broken.run.faults = slices.Repeat(broken.run.faults, faultRepeatCount)
		config := newConfig(t, broken.run, buildExecutable(t, "-overlay", writeOverlay(t, broken.edit)))
		config.MaxInterruption = 15 * time.Second
		config.Log = io.MultiWriter(config.Log, violationWatcher{broken.expected, cancel})
		report, err := injector.Run(ctx, config)
		require.Positive(t, report.Violations[broken.expected], "violations of %s among %v, error: %v", broken.expected, report.Violations, err)
	})
}
