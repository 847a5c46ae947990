#pragma once

#include "sql/ddl/context.h"

// Creates, attaches and detaches partitions, and the rules for other commands on them. A
// partitioned table is locked before its partitions. Its kShareUpdateExclusive lock fixes the set
// of those, and lets its readers and writers continue.
namespace walshift::sql::ddl {

// For CREATE TABLE ... PARTITION OF. `table` is from reserve_table.
void create_partition(catalog::Table table, const Node& statement, Context& context);

bool is_partition_command(const Node& command);
// `relation` is the locked table or index of an ALTER TABLE or ALTER INDEX with that `command`.
void execute_partition_command(const Node& command, const catalog::Relation& relation,
                               Context& context);

// Locks and returns a table and its partitions of all levels, each after its partitioned table.
std::vector<Oid> lock_partition_tree(
    Oid table_oid, LockMode mode, Context& context,
    transaction::WaitPolicy policy = transaction::WaitPolicy::kWait);

// If `name` is a partition that the role owns, locks its partitioned table.
void lock_partitioned_table(const QualifiedName& name, Context& context);

// Throws if the ALTER TABLE `command` would make `table` differ from its partitioned table, or
// with `is_only`, from its partitions.
void check_command_inheritance(const Node& command, const catalog::Table& table, bool is_only,
                               Context& context);

// Likewise for the renaming of a column or a constraint.
void check_rename_inheritance(const std::string& old_name, bool is_column,
                              const catalog::Table& table, bool is_only, Context& context);

}  // namespace walshift::sql::ddl
