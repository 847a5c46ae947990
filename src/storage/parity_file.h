#pragma once

#include <functional>

#include "common/file.h"

// Each table file has a parity file beside it (parity_code.h), from which a node restores damaged
// sectors in place. A parity file is only a cache: it is never synced, and may be missing, torn or
// damaged. See journal/block-repair.md. All functions are thread-safe, and block on the disk.
namespace walshift::storage {

// Is called with the size of each read. May wait and throw.
using ReadCallback = std::function<void(size_t size)>;

Path get_parity_path(const Path& table_path);

// Replaces the parity file of an intact table file. Throws if it cannot.
void write_parity_file(const Path& table_path, const ReadCallback& on_read = [](size_t) {});

// Returns whether the parity file is intact, and covers the whole table file.
bool verify_parity_file(const Path& table_path, const ReadCallback& on_read = [](size_t) {});

// Returns true if the table file has a parity file, and another size or footer than that states.
bool has_damaged_footer(const Path& table_path);

// Durably restores the damaged or unreadable sectors that the parity covers, and returns their
// number. It writes no other sector, so it can be interrupted at any point. Does not throw.
size_t repair_table_file(const Path& table_path);

// Returns the number of sectors that this process has restored.
uint64_t get_repaired_sector_count();

// Links the parity files in `store_directory` to the table files in `output_directory`.
void link_parity_files(const Path& store_directory, const Path& output_directory);

// Removes what a crash has left of the parity of deleted table files.
void remove_unused_parity_files(const Path& store_directory);

}  // namespace walshift::storage
