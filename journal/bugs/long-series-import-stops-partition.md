# Importing one long series stopped its partition

- **Found by:** a model's independent test, keeping/17.
- **Showed as:** an import of 1.2 million samples of one series was at 0% after 150 s, and live writes and queries got 503.
- **Cause:** pages arrive out of order, and the search for each sample's duplicate walked the series' whole timeline in the head, or all its frames in a block, inside the apply of the log.
- **Fix:** a write with 64 or more samples of a series reads the stored samples at its timestamps in a few scans, before it appends. This covers floats, histograms, heads and blocks, in any order.
- **Tests:** `TestSearchForDuplicatesIsNotQuadratic`; `TestRandomHistoriesMatchTheModel` checks that outcomes are unchanged. The case now takes 7 s in all.
- **Cost:** one counting pass over each write of 64 or more samples. Not measured.
