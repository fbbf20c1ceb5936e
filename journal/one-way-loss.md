# Packet loss in one direction

**Problem.** In an hour of `faultcheck run --zones --nodes 9`, one fault interrupted a healthy node for 10.2 s: half of the packets
from zone c to zone b were lost. The next longest two, 8.7 and 8.6 s, were losses in one direction too.

**Cause.** The logs showed that zone c relayed all nine links within 2.3 s. Zone b took 3 to 9 s, and returned to the direct links
18 times while the loss lasted. Its own segments arrive and only their acknowledgements are lost, so TCP reports each
retransmission as a duplicate, which `rpc/loss.go` does not count. It thus relayed only after a long stall, and one check that
happened to pass healed the link. Zone c did send notices, but those changed no route.

| Option | Outcome |
|---|---|
| Relay on the existing notice | Not built. Both ends send it while they relay, so each would keep the other from healing |
| Heal every faulty link only after ten echoes | Not built. It detects nothing sooner, and a link with a round trip of 400 ms would never heal |
| A second notice, sent only for the sender's own counts (chosen) | The receiver relays at once, and does not heal while it gets those |

**Measured.** Six nodes, the same 18 faults of 12 s with 50% or 70% loss in one direction, to one or both other zones. The two builds
ran once each, at the same time, on four cores that two other clusters used too.

| Build | Longest interruption of a fault: mean, maximum | Healthy after the repair: mean |
|---|---|---|
| Before | 3.7 s, 8.5 s | 5.5 s |
| With the notice | 2.8 s, 4.0 s | 6.9 s |

The return to the direct link takes longer, since the second end now heals after the first. The notice needs cluster version 6.
