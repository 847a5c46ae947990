# Huge pages for a busy node

## Problem

The primary's hottest instructions are each the first access to some object, and even prefetches stall. A node with
2,400 sessions touches far more pages than the TLB maps, and a virtual machine walks two levels of page tables.
[Earlier](session-scheduling.md) [runs](session-cpu.md) found a gain of 0-4%, and rejected huge pages because they inflate
an idle node. The method is that of [the CPU time of a peak day](peak-day-cpu.md).

| Option | Sessions' CPU time | Verdict |
|---|---|---|
| `MALLOC_CONF=thp:always,metadata_thp:always` | 0.89 (five rounds of 2 s) | Each thread's arena would take at least 2 MiB. After a purge, `khugepaged` can make the range resident again, outside any budget. Both were reasoned, not measured. |
| The program's code in huge pages | 1.00 | No gain, although the binary has 17 MB of it. |
| `MADV_COLLAPSE` for ranges that are 97% resident | 0.945, quartiles 0.91-0.99 | Chosen. It covered 43% of the heap. |
| Huge pages for stacks | | Not built: a stack has a guard page, and uses three of its 256 pages. |

Two fifths of the heap were in ranges that were over 75% but not fully resident. Those are collapsed too while the node uses less than half of
its budget, so that a pass cannot take it past the budget. The gain of that step was not measured alone.

## Costs

- Nothing happens unless the process uses more than a core, so an idle node keeps small pages.
- A collapse copies 2 MiB, and blocks the threads that access them. The task sleeps ten times as long as it works. In
  the first 30 s of load it took 0.4-2.5 µs per commit, and on a loaded machine it needed over 10 s for 300 MB.
- It needs Linux 6.1, which Debian 12 has. Where the call fails, the small pages remain.
- Its effect on the slowest commits, and on a heap of many gigabytes, was not measured.
