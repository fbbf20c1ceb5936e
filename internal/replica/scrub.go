package replica

import (
	"context"
	"path/filepath"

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
	scrubbed, verified := g.directory.getDescriptor(), map[fileContents]bool{}
	defer func() { g.verifiedFiles = verified }()
	for name, expected := range scrubbed.indexFiles() {
		if status := g.status.Load(); status == nil || status.Err != nil {
			return
		}
		path := filepath.Join(g.directory.getStatePath(scrubbed.generation), name)
		err := verifyFile(path, expected, func(size int) error {
			g.host.metrics.scrubbedBytes.Add(float64(size))
			return limiter.WaitN(ctx, size)
		})
		// Earlier releases took a file's hash without verifying the file.
		if err == nil && !g.verifiedFiles[expected] {
			err = g.host.config.VerifyFile(path)
		}
		verified[expected] = err == nil
		switch {
		case ctx.Err() != nil:
			return
		case err == nil || !g.directory.isListed(scrubbed.generation, name):
		case !isTransient(err):
			g.host.ReportCorruption(g.id, err)
			return
		default:
			g.logger.Warn("Verifying a file failed", "err", err)
		}
	}
}
