package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"

	"panedb/internal/backfill"
)

type importCommand struct {
	Paths         []string          `arg:"" type:"path" help:"Prometheus data directories, snapshots or blocks, and OpenMetrics files with timestamps."`
	StateFile     string            `type:"path" default:"panedb-import.state" help:"File that lets an interrupted import resume. It is deleted once every sample has been sent."`
	ExternalLabel map[string]string `mapsep:"none" placeholder:"NAME=VALUE" help:"Label for each series that lacks it. Pass Prometheus's external_labels, which remote write adds and its blocks lack. May be repeated."`
	Client        clientOptions     `embed:""`
}

func (c *importCommand) Run(ctx context.Context) error {
	client, err := c.Client.newClient()
	if err != nil {
		return err
	}
	start := time.Now()
	progress, stopPrinter := startProgressPrinter()
	result, err := backfill.Import(ctx, client, backfill.Options{Paths: c.Paths, StateFile: c.StateFile, ExternalLabels: c.ExternalLabel}, progress)
	stopPrinter()
	if result.Warning != "" {
		fmt.Fprintln(os.Stderr, "Warning:", result.Warning)
	}
	if err != nil {
		return err
	}
	if result.SkippedUnitCount > 0 {
		fmt.Printf("An earlier run had finished %d of %d units.\n", result.SkippedUnitCount, result.UnitCount)
	}
	fmt.Printf("Imported %s samples in %s.\n", humanize.Comma(result.SampleCount), time.Since(start).Round(100*time.Millisecond))
	return nil
}
