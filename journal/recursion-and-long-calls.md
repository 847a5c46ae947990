# Recursion and long calls

## Nesting

A recursive query nested a record 3,800 levels deep, and comparing it overflowed the stack. A stack
check in each traversal cannot protect the destructor, so values are bounded when they are built. The
same measurement bounds the expanded size: `ROW(v, v)` repeated 100 times is small in memory and takes
2^100 steps to compare.

I assumed that the parser's depth limit bounded expressions. Tests of nested constructs found two
more crashes, where the binder adds levels: a flat list of jsonb subscripts, and nested row comparisons
of 100 fields. The binder now counts such levels. Cascades and `DROP ... CASCADE` already use queues.

Debian's build of Abseil's failure signal handler printed the faulting function and one garbage frame.
The handler therefore uses `backtrace` from the C library, and Abseil only for the names.

## Long calls

`yield_if_due` reads the clock once in 32 calls, so 32 slow calls could pass before a timeout. The
evaluator now checks after each call on 4 KiB or more, and the loops inside functions yield. The decoder
uses those functions too and must not stop inside a transaction, hence `InterruptDeferral`.

Substring searches, `btrim`, jsonb key tests and containment of scalars were quadratic and are linear.
Containment of containers in an array stays quadratic, as does `LIKE`; both can be interrupted.

RE2 has no way to stop a search, whose worst case is the text's size times the program's. A limit on
that product would refuse searches that its DFA finishes in milliseconds. So a search that could be long
runs on a thread that the session can abandon. The cost is that it keeps running.

I then ran 395 calls and casts with a timeout of 100 ms, on 45 MB of text, 4 million elements or 130,000
digits (testing build, busy machine). Aggregates of `numeric` took up to 2.5 s of CPU time, so its decimal
conversions now split the number and yield. The others took at most 0.8 s. Most of those that overran
reject their input and copy it into an error message; I left them.
