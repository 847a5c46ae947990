#include "server/session/statement_registry.h"

#include <absl/cleanup/cleanup.h>

#include "common/checksum.h"
#include "node/node.h"
#include "server/session/session.h"
#include "sql/executor/spill_queue.h"
#include "types/text.h"

namespace walshift::server {
namespace {

// An entry with its PreparedStatement or its SavedPlan.
constexpr size_t kStatementOverhead = 448;
// An entry with its Portal and a small execution.
constexpr size_t kPortalOverhead = size_t{8} << 10;

// The first byte of an exported statement.
enum class ExportKind : uint8_t {
  kSavedPlan = 1,
  kDescribedText,  // The fields of kSavedPlan, for any other statement.
};

std::string replace_exported_text(std::string_view bytes, std::string_view text) {
  protocol::MessageReader reader(bytes);
  std::string result;
  ByteWriter writer(result);
  writer.write_fixed(reader.read_fixed<ExportKind>());
  writer.write_fixed(reader.read_fixed<uint64_t>());  // The checksum of the result columns.
  writer.write_string(reader.read_string());          // The LiteralSettings.
  reader.read_string();
  writer.write_string(text);
  writer.write_bytes(reader.get_remaining());  // The parameter types.
  return result;
}

// Covers what sql::check_same_columns compares.
uint64_t compute_column_checksum(const PreparedStatement& statement) {
  std::string bytes;
  ByteWriter writer(bytes);
  if (const ResultColumns* columns = statement.find_result_columns()) {
    writer.write_varint(columns->size());
    for (const sql::ResultColumn& column : *columns) {
      writer.write_string(column.name);
      writer.write_fixed(column.type.oid);
      writer.write_fixed(column.type.typmod);
    }
  }
  return compute_checksum(bytes);
}

// Debian's Abseil has its own string_view, which its containers need for a lookup without a copy.
absl::string_view make_key(std::string_view name) { return {name.data(), name.size()}; }

bool can_save(const PreparedStatement& statement) {
  return statement.get_plan() && !statement.get_plan()->is_ddl();
}

// Returns whether `statement` may stay loaded without a charge.
bool try_keep_loaded(const PreparedStatement& statement) {
  return (statement.get_name().empty() &&
          statement.get_memory_size() <= kMaxUnchargedStatementSize) ||
         (can_save(statement) && statement.get_plan()->try_make_resident());
}

}  // namespace

void check_execute_depth(int depth) {
  constexpr int kMaxExecuteDepth = 32;
  if (depth > kMaxExecuteDepth) {
    throw Error(sql_state::kStatementTooComplex, "EXECUTE is nested more than {} levels deep",
                kMaxExecuteDepth);
  }
}

void StatementRegistry::add_statement(std::string_view name, PreparedStatementPtr statement) {
  StatementEntry entry;
  if (!name.empty()) {
    if (named_statements_.contains(make_key(name))) {
      throw Error(sql_state::kDuplicatePreparedStatement,
                  "prepared statement \"{}\" already exists", name);
    }
    session_.get_memory().grow_charge(entry.charge,
                                      kStatementOverhead + 2 * name.size() +
                                          (can_save(*statement) ? 0 : statement->get_memory_size()),
                                      "a prepared statement");
  }
  set_statement(name, entry, std::move(statement));
  share_plan(*entry.statement);
  set_entry(name, std::move(entry));
  record_change(name);
}

void StatementRegistry::remove_statement(std::string_view name) {
  if (find_entry(name) == nullptr) {
    return;
  }
  get_recent_statement(name) = nullptr;
  record_change(name);
  if (name.empty()) {
    unnamed_statement_.reset();
  } else {
    named_statements_.erase(make_key(name));
    release_spare_entries();
  }
}

void StatementRegistry::record_change(std::string_view name) {
  if (changed_names_) {
    changed_names_->emplace(name);
  }
}

std::set<std::string> StatementRegistry::take_changed_names() {
  if (!changed_names_) {
    changed_names_.emplace();
    if (unnamed_statement_) {
      record_change("");
    }
    for (const auto& [name, entry] : named_statements_) {
      record_change(name);
    }
  }
  return std::exchange(*changed_names_, {});
}

std::string StatementRegistry::export_statement(std::string_view name) const {
  const StatementEntry* found = find_entry(name);
  if (found == nullptr || found->save_error) {
    return {};
  }
  const StatementEntry& entry = *found;
  if (entry.imported_bytes) {
    return *entry.imported_bytes;
  }
  std::string bytes;
  ByteWriter writer(bytes);
  const ExportKind kind = entry.statement && !can_save(*entry.statement)
                              ? ExportKind::kDescribedText
                              : ExportKind::kSavedPlan;
  writer.write_fixed(kind);
  if (kind == ExportKind::kDescribedText) {
    writer.write_fixed(compute_column_checksum(*entry.statement));
    writer.write_string(sql::encode_literal_settings(entry.statement->get_literal_settings()));
  }
  if (!entry.statement) {
    writer.write_bytes(entry.saved_plan->read_description());
  } else if (can_save(*entry.statement)) {
    writer.write_bytes(entry.statement->describe_plan());
  } else {
    writer.write_string(entry.statement->get_text());
    for (const types::Type& type : entry.statement->get_parameter_types()) {
      writer.write_varint(type.oid);
    }
  }
  return bytes;
}

void StatementRegistry::import_statement(const std::string& name, std::string_view bytes,
                                         UtilityFinder find_utility) {
  protocol::MessageReader reader(bytes);
  const bool is_saved_plan = reader.read_fixed<ExportKind>() == ExportKind::kSavedPlan;
  StatementEntry entry;
  session_.get_memory().grow_charge(
      entry.charge, kStatementOverhead + 2 * name.size() + (is_saved_plan ? 0 : bytes.size()),
      "a prepared statement");
  if (is_saved_plan) {
    entry.saved_plan = session_.get_engine().import_plan(
        reader.get_remaining(), session_.get_node().get_database().get_spill_directory());
  } else {
    entry.imported_bytes = std::make_unique<std::string>(bytes);
    find_utility_ = find_utility;
  }
  get_recent_statement(name) = nullptr;
  set_entry(name, std::move(entry));
}

std::string StatementRegistry::export_types(std::string_view name) const {
  return replace_exported_text(export_statement(name), "");
}

void StatementRegistry::add_typed_statement(std::string_view name, std::string_view text,
                                            std::string_view exported_types,
                                            UtilityFinder find_utility) {
  import_statement(std::string(name), replace_exported_text(exported_types, text), find_utility);
  record_change(name);
}

PreparedStatementPtr StatementRegistry::prepare_imported_statement(std::string_view bytes) {
  // Preparing an EXECUTE loads the statement that it names.
  const absl::Cleanup restore_depth = [this] { --import_depth_; };
  check_execute_depth(++import_depth_);
  protocol::MessageReader reader(bytes);
  reader.read_fixed<ExportKind>();
  const auto column_checksum = reader.read_fixed<uint64_t>();
  const sql::LiteralSettings literal_settings = sql::decode_literal_settings(reader.read_string());
  session_.begin_statement();
  std::vector<sql::Statement> parsed = session_.parse_statements(reader.read_string());
  std::vector<Oid> parameter_oids;
  while (!reader.is_at_end()) {
    parameter_oids.push_back(static_cast<Oid>(reader.read_varint()));
  }
  if (parsed.empty()) {
    return std::make_shared<PreparedStatement>(parameter_oids);
  }
  const Utility* utility = find_utility_(*parsed[0].root);
  auto statement = std::make_shared<PreparedStatement>(session_, std::move(parsed[0]),
                                                       parameter_oids, utility, literal_settings);
  // A table may have changed, or the cursor or statement that FETCH or EXECUTE names.
  if (column_checksum != compute_column_checksum(*statement)) {
    sql::throw_changed_columns();
  }
  return statement;
}

void StatementRegistry::share_plan(const PreparedStatement& statement) {
  if (can_save(statement) &&
      (!statement.get_name().empty() || (statement.get_memory_size() > kMaxUnchargedStatementSize &&
                                         !statement.get_parameter_types().empty()))) {
    session_.get_engine().share_plan(statement.get_plan());
  }
}

void StatementRegistry::record_new_plan(const PreparedStatement& statement) {
  share_plan(statement);
  loaded_names_.push_back(statement.get_name());
}

void StatementRegistry::set_statement(std::string_view name, StatementEntry& entry,
                                      PreparedStatementPtr statement) {
  get_recent_statement(name) = nullptr;
  statement->set_name(name);
  if (!try_keep_loaded(*statement) && (name.empty() || can_save(*statement))) {
    loaded_names_.emplace_back(name);
  }
  entry.statement = std::move(statement);
}

auto StatementRegistry::find_entry(std::string_view name) const -> const StatementEntry* {
  if (name.empty()) {
    return unnamed_statement_ ? &*unnamed_statement_ : nullptr;
  }
  const auto entry = named_statements_.find(make_key(name));
  return entry == named_statements_.end() ? nullptr : &entry->second;
}

StatementRegistry::StatementEntry* StatementRegistry::find_entry(std::string_view name) {
  return const_cast<StatementEntry*>(std::as_const(*this).find_entry(name));
}

void StatementRegistry::set_entry(std::string_view name, StatementEntry&& entry) {
  if (name.empty()) {
    unnamed_statement_ = std::move(entry);
  } else {
    named_statements_[std::string(name)] = std::move(entry);
  }
}

StatementRegistry::StatementEntry& StatementRegistry::get_entry(std::string_view name) {
  StatementEntry* entry = find_entry(name);
  if (entry == nullptr) {
    throw Error(sql_state::kInvalidSqlStatementName, "prepared statement \"{}\" does not exist",
                name);
  }
  return *entry;
}

PreparedStatementPtr& StatementRegistry::get_recent_statement(std::string_view name) {
  // Drivers number their statements, and consecutive numbers get different slots.
  size_t hash = 0;
  for (const unsigned char character : name) {
    hash = 11 * hash + character;
  }
  return recent_statements_[hash % recent_statements_.size()];
}

PreparedStatementPtr StatementRegistry::load_statement(std::string_view name) {
  PreparedStatementPtr& recent = get_recent_statement(name);
  if (recent != nullptr && recent->get_name() == name && loaded_names_.empty()) {
    return recent;
  }
  StatementEntry& entry = get_entry(name);
  if (!loaded_names_.empty() && loaded_names_.back() != name) [[unlikely]] {
    unload_statements();
  }
  if (entry.statement) [[likely]] {
    return recent = entry.statement;
  }
  if (entry.imported_bytes) {
    PreparedStatementPtr statement = prepare_imported_statement(*entry.imported_bytes);
    session_.get_memory().grow_charge(entry.charge,
                                      entry.charge.get_size() + statement->get_memory_size(),
                                      "a prepared statement");
    set_statement(name, entry, std::move(statement));
    entry.imported_bytes = nullptr;
    return entry.statement;
  }
  session_.get_transaction_block().check_not_failed();
  if (entry.save_error) {
    throw Error(*entry.save_error);
  }
  session_.begin_statement();
  session_.wait_for_lease();
  const auto reserve_memory = [&](size_t size) {
    session_.get_request_memory().reserve_for_plan(size);
  };
  set_statement(name, entry,
                std::make_shared<PreparedStatement>(session_.get_engine().restore_plan(
                    *entry.saved_plan, reserve_memory, session_)));
  return entry.statement;
}

void StatementRegistry::unload_statement(StatementEntry& entry) {
  try {
    if (!can_save(*entry.statement)) {
      session_.get_memory().grow_charge(entry.charge, entry.statement->get_memory_size(),
                                        "a prepared statement");
      return;
    }
    const sql::PlanPtr& plan = entry.statement->get_plan();
    if (entry.saved_plan) {
      entry.saved_plan->replace_plan(plan);
    } else {
      entry.saved_plan = session_.get_engine().save_plan(
          plan, session_.get_node().get_database().get_spill_directory());
    }
  } catch (const Error& error) {
    entry.save_error = std::make_unique<Error>(error);
  }
  get_recent_statement(entry.statement->get_name()) = nullptr;
  entry.statement.reset();
}

void StatementRegistry::unload_statements() {
  for (const std::string& name : loaded_names_) {
    StatementEntry* entry = find_entry(name);
    if (entry != nullptr && entry->statement && !try_keep_loaded(*entry->statement)) {
      unload_statement(*entry);
    }
  }
  loaded_names_.clear();
}

void StatementRegistry::release_request_memory() {
  unload_statements();
  if (std::exchange(is_unnamed_portal_uncharged_, false) && unnamed_portal_.portal) {
    Portal& portal = *unnamed_portal_.portal;
    try {
      session_.get_memory().grow_charge(unnamed_portal_.charge, portal.get_memory_size(),
                                        "a portal");
    } catch (const Error& error) {
      portal.abort(error);
    }
  }
}

void StatementRegistry::remove_named_statements() {
  recent_statements_ = {};
  for (const auto& [name, entry] : named_statements_) {
    record_change(name);
  }
  named_statements_.clear();
  release_spare_entries();
}

// The charges cover only the entries in use.
void StatementRegistry::release_spare_entries() {
  if (named_statements_.capacity() > 64 + 4 * named_statements_.size()) {
    named_statements_.rehash(0);
  }
}

void StatementRegistry::add_portal(std::string_view name, PortalPtr portal, bool is_holdable) {
  if (name.empty()) {
    is_unnamed_portal_uncharged_ = portal->get_memory_size() > kMaxUnchargedStatementSize;
    unnamed_portal_ = {std::move(portal), ++added_portal_count_};
    return;
  }
  if (named_portals_.contains(name)) {
    throw Error(sql_state::kDuplicateCursor, "cursor \"{}\" already exists", name);
  }
  // The query of a DECLARE has no text of its own.
  std::string text(types::get_byte_prefix(portal->get_statement().get_public_text(),
                                          Session::kMaxPublishedQuerySize));
  if (text.empty()) {
    text = read_as_only_writer(session_.get_status().query);
  }
  // Stored rows have the block that is being read, and the last one, in memory.
  const size_t row_size = is_holdable ? 2 * sql::SpillQueue::kBlockSize : 0;
  SessionMemory::Charge charge;
  session_.get_memory().grow_charge(
      charge, kPortalOverhead + name.size() + portal->get_memory_size() + row_size, "a cursor");
  named_portals_[std::string(name)] = {
      {std::move(portal), ++added_portal_count_, std::move(charge)},
      {std::move(text), session_.get_statement_start_time(), is_holdable}};
  holdable_count_ += is_holdable ? 1 : 0;
}

const PortalPtr* StatementRegistry::find_portal_pointer(std::string_view name) const {
  if (name.empty()) {
    return unnamed_portal_.portal ? &unnamed_portal_.portal : nullptr;
  }
  const auto entry = named_portals_.find(name);
  return entry == named_portals_.end() ? nullptr : &entry->second.portal;
}

Portal* StatementRegistry::find_portal(std::string_view name) const {
  const PortalPtr* portal = find_portal_pointer(name);
  return portal == nullptr ? nullptr : portal->get();
}

const PortalPtr& StatementRegistry::get_portal(std::string_view name) const {
  const PortalPtr* portal = find_portal_pointer(name);
  if (portal == nullptr) {
    throw Error(sql_state::kInvalidCursorName, "cursor \"{}\" does not exist", name);
  }
  return *portal;
}

std::vector<PortalPtr> StatementRegistry::list_running_portals() const {
  std::vector<PortalPtr> portals;
  if (unnamed_portal_.portal && unnamed_portal_.portal->is_running()) {
    portals.push_back(unnamed_portal_.portal);
  }
  for (const auto& [name, entry] : named_portals_) {
    if (entry.portal->is_running()) {
      portals.push_back(entry.portal);
    }
  }
  return portals;
}

void StatementRegistry::close_portal(std::string_view name) {
  if (name.empty()) {
    unnamed_portal_ = {};
  } else if (const auto entry = named_portals_.extract(std::string(name))) {
    holdable_count_ -= entry.mapped().is_holdable ? 1 : 0;
  }
}

void StatementRegistry::close_named_portals(const auto& should_close) {
  std::erase_if(named_portals_, [&](const auto& entry) {
    const bool is_closed = should_close(entry.second);
    holdable_count_ -= is_closed && entry.second.is_holdable ? 1 : 0;
    return is_closed;
  });
}

void StatementRegistry::close_portals_after(uint64_t portal_count) {
  if (unnamed_portal_.sequence_number > portal_count) {
    unnamed_portal_ = {};
  }
  close_named_portals(
      [&](const PortalEntry& entry) { return entry.sequence_number > portal_count; });
}

void StatementRegistry::close_all_portals() {
  unnamed_portal_ = {};
  close_named_portals([](const PortalEntry&) { return true; });
}

void StatementRegistry::prepare_commit() {
  if (!has_holdable_portals()) [[likely]] {
    return close_transaction_portals();
  }
  unnamed_portal_ = {};
  close_named_portals([](const NamedPortalEntry& entry) { return !entry.is_holdable; });
  for (const auto& [name, entry] : named_portals_) {
    if (entry.sequence_number != 0) {
      entry.portal->store_rows(session_);
    }
  }
}

void StatementRegistry::end_commit(bool is_committed) {
  if (!is_committed) {
    return close_transaction_portals();
  }
  for (auto& [name, entry] : named_portals_) {
    entry.sequence_number = 0;
  }
}

std::map<std::string, CursorDescription> StatementRegistry::describe_cursors() const {
  return {named_portals_.begin(), named_portals_.end()};
}

}  // namespace walshift::server
