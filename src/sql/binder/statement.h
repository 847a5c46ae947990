#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "catalog/catalog.h"
#include "catalog/routine.h"
#include "sql/access/row_security.h"
#include "sql/binder/expression.h"
#include "transaction/lock_mode.h"
#include "types/datetime_style.h"
#include "types/time_zone.h"

// The binder's output. Immutable once returned, and therefore shareable between threads.
namespace walshift::catalog {
class Catalog;
class PartitionTree;
}  // namespace walshift::catalog

namespace walshift::sql {

class PartitionChecks;
struct Modification;
struct VirtualTable;

// Consecutive variables of the frame.
struct VariableRange {
  VariableIndex first = 0;
  uint32_t count = 0;
};

// A WITH query. It is evaluated at most once for each execution of the Query that lists it.
struct CommonTable {
  std::string name;
  std::shared_ptr<const Query> query;
  // WITH RECURSIVE: `query` is the non-recursive term. This term is repeated until it adds no row,
  // and reads the previous iteration's rows through a kWorkingTable item.
  std::shared_ptr<const Query> recursive_query;
  bool is_distinct = false;      // UNION instead of UNION ALL between the two terms.
  bool is_materialized = false;  // AS MATERIALIZED
  bool is_copyable = false;      // AS NOT MATERIALIZED
  // Set for an INSERT, UPDATE or DELETE, which has ended before anything reads its rows. `query`
  // then only describes the columns.
  std::shared_ptr<const Modification> modification;
  bool is_referenced = false;  // Set only with `modification`.
};

// A call that produces rows. A set-returning kCall fills `variables` with its result columns; any
// other expression produces one row.
struct RowFunction {
  Expression call;
  VariableRange variables;
  bool expands_record = false;  // Each result is a record, with one field per variable.
};

// An index with expressions, bound to the variables of one reference to its table. The planner
// compares them with those of the query; they are never evaluated.
struct BoundIndex {
  const catalog::Index* index;
  std::vector<Expression> keys;  // Parallel to Index::columns.
  std::optional<Expression> predicate;
};
using BoundIndexes = std::vector<BoundIndex>;

// The partitions of a table in the catalog that a statement was bound with.
struct BoundPartitions {
  BoundPartitions() = default;
  BoundPartitions(const catalog::Catalog& catalog, Oid table_oid);

  std::shared_ptr<const catalog::PartitionTree> tree;  // Null for other tables, and with ONLY.
  uint64_t catalog_instance_id = 0;
  uint64_t catalog_version = 0;
  bool is_written = false;
};

enum class FromKind : uint8_t {
  kTable,
  kVirtualTable,
  kFunction,
  kValues,
  kSubquery,
  kCommonTable,
  kWorkingTable,
  kSetOperation,
  kJoin,
  // The rows of a view: those of the only child that satisfy `condition`. No expression of the
  // enclosing query may reveal any other row through an error or a side effect.
  kBarrier,
};
enum class JoinKind : uint8_t { kInner, kLeft, kRight, kFull };
enum class SetOperator : uint8_t { kUnion, kIntersect, kExcept };

struct FromItem {
  FromKind kind = FromKind::kTable;
  // Receives each row; for kTable, one variable per element of Table::columns, and if it is
  // partitioned one more for tableoid. Empty for kJoin.
  VariableRange variables;
  std::shared_ptr<const catalog::Table> table;
  bool locks_rows = false;  // kTable: FOR UPDATE or a weaker row lock.
  transaction::WaitPolicy wait_policy = transaction::WaitPolicy::kWait;
  transaction::RowLockMode lock_mode = transaction::RowLockMode::kKeyShare;
  BoundIndexes indexes;  // kTable. Includes the partition keys and the indexes of partitions.
  BoundPartitions partitions;
  const VirtualTable* virtual_table = nullptr;
  // kFunction: advanced together and padded with NULL.
  std::vector<RowFunction> functions;
  bool has_ordinality = false;                // kFunction: the last variable is an int8 row number.
  std::vector<std::vector<Expression>> rows;  // kValues
  std::shared_ptr<const Query> query;         // kSubquery; left operand of kSetOperation
  // kSetOperation: same output types as `query`. Only kUnion can have several.
  std::vector<std::shared_ptr<const Query>> right_queries;
  SetOperator set_operator = SetOperator::kUnion;
  bool keeps_duplicates = false;              // kSetOperation: ALL
  const CommonTable* common_table = nullptr;  // kCommonTable, kWorkingTable
  // kJoin: left and right. For kInner and kLeft, the right side may read the left's variables.
  std::vector<FromItem> children;
  JoinKind join_kind = JoinKind::kInner;
  std::optional<Expression> condition;
  // The outer columns that a volatile subquery read before it was rewritten. They are never
  // evaluated, but make it run again for each row that they read.
  std::vector<Expression> lateral_references;

