# One release of peers, every release of data

**Problem.** Each release kept the wire formats and fallbacks of all earlier ones. Beside 0.1.0 and 0.2.0, the relay
had a second way to renew tokens and to recover prepared statements, the primary logged extra slot records, and
commits chose among three encodings of their publications. Those paths had eleven open bugs, two of which lost data,
and CI built 0.2.0 to show them.

**Options.**

1. Refuse old peers, and keep the rule that the cluster version waits for every member. After a stopped upgrade with
   one member down, the cluster would then run at version 1 or 2, and every fallback would have to stay.
2. Refuse old peers, and let a new primary raise the cluster version to 3 at once. No member below 3 can ever connect,
   so an absent one counts as version 3. The record follows the term's start, before the first write, so versions 1
   and 2 occur only in replay. Chosen.

A node of 0.3.0 is refused too while neither side has cluster version 3: as the primary it would continue in the
older version, with sessions of this release relayed to it. One upgraded node alone wins no election and writes
nothing, so an operator who tries a rolling upgrade from 0.2.0 can put the old binary back.

**What stays.** The codec still writes versions 1 and 2, because a checkpoint during the replay of old WAL stores the
state in the version of that WAL, and because tests build old records with it. The migrations of Unicode rules and
of outdated index keys run in the background as before.

**What went with it.** The witness's stamp file, which detected a run of 0.1.0. A directory at version 1 now simply
has no witness until its first term. The entry that a re-parse gave a recovered statement, and the flags with which
the relay decided whether an old node could continue a response.

**Result.** 270 lines of product code, 17 tests, and one release build in CI less.
