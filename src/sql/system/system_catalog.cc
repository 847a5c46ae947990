#include "sql/system/system_catalog.h"

#include "sql/system/relation_builder.h"
#include "sql/system/statistics_catalogs.h"

namespace walshift::sql {

void add_system_catalog(VirtualTableRegistry& tables, FunctionRegistry& functions) {
  system::add_table_catalogs(tables);
  system::add_statistics_catalogs(tables);
  system::add_global_catalogs(tables);
  system::add_publication_catalogs(tables, functions);
  system::add_information_schema(tables);
  system::add_access_catalogs(tables, functions);
  system::add_comment_catalogs(tables, functions);
  system::add_function_catalogs(tables, functions);
  system::add_trigger_catalogs(tables, functions);
  system::add_extension_catalogs(tables, functions);
  system::add_partition_catalogs(tables, functions);
  system::add_absent_catalogs(tables, functions);
  system::add_dependency_catalogs(tables);
  system::add_sequence_catalogs(tables, functions);
  system::add_size_functions(functions);
  system::add_catalog_functions(functions);
}

DisplayOptions make_display_options(const catalog::Catalog& catalog, SessionContext& session,
                                    bool is_pretty) {
  DisplayOptions options{
      {catalog, session.get_functions(), &session.get_virtual_tables(), session.get_search_path()},
      session.get_format_options(),
      is_pretty};
  options.format_options.enums = &catalog;
  return options;
}

}  // namespace walshift::sql
