package backfill

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"panedb/internal/disk"
)

// A state file has this line, and then "HISTORY-ID OLDEST-TIME KEY" for each finished unit.
// Lines of another cluster, or from before a deletion or a forced recovery, have another HISTORY-ID and are ignored.
const stateHeader = "panedb import state, version 1\n"

// newestTimeKey is the KEY of a line that has the newest timestamp so far, instead of a unit's oldest.
const newestTimeKey = "newest"

type finishedUnit struct {
	key        string
	oldestTime int64
}

// importState is the content of a state file.
type importState struct {
	path, historyID, text string
	oldestTimes           map[string]int64 // by key
	newestTime            int64
}

func readState(path, historyID string) (*importState, error) {
	content, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	lines, hasHeader := strings.CutPrefix(string(content), stateHeader)
	if len(content) > 0 && !hasHeader {
		return nil, fmt.Errorf("--state-file %s exists and does not start with %q", path, stateHeader)
	}
	state := &importState{path: path, historyID: historyID, text: stateHeader + lines, oldestTimes: map[string]int64{}}
	for line := range strings.SplitSeq(lines, "\n") {
		if fields := strings.SplitN(line, " ", 3); len(fields) == 3 && fields[0] == historyID {
			if state.oldestTimes[fields[2]], err = strconv.ParseInt(fields[1], 10, 64); err != nil {
				return nil, fmt.Errorf("--state-file %s: %w", path, err)
			}
		}
	}
	state.newestTime = state.oldestTimes[newestTimeKey]
	return state, nil
}

func (s *importState) find(key string) (_ finishedUnit, isFinished bool) {
	oldestTime, isFinished := s.oldestTimes[key]
	return finishedUnit{key, oldestTime}, isFinished
}

// add ignores a unit without a key.
func (s *importState) add(finished finishedUnit) error {
	if finished.key == "" {
		return nil
	}
	s.oldestTimes[finished.key] = finished.oldestTime
	s.text += fmt.Sprintln(s.historyID, finished.oldestTime, finished.key) + fmt.Sprintln(s.historyID, s.newestTime, newestTimeKey)
	return disk.ReplaceFile(s.path, []byte(s.text), disk.FileMode)
}

func (s *importState) remove() error {
	if err := os.Remove(s.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
