#pragma once

#include "sql/binder/expression_builder.h"
#include "types/format.h"

// Row constructors, field selection and row comparison. Internal to the binder.
namespace walshift::sql {

Expression make_record(std::vector<OutputColumn> fields);

std::shared_ptr<const std::vector<RecordField>> make_record_fields(const types::RowFields& fields);

// Returns null unless the fields of `record` are known.
std::shared_ptr<const std::vector<RecordField>> find_record_fields(const Expression& record,
                                                                   const Scope& scope);

// Returns one expression per field. Throws 42809 unless the fields of `record` are known.
std::vector<OutputColumn> expand_record(const Expression& record, const Scope& scope);

// IS [NOT] NULL, which tests every field of a record.
Expression make_null_test(Expression operand, bool is_negated);

// The following take the fields of two rows. A scalar is a row of one field.
Expression make_row_comparison(std::string_view operator_name, std::vector<Expression> left,
                               std::vector<Expression> right, Scope& scope);
Expression make_distinct_test(std::vector<Expression> left, std::vector<Expression> right,
                              Scope& scope);

}  // namespace walshift::sql
