package backup

import (
	"context"
	"slices"

	"panedb/internal/backup/repository"
	"panedb/internal/backup/transfer"
)

// A backup reuses a chunk of the target only if it has read it, or if an object store lists it with the fingerprint at which it was intact.
// Such a store checks its own media. In case that fails, each backup also reads a slice of the unchanged chunks, in rotation.

const (
	// A slice has about scrubSliceBytes at most, unless the backup would then have more than maxScrubSliceCount.
	scrubSliceBytes    = 1 << 30
	maxScrubSliceCount = 128
)

// scrubSelection is the slice of one backup.
type scrubSelection struct {
	// round is repository.Manifest.ScrubRound.
	round       uint64
	backupBytes int64
}

// hasChunk is true at least once in any maxScrubSliceCount consecutive rounds, whatever their backupBytes.
func (s scrubSelection) hasChunk(chunk repository.Chunk) bool {
	sliceCount := uint64(1)
	for sliceCount < maxScrubSliceCount && int64(sliceCount)*scrubSliceBytes < s.backupBytes {
		sliceCount *= 2
	}
	return uint64(chunk.Checksum[0])%sliceCount == s.round%sliceCount
}

// storeChunk calls upload unless the chunk is intact in the target.
func (r *createRun) storeChunk(ctx context.Context, chunk repository.Chunk, upload func() error) error {
	key := chunk.GetKey()
	if _, isIntact := r.intactChunks.Load(key); isIntact {
		return nil
	}
	fingerprint := r.storedChunks.GetFingerprint(key)
	isTrusted := r.knownFingerprints[fingerprint] && !r.verifiesChunks && !r.scrub.hasChunk(chunk)
	if !r.storedChunks.HasChunk(chunk) || !isTrusted && !r.isChunkReadable(ctx, chunk) {
		if err := upload(); err != nil {
			return err
		}
		fingerprint = 0
		r.uploadedBytes.Add(chunk.Size)
	}
	r.intactChunks.Store(key, fingerprint)
	return nil
}

// isChunkReadable reports whether the target returns the chunk's content. A bad sector or a lost volume gives an error, which an upload repairs too.
func (r *createRun) isChunkReadable(ctx context.Context, chunk repository.Chunk) bool {
	release, err := transfer.AcquireSlot(ctx, r.relaySlots)
	if err != nil {
		return false
	}
	defer release()
	buffer := transfer.AcquireBuffer()
	defer buffer.Release()
	content, err := r.repository.AppendUnverifiedChunk(ctx, buffer[:0], chunk)
	return err == nil && chunk.HasContent(content)
}

// setFingerprints follows the uploads of manifest. A reused chunk keeps the fingerprint from before its check.
func (r *createRun) setFingerprints(ctx context.Context, manifest *repository.Manifest) error {
	stored, err := r.repository.ListChunks(ctx)
	for key, value := range r.intactChunks.Range {
		fingerprint := value.(uint64)
		if fingerprint == 0 {
			fingerprint = stored.GetFingerprint(key.(string))
		}
		if fingerprint != 0 {
			manifest.Fingerprints = append(manifest.Fingerprints, fingerprint)
		}
	}
	slices.Sort(manifest.Fingerprints)
	manifest.ScrubRound = r.scrub.round
	return err
}