  // True if an outer join can produce NULL in place of a row of children[`index`].
  bool is_nullable_child(size_t index) const {
    return join_kind == JoinKind::kFull ||
           join_kind == (index == 0 ? JoinKind::kRight : JoinKind::kLeft);
  }
};

struct SortKey {
  Expression expression;
  bool is_descending = false;
  bool nulls_first = false;
};

struct GroupKey {
  Expression expression;
  VariableIndex variable = 0;
};

struct AggregateCall {
  Expression call;  // kCall of an aggregate function; count(*) has no arguments.
  bool is_distinct = false;
  std::vector<SortKey> order_by;
  std::optional<Expression> filter;
  VariableIndex variable = 0;
};

enum class WindowFunction : uint8_t {
  kAggregate,
  kRowNumber,
  kRank,
  kDenseRank,
  kLag,   // arguments: value, int4 offset, default
  kLead,  // as kLag
  kFirstValue,
  kLastValue,
  kPercentRank,
  kCumulativeDistribution,
  kTile,  // argument: int4 number of buckets
};
enum class FrameBoundKind : uint8_t { kUnbounded, kCurrentRow, kPreceding, kFollowing };

struct FrameBound {
  FrameBoundKind kind = FrameBoundKind::kUnbounded;
  std::optional<Expression> offset;  // int8; kPreceding and kFollowing, in ROWS mode only.
};

struct WindowCall {
  WindowFunction function = WindowFunction::kAggregate;
  Expression call;  // Arguments and result type; call.function is set only for kAggregate.
  std::optional<Expression> filter;
  std::vector<Expression> partition_by;
  std::vector<SortKey> order_by;
  bool is_rows_mode = false;  // Otherwise RANGE, where kCurrentRow includes the row's peers.
  FrameBound frame_start;
  FrameBound frame_end;
  VariableIndex variable = 0;
};

struct OutputColumn {
  Expression expression;
  std::string name;
  // The source of a plain column reference, for RowDescription; otherwise 0.
  uint32_t table_oid = 0;
  int16_t attnum = 0;
};

struct OutputSortKey {
  size_t output_index = 0;
  bool is_descending = false;
  bool nulls_first = false;
};

// A SELECT, with members in evaluation order. VALUES and set operations are FROM items.
struct Query {
  std::vector<std::shared_ptr<const CommonTable>> common_tables;
  std::optional<FromItem> from;  // Absent: one empty row.
  std::optional<Expression> where;
  // Evaluated only on the rows that remain after all joins and `where`. See planner/rewriter.h.
  std::optional<Expression> late_filter;
  // If set, later members read `from` only through the variables of group_keys and aggregates.
  bool is_grouped = false;
  std::vector<GroupKey> group_keys;
  std::vector<AggregateCall> aggregates;
  std::optional<Expression> having;
  std::vector<WindowCall> windows;
  // Set-returning calls of the select list: advanced together and padded with NULL.
  std::vector<RowFunction> row_functions;
  // The first `visible_count` are the result; the others exist only for ORDER BY or DISTINCT ON.
  std::vector<OutputColumn> outputs;
  size_t visible_count = 0;
  std::vector<OutputSortKey> order_by;
  // Output indexes of DISTINCT or DISTINCT ON; the first row of each key is kept.
  std::vector<size_t> distinct_outputs;
  std::optional<Expression> offset;  // int8
  std::optional<Expression> limit;   // int8; NULL means no limit

