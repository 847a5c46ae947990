#include "server/subscription/change_applier.h"

#include <absl/strings/str_join.h>

#include "types/text.h"

namespace walshift::server {
namespace {

constexpr char kRelation = 'R';
constexpr char kInsert = 'I';
constexpr char kUpdate = 'U';
constexpr char kDelete = 'D';
constexpr char kTruncate = 'T';
constexpr char kOrigin = 'O';
constexpr char kType = 'Y';
constexpr char kNewRow = 'N';

constexpr uint8_t kIdentityColumnFlag = 1;
constexpr uint8_t kRestartIdentityFlag = 2;
constexpr char kFullIdentity = 'f';

void read_row(protocol::MessageReader& reader, const SourceTable& table,
              std::vector<SourceField>& row) {
  row.resize(reader.read_big_endian<uint16_t>());
  if (row.size() != table.column_names.size()) {
    throw Error(sql_state::kProtocolViolation, "a row has {} columns, expected {}", row.size(),
                table.column_names.size());
  }
  for (SourceField& field : row) {
    using enum SourceField::Kind;
    field = {reader.read_fixed<SourceField::Kind>()};
    if (field.kind == kText) {
      field.text = reader.read_bytes(reader.read_big_endian<uint32_t>());
    } else if (field.kind != kNull && field.kind != kUnchanged) {
      throw Error(sql_state::kProtocolViolation, "invalid column format {}",
                  static_cast<int>(field.kind));
    }
  }
}

Error make_missing_row_error(const SourceTable& table, SourceRow row) {
  constexpr size_t kMaxValueSize = 64;
  std::vector<std::string> names;
  std::vector<std::string> values;
  for (const size_t index : table.identity_indexes) {
    names.push_back(table.column_names[index]);
    values.emplace_back(row[index].kind == SourceField::Kind::kNull
                            ? "null"
                            : types::get_byte_prefix(row[index].text, kMaxValueSize));
  }
  return Error(sql_state::kObjectNotInPrerequisiteState, "the row to update does not exist")
      .with_detail(fmt::format("Replica identity ({})=({}).", absl::StrJoin(names, ", "),
                               absl::StrJoin(values, ", ")));
}

}  // namespace

void ChangeApplier::apply_message(Lsn commit_lsn, char type, protocol::MessageReader& reader) {
  if (type == kInsert || type == kUpdate || type == kDelete) {
    Relation& relation = get_relation(reader.read_big_endian<Oid>());
    try {
      if (open_table(relation, commit_lsn)) {
        apply_row_change(relation, type, reader);
      }
    } catch (Error& error) {
      throw std::move(error).with_field(ErrorField::kContext,
                                        "table " + relation.source.name.format_identifier());
    }
  } else if (type == kRelation) {
    read_relation(reader);
  } else if (type == kTruncate) {
    apply_truncation(commit_lsn, reader);
  } else if (type != kOrigin && type != kType) {
    throw Error(sql_state::kProtocolViolation, "invalid logical replication message type {}",
                int{type});
  }
}

void ChangeApplier::close_tables(WorkerSession& next_session) {
  session_ = &next_session;
  for (Relation* relation : std::exchange(open_relations_, {})) {
    relation->applier.reset();
  }
}

void ChangeApplier::read_relation(protocol::MessageReader& reader) {
  Relation& relation = relations_[reader.read_big_endian<Oid>()];
  relation.applier.reset();
  SourceTable& source = relation.source;
  source = {{std::string(reader.read_c_string()), std::string(reader.read_c_string())}};
  const bool has_full_identity = reader.read_fixed<char>() == kFullIdentity;
  const size_t column_count = reader.read_big_endian<uint16_t>();
  for (size_t index = 0; index < column_count; ++index) {
    if ((reader.read_fixed<uint8_t>() & kIdentityColumnFlag) != 0 || has_full_identity) {
      source.identity_indexes.push_back(index);
    }
    source.column_names.emplace_back(reader.read_c_string());
    reader.read_bytes(sizeof(Oid) + sizeof(int32_t));  // Text needs no type and no modifier.
  }
}

ChangeApplier::Relation& ChangeApplier::get_relation(Oid source_oid) {
  const auto entry = relations_.find(source_oid);
  if (entry == relations_.end()) {
    throw Error(sql_state::kProtocolViolation, "the publisher has not described relation {}",
                source_oid);
  }
  return entry->second;
}

bool ChangeApplier::open_table(Relation& relation, Lsn commit_lsn) {
  if (commit_lsn == context_.subscription.skip_lsn) {
    return false;
  }
  if (!relation.applier || !relation.applier->is_current()) {
    relation.applier.reset();
    const auto entry =
        tables_.find(lock_target_table(session_->get_transaction(), relation.source.name).oid);
    relation.first_lsn = entry == tables_.end() ? kMaxLsn : entry->second.copy_lsn;
    if (commit_lsn >= relation.first_lsn) {
      relation.applier.emplace(relation.source, session_->get_sql_session());
      open_relations_.push_back(&relation);
    }
  }
  return commit_lsn >= relation.first_lsn;
}

void ChangeApplier::apply_row_change(Relation& relation, char type,
                                     protocol::MessageReader& reader) {
  const bool has_old_row = reader.read_fixed<char>() != kNewRow || type == kDelete;
  if (has_old_row) {
    read_row(reader, relation.source, old_row_);
  }
  if (type == kDelete) {
    // Either way, the table ends up without the row.
    if (!relation.applier->delete_row(old_row_)) {
      context_.monitor.update_status(
          [](SubscriptionStatus& status) { ++status.missing_delete_count; });
    }
    return;
  }
  reader.read_bytes(has_old_row ? sizeof(kNewRow) : 0);
  read_row(reader, relation.source, new_row_);
  if (type == kInsert) {
    relation.applier->insert_row(new_row_);
  } else if (const SourceRow old_row = has_old_row ? old_row_ : new_row_;
             !relation.applier->update_row(old_row, new_row_)) {
    throw make_missing_row_error(relation.source, old_row);
  }
}

// The message lists the published tables that CASCADE has reached, so no other table is emptied.
void ChangeApplier::apply_truncation(Lsn commit_lsn, protocol::MessageReader& reader) {
  const auto table_count = reader.read_big_endian<uint32_t>();
  const bool restarts_identity = (reader.read_fixed<uint8_t>() & kRestartIdentityFlag) != 0;
  std::vector<std::string> names;
  for (uint32_t index = 0; index < table_count; ++index) {
    Relation& relation = get_relation(reader.read_big_endian<Oid>());
    if (open_table(relation, commit_lsn)) {
      names.push_back(relation.source.name.format_identifier());
    }
  }
  if (!names.empty()) {
    sql::SessionContext& session = session_->get_sql_session();
    session.set_acting_owner(kInvalidOid);
    const std::string text = fmt::format("TRUNCATE {} {} IDENTITY", absl::StrJoin(names, ","),
                                         restarts_identity ? "RESTART" : "CONTINUE");
    sql::PlanPtr plan = context_.engine.prepare(sql::parse_sql(text).at(0), {}, session);
    context_.engine.open_cursor(plan, {}, session);
  }
}

}  // namespace walshift::server
