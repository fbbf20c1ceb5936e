# An import changed label values with Go's escapes

**Found by** a model's independent test.

**Symptom.** `vmctl` exited 0, but values with a control character or a flag emoji had a literal `\x1b` or `\U000e0067`.

**Cause.** `vmctl` quotes as Go does, and fastjson keeps an escape that it does not know, or a lone surrogate, as text.

**Fix.** The escapes of Go and of JSON are decoded before the line is parsed, in names too. Any other is refused.

**Test.** `TestEscapesOfGoAndJSONAreDecoded`.

**Cost.** One copy of a line that has a backslash.
