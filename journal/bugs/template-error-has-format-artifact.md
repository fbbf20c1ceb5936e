# The error of a template contained `%!(BADPREC)`

- **Found by:** a model's independent test, consumers/02.
- **Cause:** the message was cut with a precision above the million that `fmt` accepts.
- **Fix:** it is sliced.
- **Test:** `TestTemplates`.
- **Cost:** none.
