package main

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"panedb/internal/api"
	"panedb/internal/backup"
)

const backupProgressInterval = 2 * time.Second

type backupCommand struct {
	Directory string        `arg:"" type:"path" help:"Output directory. It must be empty or absent."`
	Client    clientOptions `embed:""`
}

func (c *backupCommand) Run(ctx context.Context) error {
	return runBackupOperation(c.Client, "Saved", func(client api.Client, progress *backup.Progress) (backup.Manifest, error) {
		return backup.Create(ctx, client, c.Directory, progress)
	})
}

type restoreCommand struct {
	Directory  string        `arg:"" type:"path" help:"Directory that panedb backup wrote."`
	VerifyOnly bool          `help:"Check the backup's checksums and contact no cluster."`
	Client     clientOptions `embed:""`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	if c.VerifyOnly {
		return runBackupOperation(c.Client, "Verified", func(_ api.Client, progress *backup.Progress) (backup.Manifest, error) {
			return backup.Verify(ctx, c.Directory, progress)
		})
	}
	return runBackupOperation(c.Client, "Restored", func(client api.Client, progress *backup.Progress) (backup.Manifest, error) {
		return backup.Restore(ctx, client, c.Directory, progress)
	})
}

// runBackupOperation prints progress to standard error while run runs, and then its result.
func runBackupOperation(options clientOptions, verb string, run func(api.Client, *backup.Progress) (backup.Manifest, error)) error {
	client, err := options.newClient()
	if err != nil {
		return err
	}
	start := time.Now()
	progress, stopPrinter := startProgressPrinter()
	manifest, err := run(client, progress)
	stopPrinter()
	if err != nil {
		return err
	}
	if manifest.Warning != "" {
		fmt.Fprintln(os.Stderr, "Warning:", manifest.Warning)
	}
	sampleCount, size := manifest.SumFiles()
	fmt.Printf("%s %s samples (%s) of epoch %d, up to %s, in %s.\n", verb, humanize.Comma(sampleCount), humanize.IBytes(uint64(size)),
		manifest.Epoch, time.UnixMilli(max(manifest.Watermark, manifest.GetNewestTime())).UTC().Format(time.RFC3339), time.Since(start).Round(100*time.Millisecond))
	return nil
}

// startProgressPrinter prints progress to standard error until stop is called.
func startProgressPrinter() (progress *backup.Progress, stop func()) {
	progress = new(backup.Progress)
	var printer sync.WaitGroup
	done := make(chan struct{})
	printer.Go(func() {
		for {
			select {
			case <-time.After(backupProgressInterval):
				printBackupProgress(progress)
			case <-done:
				return
			}
		}
	})
	return progress, func() {
		close(done)
		printer.Wait()
	}
}

func printBackupProgress(progress *backup.Progress) {
	line := "waiting for an epoch"
	if stage := progress.Stage.Load(); stage != nil {
		line = fmt.Sprintf("%s: %d%%", *stage, 100*progress.Done.Load()/max(progress.Total.Load(), 1))
	}
	if count := progress.SampleCount.Load(); count > 0 {
		line += fmt.Sprintf(", %s samples", humanize.Comma(count))
	}
	if cause := progress.RetryCause.Load(); cause != nil {
		line += fmt.Sprintf(", retrying after: %v", *cause)
	}
	fmt.Fprintln(os.Stderr, line)
}
