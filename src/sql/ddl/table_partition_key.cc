// The methods of TableEditor for the key of a partitioned table.

#include <absl/algorithm/container.h>

#include "sql/binder/column_name.h"
#include "sql/binder/deparse.h"
#include "sql/ddl/table_editor.h"
#include "sql/executor/partition_routing.h"
#include "types/text.h"

namespace walshift::sql::ddl {
namespace {

using catalog::PartitionStrategy;

constexpr size_t kMaxKeyColumnCount = 32;

PartitionStrategy parse_strategy(const std::string& name) {
  const std::string lower_name = types::convert_to_lower(name);
  if (lower_name != "range" && lower_name != "list" && lower_name != "hash") {
    throw Error(sql_state::kInvalidParameterValue, "unrecognized partitioning strategy \"{}\"",
                name);
  }
  return static_cast<PartitionStrategy>(lower_name[0]);
}

[[noreturn]] void throw_invalid_key(std::string_view part) {
  throw Error(sql_state::kInvalidObjectDefinition, "cannot use {} in partition key", part);
}

void check_key_type(types::Type type, PartitionStrategy strategy) {
  if (type.oid == types::kJson || type.oid == types::kXid) {
    throw Error(sql_state::kUndefinedObject,
                "data type {} has no default operator class for access method \"btree\"",
                types::format_type(type));
  }
  if (types::get_scalar_type(type.oid) == types::kOidVector || type.oid == types::kOidVector ||
      (strategy == PartitionStrategy::kHash && !can_hash_partition_key(type.oid))) {
    throw_unsupported("this partitioning strategy for the type of its key");
  }
}

}  // namespace

void TableEditor::set_partition_key(const Node& statement) {
  const Node& specification = statement["partspec"];
  if (!specification) {
    return;
  }
  context_.require_cluster_version_4("a partitioned table");
  if (!context_.get_catalog().has_unicode_rules()) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "a partitioned table needs the default collation's Unicode rules, to which the "
                "cluster has not switched yet");
  }
  if (table_.is_unlogged) {
    throw Error(sql_state::kFeatureNotSupported, "partitioned tables cannot be unlogged");
  }
  if (statement["options"]) {
    throw Error(sql_state::kWrongObjectType,
                "cannot specify storage parameters for a partitioned table");
  }
  catalog::PartitionKey key{parse_strategy(specification["strategy"].get_string())};
  const Node& elements = specification["partParams"];
  if (elements.size() > kMaxKeyColumnCount) {
    throw Error(sql_state::kTooManyColumns, "cannot partition using more than {} columns",
                kMaxKeyColumnCount);
  }
  if (key.strategy == PartitionStrategy::kList && elements.size() != 1) {
    throw Error(sql_state::kInvalidObjectDefinition,
                "cannot use \"list\" partition strategy with more than one column");
  }
  catalog::Index& definition = key.definition;
  definition = {.storage_id = context_.allocate_oid(), .is_unique = true};
  definition.has_verified_keys = true;
  for (const Node& element : elements) {
    add_partition_key_element(element, definition);
  }
  bind_index_expressions(definition);
  for (size_t position = 0; const Node& element : elements) {
    const types::Type type = table_.get_key_type(definition, position++);
    check_key_type(type, key.strategy);
    reject_fields(element, {{"opclass", "an operator class in a partition key"},
                            {"collation", "COLLATE in a partition key"}});
  }
  for (const catalog::Column& column : table_.columns) {
    if (column.is_generated() && key.uses_column(column.number)) {
      throw_invalid_key("generated column");
    }
  }
  table_.partition_key = std::move(key);
}

void TableEditor::add_partition_key_element(const Node& element, catalog::Index& definition) {
  const Node& expression = element["expr"];
  if (!expression || expression.has_type("ColumnRef")) {
    const std::string name =
        expression ? derive_column_name(expression) : element["name"].get_string();
    if (is_system_column_name(name)) {
      throw_invalid_key(fmt::format("system column \"{}\"", name));
    }
    definition.columns.push_back(require_column(table_, name).number);
    definition.elements.emplace_back();
    return;
  }
  const BindEnvironment environment = context_.make_bind_environment();
  if (bind_table_expression(expression, table_, types::kUnknown, "partition key expressions",
                            environment)
          .columns.empty()) {
    throw_invalid_key("constant expression");
  }
  definition.columns.push_back(0);
  definition.elements.push_back(
      {.expression = deparse_definition(expression, table_, environment)});
}

void TableEditor::check_not_partition_key(const catalog::Column& column,
                                          std::string_view verb) const {
  if (table_.partition_key && table_.partition_key->uses_column(column.number)) {
    throw Error(sql_state::kInvalidTableDefinition,
                R"(cannot {} column "{}" because it is part of the partition key of relation "{}")",
                verb, column.name, table_.name);
  }
}

// Equal keys are then in the same partition, whose own index detects them.
void TableEditor::check_unique_keys_include_partition_key() const {
  for (const catalog::Index* index : table_.list_indexes()) {
    for (const catalog::AttributeNumber number : table_.partition_key->definition.columns) {
      if (!index->is_unique || (number != 0 && absl::c_linear_search(index->columns, number))) {
        continue;
      }
      const std::string_view kind = index->is_primary_key() ? "PRIMARY KEY" : "UNIQUE";
      throw number == 0
          ? Error(sql_state::kFeatureNotSupported,
                  "unsupported {} constraint with partition key definition", kind)
                .with_detail(fmt::format(
                    "{} constraints cannot be used when partition keys include expressions.", kind))
          : Error(sql_state::kFeatureNotSupported,
                  "unique constraint on partitioned table must include all partitioning columns")
                .with_detail(fmt::format(
                    R"({} constraint on table "{}" lacks column "{}" which is part of the partition key.)",
                    kind, table_.name, table_.get_column(number).name));
    }
  }
}

}  // namespace walshift::sql::ddl
