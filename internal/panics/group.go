package panics

import (
	"context"

	"golang.org/x/sync/errgroup"
)

// Group is an errgroup.Group that runs each function under Catch.
type Group struct{ *errgroup.Group }

// NewGroup is errgroup.WithContext.
func NewGroup(ctx context.Context) (Group, context.Context) {
	group, ctx := errgroup.WithContext(ctx)
	return Group{group}, ctx
}

// Go is errgroup.Group.Go.
func (g Group) Go(run func() error) { g.Group.Go(func() error { return Catch(run) }) }
