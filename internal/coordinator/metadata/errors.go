package metadata

import "panedb/internal/errid"

// ErrNoCoordinator means that no node could act as the coordinator in time.
var ErrNoCoordinator = errid.Define("no-coordinator", errid.Unavailable)

// ErrNotReady means that the node cannot yet take writes and answer queries.
var ErrNotReady = errid.Define("not-ready", errid.Unavailable)

// IsInvalid reports whether the cluster has refused a request, so that a retry cannot succeed.
func IsInvalid(err error) bool {
	_, kind := errid.From(err)
	return err != nil && kind == errid.Invalid
}
