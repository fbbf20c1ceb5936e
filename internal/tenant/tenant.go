// Package tenant identifies the owner of a series, and of everything derived from it.
//
// The key of a series ends with Label, which store.Reader hides. Anonymous has no label,
// hashes to 0 and encodes to no bytes, so its data and messages are those of a release
// without tenants.
package tenant

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strings"

	"github.com/zeebo/xxh3"

	"panedb/internal/serieskey"
	"panedb/internal/wire"
)

// Label holds the tenant in a series key. The name is not valid UTF-8, so no client can
// write it, and it sorts after every name that a client can write.
const Label = serieskey.TenantLabel

// ID is a tenant. It is comparable. The zero value is invalid, so an omitted tenant is an
// error and never a read of another's data.
type ID struct{ name string }

// Anonymous is the tenant of a request that names none.
var Anonymous = ID{"anonymous"}

// ErrMissing reports the zero ID.
var ErrMissing = errors.New("the request has no tenant")

var namePattern = regexp.MustCompile(`^[a-zA-Z0-9!._*'()-]{1,150}$`)

// Parse returns the tenant with name.
func Parse(name string) (ID, error) {
	if !namePattern.MatchString(name) || name == "." || name == ".." {
		return ID{}, fmt.Errorf(`tenant name %.200q is invalid: expected 1 to 150 ASCII letters, digits or characters of !._*'()-, and neither "." nor ".."`, name)
	}
	return ID{name}, nil
}

// MustParse is Parse for a constant name.
func MustParse(name string) ID {
	id, err := Parse(name)
	if err != nil {
		panic(err)
	}
	return id
}

// String returns the name.
func (id ID) String() string { return id.name }

// Validate returns ErrMissing for the zero ID.
func (id ID) Validate() error {
	if id.name == "" {
		return ErrMissing
	}
	return nil
}

// GetLabelValue returns the value of Label, which is empty for Anonymous. It panics for the zero ID.
func (id ID) GetLabelValue() string {
	if id == Anonymous {
		return ""
	} else if id.name == "" {
		panic(ErrMissing)
	}
	return id.name
}

// Hash returns the XXH3 hash of the value of Label, or 0 for Anonymous. Stored data depends on it.
func (id ID) Hash() uint64 {
	if id == Anonymous {
		return 0
	}
	return xxh3.HashString(id.name)
}

// AppendLabel turns the key of a client's labels into the key of the tenant's series.
func (id ID) AppendLabel(key []byte) []byte {
	if id == Anonymous {
		return key
	}
	return serieskey.AppendLabel(key, Label, id.GetLabelValue())
}

// FindLabelValue returns the value of Label in a stored key. It aliases key.
func FindLabelValue(key []byte) string {
	_, value := serieskey.SplitTenant(key)
	return wire.BorrowString(value)
}

// QualifyName returns a string that is distinct for each tenant and valid UTF-8 name. For Anonymous it is name.
func (id ID) QualifyName(name string) string {
	if id == Anonymous {
		return name
	}
	return name + Label + id.name
}

// SplitName is the inverse of QualifyName.
func SplitName(qualified string) (id ID, name string) {
	if name, owner, found := strings.Cut(qualified, Label); found {
		return ID{owner}, name
	}
	return Anonymous, qualified
}

// FromLabelValue is the inverse of GetLabelValue, for a stored series. It copies value.
func FromLabelValue(value string) ID {
	if value == "" {
		return Anonymous
	}
	return ID{strings.Clone(value)}
}

// Compare orders tenants by name.
func Compare(a, b ID) int { return strings.Compare(a.name, b.name) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.name), id.Validate() }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(name []byte) (err error) {
	*id, err = Parse(string(name))
	return err
}

// wireMarker is an overlong varint, which wire.Encoder never writes.
const wireMarker = "\x80\x00"

// Encode appends the wire form of id. It must precede a varint or the end of the message.
//
//	tenant = nothing, for Anonymous | 0x80 0x00 text(name)
func (id ID) Encode(encoder *wire.Encoder) {
	if id != Anonymous {
		encoder.Bytes = append(encoder.Bytes, wireMarker...)
		encoder.Text(id.name)
	}
}

// Decode reads what Encode wrote. The zero ID is an error, which is recorded in decoder.
func Decode(decoder *wire.Decoder) ID {
	if !bytes.HasPrefix(decoder.Rest(), []byte(wireMarker)) {
		return Anonymous
	}
	decoder.Next(len(wireMarker))
	id, err := Parse(decoder.Text())
	if err != nil {
		decoder.Failf("%v", err)
	}
	return id
}
