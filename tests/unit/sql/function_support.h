#pragma once

#include <gmock/gmock.h>

#include "sql/functions/registry.h"
#include "sql/session_context.h"
#include "transaction/transaction.h"
#include "types/cast.h"

namespace walshift::sql {

// Calls functions without a database. An argument is "TYPE:TEXT", or "TYPE" for NULL.
class FunctionCaller : private SessionContext {
 public:
  void set_time_zone(std::string_view name) {
    options_.time_zone = types::TimeZone::parse_setting(name).value();
  }
  FunctionRegistry& get_registry() { return registry_; }

  // Returns the result in the notation of an argument, or the SQLSTATE of the error. The `name`
  // "::TYPE" is a cast. A set is returned as an array, and an aggregate receives its row twice.
  std::string call_function(const std::string& name, const std::vector<std::string>& arguments) {
    try {
      std::vector<types::Type> argument_types;
      types::Row values;
      for (const std::string& argument : arguments) {
        const size_t colon = argument.find(':');
        argument_types.push_back(types::resolve_type(argument.substr(0, colon)));
        values.push_back(colon == std::string::npos ? types::Value()
                                                    : parse_text(argument.substr(colon + 1),
                                                                 argument_types.back(), options_));
      }
      if (name.starts_with("::")) {
        return apply_cast(values[0], argument_types[0].oid,
                          types::resolve_type(name.substr(2)).oid);
      }
      return invoke_function(std::isalpha(name[0])
                                 ? registry_.resolve_function(name, argument_types)
                                 : registry_.resolve_operator(name, argument_types),
                             values, argument_types);
    } catch (const Error& error) {
      return std::string(error.get_state());
    }
  }

 private:
  std::string format_result(const types::Value& value, Oid type) const {
    return types::get_type_info(type).name +
           (value.is_null() ? "" : ":" + format_text(value, type, options_));
  }

  std::string apply_cast(const types::Value& value, Oid source, Oid target) const {
    if (!can_cast(source, target, types::CastContext::kExplicit)) {
      return std::string(sql_state::kCannotCoerce);
    }
    return format_result(cast_value(value, source, target, types::CastContext::kExplicit, options_),
                         target);
  }

  std::string invoke_function(const ResolvedFunction& resolved, const types::Row& values,
                              const std::vector<types::Type>& value_types) {
    const Function& function = *resolved.function;
    types::Row arguments;
    for (const int source : resolved.argument_sources) {
      const size_t index = arguments.size();
      arguments.push_back(source == ResolvedFunction::kDefaultArgument
                              ? *function.parameters[index].default_value
                              : cast_value(values[source], value_types[source].oid,
                                           resolved.argument_types[index],
                                           types::CastContext::kImplicit, options_));
    }
    const FunctionCall call{*this, arguments, resolved.argument_types, resolved.result_type};
    const Oid result_type = resolved.result_type.oid;
    if (function.is_strict && std::ranges::any_of(arguments, &types::Value::is_null)) {
      return format_result({}, result_type);
    }
    if (function.is_aggregate()) {
      const auto accumulator = function.make_accumulator();
      accumulator->add_row(call);
      accumulator->add_row(call);
      return format_result(accumulator->get_result(), result_type);
    }
    if (function.is_set_returning()) {
      const RowGenerator generate_row = function.generate(call);
      types::Row elements;
      for (types::Row row; generate_row(row);) {
        elements.push_back(row[0]);
      }
      return format_result(types::Value::from_array(elements), types::get_array_type(result_type));
    }
    return format_result(function.evaluate(call), result_type);
  }

  const types::FormatOptions& get_format_options() const override { return options_; }
  const FunctionRegistry& get_functions() const override { return registry_; }
  MOCK_METHOD(const VirtualTableRegistry&, get_virtual_tables, (), (const, override));
  MOCK_METHOD(transaction::Transaction&, get_transaction, (), (override));
  MOCK_METHOD(std::optional<std::string>, find_setting, (std::string_view), (const, override));
  MOCK_METHOD(void, set_setting, (std::string_view, std::string_view, bool), (override));
  MOCK_METHOD(const std::vector<std::string>&, get_search_path, (), (const, override));
  MOCK_METHOD(const std::string&, get_user_name, (), (const, override));
  MOCK_METHOD(const std::string&, get_database_name, (), (const, override));
  MOCK_METHOD(int32_t, get_process_id, (), (const, override));
  MOCK_METHOD(WallTime, get_transaction_start_time, (), (const, override));
  MOCK_METHOD(WallTime, get_statement_start_time, (), (const, override));
  MOCK_METHOD(void, send_notice, (NoticeSeverity, const Error&), (override));

  FunctionRegistry registry_;
  types::FormatOptions options_;
};

}  // namespace walshift::sql
