package main

import (
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"panedb/internal/backfill"
)

type importCommand struct {
	Paths     []string      `arg:"" type:"path" help:"Prometheus data directories, snapshots or blocks, and OpenMetrics files with timestamps."`
	StateFile string        `type:"path" default:"panedb-import.state" help:"File that lets an interrupted import resume. It is deleted after a success."`
	Client    clientOptions `embed:""`
}

func (c *importCommand) Run(ctx context.Context) error {
	client, err := c.Client.newClient()
	if err != nil {
		return err
	}
	start := time.Now()
	progress, stopPrinter := startProgressPrinter()
	result, err := backfill.Import(ctx, client, c.Paths, c.StateFile, progress)
	stopPrinter()
	if err != nil {
		return err
	}
	if result.SkippedUnitCount > 0 {
		fmt.Printf("An earlier run had finished %d of %d units.\n", result.SkippedUnitCount, result.UnitCount)
	}
	fmt.Printf("Imported %s samples in %s.\n", humanize.Comma(result.SampleCount), time.Since(start).Round(100*time.Millisecond))
	return nil
}
