package coordinator

import (
	"cmp"
	"os"
	"path/filepath"
	"sync"

	"panedb/internal/coordinator/metadata"
	"panedb/internal/disk"
	"panedb/internal/syncutil"
	"panedb/internal/topology"
)

// epochFileName holds an epochRecord: what a forced recovery of the metadata group must not lose with the log.
const epochFileName = "newest-epoch"

type epochRecord struct {
	// Newest has the highest watermark that this node has published as the only voter, or has heard of in a forced recovery.
	Newest topology.Epoch
	// MinNumber is the epoch number that metadata.Command.SkipAhead must have reached before this node coordinates.
	MinNumber uint64
	// MinAnswerWatermark is that of the last recoveryRequest that had one.
	MinAnswerWatermark int64 `json:",omitempty"`
}

// epochFile is safe for concurrent use after load.
type epochFile struct {
	path       string
	writeMutex sync.Mutex
	record     syncutil.Variable[epochRecord]
}

// load leaves the record empty if the file is missing or damaged, since the log normally holds the same.
func (f *epochFile) load(directory string) {
	f.path = filepath.Join(directory, epochFileName)
	data, _ := os.ReadFile(f.path)
	if record, err := metadata.Decode[epochRecord](data); err == nil {
		f.record.Set(record)
	}
}

// raise increases the epochs to at least those of minimum, and takes its MinAnswerWatermark unless that is 0, in memory even if the write fails.
func (f *epochFile) raise(minimum epochRecord) error {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	previous := f.record.Get()
	next := epochRecord{
		Newest: mergeEpochs(previous.Newest, minimum.Newest), MinNumber: max(previous.MinNumber, minimum.MinNumber),
		MinAnswerWatermark: cmp.Or(minimum.MinAnswerWatermark, previous.MinAnswerWatermark),
	}
	if next == previous {
		return nil
	}
	f.record.Set(next)
	return disk.ReplaceFile(f.path, metadata.Encode(next), disk.FileMode)
}

// saveEpoch stores an epoch that the only voter is about to publish. Further epochs with the same
// watermark are within the gap that SkipAhead leaves, up to half of it.
func (s *Service) saveEpoch(next topology.Epoch) {
	saved := s.epochFile.record.Get().Newest
	if next.Watermark <= saved.Watermark && next.Number < saved.Number+metadata.SkippedVersions/2 {
		return
	}
	if err := s.epochFile.raise(epochRecord{Newest: next}); err != nil {
		s.logger.Warn("cannot save the newest epoch; a forced recovery could lower the watermark", "err", err)
	}
}

// scheduleSkipAhead must precede a forced recovery of the metadata group.
func (s *Service) scheduleSkipAhead() error {
	newest := s.getNewestEpoch()
	// The proposer of SkipAhead may know a slightly older epoch.
	return s.epochFile.raise(epochRecord{Newest: newest, MinNumber: newest.Number + metadata.SkippedVersions/2})
}

// mustSkipAhead reports whether a forced recovery, perhaps before a restart, still awaits its metadata.Command.SkipAhead.
func (s *Service) mustSkipAhead() bool {
	return s.state.Get().Opened.Number < s.epochFile.record.Get().MinNumber
}
