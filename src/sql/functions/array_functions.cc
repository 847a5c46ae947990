#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "runtime/task.h"
#include "sql/functions/builtins.h"
#include "sql/session_context.h"
#include "types/compare.h"
#include "types/format.h"
#include "types/input_memory.h"
#include "types/key_codec.h"
#include "types/text.h"
#include "types/text_search.h"

namespace walshift::sql {
namespace {

using namespace types;

bool has_dimension(const Array& array, const Value& dimension) {
  return !array.elements.empty() && dimension.get_integer() == 1;
}

void add_dimension_function(FunctionRegistry& registry, const char* name,
                            int64_t (*get_property)(const Array&)) {
  registry.add_scalar(name, {kAnyArray, kInt4}, kInt4, [get_property](const FunctionCall& call) {
    const Array& array = call[0].get_array();
    return has_dimension(array, call[1]) ? Value::from_integer(get_property(array)) : Value();
  });
}

// Each argument is an array or an element. A NULL array counts as empty.
Value concatenate_arrays(const FunctionCall& call) {
  std::vector<Value> elements;
  std::optional<int32_t> lower_bound;
  for (size_t i = 0; i < 2; ++i) {
    if (!is_array_type(call.argument_types[i].oid)) {
      elements.push_back(call[i]);
    } else if (!call[i].is_null() && !call[i].get_array().elements.empty()) {
      lower_bound = lower_bound.value_or(call[i].get_array().lower_bound);
      std::ranges::copy(call[i].get_array().elements, std::back_inserter(elements));
    }
  }
  if (elements.empty() && call[0].is_null() && call[1].is_null()) {
    return {};
  }
  check_new_value_size(elements.size() * sizeof(Value));
  return Value::from_array(std::move(elements), lower_bound.value_or(1));
}

// Returns how many elements of call[`probe_index`] occur in the other array. NULL matches nothing.
size_t count_shared_elements(const FunctionCall& call, size_t probe_index) {
  check_comparable_type(call.argument_types[0].oid);
  const auto make_key = [type =
                             get_element_type(call.argument_types[0].oid)](const Value& element) {
    runtime::yield_if_due();
    std::string key;
    append_key(key, element, type);
    return key;
  };
  absl::flat_hash_set<std::string> keys;
  for (const Value& element : call[1 - probe_index].get_array().elements) {
    keys.insert(make_key(element));
    check_new_value_size(keys.capacity() * sizeof(std::string));
  }
  return std::ranges::count_if(call[probe_index].get_array().elements, [&](const Value& element) {
    return !element.is_null() && keys.contains(make_key(element));
  });
}

template <size_t kIndex>
Value is_contained(const FunctionCall& call) {
  return Value::from_bool(count_shared_elements(call, kIndex) ==
                          call[kIndex].get_array().elements.size());
}

// Returns the subscripts of the elements that equal call[1].
Value find_element_positions(const FunctionCall& call) {
  if (call[0].is_null()) {
    return {};
  }
  check_comparable_type(call.argument_types[0].oid);
  std::vector<Value> positions;
  int64_t position = call[0].get_array().lower_bound;
  for (const Value& element : call[0].get_array().elements) {
    continue_building_value(positions.size() * sizeof(Value));
    if (compare_values(element, call[1], call.argument_types[1].oid) == 0) {
      positions.push_back(Value::from_integer(position));
    }
    ++position;
  }
  return Value::from_array(std::move(positions));
}

Value find_element_position(const FunctionCall& call) {
  if (call[0].is_null() || call[0].get_array().elements.empty()) {
    return {};
  }
  if (call[2].is_null()) {
    throw Error(sql_state::kNullValueNotAllowed, "initial position must not be null");
  }
  const Value positions = find_element_positions(call);
  for (const Value& position : positions.get_array().elements) {
    if (position.get_integer() >= call[2].get_integer()) {
      return position;
    }
  }
  return {};
}

// Extends the array with NULLs up to the subscript call[1], where it stores call[2].
Value set_element(const FunctionCall& call) {
  if (call[1].is_null()) {
    throw Error(sql_state::kNullValueNotAllowed, "array subscript in assignment must not be null");
  }
  const int64_t subscript = call[1].get_integer();
  Row elements = call[0].is_null() ? Row() : call[0].get_array().elements;
  const int64_t old_lower_bound = elements.empty() ? subscript : call[0].get_array().lower_bound;
  const int64_t lower_bound = std::min(subscript, old_lower_bound);
  const size_t size = std::max(subscript + 1, old_lower_bound + std::ssize(elements)) - lower_bound;
  check_new_value_size(size * sizeof(Value));
  elements.insert(elements.begin(), old_lower_bound - lower_bound, Value());
  elements.resize(size);
  elements[subscript - lower_bound] = call[2];
  return Value::from_array(std::move(elements), static_cast<int32_t>(lower_bound));
}

Value fill_array(const FunctionCall& call) {
  if (call[1].is_null() || std::ranges::any_of(call[1].get_array().elements, &Value::is_null)) {
    throw Error(sql_state::kNullValueNotAllowed, "array dimensions cannot be null");
  }
  const Row& dimensions = call[1].get_array().elements;
  if (dimensions.size() > 1) {
    throw_unsupported("a multidimensional array");
  }
  // As in PostgreSQL, a negative length exceeds the size limit.
  const size_t length = dimensions.empty() ? 0 : static_cast<uint32_t>(dimensions[0].get_integer());
  check_new_value_size(length * sizeof(Value));
  return Value::from_array(Row(length, call[0]));
}

Value trim_array(const FunctionCall& call) {
  const Row& elements = call[0].get_array().elements;
  const int64_t count = call[1].get_integer();
  if (count < 0 || count > std::ssize(elements)) {
    throw Error(sql_state::kArraySubscriptError,
                "number of elements to trim must be between 0 and {}", elements.size());
  }
  return Value::from_array(Row(elements.begin(), elements.end() - count));
}

Value format_dimensions(const FunctionCall& call) {
  const auto& [elements, lower_bound] = call[0].get_array();
  return elements.empty() ? Value()
                          : Value::from_text(fmt::format("[{}:{}]", lower_bound,
                                                         lower_bound + std::ssize(elements) - 1));
}

// Replaces the elements that equal call[1] with call[2], or removes them if there is no call[2].
Value replace_elements(const FunctionCall& call) {
  if (call[0].is_null()) {
    return {};
  }
  check_comparable_type(call.argument_types[0].oid);
  std::vector<Value> elements;
  for (const Value& element : call[0].get_array().elements) {
    continue_building_value(elements.size() * sizeof(Value));
    if (compare_values(element, call[1], call.argument_types[1].oid) != 0) {
      elements.push_back(element);
    } else if (call.arguments.size() == 3) {
      elements.push_back(call[2]);
    }
  }
  const int32_t lower_bound = elements.empty() ? 1 : call[0].get_array().lower_bound;
  return Value::from_array(std::move(elements), lower_bound);
}

Value join_elements(const FunctionCall& call) {
  if (call[0].is_null() || call[1].is_null()) {
    return {};
  }
  const Oid element_type = get_element_type(call.argument_types[0].oid);
  std::string text;
  std::string_view separator;
  for (const Value& element : call[0].get_array().elements) {
    const Value& value = element.is_null() ? call[2] : element;
    if (!value.is_null()) {
      text += std::exchange(separator, call[1].get_text());
      append_text(text, value, element.is_null() ? kText : element_type,
                  call.session.get_format_options());
      continue_building_value(text.size());
    }
  }
  return Value::from_text(text);
}

// For string_to_array and string_to_table.
RowGenerator generate_split_parts(const FunctionCall& call) {
  return [input = call[0], separator = call[1], null_text = call[2], offset = size_t{0},
          has_more = !call[0].is_null() && !call[0].get_text().empty()](Row& row) mutable {
    if (!has_more) {
      return false;
    }
    const std::string_view text = input.get_text().substr(offset);
    const std::string_view delimiter = separator.is_null() ? "" : separator.get_text();
    const std::string_view part = separator.is_null() ? get_character_prefix(text, 1)
                                  : delimiter.empty()
                                      ? text
                                      : text.substr(0, find_substring(text, delimiter));
    const Value element = Value::from_text(part);
    row = {element == null_text ? Value() : element};
    has_more = part.size() < text.size();
    offset += part.size() + delimiter.size();
    return true;
  };
}

Value split_into_array(const FunctionCall& call) {
  if (call[0].is_null()) {
    return {};
  }
  std::vector<Value> elements;
  const RowGenerator generate_row = generate_split_parts(call);
  for (Row row; generate_row(row);) {
    elements.push_back(std::move(row[0]));
    continue_building_value(elements.size() * sizeof(Value));
  }
  return Value::from_array(std::move(elements));
}

// Yields `make_row(array, index)` for each element.
RowGenerator generate_element_rows(const Value& array, Row (*make_row)(const Array&, int64_t)) {
  return [=, index = int64_t{0}](Row& row) mutable {
    if (index == std::ssize(array.get_array().elements)) {
      return false;
    }
    row = make_row(array.get_array(), index++);
    return true;
  };
}

RowGenerator generate_elements(const Value& value) {
  if (value.is_null()) {
    return make_row_generator({});
  }
  return generate_element_rows(
      value, [](const Array& array, int64_t index) { return Row{array.elements[index]}; });
}

RowGenerator generate_numbered_elements(const FunctionCall& call) {
  return generate_element_rows(call[0], [](const Array& array, int64_t index) {
    return Row{array.elements[index], Value::from_integer(index + 1)};
  });
}

RowGenerator generate_subscripts(const FunctionCall& call) {
  if (!has_dimension(call[0].get_array(), call[1])) {
    return make_row_generator({});
  }
  return generate_element_rows(call[0], [](const Array& array, int64_t index) {
    return Row{Value::from_integer(array.lower_bound + index)};
  });
}

const FunctionParameter kNullString(kText, "", Value());

void add_strict_functions(FunctionRegistry& registry) {
  add_dimension_function(registry, "array_length",
                         [](const Array& array) { return std::ssize(array.elements); });
  add_dimension_function(registry, "array_lower",
                         [](const Array& array) { return int64_t{array.lower_bound}; });
  add_dimension_function(registry, "array_upper", [](const Array& array) {
    return array.lower_bound + std::ssize(array.elements) - 1;
  });
  registry.add_scalar("cardinality", {kAnyArray}, kInt4, [](const FunctionCall& call) {
    return Value::from_integer(std::ssize(call[0].get_array().elements));
  });
  registry.add_scalar("array_ndims", {kAnyArray}, kInt4, [](const FunctionCall& call) {
    return call[0].get_array().elements.empty() ? Value() : Value::from_integer(1);
  });
  registry.add_scalar("array_dims", {kAnyArray}, kText, format_dimensions);
  registry.add_scalar("trim_array", {kAnyArray, kInt4}, kAnyArray, trim_array);
  registry.add_scalar("<@", {kAnyArray, kAnyArray}, kBool, is_contained<0>);
  registry.add_scalar("@>", {kAnyArray, kAnyArray}, kBool, is_contained<1>);
  registry.add_scalar("&&", {kAnyArray, kAnyArray}, kBool, [](const FunctionCall& call) {
    return Value::from_bool(count_shared_elements(call, 0) > 0);
  });
}

void add_non_strict_functions(FunctionRegistry& registry) {
  const auto add_non_strict = [&](const char* name, std::vector<FunctionParameter> parameters,
                                  Oid result_type, auto evaluate,
                                  Volatility volatility = Volatility::kImmutable) {
    registry.add_function({.name = name,
                           .parameters = std::move(parameters),
                           .result_type = result_type,
                           .volatility = volatility,
                           .is_strict = false,
                           .evaluate = evaluate});
  };
  const auto add_concatenation = [&](const char* function_name, Oid left, Oid right) {
    add_non_strict(function_name, {left, right}, kAnyCompatibleArray, concatenate_arrays);
    add_non_strict("||", {left, right}, kAnyCompatibleArray, concatenate_arrays);
  };
  add_concatenation("array_cat", kAnyCompatibleArray, kAnyCompatibleArray);
  add_concatenation("array_append", kAnyCompatibleArray, kAnyCompatible);
  add_concatenation("array_prepend", kAnyCompatible, kAnyCompatibleArray);
  add_non_strict("array_position",
                 {kAnyCompatibleArray, kAnyCompatible, {kInt4, "", Value::from_integer(INT32_MIN)}},
                 kInt4, find_element_position);
  add_non_strict("array_positions", {kAnyCompatibleArray, kAnyCompatible}, kInt4Array,
                 find_element_positions);
  add_non_strict("array_fill", {kAnyElement, kInt4Array}, kAnyArray, fill_array);
  add_non_strict("array_set_element", {kAnyArray, kInt4, kAnyElement}, kAnyArray, set_element);
  add_non_strict("array_remove", {kAnyCompatibleArray, kAnyCompatible}, kAnyCompatibleArray,
                 replace_elements);
  add_non_strict("array_replace", {kAnyCompatibleArray, kAnyCompatible, kAnyCompatible},
                 kAnyCompatibleArray, replace_elements);
  add_non_strict("array_to_string", {kAnyArray, kText, kNullString}, kText, join_elements,
                 Volatility::kStable);
  add_non_strict("string_to_array", {kText, kText, kNullString}, kTextArray, split_into_array);
}

void add_set_returning_functions(FunctionRegistry& registry) {
  registry.add_function(
      {.name = "unnest",
       .parameters = {kAnyArray},
       .result_type = kAnyElement,
       .generate = [](const FunctionCall& call) { return generate_elements(call[0]); }});
  registry.add_function({.name = "string_to_table",
                         .parameters = {kText, kText, kNullString},
                         .result_type = kText,
                         .is_strict = false,
                         .generate = generate_split_parts});
  registry.add_function({.name = "generate_subscripts",
                         .parameters = {kAnyArray, kInt4},
                         .result_type = kInt4,
                         .generate = generate_subscripts});
  registry.add_function({.name = "_pg_expandarray",
                         .parameters = {kAnyArray},
                         .output_columns = {{"x", kAnyElement}, {"n", kInt4}},
                         .generate = generate_numbered_elements});
}

}  // namespace

void add_array_functions(FunctionRegistry& registry) {
  add_strict_functions(registry);
  add_non_strict_functions(registry);
  add_set_returning_functions(registry);
}

}  // namespace walshift::sql
