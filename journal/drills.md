# Drills from the application's side

**Problem.** One probe per node measured write gaps of 30-90 ms for a switchover, 262-357 ms after SIGKILL and
1,165-1,258 ms after SIGSTOP. That hid what 800 sessions see, and pgbench cannot reconnect.

**The generator** has a thread per session. An event loop was considered and not built: one session's SCRAM
handshake would delay the others, which is the effect being measured. At 20,000/s, one run each, it used 105 µs
per transaction and pgbench about 134, with its connection setup. Each host injects the faults of a fixed
schedule, so no command crosses machines. A fault that overruns its interval therefore voids the run.

Figures are the slowest transaction of each drill, in ms, with the method of `docs/performance.md`. Four sets
of six VMs were used (A to D), so builds did not alternate. Each listed run passed the checker. They have uniform
inventory keys; later runs (`2f34b4c:journal/runs-0.2.0-drills.md`) have the reserved mix.

| Build, VMs, path | Drill | Runs |
|---|---|---|
| 0.1.0, A, direct ([plot](drills-0.1.0.svg)) | Control without a backlog | 120; 113; 104 |
| | Switchover | 8,157; 13,651; 11,765; 3,442; 10,307; 10,543; 2,494; 10,016; 6,173; 3,492 |
| | SIGKILL | 2,745; 5,681; 4,002; 11,026; 35,286 |
| | SIGSTOP | 7,140; 6,971; 7,716; 24,591; 63,693 |
| 9cdc94f (no warming), B, gateways | Switchover | 406; 555; 167; 328; 285; 303; 322; 182; 252; 651 |
| | SIGKILL; SIGSTOP; restart; control (ten each) | 463-978; 1,514-2,078; 150-1,740; 33-104 |
| 2291a12, D, direct | Switchover | 169; 155; 585; 173; 155; 195; 148; 133; 152; 185 |
| 2291a12, B, direct, 10,000/s | Switchover | 242; 1,993; 173; 240; 207; 183; 169; 185; 190; 145 |
| 2291a12, C, gateways | Rolling restart | 123; 138; 121; 128; 121; 140; 132; 112; 157; 157 |
| 2291a12, B, gateways | Primary at 30 IOPS | 153; 155; 151 |
| | All nodes at 30 IOPS for 15 s | 12,594, without an election |
| The fix of bff1efa, D, gateways | Switchover | 183; 180; 139; 150; 137; 154; 111; 172; 161; 151 |
| | SIGKILL | 467; 508; 464; 475; 505; 459; 435; 415; 400; 484 |
| | SIGSTOP | 1,491; 1,503; 1,539; 1,545; 1,559; 1,506; 1,510; 1,600; 1,579; 1,459 |

On 0.1.0 every drill disconnected all 800 sessions, and libpq logs in at each node in turn. Its larger figures
include the backlog of earlier drills. Its rolling restart failed when all hosts ran it at once.

**Findings**

- *Replay stopped* on a resumed former primary in the sixth SIGSTOP drill of 2291a12, which voided that run.
  Early replay took the end of a truncated tail as its limit. bff1efa fixes it.
- *A cold row cache costs CPU even when the data is in memory*, which fits the misses of 9cdc94f. In a partly
  warm primary's first 200 ms, row reads took 30% of the samples, and 12% were copy-on-write faults: the cache
  reads a bucket's page before it first writes it. That is not fixed.
- *With 15 million rows and 3,000 IOPS*, a switchover of 9cdc94f delayed orders by 18.7 s, and by 12.3 s still
  after 90 s. With warming, two switchovers and a SIGKILL gave 115, 126 and 497 ms.
- *A rolling restart waited over 30 s for warming* at a tenth of a core, until the run ended. With a whole core
  for the first pass, a restart of four nodes takes 12-46 s.
- *Direct sessions saturate the tunnel* of the node that holds them. Its thread was at 80% of a core with 12% steal
  when 9cdc94f fell 3 s behind. Half the rate was expected to remove all misses, but CPU steal reached 30% in that run.

**Cost at 10,000/s**, three alternating runs on B; CPU in µs per transaction, without the tunnels:

| Path | Median, ms | Primary | Gateway or relaying node |
|---|---|---|---|
| Direct | 10.7; 11.3; 8.5 | 262; 245; 256 | A standby uses 43-78 |
| Gateway | 9.8; 6.9; 8.2 | 250; 216; 249 | 165; 150; 163 |
| Former primary | 13.8; 16.8; 9.9 | 199; 191; 183 | 198; 155; 205 |

**Other runs.** In a first slow-disk run, a client VM had 50-59% steal and fell behind before any fault; it reached
26 s. Five switchovers on those VMs, 12 s after the load began, gave 154-534 ms. A second run of the last build, on B,
is void and unchecked: one switchover took 10 s, so no host injected the next fault. Its target had restarted 27 s
earlier, and was probably still warming.

Unknown outcomes keep every later request in the stream checker's window, so the runs of 0.1.0 took 3-6 minutes to check.
