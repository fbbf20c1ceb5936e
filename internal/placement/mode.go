package placement

import (
	"context"
	"slices"

	"panedb/internal/errid"
)

// Mode says which summaries are maintained.
type Mode string

// The values of --placement.
const (
	// ModeAuto minimizes the total cost within the memory budget.
	ModeAuto Mode = "auto"
	// ModeMaintainAll maintains every summary that is read, without sharing: the
	// most frequent first, if they do not all fit.
	ModeMaintainAll Mode = "maintain-all"
	// ModeRebuildAll maintains nothing.
	ModeRebuildAll Mode = "rebuild-all"
)

// modeDocumentKey holds the name of the Mode that overrides Config.Mode, if any.
const modeDocumentKey = "placement/mode"

// ErrInvalidMode reports an unknown Mode.
var ErrInvalidMode = errid.Define("invalid-parameter", errid.Invalid)

var modes = []Mode{ModeAuto, ModeMaintainAll, ModeRebuildAll}

// SetMode overrides Config.Mode for the whole cluster, across restarts. The
// empty mode removes the override.
func (s *Service) SetMode(ctx context.Context, mode Mode) error {
	if mode != "" && !slices.Contains(modes, mode) {
		return ErrInvalidMode.Errorf("got mode %.100q, expected one of %q, or none to return to --placement", mode, modes)
	}
	return s.config.Cluster.PutDocument(ctx, modeDocumentKey, []byte(mode))
}

func (s *Service) getMode() Mode {
	if value, _ := s.config.Cluster.GetDocument(modeDocumentKey); slices.Contains(modes, Mode(value)) {
		return Mode(value)
	}
	return s.config.Mode
}
