package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/alecthomas/kong"
	"github.com/dustin/go-humanize"

	"panedb/internal/backup"
	"panedb/internal/backup/bucket"
	"panedb/internal/backup/repository"
	"panedb/internal/tenant"
)

const backupProgressInterval = 2 * time.Second

// targetOptions are the flags that backup and restore share.
type targetOptions struct {
	Target  backupTarget `arg:"" help:"A directory, or s3://BUCKET/PREFIX with the AWS_* variables."`
	Relay   bool         `help:"Pass the data of S3 through this command, for nodes that cannot reach it."`
	TempDir string       `type:"path" placeholder:"DIR" help:"Directory for temporary files. A restore by samples needs about the size of the backup. Default: that of the system."`
}

// backupTarget is an absolute path, or a URL of S3.
type backupTarget string

// Decode implements kong.MapperValue.
func (t *backupTarget) Decode(ctx *kong.DecodeContext) (err error) {
	var text string
	if err := ctx.Scan.PopValueInto("target", &text); err != nil {
		return err
	}
	if match := urlPattern.FindStringSubmatch(text); match != nil && !bucket.IsURL(text) {
		return fmt.Errorf(`expected a directory or s3://BUCKET/PREFIX, with two slashes after %q; a directory whose first name ends in a colon needs the prefix "./"`, match[1]+":")
	} else if bucket.IsURL(text) {
		_, _, err = bucket.ParseURL(text)
	} else if text != "" {
		text = kong.ExpandPath(text)
	}
	*t = backupTarget(text)
	return err
}

func (o targetOptions) getOptions() backup.TargetOptions {
	return backup.TargetOptions{Target: string(o.Target), IsRelayed: o.Relay, TempDirectory: o.TempDir}
}

type backupCommand struct {
	Target targetOptions `embed:""`
	Keep   uint16        `xor:"keep" placeholder:"N" help:"Afterwards delete all but the newest N backups of this cluster, and the data that only those had. Default: delete none."`
	Verify bool          `xor:"verify" help:"Read all data that the backup reuses, also in S3 objects that have not changed, and replace what is damaged."`
	List   bool          `xor:"keep,verify" help:"Print the backups of the target, and contact no cluster."`
	Client clientOptions `embed:""`
}

func (c *backupCommand) Run(ctx context.Context) error {
	if c.List && c.Client.Tenant != "" {
		return errors.New("a backup holds all tenants; omit --tenant, which selects one at a restore")
	} else if c.List {
		return c.printBackups(ctx)
	}
	client, err := c.Client.newClient()
	if err != nil {
		return err
	}
	return runBackupOperation("Saved", func(progress *backup.Progress) (backup.Result, error) {
		return backup.Create(ctx, client, backup.CreateOptions{TargetOptions: c.Target.getOptions(), KeepCount: int(c.Keep), VerifiesChunks: c.Verify}, progress)
	})
}

func (c *backupCommand) printBackups(ctx context.Context) error {
	progress, stopPrinter := startProgressPrinter()
	progress.StartStage("listing the target", 1)
	backups, err := backup.List(ctx, c.Target.getOptions(), progress)
	if stopPrinter(); err != nil {
		return err
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "BACKUP\tCLUSTER\tUP TO\tSAMPLES\tSIZE")
	for _, listed := range backups {
		if err = errors.Join(err, listed.Err); listed.Err == nil {
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\n", listed.ID, listed.ClusterID, formatTimestamp(listed.NewestTime), humanize.Comma(listed.SampleCount), formatBytes(listed.Size))
		}
	}
	return errors.Join(table.Flush(), err)
}

type restoreCommand struct {
	Target      targetOptions `embed:""`
	Backup      string        `placeholder:"ID" help:"Backup to restore. Default: the newest complete one, unless that could be of the wrong cluster."`
	Abandon     string        `xor:"mode" placeholder:"ID" help:"End the unfinished restore of this backup first. The cluster keeps the part that it has."`
	VerifyOnly  bool          `xor:"mode" help:"Read the backup, check its checksums, and contact no cluster."`
	ExportRules string        `xor:"mode" type:"path" placeholder:"DIR" help:"Write the alert and recording rules of the backup to this empty directory, and contact no cluster."`
	Client      clientOptions `embed:""`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	options := backup.RestoreOptions{TargetOptions: c.Target.getOptions(), BackupID: c.Backup, AbandonedID: c.Abandon}
	if name := c.Client.Tenant; c.ExportRules != "" && name != "" && name != tenant.Anonymous.String() {
		return fmt.Errorf("--export-rules writes the rule files, which belong to %s; a restore gives tenant %q its groups", tenant.Anonymous, name)
	} else if c.ExportRules != "" {
		progress, stopPrinter := startProgressPrinter()
		paths, err := backup.ExportRules(ctx, options, c.ExportRules, progress)
		if stopPrinter(); err == nil {
			fmt.Printf("Wrote %d rule files to %s.\n", len(paths), c.ExportRules)
		}
		return err
	} else if c.VerifyOnly {
		return runBackupOperation("Verified", func(progress *backup.Progress) (backup.Result, error) {
			return backup.Verify(ctx, options, c.Client.Tenant, progress)
		})
	}
	client, err := c.Client.newClient()
	if err != nil {
		return err
	}
	return runBackupOperation("Restored", func(progress *backup.Progress) (backup.Result, error) {
		return backup.Restore(ctx, client, options, progress)
	})
}

// runBackupOperation prints progress to standard error while run runs, and then its result.
func runBackupOperation(verb string, run func(*backup.Progress) (backup.Result, error)) error {
	start := time.Now()
	progress, stopPrinter := startProgressPrinter()
	result, err := run(progress)
	stopPrinter()
	if result.Warning != "" {
		fmt.Fprintln(os.Stderr, "Warning:", result.Warning)
	}
	if err != nil {
		return err
	}
	fmt.Printf("%s %s samples (%s) of epoch %d, up to %s, in %s.\n", verb, humanize.Comma(result.SampleCount), formatBytes(result.Size),
		result.Epoch, formatTimestamp(result.NewestTime), time.Since(start).Round(100*time.Millisecond))
	if result.ID != "" {
		fmt.Printf("Backup %s: transferred %s.\n", result.ID, formatBytes(result.TransferredBytes))
	}
	if result.InstalledCount > 0 {
		fmt.Printf("Installed %d partitions as files.\n", result.InstalledCount)
	}
	if pruned := result.Pruned; pruned.IsDeferred {
		fmt.Printf("Pruned %d backups. Another process uses the target, so the next pruning deletes the rest.\n", pruned.BackupCount)
	} else if pruned != (repository.PruneResult{}) {
		fmt.Printf("Pruned %d backups and %s.\n", pruned.BackupCount, formatBytes(pruned.ChunkBytes))
	}
	return nil
}

// printBackupStatus adds a row to the table of `panedb status`.
func printBackupStatus(table io.Writer, status backup.Status, clock int64) {
	text := "none"
	if last := status.Last; last != nil {
		text = fmt.Sprintf("%s old, %s in %s", (time.Duration(clock-last.StartedAt) * time.Millisecond).Round(time.Second), last.ID, last.Target)
	}
	if failure := status.Failure; failure != nil {
		text += fmt.Sprintf("; the scheduled one on node %d failed at %s: %s", failure.Node, formatTimestamp(failure.FailedAt), failure.Error)
	}
	fmt.Fprintf(table, "Last backup\t%s\n", text)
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
