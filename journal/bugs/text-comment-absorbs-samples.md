# A comment absorbed the samples of a text import

**Found by** a model's independent test, clients/13.

**Symptom.** `curl -d @file` got 204 with nothing saved. So did samples after a comment that ends with CR.

**Cause.** Only the first line was checked, and only for CR.

**Fix.** Every comment is checked for CR, and a body that is one comment with no line end is refused with the remedy.

**Test.** `TestCommentThatAbsorbsSamplesIsRefused`.

**Cost.** Not measured: one more pass over the body.

The first fix refused every CR in a comment, and so a valid help text (a model's independent test, interfaces/13). Now a sample must follow the CR.
