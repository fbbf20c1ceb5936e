# The ruler API left `yes`, `on` and `12:30` unquoted

- **Found by:** a model's independent test.
- **Showed as:** A group with the label `a: 'yes'` came back with `a: yes`. A client with YAML 1.1 reads that as `true`, and `12:30` as 750, and changes the alert's labels when it posts the group again.
- **Cause:** The YAML library quotes these when it marshals a string, but not in the nodes from which groups are printed.
- **Fix:** Those nodes are quoted too.
- **Test:** `TestEncodedGroupQuotesTheBooleansAndNumbersOfYAML11`.
