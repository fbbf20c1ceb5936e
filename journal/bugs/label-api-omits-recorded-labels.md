# The label APIs omitted labels that an expression writes

- **Found by:** a model's independent test, known-rules/25.
- **Showed:** Without `match[]`, a label from `label_replace` was missing until the points were stored.
- **Cause:** Without a selector no rule was evaluated.
- **Fix:** The rules that can write a requested label, or one that no stored series has, are evaluated.
- **Test:** `TestLabelAPIsListTheLabelsThatAnExpressionWrites`.
- **Cost:** Those evaluations; not measured.
