//go:build !linux

package node

import "context"

// adviseHugePages does nothing: only Linux has transparent huge pages.
func adviseHugePages(context.Context, int64) {}
