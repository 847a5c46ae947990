#pragma once

#include <absl/container/node_hash_map.h>

#include "protocol/message.h"
#include "server/subscription/table_applier.h"
#include "server/subscription/worker_session.h"

namespace walshift::server {

// Applies the messages of pgoutput's protocol 1 that lie between Begin and Commit. The
// constructor's references must outlive it. Not thread-safe.
class ChangeApplier {
 public:
  ChangeApplier(const WorkerContext& context, WorkerSession& session,
                const std::map<Oid, SubscribedTable>& tables)
      : context_(context), session_(&session), tables_(tables) {}

  // `commit_lsn` is that of the source transaction, and `reader` has the message after its `type`.
  void apply_message(Lsn commit_lsn, char type, protocol::MessageReader& reader);

  // Call it before the local transaction ends, which releases its table locks. The next one will
  // belong to `next_session`.
  void close_tables(WorkerSession& next_session);

 private:
  struct Relation {
    SourceTable source;
    Lsn first_lsn = kMaxLsn;  // Changes apply from this commit LSN on. Valid with `applier`.
    std::optional<TableApplier> applier;
  };

  void read_relation(protocol::MessageReader& reader);
  Relation& get_relation(Oid source_oid);
  // Returns false if the changes of the source transaction to `relation` are to be ignored.
  bool open_table(Relation& relation, Lsn commit_lsn);
  void apply_row_change(Relation& relation, char type, protocol::MessageReader& reader);
  void apply_truncation(Lsn commit_lsn, protocol::MessageReader& reader);

  const WorkerContext& context_;
  WorkerSession* session_;
  const std::map<Oid, SubscribedTable>& tables_;
  absl::node_hash_map<Oid, Relation> relations_;  // By the publisher's OID.
  std::vector<Relation*> open_relations_;
  std::vector<SourceField> old_row_;
  std::vector<SourceField> new_row_;
};

}  // namespace walshift::server
