package replica

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"

	"golang.org/x/time/rate"

	"panedb/internal/syncutil"
)

// firstScrubDelayDivisor gives the delay of the first pass from ScrubInterval: a minute by default.
const firstScrubDelayDivisor = 60

// runScrubber verifies the files of every checkpoint, so that damage to data that
// nothing reads is repaired while the other replicas are still intact. The order
// is random, so that a node that restarts often still reaches every file.
func (h *Host) runScrubber() {
	limiter := rate.NewLimiter(rate.Limit(h.config.ScrubBytesPerSecond), hashChunkBytes)
	for delay := h.config.ScrubInterval / firstScrubDelayDivisor; syncutil.Sleep(h.ctx, delay); delay = h.config.ScrubInterval {
		for _, g := range *h.groups.Load() {
			g.scrub(h.ctx, limiter)
		}
		h.metrics.scrubPasses.Inc()
	}
}

// scrub reports the first file of the checkpoint that is missing, unreadable or changed.
func (g *group) scrub(ctx context.Context, limiter *rate.Limiter) {
	scrubbed := g.directory.getDescriptor()
	for name, expected := range scrubbed.indexFiles() {
		if status := g.status.Load(); status == nil || status.Err != nil {
			return
		}
		err := verifyFile(filepath.Join(g.directory.getStatePath(scrubbed.generation), name), expected, func(size int) error {
			g.host.metrics.scrubbedBytes.Add(float64(size))
			return limiter.WaitN(ctx, size)
		})
		switch {
		case ctx.Err() != nil:
			return
		case err == nil || !g.directory.isListed(scrubbed.generation, name):
		case errors.Is(err, errFileChecksum), errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.EIO), errors.Is(err, syscall.EBADMSG):
			g.host.ReportCorruption(g.id, err)
			return
		default:
			g.logger.Warn("Verifying a file failed", "err", err)
		}
	}
}
