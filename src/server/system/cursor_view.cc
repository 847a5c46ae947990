#include "server/system/cursor_view.h"

#include "server/session/session.h"
#include "sql/system/relation_builder.h"

namespace walshift::server {
namespace {

void add_cursor_rows(const catalog::Catalog&, sql::system::RowBuilder& rows) {
  for (const auto& [name, cursor] :
       get_session(rows.get_session()).get_statements().describe_cursors()) {
    rows.add_row({{"name", name},
                  {"statement", cursor.statement},
                  {"is_holdable", cursor.is_holdable},
                  {"creation_time", cursor.creation_time}});
  }
}

}  // namespace

void register_cursor_view(sql::Engine& engine) {
  sql::system::add_relations(engine.get_virtual_tables(), "pg_catalog",
                             {{"pg_cursors", kInvalidOid,
                               "name:text statement:text is_holdable:bool is_binary:bool=f "
                               "is_scrollable:bool=f creation_time:timestamptz",
                               add_cursor_rows}});
}

}  // namespace walshift::server