  // True if outputs[`index`] is a key of ORDER BY or DISTINCT.
  bool is_key_output(size_t index) const {
    return std::ranges::count(order_by, index, &OutputSortKey::output_index) > 0 ||
           std::ranges::count(distinct_outputs, index) > 0;
  }
};

struct Assignment {
  size_t column_index = 0;  // Index in Table::columns.
  Expression expression;
};

struct BoundCheck {
  std::string name;
  Expression expression;
};

// The table that a statement modifies. Both rows have one variable per element of Table::columns.
struct ModifyTarget {
  std::shared_ptr<const catalog::Table> table;
  VariableRange old_row;  // Read by WHERE, SET and the RETURNING of DELETE.
  VariableRange new_row;  // Read by `checks` and the RETURNING of INSERT and UPDATE.
  BoundIndexes indexes;   // On old_row.
  std::vector<BoundCheck> checks;
  std::vector<Assignment> generated_values;  // On new_row. Omits those that cannot change.
  std::vector<OutputColumn> returning;
  std::vector<std::shared_ptr<const CommonTable>> common_tables;

  // For a partitioned table. The variable after each of its rows has tableoid.
  BoundPartitions partitions;
  std::shared_ptr<PartitionChecks> partition_checks;
  std::shared_ptr<const catalog::PartitionTree> enclosing_tree;  // For a partition: the root's.

  bool has_triggers() const;  // Includes those of its partitions.
};

struct OnConflict {
  // The unique indexes whose conflicts are handled: all of them if no target is given.
  std::vector<uint32_t> arbiter_index_oids;
  bool has_target = false;
  VariableRange excluded_row;           // Receives the proposed row; old_row the existing one.
  std::vector<Assignment> assignments;  // Empty for DO NOTHING.
  std::optional<Expression> where;
  // Set if RETURNING reads xmax: receives the xid for an updated row, and otherwise 0.
  std::optional<VariableIndex> xmax_variable;
};

struct Insert {
  ModifyTarget target;
  // INSERT ... SELECT: each result row is stored in `source_row`, then rows[0] is evaluated.
  std::shared_ptr<const Query> source;
  VariableRange source_row;
  // One expression per element of Table::columns, defaults included.
  std::vector<std::vector<Expression>> rows;
  std::optional<OnConflict> on_conflict;
};

struct Update {
  ModifyTarget target;
  std::optional<FromItem> from;  // Joined to the target; each target row is updated at most once.
  std::optional<Expression> where;
  std::vector<Assignment> assignments;  // Sorted by column_index.
};

struct Delete {
  ModifyTarget target;
  std::optional<FromItem> from;  // USING
  std::optional<Expression> where;
};

using StatementBody = std::variant<Query, Insert, Update, Delete>;

// A write in WITH.
struct Modification {
  StatementBody body;
};

struct BoundStatement {
  StatementBody body;
  // The WITH queries that have a modification, each after those that it reads.
  std::vector<const CommonTable*> writing_tables;
  std::vector<types::Type> parameter_types;
  // One element per variable of the frame.
  std::vector<types::Type> variable_types;
  // Every table that the statement names, for table locks.
  std::vector<std::shared_ptr<const catalog::Table>> tables;
  // Parallel to `tables`: the view whose query names the table, or kInvalidOid.
  std::vector<Oid> enclosing_view_oids;
  // The regclass literals of the statement's own text that are sequences.
  std::vector<Oid> named_sequence_oids;

  // The user-defined functions that it calls, which own the Function objects of those calls.
  std::vector<std::shared_ptr<const catalog::Routine>> routines;
  // The schemas of those that the statement's own text names.
  std::vector<Oid> named_schema_oids;
  // A constant in place of a parameter could have another value, or could match the definition of
  // an index.
  bool needs_literals = false;
  // The zone in which timestamptz literals without an offset were read, if there are any.
  std::optional<types::TimeZone> literal_zone;
  // Set if a constant would have another value in another style.
  std::optional<types::DatetimeStyle> literal_style;
  std::vector<SecuredReference> secured_references;
};

}  // namespace walshift::sql
