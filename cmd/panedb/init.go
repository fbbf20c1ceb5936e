package main

import (
	"context"
	"fmt"
	"net/http"

	"panedb/internal/node"
)

type initCommand struct {
	Client clientOptions `embed:""`
}

func (c *initCommand) Run(ctx context.Context) error {
	if err := c.Client.call(ctx, http.MethodPost, node.InitPath, nil, nil); err != nil {
		return err
	}
	fmt.Println("The node has stopped waiting for the peers that do not answer.")
	return nil
}
