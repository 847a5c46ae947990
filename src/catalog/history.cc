#include "catalog/history.h"

namespace walshift::catalog {

History::History() : catalogs_{{kInvalidLsn, Catalog::create_initial()}} {}

void History::add_catalog(Lsn end_lsn, CatalogPtr catalog) {
  const std::lock_guard lock(mutex_);
  catalogs_[end_lsn] = std::move(catalog);
}

CatalogPtr History::get_catalog_at(Lsn lsn) const { return get_entry_at(lsn).second; }

std::pair<Lsn, CatalogPtr> History::get_entry_at(Lsn lsn) const {
  const std::lock_guard lock(mutex_);
  const auto successor = catalogs_.upper_bound(lsn);
  if (successor == catalogs_.begin()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "schema history for LSN {} was removed: it starts at {}", format_lsn(lsn),
                format_lsn(successor->first));
  }
  return *std::prev(successor);
}

void History::discard_before(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  const auto successor = catalogs_.upper_bound(lsn);
  if (successor != catalogs_.begin()) {
    catalogs_.erase(catalogs_.begin(), std::prev(successor));
  }
}

std::string History::encode(Lsn lsn, FormatVersion format_version) const {
  const auto [end_lsn, catalog] = get_entry_at(lsn);
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_varint(end_lsn);
  catalog->encode_objects(format_version, writer);
  return encoded;
}

void History::restore(std::string_view encoded) {
  ByteReader reader(encoded);
  const Lsn end_lsn = reader.read_varint();
  const CatalogPtr catalog = Catalog::decode_objects(reader);
  const std::lock_guard lock(mutex_);
  catalogs_ = {{end_lsn, catalog}};
}

}  // namespace walshift::catalog
