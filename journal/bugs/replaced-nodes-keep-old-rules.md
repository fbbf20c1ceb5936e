# A cluster whose nodes were all replaced kept rules that no file had

- **Found by:** a model's independent test.
- **How it showed:** All three nodes were replaced in turn by empty ones with a changed rule file. The old rules stayed, also after further restarts.
- **Cause:** The first start of a node publishes nothing, so that old files undo no reload. It records its files as loaded, so no restart saw a change.
- **Fix:** That record also names the rule set that it has left in place. Once every member with rule files has such a record, for the running set and with equal files, one of them publishes those. Each node checks that every 5 s, since the last other member can leave at any time.
- **Rejected:** Publishing once no member has the cluster's files: that undoes a reload when its node leaves, in favor of files that the others have had since before it. A history of superseded digests: it would refuse a rollback by replacement, and an upgraded cluster has none.
- **Test:** `TestFilesOfNewNodesReplaceRulesThatNoMemberHas`.
- **Cost:** One optional field in a load record, for nodes that join at cluster version 7. If all members join with outdated files after a reload, those take effect.
