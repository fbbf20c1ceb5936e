# Listing or uploading rule groups exceeded the memory limit

- **Found by:** a model's independent test.
- **Showed as:** 50 clients listed 2,000 ordinary rules (590 KB), and a node of 512 MiB reached 1,049 MiB. 600 stalled uploads took it to 1,514 MiB.
- **Cause:** a GET reserved its output after `yaml.Marshal`, which holds 70 times that until it ends. A POST reserved nothing until its whole body had arrived.
- **Fix:** `groupEncoder` marshals one rule at a time, indents it, and reserves as it goes. Strings with a line break other than `\n` are quoted, since the indentation knows only that one. A POST reads through `reservingReader`, as forms do.
- **Rejected:** reserving 70 times the size first. A tenant that the node admits could then never list its rules.
- **Test:** `TestEncodingReservesItsOutputAndOneRule`; `TestEncodedGroupParsesToItself` now covers namespaces. The two cases peak at 194 and 278 MiB.
