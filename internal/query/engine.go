// Package query answers PromQL: request -> epoch -> summaries -> final operators.
package query

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Epochs is the source of published epochs.
type Epochs interface {
	// ReadEpoch returns the newest published epoch, linearizably.
	ReadEpoch(ctx context.Context) (Published, error)
	// WaitEpoch returns an epoch opened after the call, with at least minWatermark.
	WaitEpoch(ctx context.Context, minWatermark int64) (Published, error)
}

// Summaries is the source of data. *summary.Service implements it.
type Summaries interface{}

// Config holds the dependencies and settings of an Engine.
type Config struct {
	Epochs    Epochs
	Summaries Summaries
	// PartitionLabel defaults to topology.DefaultPartitionLabel.
	PartitionLabel string
	Limits         Limits
	// Now defaults to time.Now.
	Now        func() time.Time
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Engine answers queries. It is safe for concurrent use, and starts no
// goroutine that outlives a call.
type Engine struct{ config Config }

// NewEngine returns an Engine.
func NewEngine(config Config) *Engine {
	config.Limits = config.Limits.withDefaults()
	return &Engine{config: config}
}

// Instant evaluates an instant query.
func (e *Engine) Instant(ctx context.Context, request Request) (*Result, error) {
	return nil, errors.ErrUnsupported
}

// Range evaluates a range query.
func (e *Engine) Range(ctx context.Context, request Request) (*Result, error) {
	return nil, errors.ErrUnsupported
}

// Series returns the label sets of the selected series.
func (e *Engine) Series(ctx context.Context, request MetadataRequest) (*MetadataResult, error) {
	return nil, errors.ErrUnsupported
}

// LabelNames returns the label names of the selected series.
func (e *Engine) LabelNames(ctx context.Context, request MetadataRequest) (*MetadataResult, error) {
	return nil, errors.ErrUnsupported
}

// LabelValues returns the values of one label in the selected series.
func (e *Engine) LabelValues(ctx context.Context, name string, request MetadataRequest) (*MetadataResult, error) {
	return nil, errors.ErrUnsupported
}
