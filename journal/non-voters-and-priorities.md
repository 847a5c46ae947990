# Non-voters and priorities

## Problem

Every member voted. Two analytics replicas that were switched off blocked a failover, and a member 70 ms away
that won one election kept the role, at 166 commits/s.

## Decisions

**A non-voter is a state, not a flag.** Only the primary's promotion, the election and the slots' disk limits
ask about it. Losing the vote is a joint change like a removal; getting it makes the node a learner.

**The standby claims the role; the primary does not offer it.** A rule on the primary would need new fields for
the standby's health and for when it last led, and after two transfers the primary would not know who had been
degraded. The standby knows both, and the request of a switchover exists. That rule was not built.

**A non-voter discards a slot's WAL.** The alternatives were to let its disk fill, which stops its reads for the
sake of a consumer elsewhere, and to reseed, which copies the same WAL again.

**A forced non-voter makes the others learners**, because it cannot know at its start who is absent. The command
then removes those that do not answer, which needs no joint step.

## Failures and wrong guesses

A non-voter first sent no pre-votes. That hung 6 of 1,200 random trials: it had since become a voter by a record
that it lacked, and rebooted peers waited for its log end, which only a pre-vote reports. It now sends them, last,
and does not count the replies.
