#pragma once

#include "sql/ddl/context.h"

// Relations that a query defines: views and CREATE TABLE AS.
namespace walshift::sql::ddl {

std::string execute_create_view(const Node& statement, Context& context);
std::string execute_alter_view(const Node& statement, Context& context);
std::string execute_create_table_as(const Node& statement, Context& context);

// The following need the kAccessExclusive lock of `relation_oid`. `column` = 0 stands for the
// relation itself, and `object` describes what the statement drops.
bool has_dependent_view(Oid relation_oid, catalog::AttributeNumber column, Context& context);

// These throw 2BP01 unless `is_cascade`.
void drop_dependent_views(Oid relation_oid, catalog::AttributeNumber column,
                          std::string_view object, bool is_cascade, Context& context);
// Drops the views whose GROUP BY relies on the table's primary key.
void drop_views_grouped_by_key(Oid relation_oid, std::string_view object, bool is_cascade,
                               Context& context);

}  // namespace walshift::sql::ddl
