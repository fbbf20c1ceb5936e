# --export-rules wrote files that did not load

- **Found by:** a model's independent test. Release bbeab1f has it.
- **Showed as:** a multi-line expression whose first line was indented, as formatters print binary operators. The command exited 0, and a node with its files did not start.
- **Cause:** `yaml.Marshal` writes a wrong indentation indicator for such a block scalar inside a sequence. The ruler API avoided that already, and the export did not use its encoder.
- **Fix:** both use that encoder.
- **Test:** `TestExportedRuleFileKeepsTextsThatStartWithWhitespace`.
- **Cost:** none.
