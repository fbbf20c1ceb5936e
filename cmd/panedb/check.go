package main

import (
	"fmt"
	"path/filepath"

	"panedb/internal/rules/ruleset"
	"panedb/internal/tenant/runtimeconfig"
)

type checkCommand struct {
	Config        checkConfigCommand        `cmd:"" help:"Check a configuration file, and the files that it names."`
	Rules         checkRulesCommand         `cmd:"" help:"Check rule files, as one rule set."`
	RuntimeConfig checkRuntimeConfigCommand `cmd:"" help:"Check a file of --runtime-config."`
}

type checkConfigCommand struct {
	File string `arg:"" help:"The file of serve --config."`
}

func (c *checkConfigCommand) Run() error {
	var commands commandLine
	if _, err := newParser(&commands).Parse([]string{"serve", "--config=" + c.File}); err != nil {
		return fmt.Errorf("%s", err.Error()) // A kong.ParseError would print the usage of serve.
	}
	if config, err := commands.Serve.buildConfig(); err != nil {
		return err
	} else if _, err := ruleset.Load(config.RulePatterns); err != nil {
		return err
	} else if err := config.GetTenantSettings().CheckFile(); err != nil {
		return err
	}
	fmt.Printf("%s is valid\n", c.File)
	return nil
}

type checkRuntimeConfigCommand struct {
	File string `arg:"" help:"The file of serve --runtime-config."`
}

func (c *checkRuntimeConfigCommand) Run() error {
	config, err := runtimeconfig.Load(c.File)
	if err == nil {
		fmt.Printf("The overrides of %d tenants are valid\n", len(config.Overrides))
	}
	return err
}

type checkRulesCommand struct {
	Patterns []string `arg:"" name:"glob" sep:"none" help:"Rule files, or glob patterns."`
}

func (c *checkRulesCommand) Run() error {
	definitions, err := ruleset.Load(c.Patterns)
	if err != nil {
		return err
	}
	for _, pattern := range c.Patterns {
		if matches, _ := filepath.Glob(pattern); len(matches) == 0 { // Load has checked the syntax.
			return fmt.Errorf("%s matches no file", pattern)
		}
	}
	recordingCount := 0
	for _, definition := range definitions {
		if definition.IsRecording {
			recordingCount++
		}
	}
	fmt.Printf("%d alert rules and %d recording rules are valid\n", len(definitions)-recordingCount, recordingCount)
	return nil
}
