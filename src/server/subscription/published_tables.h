#pragma once

#include <map>
#include <span>

#include "catalog/catalog.h"
#include "server/subscription/publisher.h"

// Finds the tables of a publisher's publications, and their local counterparts.
namespace walshift::server {

struct TableName {
  std::string schema_name;
  std::string name;

  auto operator<=>(const TableName&) const = default;
  std::string format_identifier() const;
};

struct PublishedTable {
  std::vector<std::string> column_names;
  std::vector<std::string> row_filters;  // One per publication. A row needs to pass only one.
  bool is_partitioned = false;
};

// Throws 42704 unless the publisher has all `publications`.
void check_publications_exist(Publisher& publisher, std::span<const std::string> publications);

// Throws 0A000 if the publications have different column lists for a table.
std::map<TableName, PublishedTable> list_published_tables(
    Publisher& publisher, std::span<const std::string> publications);

// Locks the table `name` for the rest of the publisher's transaction. Returns false if a command
// after the transaction's snapshot has hidden rows from it, as a rewrite of the table does.
bool lock_source_table(Publisher& publisher, const TableName& name, bool is_partitioned);

// Throws 42P01 or 42809 unless `catalog` has a table of that name.
const catalog::Table& require_target_table(const catalog::Catalog& catalog, const TableName& name);

// Returns the quoted `names`, separated by commas.
std::string format_identifiers(std::span<const std::string> names);

}  // namespace walshift::server
