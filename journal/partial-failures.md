# A zone that fails partly

**Problem.** An independent test on 9 to 72 nodes found that clean kills and cuts of a zone cost 4 s, but partial ones stopped the cluster. A zone that lost 30% of its packets demoted healthy voters, and its death then stopped 7 to 21 of 64 partitions until a forced removal. A zone that could not be dialed kept its leaderships, and healthy nodes acknowledged no write for 43 to 60 s of 60.

Both have one cause: a node judged others by its own links, and one end of a link cannot tell which end is faulty.

## Demotion

| Option | Outcome |
|---|---|
| Never demote | Every restart beside a dead node needs an operator |
| Let the demoted replica stand in | One old disk loses data (limits-of-replication.md) |
| The coordinator decides | It can be in the faulty zone, and the metadata group needs the same rule |
| The leader hands over, and its successor demotes if it agrees | Every death costs an election per group, and a transfer restarts a running snapshot |
| **A quorum of voters probes the suspect** | No zone has a quorum, so a quorum that agrees includes a healthy node |

The first four were rejected on paper. The probe is that of I1, because the only purpose of a demotion is a voter that would not answer it. A voter that is merely behind is therefore no longer demoted. One whose log cannot be written answers probes until its next write, so its own announcement also suffices.

The simulator gives each direction of each link of one zone a loss of 0 to 100%, restarts that zone with old disks, kills it, and then restarts a healthy voter with an old disk. With the leader deciding alone, 225 of 1,000 histories stop. With the quorum, none does.

A leader that does not reach a voter hands over to one that does, so that the voter stays current. The first version accepted a degraded successor. On real nodes the metadata group then went back to the faulty zone twice in 6 s, since only that zone reached its own second voter.

Release 7a90b46 cannot read the inquiry, which [limits a mixed cluster](bugs/partial-zone-failure-stops-mixed-cluster.md).

That history once waited a fixed second after the death, because a learner that has just died can still be promoted. It thereby skipped every immediate restart. It now waits only while such a promotion is possible, and passes 3,000 seeds.

## Measuring links

| Evidence | Why |
|---|---|
| A failed or overdue dial, also one made for a relay | A firewall that drops only SYNs is otherwise invisible. The relay's dial gives a second zone's view |
| A stall while TCP retransmits | Needs no further check |
| Retransmissions over 5%, by a cumulative sum | A lossy link passes a check between its stalls. Delays cannot replace this count, because an overloaded or paused process has them too |
| Ten consecutive pings over 200 ms | To a slow coordinator all others look slow, so it never marked anybody. This moves only leaderships |

A node that cannot dial is the only one to know. At first only its own handover used that. One partition then stayed with it for over 10 s, because the stalled acknowledgements had degraded a follower too. Now the end that finds a fault tells the other, in the name of a ping.

**Checks caused an outage of their own.** On 72 nodes with four cores, the return of a zone stalled connections, each stall caused handshakes, and those caused more stalls. The cluster had no coordinator two minutes later, with 45% of its CPU in handshakes. Now a stall behind which TCP delivers gets one check per 4 s and node. Searches for relays back off to 16 s and skip faulty links, and a lossy link heals by ten echoes on one connection, not by five connections. These changes were measured only together.

## Who acts

Leadership does not wait for the coordinator, which may be in the faulty zone. Followers use the inquiry: if a quorum has impaired links to the leader, one of them campaigns past the leases. That needs no message from the faulty side. If all links are impaired, nobody reaches a quorum and nothing moves.

Ownership and readiness follow the coordinator, which isolates a node whose faulty links lead into two zones. It reuses `Alive`, which every owner's routing already follows, so no format changed. Self-fencing by active probes was rejected on paper: it costs handshakes in a healthy cluster, and its decision must cross the faulty uplink.

An isolated node still reports and answers probes. The first runs waited for it as an owner, for 10 to 13 s.

A leader that could not dial reached one follower in reverse, and the other not at all. Only the first had an impaired link, so no quorum replaced it, and its partition was away for 9 s. A silent leader now counts as an impaired one.

## Runs

`faultcheck --zones` ran on a machine that other work kept at load averages of 110 to 790 on 32 cores. Interruptions are the longest time in which a node of a healthy zone completed no write and no query of a new epoch. No run lost a sample or gave a wrong answer.

| Nodes | Build | Interruptions |
|---|---|---|
| 72 | After the limits on checks | Ten faults, one of each kind: 3.5 to 8.7 s |
| 9 | That one and the next; two runs | 67 faults under 9 s. Then both had 12 to 15 s in the same minute, while fsyncs took over 2 s in all zones |
| 72 | All idle links are pinged after a cut; bursts of 32 searches for relays | Three runs failed, with up to 19 s. Healthy nodes were silent for over 2 s; where measured, all 72 shared four cores |
| 72 | Bursts of 8, and a search that finds a relay is free | 14 s with starved nodes again; 11.7 s from the leader above |
| 72 | With a silent leader replaced | Eight faults took 3.2 to 8.5 s. The return of a zone took 12.3 s with starved nodes, and 30% loss just after it 11.0 s |
| 9 | Before the last two changes, with data on tmpfs | The first 32 faults of an hour: at most 5.9 s. The run then failed: 3 minutes after a half cut, the watermark was 2 minutes old. The build lacked the last fixes of the watermark |

The larger burst was a wrong guess: it was meant for a cut between two zones, but it also multiplied the useless handshakes when a zone fails. The load varied too much to measure either change by itself. The handshakes when a zone returns, and those of relays that cross the same lossy uplink, are still to be reduced.

With 0.25 s of round trip to the coordinator of three nodes, release 7a90b46 left it the metadata group and 5 of 12 partitions after 20 s. It now leads none.

## The successor in the same zone

On 72 nodes with 16 shared cores, one fault of each kind took 2.9 to 12.5 s, and two exceeded 10 s. In one of those, the coordinator handed over to the other voter of its own lossy zone, which was the most current and had not noticed the fault. That cost 6 s. A leader whose links are the cause now hands over only across them, and the same fault then took 6.3 s instead of 11.8 s. The other, a half cut, was not traced, and took 6.9 s in the second run. That run failed too: a fault between two zones interrupted one node for 10.3 s, which is not traced. The other nine took 1.7 to 8.4 s.
