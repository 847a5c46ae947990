# Bug: an MTU black hole stalls direct sessions for 8 s

[Resignation](primary-resignation.md) was measured with 16 sessions at 500/s. At the scenario's default load, `python3 -m
tests.fault impaired-primary --kind mtu_black_hole` misses its limit of 3 s. Release build, on 32 cores with a load average of
80-185 from other work; no history had a violation:

| Load | Write gap of direct sessions, s |
|---|---|
| 64 sessions, 2,000/s | 8.27; 7.86; 7.77; 7.69; 7.49 |
| The same with 03c5dee7 | 7.67 |
| 16 sessions, 500/s | 2.34 |

Cause, from the logs: the control connections stall along with the WAL, and their TLS handshakes cannot be repeated. Which of
their packets exceeds 1,000 bytes was not determined. The standbys elect a successor after the election timeout, and the
gateway follows at once. The old primary hears no standby, so it does not resign. It steps down after 2.4 s, as in a
partition, and then waits 5 s for the outcome of its commits.

My first guess was the machine's load. The miss repeated at half that load.

The bug is open. The old primary's router learns of the newer term 1.2 s before the step-down, because its links have
only small messages. A fix would pass that term to `Consensus`, which would step down and count as resigned. Shortening
only the wait of 5 s would leave about 3.5 s.
