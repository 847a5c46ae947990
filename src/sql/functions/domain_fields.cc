#include "sql/functions/domain_fields.h"

#include "sql/functions/routine_runner.h"
#include "transaction/transaction.h"

namespace walshift::sql {
namespace {

Oid find_source_domain(const ResultColumn& source, const catalog::Catalog& catalog) {
  const catalog::Table* table = catalog.find_table(source.table_oid);
  return table != nullptr && source.attribute_number > 0 &&
                 std::cmp_less_equal(source.attribute_number, table->columns.size())
             ? table->get_column(source.attribute_number).domain_oid
             : kInvalidOid;
}

}  // namespace

const catalog::Domain* find_constrained_domain(const catalog::Column& column,
                                               const catalog::Catalog& catalog) {
  const catalog::Domain* domain =
      column.is_dropped ? nullptr : catalog.find_domain(column.domain_oid);
  return domain != nullptr && domain->has_constraints() ? domain : nullptr;
}

void check_domain_field(const catalog::Column& column, const types::Value& value,
                        SessionContext& session) {
  if (column.domain_oid == kInvalidOid) {
    return;
  }
  const catalog::CatalogPtr catalog = session.get_transaction().get_catalog();
  if (const catalog::Domain* domain = find_constrained_domain(column, *catalog)) {
    session.get_routine_runner().check_domain_value(*domain, value);
  }
}

void check_domain_fields(Oid type, const types::Value& row, SessionContext& session,
                         std::span<const ResultColumn> sources) {
  if (!types::is_row_type(type) || row.is_null() ||
      session.get_transaction().get_catalog()->get_domains().empty()) {
    return;
  }
  const catalog::CatalogPtr catalog = session.get_transaction().get_catalog();
  const std::optional<catalog::RowType> row_type = catalog->find_row_type(type);
  if (!row_type) {
    return;
  }
  const types::Record& record = row.get_record();
  for (size_t index = 0; const catalog::Column& column : row_type->columns) {
    if (column.is_dropped) {
      continue;
    }
    // A function can alter the table after its result type was resolved.
    if (column.domain_oid != kInvalidOid && index < record.fields.size() &&
        record.field_types[index] == column.type.oid &&
        (index >= sources.size() ||
         find_source_domain(sources[index], *catalog) != column.domain_oid)) {
      check_domain_field(column, record.fields[index], session);
    }
    ++index;
  }
}

}  // namespace walshift::sql
