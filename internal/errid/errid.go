// Package errid gives every refusal a stable ID.
//
// An ID appears in the error text, is the label of the refusal metrics, and is
// a heading in docs/runbook.md. Its Kind selects the HTTP status. Each package
// defines its own IDs in package-level variables; packages that report the same
// cause define the same name.
package errid

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Kind is the class of an error. It selects the HTTP status and the errorType.
type Kind uint8

// The kinds of error.
const (
	Internal    Kind = iota // 500: a defect
	Invalid                 // 400: the request is malformed
	Execution               // 422: the query is valid but has no result
	Limit                   // 422: the query is over a limit
	Unavailable             // 503: a retry may succeed
	Unsupported             // 415: unknown encoding or protocol version
	Timeout                 // 503: the deadline passed
	Canceled                // 499: the caller went away
	Denied                  // 401: the token is missing or wrong
	NotFound                // 404: the request names an object that does not exist
)

// ID is the stable name of one cause of refusal, in kebab case. It implements
// error, so that errors.Is(err, id) matches the errors made by id.Errorf.
type ID string

// kinds is written only during package initialization.
var kinds = map[ID]Kind{}

// The IDs that From reports for errors that carry none.
var (
	ErrInternal = Define("internal", Internal)
	ErrTimeout  = Define("timeout", Timeout)
	ErrCanceled = Define("canceled", Canceled)
)

// Define registers an ID. Call it only from a package-level variable.
func Define(name string, kind Kind) ID {
	id := ID(name)
	if previous, found := kinds[id]; found && previous != kind {
		panic(fmt.Sprintf("error ID %q is defined with kinds %d and %d", name, previous, kind))
	}
	kinds[id] = kind
	return id
}

// List returns every defined ID, sorted.
func List() []ID { return slices.Sorted(maps.Keys(kinds)) }

// Error returns the name of the ID.
func (id ID) Error() string { return string(id) }

// Kind returns the kind that the ID was defined with.
func (id ID) Kind() Kind { return kinds[id] }

// Errorf returns an error whose text is the formatted message followed by
// one "(id)". The %w verb works as in fmt.Errorf.
func (id ID) Errorf(format string, arguments ...any) error {
	cause := fmt.Errorf(format, arguments...)
	suffix := " (" + string(id) + ")"
	return &identifiedError{id: id, text: strings.TrimSuffix(cause.Error(), suffix) + suffix, cause: cause}
}

// WithText returns an error with this ID and exactly the given text. It
// restores an error that crossed the network.
func (id ID) WithText(text string) error { return &identifiedError{id: id, text: text} }

type identifiedError struct {
	id    ID
	text  string
	cause error
}

func (e *identifiedError) Error() string { return e.text }

func (e *identifiedError) Unwrap() []error {
	if e.cause == nil {
		return []error{e.id}
	}
	return []error{e.id, e.cause}
}

// From returns the outermost ID in the chain of err, and its kind.
func From(err error) (ID, Kind) {
	id := ErrInternal
	switch {
	case errors.As(err, &id):
	case errors.Is(err, context.DeadlineExceeded):
		id = ErrTimeout
	case errors.Is(err, context.Canceled):
		id = ErrCanceled
	}
	return id, id.Kind()
}
