# A second import ran the recording rules over its history

- **Found by:** a model's independent test, tools/02.
- **Showed:** After two imports into a new cluster, the older part first, the second part had the rule's series beside the imported one, and a sum counted twice.
- **Cause:** Only an import before the first watermark set the start of the rules.
- **Fix:** Before each write, a later import moves that start past its samples, to a multiple of 5 minutes, unless all names are stored that far. The start never passes the time of the first import, after which senders' samples can exist.
- **Test:** `TestRulesSkipTheHistoryOfASecondImport`.
- **Cost:** Up to 5 minutes after such an import have no recorded points. A senders' backlog for the imported times gets none either, unless they are already stored.
