#include "transaction/temporary_tables.h"

#include <fmt/format.h>

#include "runtime/task.h"
#include "transaction/keys.h"

namespace walshift::transaction {
namespace {

using catalog::Catalog;
using catalog::kTemporarySchemaOid;

// Approximates a map node, a version and their allocations.
constexpr size_t kVersionSize = 176;

// The types that each session's temporary tables use. No catalog of another session shows them.
struct TypeRegistry {
  Mutex mutex;
  std::map<const TemporaryTables*, std::set<Oid>> type_oids GUARDED_BY(mutex);
};

TypeRegistry& get_type_registry() {
  static auto* const registry = new TypeRegistry;
  return *registry;
}

// Returns the enum or domain of `column`, or kInvalidOid.
Oid get_user_type(const catalog::Column& column) {
  const Oid oid = column.domain_oid != kInvalidOid ? column.domain_oid
                                                   : types::get_scalar_type(column.type.oid);
  return !column.is_dropped && types::is_user_type(oid) ? oid : kInvalidOid;
}

// Returns true if `oids` has grown.
bool add_user_types(const catalog::Table& table, std::set<Oid>& oids) {
  const size_t old_size = oids.size();
  for (const catalog::Column& column : table.columns) {
    if (const Oid oid = get_user_type(column)) {
      oids.insert(oid);
    }
  }
  return oids.size() > old_size;
}

// Like DROP COLUMN ... CASCADE. If the primary key goes too, the rows keep their keys as row ids.
void drop_column(catalog::Table& table, catalog::AttributeNumber number) {
  const auto has_column = [&](const auto& numbers) {
    return std::ranges::count(numbers, number) > 0;
  };
  const auto uses_column = [&](const catalog::Index& index) {
    return has_column(index.columns) || has_column(index.expression_columns) ||
           has_column(index.included_columns);
  };
  table.columns[number - 1] = {.name = fmt::format("........pg.dropped.{}........", number),
                               .number = number,
                               .type = table.get_column(number).type,
                               .is_dropped = true};
  std::erase_if(table.checks, [&](const auto& check) { return has_column(check.columns); });
  std::erase_if(table.indexes, uses_column);
  if (table.primary_key && uses_column(*table.primary_key)) {
    table.primary_key.reset();
  }
  for (const catalog::Column& column : table.columns) {
    if (has_column(column.generation_columns)) {
      drop_column(table, column.number);
    }
  }
}

// Drops the columns of a temporary table whose enum or domain `base` lacks.
void drop_orphaned_columns(catalog::TablePtr& table, const Catalog& base) {
  for (size_t index = 0; index < table->columns.size(); ++index) {
    if (const Oid oid = get_user_type(table->columns[index]);
        oid != kInvalidOid && base.find_type_schema(oid) == kInvalidOid) {
      auto copy = std::make_shared<catalog::Table>(*table);
      drop_column(*copy, copy->columns[index].number);
      table = std::move(copy);
    }
  }
}

}  // namespace

class TemporaryTables::Iterator final : public storage::Iterator {
 public:
  Iterator(const TemporaryTables& tables, storage::KeyRange range, storage::Direction direction,
           size_t write_count)
      : tables_(tables),
        range_(std::move(range)),
        is_forward_(direction == storage::Direction::kForward),
        write_count_(write_count) {
    const LockGuard lock(tables_.mutex_);
    position_ = tables_.entries_.lower_bound(is_forward_ ? range_.begin : range_.end);
  }

  bool is_valid() const override { return !key_.empty(); }
  std::string_view get_key() const override { return key_; }
  storage::VersionedValue get_value() const override { return {.bytes = value_}; }
  void advance() override {
    for (key_ = {}; try_read_entry() && key_.empty();) {
      runtime::yield_if_due();
    }
  }

 private:
  // Returns false at the end. Sets `key_` if the entry has a visible value.
  bool try_read_entry() {
    const LockGuard lock(tables_.mutex_);
    if (position_ == (is_forward_ ? tables_.entries_.end() : tables_.entries_.begin())) {
      return false;
    }
    const auto& entry = is_forward_ ? *position_++ : *--position_;
    if (is_forward_ ? entry.first >= range_.end : entry.first < range_.begin) {
      return false;
    }
    if (const std::string* value = find_value(entry, write_count_)) {
      key_ = entry.first;
      value_ = *value;
    }
    return true;
  }

