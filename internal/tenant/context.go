package tenant

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// Header names the tenants of an HTTP request.
const Header = "X-Scope-OrgID"

// MaxListLength bounds the tenants of one read.
const MaxListLength = 1000

// ParseList returns the sorted, distinct tenants of a text such as "a|b".
func ParseList(text string) ([]ID, error) {
	if count := strings.Count(text, "|") + 1; count > MaxListLength {
		return nil, fmt.Errorf("%d tenants are named, and at most %d are allowed", count, MaxListLength)
	}
	var ids []ID
	for _, name := range slices.Compact(slices.Sorted(strings.SplitSeq(text, "|"))) {
		id, err := Parse(name)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// FormatList is the inverse of ParseList.
func FormatList(ids []ID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = id.name
	}
	return strings.Join(names, "|")
}

type contextKey struct{}

// NewContext returns a context for a request of ids, which are sorted and distinct.
func NewContext(ctx context.Context, ids ...ID) context.Context {
	return context.WithValue(ctx, contextKey{}, ids)
}

// ListFromContext returns the tenants of NewContext, or nil. The caller must not modify them.
func ListFromContext(ctx context.Context) []ID {
	ids, _ := ctx.Value(contextKey{}).([]ID)
	return ids
}

// FromContext returns the only tenant of ctx. With none or several, it returns the invalid zero ID.
func FromContext(ctx context.Context) ID {
	if ids := ListFromContext(ctx); len(ids) == 1 {
		return ids[0]
	}
	return ID{}
}

type confirmationKey struct{}

// WithConfirmation returns a context whose ConfirmAccess calls confirm.
func WithConfirmation(ctx context.Context, confirm func() error) context.Context {
	return context.WithValue(ctx, confirmationKey{}, confirm)
}

// ConfirmAccess returns nil if the node knows that its runtime configuration is current, and that allows the request
// of ctx. Call it after a body has arrived, and before it takes effect. The node's own requests always pass.
func ConfirmAccess(ctx context.Context) error {
	if confirm, isClient := ctx.Value(confirmationKey{}).(func() error); isClient {
		return confirm()
	}
	return nil
}
