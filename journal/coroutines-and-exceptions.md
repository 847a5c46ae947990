# Coroutines, and exceptions instead of status values

## Problem

A node serves 800 to 5,000 sessions, and a session can wait deep inside the executor: for a row lock,
a disk read, a sequence range or its client. An earlier prototype served 1.8x as many requests from four
epoll threads as from a thread per connection, so sessions must share threads.

## Options

| Option | For | Against |
|---|---|---|
| Thread per session | Simplest | The prototype's figure; a futex wakeup per commit |
| C++20 stackless coroutines | No stacks | Every function between the session and a wait changes its signature, including expression evaluation, because `nextval` can wait |
| Boost.Fiber | Has mutexes and condition variables | Its Asio integration is example code, and its waits cannot be interrupted |
| Boost.Context fibers on Asio (chosen) | Plain blocking code | We own the scheduling glue |

Only the chosen option was built; [a scheduler of our own](session-scheduling.md) later replaced Asio. All waits reduce to `Task::park` and `Task::unpark`, which a plain
thread implements too. Cancel requests, `statement_timeout` and shutdown are therefore written once, in
`Task::wait_until`, and unit tests drive the lock table from ordinary threads.

## Errors

The starting design named `absl::Status`. Nearly every function of an SQL engine can fail, and nearly
every failure travels unchanged to the session, so status values would add a macro to most lines and a
branch to every operator call. We use one exception type that carries the SQLSTATE. Expected outcomes on
the commit path (barrier rejection, wrong term, lock unavailable) stay return values.

The catch: the C++ runtime keeps the exceptions being handled per thread. A coroutine that waits inside a
`catch` block, as a session does when it sends the error, would let another coroutine pop its exception.
`runtime::Fiber` swaps that state on each switch, and
`Task.KeepsEachCoroutinesExceptionAcrossAWait` covers it.

The first sanitizer preset selected Boost.Context's own ASan support. That requires its ucontext backend,
so the tests would have run another context switch than production. `Fiber` annotates the switches itself.

## Timers

Rearming a timer can cost a system call, and each lock wait has a deadline for the deadlock check.
A coroutine therefore leaves an earlier timer armed and accepts one spurious wakeup. Not measured alone.
