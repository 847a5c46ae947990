// CREATE TABLE (LIKE ...).
#include "sql/ddl/statements.h"
#include "sql/ddl/table_editor.h"

namespace walshift::sql::ddl {
namespace {

// The bits of TableLikeClause.options. The others select properties that no table has.
enum LikeOption : int64_t {
  kComments = 1 << 0,
  kConstraints = 1 << 2,
  kDefaults = 1 << 3,
  kGenerated = 1 << 4,
  kIdentity = 1 << 5,
  kIndexes = 1 << 6,
};

bool has_option(const Node& clause, LikeOption option) {
  return (clause["options"].get_integer() & option) != 0;
}

const catalog::Table& open_source(const Node& clause, Context& context) {
  const QualifiedName name = read_range_variable(clause["relation"]);
  const catalog::Catalog& catalog = context.get_catalog();
  const Oid type = catalog.resolve_user_type(name.schema_name, name.name,
                                             context.get_session().get_search_path());
  if (types::is_row_type(type) &&
      catalog.find_composite_type(types::get_defining_oid(type)) != nullptr) {
    throw_unsupported("LIKE of a composite type");
  }
  const catalog::Relation relation = context.open_relation(
      name, kAnyRelationKind, LockMode::kAccessShare, /*is_missing_ok=*/false, privilege::kSelect);
  if (!relation.is_table()) {
    throw Error(sql_state::kWrongObjectType, "relation \"{}\" is invalid in LIKE clause",
                name.name);
  }
  return *relation.table;
}

// Changes column numbers of `source` to those of the columns with the same names in `table`.
void renumber_columns(std::vector<catalog::AttributeNumber>& numbers, const catalog::Table& source,
                      const catalog::Table& table) {
  for (catalog::AttributeNumber& number : numbers) {
    if (number != 0) {
      number = table.find_column(source.get_column(number).name)->number;
    }
  }
}

// Gives `target`, a part of the table `table_oid`, the comment of `original`, a part of `source`.
void copy_comment(const catalog::Table& source, const catalog::Comment& original, Oid table_oid,
                  catalog::Comment target, Context& context) {
  if (const catalog::ObjectComments* comments = context.get_catalog().find_comments(source.oid)) {
    for (const catalog::Comment& comment : comments->entries) {
      if (comment.object_oid == original.object_oid && comment.column == original.column) {
        target.text = comment.text;
        return store_comment(table_oid, std::move(target), context);
      }
    }
  }
}

void copy_identity(const catalog::Table& source, const catalog::Column& original,
                   const catalog::Table& table, catalog::Column& column, Context& context) {
  column.identity = original.identity;
  column.default_expression = create_column_sequence(table, column, Node(), context);
  catalog::Sequence sequence = open_owned_sequences(table.oid, column.number, context).at(0);
  for (const auto& [oid, model] : context.get_catalog().list_sequences()) {
    if (model->owner_table_oid == source.oid &&
        format_sequence_reference(*model, context.get_catalog()) == original.default_expression) {
      sequence.first_value = sequence.start_value = model->start_value;
      sequence.increment = model->increment;
      sequence.minimum_value = model->minimum_value;
      sequence.maximum_value = model->maximum_value;
    }
  }
  context.put_object(std::move(sequence));
}

}  // namespace

void TableEditor::copy_columns(const Node& clause) {
  const catalog::Table& source = open_source(clause, context_);
  const size_t first_index = table_.columns.size();
  for (const catalog::Column& original : source.columns) {
    if (original.is_dropped) {
      continue;
    }
    if (table_.find_column(original.name) != nullptr) {
      throw Error(sql_state::kDuplicateColumn, "column \"{}\" specified more than once",
                  original.name);
    }
    catalog::Column column{.name = original.name,
                           .number = get_next_column_number(table_.columns),
                           .type = original.type,
                           .is_not_null = original.is_not_null,
                           .collation = original.collation};
    if (original.identity != catalog::Identity::kNone) {
      if (has_option(clause, kIdentity)) {
        copy_identity(source, original, table_, column, context_);
      }
    } else if (has_option(clause, kDefaults)) {
      column.default_expression = original.default_expression;
    }
    if (has_option(clause, kGenerated)) {
      column.generation_expression = original.generation_expression;
      column.generation_columns = original.generation_columns;
    }
    if (has_option(clause, kComments)) {
      copy_comment(source, {source.oid, original.number}, table_.oid, {table_.oid, column.number},
                   context_);
    }
    column.domain_oid = original.domain_oid;
    add_domain_constraints(column);
    table_.columns.push_back(std::move(column));
  }
  for (catalog::Column& column : std::span(table_.columns).subspan(first_index)) {
    renumber_columns(column.generation_columns, source, table_);
  }
}

void TableEditor::copy_constraints(const Node& clause) {
  const catalog::Table& source = open_source(clause, context_);
  const auto copy_part_comment = [&](Oid original_oid, Oid oid) {
    if (has_option(clause, kComments)) {
      copy_comment(source, {original_oid}, table_.oid, {oid}, context_);
    }
  };
  for (const catalog::CheckConstraint& original : source.checks) {
    if (has_option(clause, kConstraints) && original.replaced_oid == kInvalidOid &&
        !original.is_of_domain) {
      check_constraint_name(table_, original.name);
      table_.checks.push_back(
          {context_.allocate_oid(), original.name, original.expression, original.columns});
      renumber_columns(table_.checks.back().columns, source, table_);
      copy_part_comment(original.oid, table_.checks.back().oid);
    }
  }
  std::ranges::sort(table_.checks, {}, &catalog::CheckConstraint::name);
  for (const catalog::Index* original : source.list_indexes()) {
    if (!has_option(clause, kIndexes) || original->replaced_oid != kInvalidOid ||
        original->rebuilt_oid != kInvalidOid) {
      continue;
    }
    catalog::Index index = *original;
    index.name.clear();
    index.is_valid = true;
    index.inherited_oid = kInvalidOid;
    index.end_build();
    for (auto* numbers : {&index.columns, &index.expression_columns, &index.included_columns}) {
      renumber_columns(*numbers, source, table_);
    }
    const bool is_constraint = original->constraint_oid != kInvalidOid;
    assign_index_identifiers(index, original->is_primary_key() ? "pkey"
                                    : index.is_exclusion       ? "excl"
                                    : is_constraint            ? "key"
                                                               : "idx");
    copy_part_comment(original->oid, index.oid);
    if (is_constraint) {
      index.constraint_oid = context_.allocate_oid();
      copy_part_comment(original->constraint_oid, index.constraint_oid);
    }
    if (index.is_primary_key()) {
      check_no_primary_key();
      table_.primary_key = std::move(index);
    } else {
      table_.indexes.push_back(std::move(index));
    }
  }
}

}  // namespace walshift::sql::ddl
