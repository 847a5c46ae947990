#include "catalog/history.h"

namespace walshift::catalog {

History::History() : catalogs_{{kInvalidLsn, Catalog::create_initial()}} {}

void History::add_catalog(Lsn end_lsn, CatalogPtr catalog) {
  const std::lock_guard lock(mutex_);
  catalogs_[end_lsn] = std::move(catalog);
}

CatalogPtr History::get_catalog_at(Lsn lsn) const {
  const std::lock_guard lock(mutex_);
  const auto successor = catalogs_.upper_bound(lsn);
  if (successor == catalogs_.begin()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "schema history for LSN {} was removed: it starts at {}", format_lsn(lsn),
                format_lsn(successor->first));
  }
  return std::prev(successor)->second;
}

void History::discard_before(Lsn lsn) {
  const std::lock_guard lock(mutex_);
  const auto successor = catalogs_.upper_bound(lsn);
  if (successor != catalogs_.begin()) {
    catalogs_.erase(catalogs_.begin(), std::prev(successor));
  }
}

std::string History::encode(Lsn last_lsn) const {
  std::unique_lock lock(mutex_);
  const std::vector<std::pair<Lsn, CatalogPtr>> entries(catalogs_.begin(),
                                                        catalogs_.upper_bound(last_lsn));
  lock.unlock();

  std::string encoded;
  ByteWriter writer(encoded);
  CatalogPtr base = std::make_shared<Catalog>();
  for (const auto& [lsn, catalog] : entries) {
    writer.write_varint(lsn);
    catalog->encode_difference(*base, writer);
    base = catalog;
  }
  return encoded;
}

void History::restore(std::string_view encoded) {
  std::map<Lsn, CatalogPtr> catalogs;
  ByteReader reader(encoded);
  CatalogPtr catalog = std::make_shared<Catalog>();
  do {
    const Lsn lsn = reader.read_varint();
    catalog = catalog->decode_successor(reader);
    catalogs[lsn] = catalog;
  } while (!reader.is_at_end());
  const std::lock_guard lock(mutex_);
  catalogs_.swap(catalogs);
}

}  // namespace walshift::catalog