  const TemporaryTables& tables_;
  const storage::KeyRange range_;
  const bool is_forward_;
  const size_t write_count_;
  Entries::const_iterator position_;  // The next entry, or when going backward, its successor.
  std::string_view key_;
  std::string value_;
};

TemporaryTables::~TemporaryTables() {
  TypeRegistry& registry = get_type_registry();
  const LockGuard lock(registry.mutex);
  registry.type_oids.erase(this);
}

void TemporaryTables::publish_used_types() {
  TypeRegistry& registry = get_type_registry();
  const LockGuard lock(registry.mutex);
  registry.type_oids[this] = type_oids_;
}

bool TemporaryTables::is_type_used(const Database& database, Oid type_oid,
                                   const TemporaryTables* own_tables) {
  TypeRegistry& registry = get_type_registry();
  const LockGuard lock(registry.mutex);
  return std::ranges::any_of(registry.type_oids, [&](const auto& entry) {
    return entry.first != own_tables && &entry.first->database_ == &database &&
           entry.second.contains(type_oid);
  });
}

bool TemporaryTables::is_temporary_change(const catalog::Change& change, const Catalog& catalog) {
  const auto is_temporary = [](const auto* object) {
    return object != nullptr && object->schema_oid == kTemporarySchemaOid;
  };
  const auto* table = std::get_if<catalog::TablePtr>(&change.object);
  const auto* sequence = std::get_if<catalog::SequencePtr>(&change.object);
  return change.oid == kTemporarySchemaOid ||
         is_temporary(table != nullptr ? table->get() : catalog.find_table(change.oid)) ||
         is_temporary(sequence != nullptr ? sequence->get() : catalog.find_sequence(change.oid));
}

catalog::CatalogPtr TemporaryTables::extend_catalog(const catalog::CatalogPtr& base) {
  if (base == base_catalog_) {
    return extended_catalog_;
  }
  if (base->get_version() > checked_version_) {
    for (catalog::Change& change : definitions_) {
      if (auto* table = std::get_if<catalog::TablePtr>(&change.object)) {
        const catalog::TablePtr old_table = *table;
        drop_orphaned_columns(*table, *base);
        has_registered_change_ |= *table != old_table;
      }
    }
  }
  checked_version_ = std::max(checked_version_, base->get_version());
  extended_catalog_ = base->apply_changes(definitions_);
  base_catalog_ = base;
  return extended_catalog_;
}

void TemporaryTables::register_change(const catalog::Change& change) {
  has_registered_change_ = true;
  oids_.insert(change.oid);
  if (const auto* table = std::get_if<catalog::TablePtr>(&change.object)) {
    register_storage(**table);
    if (add_user_types(**table, type_oids_)) {
      publish_used_types();
    }
  }
}

void TemporaryTables::register_storage(catalog::StorageId storage_id) {
  has_registered_change_ = true;
  storage_ids_.insert(storage_id);
}

void TemporaryTables::register_storage(const catalog::Table& table) {
  register_storage(table.storage_id);
  for (const catalog::Index& index : table.indexes) {
    register_storage(index.storage_id);
  }
}

bool TemporaryTables::try_add_write(const Write& write) {
  if (!storage_ids_.contains(get_storage_id(write.key))) {
    return false;
  }
  memory_.add_bytes(kVersionSize + write.key.size() + write.value.value_or("").size(),
                    "temporary tables");
  const LockGuard lock(mutex_);
  written_entries_.push_back(entries_.try_emplace(std::string(write.key)).first);
  written_entries_.back()->second.push_back(
      {written_entries_.size(), std::optional<std::string>(write.value)});
  return true;
}

void TemporaryTables::release_version(std::string_view key, const Version& version) {
  memory_.release_bytes(kVersionSize + key.size() + (version.value ? version.value->size() : 0));
}

void TemporaryTables::truncate_writes(size_t write_count) {
  for (; written_entries_.size() > write_count; written_entries_.pop_back()) {
    runtime::yield_if_due(runtime::Interrupts::kNone);
    const LockGuard lock(mutex_);
    auto& [key, versions] = *written_entries_.back();
    release_version(key, versions.back());
    versions.pop_back();
    if (versions.empty()) {
      emptied_keys_.insert(key);
    }
  }
}

const std::string* TemporaryTables::find_value(const Entries::value_type& entry,
                                               size_t write_count) {
  const auto end = std::ranges::upper_bound(entry.second, write_count, {}, &Version::write_number);
  if (end == entry.second.begin()) {
    return nullptr;
  }
  const std::optional<std::string>& value = std::prev(end)->value;
  return value ? &*value : nullptr;
}

bool TemporaryTables::read_value(std::string_view key, size_t write_count,
                                 std::string& value) const {
  const LockGuard lock(mutex_);
  const auto entry = entries_.find(key);
  const std::string* found = entry == entries_.end() ? nullptr : find_value(*entry, write_count);
  if (found != nullptr) {
    value = *found;
  }
  return found != nullptr;
}

bool TemporaryTables::has_later_write(std::string_view key, size_t write_count) const {
  const LockGuard lock(mutex_);
  const auto entry = entries_.find(key);
  return entry != entries_.end() && !entry->second.empty() &&
         entry->second.back().write_number > write_count;
}

std::unique_ptr<storage::Iterator> TemporaryTables::create_iterator(storage::KeyRange range,
                                                                    storage::Direction direction,
                                                                    size_t write_count) const {
  auto iterator = std::make_unique<Iterator>(*this, std::move(range), direction, write_count);
  iterator->advance();
  return iterator;
}

CounterPosition& TemporaryTables::get_position(const catalog::Sequence& sequence) {
  return positions_.try_emplace(sequence.counter_id, CounterPosition{sequence.first_value, false})
      .first->second;
}

void TemporaryTables::erase_empty_entries() {
  for (const std::string_view key : std::exchange(emptied_keys_, {})) {
    if (const auto entry = entries_.find(key); entry->second.empty()) {
      entries_.erase(entry);
    }
    runtime::yield_if_due(runtime::Interrupts::kNone);
  }
}

void TemporaryTables::erase_rows(catalog::StorageId storage_id) {
  const std::string prefix = make_storage_prefix(storage_id);
  for (auto entry = entries_.lower_bound(prefix);
       entry != entries_.end() && entry->first.starts_with(prefix); entry = entries_.erase(entry)) {
    for (const Version& version : entry->second) {
      release_version(entry->first, version);
    }
    runtime::yield_if_due(runtime::Interrupts::kNone);
  }
}

// Replaces `definitions_` with the temporary objects of `catalog`. The schema needs a table.
void TemporaryTables::copy_definitions(const Catalog& catalog,
                                       const std::set<Oid>& dropped_table_oids) {
  definitions_.clear();
  bool has_table = false;
  for (const Oid oid : oids_) {
    const catalog::Sequence* sequence = catalog.find_sequence(oid);
    if (dropped_table_oids.contains(sequence != nullptr ? sequence->owner_table_oid : oid)) {
      continue;
    }
    if (catalog::TablePtr table = catalog.share_table(oid)) {
      definitions_.push_back({oid, std::move(table)});
      has_table = true;
    } else if (sequence != nullptr) {
      definitions_.push_back(catalog::make_put_change(*sequence));
    } else if (const catalog::Schema* schema = catalog.find_schema(oid)) {
      definitions_.push_back(catalog::make_put_change(*schema));
    }
    if (const catalog::ObjectAccess* access = catalog.find_access(oid)) {
      definitions_.push_back({oid, std::make_shared<const catalog::ObjectAccess>(*access)});
    }
    if (const catalog::ObjectComments* comments = catalog.find_comments(oid)) {
      definitions_.push_back(catalog::make_put_change(*comments));
    }
  }
  if (!has_table) {
    definitions_.clear();
  }
  base_catalog_ = nullptr;
  has_registered_change_ = true;
}

// Erases what belongs to no object of `definitions_`.
void TemporaryTables::erase_unused_state() {
  const std::set<catalog::StorageId> old_storage_ids = std::exchange(storage_ids_, {});
  std::set<Oid> counter_ids;
  oids_.clear();
  std::set<Oid> type_oids;
  for (const catalog::Change& change : definitions_) {
    register_change(change);
    if (const auto* table = std::get_if<catalog::TablePtr>(&change.object)) {
      add_user_types(**table, type_oids);
    }
    if (const auto* sequence = std::get_if<catalog::SequencePtr>(&change.object)) {
      counter_ids.insert((*sequence)->counter_id);
    }
  }
  if (type_oids != type_oids_) {
    type_oids_ = std::move(type_oids);
    publish_used_types();
  }
  for (const catalog::StorageId storage_id : old_storage_ids) {
    if (!storage_ids_.contains(storage_id)) {
      erase_rows(storage_id);
    }
  }
  std::erase_if(actions_, [&](const auto& entry) { return !oids_.contains(entry.first); });
  std::erase_if(positions_, [&](const auto& entry) { return !counter_ids.contains(entry.first); });
  has_registered_change_ = false;
}

void TemporaryTables::commit_changes(const catalog::CatalogPtr& catalog) noexcept {
  erase_empty_entries();
  // Only the last write of a key collapses its versions, so no later iterator is invalidated.
  for (size_t number = 0; const Entries::iterator entry : std::exchange(written_entries_, {})) {
    runtime::yield_if_due(runtime::Interrupts::kNone);
    auto& [key, versions] = *entry;
    if (versions.back().write_number != ++number) {
      continue;
    }
    std::optional<std::string> value = versions.back().value;
    for (const Version& version : std::span(versions).first(versions.size() - (value ? 1 : 0))) {
      release_version(key, version);
    }
    if (value) {
      versions = std::vector<Version>{{0, std::move(value)}};
    } else {
      entries_.erase(entry);
    }
  }
  if (catalog != nullptr) {
    std::set<Oid> dropped_oids;
    for (const auto& [oid, action] : actions_) {
      if (action == CommitAction::kDrop) {
        dropped_oids.insert(oid);
      }
    }
    copy_definitions(*catalog, dropped_oids);
    checked_version_ = 0;  // `catalog` can predate the drop of a type.
  }
  for (const catalog::Change& change : definitions_) {
    const auto* table = std::get_if<catalog::TablePtr>(&change.object);
    if (table != nullptr && actions_[change.oid] == CommitAction::kDeleteRows) {
      erase_rows((*table)->storage_id);
      for (const catalog::Index& index : (*table)->indexes) {
        erase_rows(index.storage_id);
      }
    }
  }
}

void TemporaryTables::rollback_changes() noexcept {
  truncate_writes(0);
  written_entries_.shrink_to_fit();
  erase_empty_entries();
  if (has_registered_change_) {
    erase_unused_state();
  }
}

}  // namespace walshift::transaction
