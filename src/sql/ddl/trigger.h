#pragma once

#include "sql/ddl/context.h"

// The statements for triggers. The execute functions return the command tag.
namespace walshift::sql::ddl {

std::string execute_create_trigger(const Node& statement, Context& context);
std::string execute_rename_trigger(const Node& statement, Context& context);

// `names` are those of the table, followed by that of the trigger.
void drop_trigger(std::vector<std::string> names, bool is_missing_ok, Context& context);

// Throws 42704 if `table` has no trigger `name`.
const catalog::Trigger& require_trigger(const catalog::Table& table, std::string_view name);

// True for an AlterTableCmd node of ENABLE TRIGGER or DISABLE TRIGGER.
bool is_trigger_command(const Node& command);
void apply_trigger_command(const Node& command, catalog::Table& table, Context& context);

// True if the UPDATE OF or the WHEN clause of `trigger` names `column`.
bool trigger_uses_column(const catalog::Trigger& trigger, const catalog::Column& column);

}  // namespace walshift::sql::ddl
