# Functions that match PostgreSQL or refuse

## Problem

Patterns went to RE2 unchanged except for a check for `\b`. The engines read valid patterns differently:
RE2's `\s` omits the vertical tab, it folds non-ASCII letters, and it prefers the first alternative
where PostgreSQL takes the longest match. `regexp_replace` would have stored such differences.

## Options

- Extend the list of refused constructs. Anything not on the list stays a silent difference.
- Write an engine with PostgreSQL's rules. Not built: too much code for a feature off the critical path.
- Translate the pattern, emit only constructs with equal meaning, and refuse the rest. Chosen, and
  the date and number formats follow the same rule.

## What the comparison found

A temporary generator ran 88,000 random calls on Walshift and PostgreSQL 18. The first run had 11 different
results, and the cases in `sql_cases` found one more cause:

- `to_char(0, 'FM9,.9')` and eight like it. A group separator must now be between digits.
- `exp(-1e-8)`, twice. PostgreSQL rounds twice and its last digit is wrong, so a correctly rounded result is not
  enough. Near ties are refused.
- Wrong guess: that writing `[kK]` avoids RE2's Unicode folding. RE2 converts it back to a folded `k`,
  and `k|s|x` matched the Kelvin sign. Such classes now have a zero byte as a third member.

With the fixes and a new seed, 80,032 outcomes were equal, 7,968 were 0A000 and none differed.

The literals `'now'` and `'today'` stay refused: a literal becomes a constant of a plan that later
transactions reuse.
