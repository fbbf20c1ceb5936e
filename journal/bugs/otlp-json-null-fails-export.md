# A null in OTLP/JSON failed the whole export

**Found by** a model's independent test, senders/05.

**Symptom.** The JavaScript SDK writes NaN and Infinity as `null`. Each export with one got 400 `write-malformed`, and the SDK dropped its other metrics too.

**Cause.** pdata fails on a null number, which protobuf's JSON mapping reads as an absent field.

**Fix.** The name of each null field is overwritten before parsing, so pdata skips it (`otlp/nulls.go`). A point with no value is then refused by itself.

**Limits.** A null within a list, such as `explicitBounds`, is invalid in that mapping, and still refuses the export. A summary's null quantile is 0, like an absent one.

**Test.** `TestNullFieldIsAbsent`, `FuzzHideNullFields`.

**Cost.** One more pass over a JSON body, or two if it contains `null`. Speed is not measured.
