package main

import (
	"fmt"
	"reflect"
	"regexp"

	"github.com/alecthomas/kong"
)

// urlPattern also matches a URL whose two slashes a program has reduced to one.
var urlPattern = regexp.MustCompile(`^\s*([A-Za-z][A-Za-z0-9+.-]+):/`)

// newPathMapper returns kong's mapper of type:"path", except that it refuses a URL, which would become a relative path.
func newPathMapper() kong.Mapper {
	registry := kong.NewRegistry().RegisterDefaults()
	standard := registry.ForNamedType("path", reflect.TypeFor[string]())
	mapper := kong.MapperFunc(func(ctx *kong.DecodeContext, target reflect.Value) error {
		if match := urlPattern.FindStringSubmatch(fmt.Sprint(ctx.Scan.Peek().Value)); match != nil {
			return fmt.Errorf(`URLs with the scheme %q are not supported; pass a local path, with the prefix "./" if its first name ends in a colon`, match[1])
		}
		return standard.Decode(ctx, target)
	})
	registry.RegisterName("path", mapper) // standard uses it for the elements of a slice.
	return mapper
}
