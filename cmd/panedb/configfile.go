package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strings"

	"panedb/internal/yamlinput"

	"github.com/alecthomas/kong"
	"go.yaml.in/yaml/v3"
)

// configFile is a flag that names a YAML file whose keys are the names of the
// command's other flags. A flag on the command line overrides the file.
type configFile string

// BeforeResolve is the kong hook that loads the file.
func (configFile) BeforeResolve(ctx *kong.Context, trace *kong.Path) error {
	path := string(ctx.FlagValue(trace.Flag).(configFile))
	values, err := readConfigFile(path, ctx.Selected().Flags)
	if err != nil {
		return err
	}
	ctx.AddResolver(kong.ResolverFunc(func(_ *kong.Context, _ *kong.Path, flag *kong.Flag) (any, error) {
		return values[flag.Name], nil
	}))
	return nil
}

// readConfigFile returns the value of each flag that the file sets.
func readConfigFile(path string, flags []*kong.Flag) (map[string]any, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var entries map[string]yaml.Node
	decoder := yaml.NewDecoder(file)
	if err := decoder.Decode(&entries); err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := yamlinput.CheckEnd(decoder); err != nil {
		return nil, fmt.Errorf("%s: %w; put all options in one", path, err)
	}
	values := map[string]any{}
	for name, entry := range entries {
		index := slices.IndexFunc(flags, func(flag *kong.Flag) bool { return flag.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("%s:%d: unknown option %q; the options are the flags of `panedb serve --help`", path, entry.Line, name)
		}
		if values[name], err = convertEntry(&entry, flags[index]); err != nil {
			return nil, fmt.Errorf("%s:%d: option %q: %w", path, entry.Line, name, err)
		}
	}
	return values, nil
}

// convertEntry returns the text that the flag would have on the command line,
// after checking that it parses. An empty entry gives nil, unless it could also mean an empty list.
func convertEntry(entry *yaml.Node, flag *kong.Flag) (any, error) {
	if entry.Tag == "!!null" {
		if flag.IsSlice() && flag.Default != "" {
			return nil, fmt.Errorf("no value; write [] for an empty list, or omit the key for the default %q", flag.Default)
		}
		return nil, nil
	}
	var text string
	var err error
	if entry.Kind == yaml.SequenceNode && flag.IsSlice() {
		var elements []string
		err = entry.Decode(&elements)
		if flag.Tag.Sep < 0 { // The flag has no text for several values.
			values := make([]any, len(elements))
			for index, element := range elements {
				values[index] = element
			}
			return values, err
		}
		text = kong.JoinEscaped(elements, flag.Tag.Sep)
	} else {
		err = entry.Decode(&text)
	}
	if err != nil {
		return nil, err
	}
	scanner := kong.Scan().PushTyped(strings.TrimSpace(text), kong.FlagValueToken)
	return strings.TrimSpace(text), flag.Parse(scanner, reflect.New(flag.Target.Type()).Elem())
}
