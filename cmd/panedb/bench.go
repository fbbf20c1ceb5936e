package main

import (
	"context"
	"errors"
	"fmt"
	"os"

	"panedb/internal/bench"
)

type benchCommand struct {
	Config bench.Config `embed:""`
}

func (c *benchCommand) Run(ctx context.Context) (err error) {
	if c.Config.Panedb == "" {
		if c.Config.Panedb, err = os.Executable(); err != nil {
			return err
		}
	}
	c.Config.Progress = os.Stderr
	results, err := bench.Run(ctx, c.Config)
	if len(results) > 0 {
		fmt.Print(bench.FormatTable(results))
	}
	for _, result := range results {
		if result.Name == bench.Panedb {
			err = errors.Join(err, result.Report.Err())
		}
	}
	return err
}
