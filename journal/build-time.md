# Build time

## Problem

With 170 source files, compilation used all eight cores of the development machine and was what every
change waited for. CI builds three configurations.

## Options

CPU seconds to compile one file with clang 19, one run each, on a loaded machine:

| Configuration | `sql/engine/engine.cc` | `sql/ddl/table_editor.cc` |
|---|---|---|
| `-O1` | 6.2 | 5.5 |
| `-O0` | 4.4 | 4.3 |
| `-O1`, precompiled library headers (chosen) | 3.8 | 3.0 |
| `-O0`, precompiled library headers | 2.6 | 2.1 |

The wrong guess was that keeping Boost and RocksDB out of the interfaces would be enough. Most of the time
went to the C++20 standard headers and fmt. `-O0` saves a further 30%, but the integration tests run real
load on this build. The sanitizer build runs only unit tests and uses `-O0`.
