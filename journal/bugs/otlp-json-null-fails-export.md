# A null in OTLP/JSON failed the whole export

**Found by** a model's independent test, senders/05.

**Symptom.** The JavaScript SDK writes NaN and Infinity as `null`. Each export with one got 400 `write-malformed`, and the SDK dropped its other metrics too.

**Cause.** pdata fails on a null number, which protobuf's JSON mapping reads as an absent field.

**Fix.** The name of each null field is overwritten before parsing, so pdata skips it (`otlp/nulls.go`). A point with no value is then refused by itself.

**Within lists.** A later independent test showed that a null in `explicitBounds` still refused the whole export, and that a summary's null quantile was saved as 0. The mapping allows neither, but JavaScript writes both. A last bound is now Infinity and such a quantile NaN. Any other null bound or bucket count makes only its own point invalid.

**Test.** `TestNullFieldIsAbsent`, `TestNullNumberOfAListIsNotFinite`, `FuzzHideNullFields`.

**Cost.** One more pass over a JSON body, or two if it contains `null`. Speed is not measured.
