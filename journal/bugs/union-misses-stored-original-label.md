# Under `a|b`, a matcher missed a stored `original___tenant_id__`

- **Found by:** a model's independent test.
- **Showed as:** The answer showed the label, but a matcher of it selected nothing, and one of its empty value selected the series. An export of `a|b` that is imported again has such labels.
- **Cause:** Matchers of that name were translated to `__tenant_id__`, while a stored label of that name was shown as it was. With both labels stored, one overwrote the other.
- **Fix:** Every stored name that is `__tenant_id__` after any number of `original_` is shown with one more, so the translation has an inverse.
- **Rejected or failed:** Renaming only on a conflict: a matcher then has to read two stored labels.
- **Test:** `TestReadOfSeveralTenantsSelectsTheLabelsThatItShows` in test/tenants.
- **Cost:** None.
