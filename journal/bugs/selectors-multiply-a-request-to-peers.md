# Many selectors multiplied a request to peers

- **Found by:** a model's independent test, twice.
- **Showed as:** a federation of 60,000 series with 200 `match[]` always got 503, and took a node of 512 MiB to 846. A series call with 3,000 `match[]` and a filter of 30,000 hosts took it past 1,536 MiB.
- **Cause:** each page of an export copied the label values of its series into every selector, and a filter is copied into every selector too. The matchers are shared in memory, but the request to a peer has each copy.
- **Fix:** a page is read with one selector, which has those values and the matchers that all selectors share. The node drops the series that no selector admits. The product of filters and selectors is bounded by its text (16 MiB), and not only by its number of matchers.
- **Rejected:** one selector for the series of each `match[]`. Lists of under 257 values are compiled as regular expressions, at 100 bytes for each character.
- **Test:** `TestFederationWithManySelectorsIsAnswered` in test/guards; `TestProductOfFiltersHasBoundedText`.
