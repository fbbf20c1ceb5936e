# What a node has loaded

## Problem

A restart must replace the rule set only if the node's files or flags have changed since its last load. That load was recorded in two local files, after the commit. A [read-only disk](bugs/full-disk-leaves-old-rule-digest.md), or a crash between any two of the three writes, left an old record, and the next start undid other nodes' reloads. Three fixes had each narrowed the window.

## Options

| Option | Result |
|---|---|
| Every node's record in the rule set | Atomic. But with a reloader beside each of N nodes, all nodes would receive and compile the rule set N times for one edit, and drop their maintained answers each time |
| One small document for each node | Cheap, but a second commit, with the same window |
| Both, ordered by a sequence number (chosen) | The load that changes the rules has its record in the same document. Any other writes the small one, and has changed nothing if that fails |

A node without `--rules` still notes that in an empty file, so that a cluster without rules writes no document. The files are written until cluster version 3, and read until the node has a record. The small document of a removed node stays.

Records belong to the node's ID. A node that returns with an empty disk and changed files now loads them; it used to count as a new node.

## Invalid files

An invalid file made the node exit before it opened its data. A bad edit of a shared file thus removed each node that restarted for any reason, although the cluster had the valid rules.

Only the cluster knows whether it has a rule set, so the node starts, and decides at its first epoch. It exits if there is none: a first start with a typing error should not run without alerts. A new cluster of one exits at once, as before. Always starting was rejected for that reason, and raising the node's own alert because evaluation is complete.

## The order of alert rules

An alert rule missed the same step of a later one only because that one waited for it. So a step could be evaluated only once. Its expression now hides that step, as a recording rule's does, and each revision keeps the rules that were later in its time. Revisions stay for the configured lateness window and 5 minutes; they had assumed the default window.
