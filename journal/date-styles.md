# `DateStyle` and `IntervalStyle` with shared plans and stored SQL

## Problem

PeerDB and Electric set `DateStyle = 'ISO, DMY'`, and Electric and Rails set `IntervalStyle = iso_8601`, on
each connection. Ignoring either would change results. Three things assumed one style: plans, which sessions
share and which contain parsed literals; defaults, checks, indexes and views, which are stored as SQL text; and
the decoded output that streams share.

## Options for literals

- Parse such a literal at each execution. `'01/02/2024'` would stop being a constant also in sessions that never
  change the style, and would no longer match a partial index.
- Put the style in the key of the plan cache. Every lookup would pay for it.
- Record the style in a plan only if a constant can depend on it, as for the time zone (chosen). A literal that
  starts with a four-digit year, or an interval without a hyphen, cannot.

## Options for stored text

Existing text was read as MDY, so all stored text is read in the default style. For a new definition in another
style, rewriting its literals would also rewrite the stored ones that the same DDL binds again, such as a check
during a type change. A constant that the two styles read differently therefore gets 0A000, with a hint to write
it in ISO 8601. `timestamptz` constants were already stored in UTC and need no refusal.
