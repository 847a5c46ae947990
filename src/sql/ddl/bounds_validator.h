#pragma once

#include <deque>

#include "sql/ddl/context.h"
#include "sql/executor/bounds_watch.h"

namespace walshift::sql::ddl {

// Checks the rows of a new partition, and of the default partition beside it, against their new
// bounds. Both steps throw 23514. Not thread-safe. `context` must outlive it.
class BoundsValidator {
 public:
  // Reads the rows while writers continue. `table` has its bound, which is not stored yet. If the
  // table exists, it and its partitions are locked in kShareUpdateExclusive mode.
  BoundsValidator(const catalog::Table& table, Context& context);

  // Blocks the writers, and checks what they have added. Call it once `table` is stored.
  void finish_validation();

 private:
  struct Leaf {
    const catalog::PartitionNode* bounds;
    const catalog::PartitionNode* node;
    std::unique_ptr<BoundsWatch> watch;  // Null unless the leaf has been read.
  };

  // A table whose checks imply `condition` is not read.
  void add_leaves(Oid table_oid, const std::optional<std::string>& condition);
  void read_beside_writers(Leaf& leaf);
  void check_rows(const Leaf& leaf) const;

  Context& context_;
  const Oid table_oid_;
  catalog::PartitionTreePtr tree_;  // With the new partition.
  std::vector<Oid> narrowed_oids_;
  std::vector<Leaf> leaves_;
};

}  // namespace walshift::sql::ddl
