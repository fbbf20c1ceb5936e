# The resend of an old saved delta was reported as rejected

- **Found by:** a model's independent test. No release has it: [the refusal of unknown late deltas](late-delta-is-taken-for-a-resend.md) caused it.
- **Showed as:** a sender exported 1,000 delta series every minute for an hour, and resent the first export. All its points were saved, and all got `sample-too-late`. So did every delta that had left the lateness window before the upgrade.
- **Cause:** a delta that the bounded set of identities lacked was taken for a new one, also at times for which the set has nothing.
- **Fix:** the set decides only from its oldest complete second on. Before that the store does, by millisecond and value, as for every other sample.
- **The trade:** without an identity, a resend and a new delta with the same millisecond and value are the same input. A queue that resends after a cut is ordinary, and the contract acknowledges a saved sample however old. The other case needs two deltas of one series in one millisecond with one value, of which one is far too late. It stays open for those times (`TestUnknownDeltaBeforeTheKeptIdentitiesIsTakenForAResend`). Closing it needs an identity beside every stored delta.
- **Test:** `TestResendOfADeltaThatExpiredBeforeTheUpgradeIsAcknowledged`, and `TestIdentitiesOfExpiredDeltasHaveABound`, which had asserted the false refusal.
- **Cost:** none in format or speed.
