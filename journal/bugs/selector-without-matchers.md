# A date function over a nameless selector ended nodes

- **Found by:** a model's independent test, answers/01, limits/11.
- **Showed as:** `max(hour({job="x"}))` panicked one node per refresh.
- **Cause:** A selector whose matchers were all lifted was printed as nothing, so the candidate `hour()` parsed and had no selector. Background goroutines derive candidates with no recovery.
- **Fix:** Such a selector is printed as `{}`, which does not parse. `Derive` and `Candidates` catch panics and then share nothing.
- **Test:** `TestCandidatesKeepTheirSelectors` in internal/compiler.
- **Cost:** None known; speed was not measured.
