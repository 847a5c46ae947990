# A primary resigns when it makes no progress

## Problem

Any heartbeat reset the election timer, and the primary stepped down only without contact. An evaluation of 0.3.0
saw no commit for 55 s behind an MTU black hole, none with a round trip of 300 ms, and 6-55% of the rate under a CPU
quota or repeated stops. A switchover did not help in the black hole, because a transfer waits for the WAL to arrive.

## Options

| Option | Result |
|---|---|
| Step down after 2.4 s without a commit | Rejected by reasoning. Slow disks on all nodes would cause elections, and so would a primary whose standbys cannot elect. The former primary also has the longest log, and wins again. |
| Standbys ignore heartbeats that show no commit | Rejected by reasoning: it changes the lease's argument, and 0.3.0 would not follow it. |
| The ordinary transfer | Both of its phases end after 300 ms, which is below the round trip in question. |
| Standbys report their fitness; the primary closes its log and names one | Chosen. The votes are those of a transfer, so no safety rule changes. |

The standbys ping each other only while a heartbeat says that the primary is impaired, so a healthy cluster sends
no further message. The second of confirmation counts only heartbeats at which a successor exists: otherwise
standbys that resume from a common pause would report their fitness just as the stall ends.

For starvation, three signals were considered, of which only the last was built:

- The lateness of the heartbeat timer. Its 100 ms equal the period of a CPU quota, so it would always wake when the
  quota is refilled, and it also includes the replication thread's own work.
- The kernel's run-queue delay. It does not include a stopped process.
- An idle thread that sleeps for a random 50-150 ms. It costs ten wakeups a second, and means the same on every node.

Delay alone does not exclude overload: under equal quotas only the primary is throttled. So the successor's limit must
be 1.5 times what the primary gets. Limits that a node cannot read, such as a hypervisor's, still allow one wrong
transfer a minute.

## Failures and wrong guesses

- With a black hole at every node, the simulator counted 19 elections in 30 s: a node that had resigned won again by
  its longer log, and resigned again. It now stays if another node has resigned too, which gives fewer than four.
- The first version required that the primary hears an election quorum of standbys. The simulator passed, and the real
  black hole had no successor after 10 s: one control connection had stalled too, and its TLS handshake could not be
  repeated. The successor's own pings now vouch for standbys that the primary has lost. Counting them only once
  their connections had closed, 1.2 s later, still gave a write gap of 3.17 s.
- The election then took 1.9 s, but direct sessions wrote nothing for 7.0 s. They waited 5 s on the former primary
  for an outcome that it could not receive. A node that has resigned now waits 0.6 s, and relays no session.
- The idle thread alone detected a real quota of 0.03 cores, but not one of 0.1 in 20 s. The likely cause is that
  each core keeps a remainder of the quota, which is enough for that thread. The group's count of throttled periods
  now counts as a delay too.
- Lifting an equal quota from all nodes then caused a transfer: the standbys reported their new limit while the
  primary's window still had the old one. A raised quota now discards the window.

## Results

`python3 -m tests.fault impaired-primary --sessions 16 --rate 500 --warmup 4`, testing build, direct sessions that
reconnect, on 32 cores with a load average of 60-100 from other work. Three runs of the first fault, and one of
each other.

| Fault | Election | Write gap | 90% of the rate |
|---|---|---|---|
| Packets above 1,000 bytes dropped | 1.6 s | 2.17-2.25 s | 2.8-2.9 s |
| Round trip of 320-400 ms | 2.4 s | 1.67 s | 3.8 s |
| Stopped for 0.4 s of each 0.5 s | 3.3 s | 0.47 s | 5.5 s |

With quotas of control groups (version 1), set by a script on running nodes at 1,000 commits/s, for 20 s:

| Quota, in cores | Commits/s | Result |
|---|---|---|
| 0.03 or 0.1, on the primary | 10; 108 | One transfer, and about 1,000/s again after 4-6 s |
| 0.1, 0.2 or 0.4, on every node | About 110; 300; 700 | No transfer |

Four nodes and an unthrottled load on four cores, with 0, 24 and 80 busy loops on those cores, stayed in their first
term for 40 s each. That was before throttled periods counted, which needs a quota.

## A large record looked like a stall

`ClusterTest.LargeRecordKeepsThePrimary` failed under ASan beside compilers: a record of 100 MiB took over a second to
arrive, the standbys' logs did not grow meanwhile, and the primary resigned. The timeout now grows by 1 s for each 8 MiB
of uncommitted WAL, which also delays a real resignation by that much. Reporting the bytes of a partly received frame
would be exact, but would miss the time that the sender needs to read and checksum the record.
