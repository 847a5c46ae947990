#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <cstring>

#include "common/error.h"
#include "runtime/task.h"
#include "sql/functions/builtins.h"
#include "types/input_memory.h"
#include "types/json.h"
#include "types/text.h"

// Functions and operators that read or modify JSON values.
namespace walshift::sql {
namespace {

using namespace types;
using Members = std::vector<JsonMember>;

// Returns `json` as `type`: json, jsonb or text.
Value make_result(std::string_view json, Oid type, bool keeps_leading_spaces = false) {
  const JsonKind kind = get_json_kind(json);
  if (type == kText && kind == JsonKind::kNull) {
    return {};
  }
  if (type == kText && kind == JsonKind::kString) {
    return Value::from_text(decode_json_string(json));
  }
  return Value::from_text(keeps_leading_spaces
                              ? std::string_view(json.begin(), trim_spaces(json).end())
                              : trim_spaces(json));
}

// Returns the array index that `step` spells, counted from the end if it is negative.
std::optional<int64_t> parse_array_index(const Value& step, std::string_view array) {
  int32_t index = 0;
  // Unlike PostgreSQL, Abseil accepts trailing white space.
  if (!absl::SimpleAtoi(std::string(step.get_text()), &index) ||
      !absl::ascii_isdigit(step.get_text().back())) {
    return std::nullopt;
  }
  return index < 0 ? index + static_cast<int64_t>(count_json_members(array)) : index;
}

// Returns the index of the last member named `key`.
std::optional<int64_t> find_key(std::string_view key, const Members& members) {
  const auto member = std::ranges::find(members.rbegin(), members.rend(), key, &JsonMember::key);
  return member == members.rend() ? std::nullopt : std::optional(members.rend() - member - 1);
}

bool is_valid_index(std::optional<int64_t> index, const Members& members) {
  return index && *index >= 0 && *index < std::ssize(members);
}

// `step` is a key, of which the last duplicate counts, or an array index.
std::optional<std::string_view> find_member(std::string_view json, const Value& step,
                                            bool has_unique_keys) {
  JsonMemberReader reader(json);
  if (get_json_kind(json) == JsonKind::kObject) {
    std::optional<std::string_view> result;
    while (const auto member = reader.read_member()) {
      result = member->key == step.get_text() ? member->json : result;
      if (result && has_unique_keys) {
        break;
      }
    }
    return result;
  }
  const int64_t index = parse_array_index(step, json).value_or(-1);
  if (index < 0) {
    return std::nullopt;
  }
  reader.skip_members(index);
  const std::optional<JsonMember> member = reader.read_member();
  return member ? std::optional(member->json) : std::nullopt;
}

// json input keeps any \u escape. As in PostgreSQL, a function that decodes strings rejects an
// invalid one anywhere in its first argument.
void check_unicode_escapes(const FunctionCall& call) {
  const std::string_view json = call[0].get_text();
  if (call.argument_types[0].oid != kJson || json.find("\\u") == std::string_view::npos) {
    return;
  }
  for (size_t start = json.find('"'); start != std::string_view::npos;) {
    runtime::yield_if_due();
    size_t end = start + 1;
    while (json[end] != '"') {
      end += json[end] == '\\' ? 2 : 1;
    }
    decode_json_string(json.substr(start, end + 1 - start));
    start = json.find('"', end + 1);
  }
}

Value extract_path(const FunctionCall& call, std::span<const Value> path) {
  check_unicode_escapes(call);
  std::string_view json = call[0].get_text();
  for (const Value& step : path) {
    const auto member = step.is_null()
                            ? std::nullopt
                            : find_member(json, step, call.argument_types[0].oid == kJsonb);
    if (!member) {
      return {};
    }
    json = *member;
  }
  // PostgreSQL copies a top-level scalar from the start of the input.
  return make_result(json, call.result_type.oid, path.empty() && !is_json_container(json));
}

Value extract_member(const FunctionCall& call) {
  const Oid step_type = call.argument_types[1].oid;
  // PostgreSQL stores a jsonb scalar as an array of one element.
  if (step_type == kInt4 && call.argument_types[0].oid == kJsonb &&
      !is_json_container(call[0].get_text()) &&
      (call[1].get_integer() == 0 || call[1].get_integer() == -1)) {
    return extract_path(call, {});
  }
  if (get_json_kind(call[0].get_text()) !=
      (step_type == kText ? JsonKind::kObject : JsonKind::kArray)) {
    check_unicode_escapes(call);
    return {};
  }
  return extract_path(call, std::array{Value::from_text(format_text(call[1], step_type))});
}

std::string_view get_kind_name(JsonKind kind) {
  constexpr std::string_view kNames[] = {"null", "string", "number", "boolean", "array", "object"};
  return kNames[static_cast<size_t>(kind)];
}

std::string_view require_kind(const Value& value, JsonKind expected_kind) {
  if (const JsonKind kind = get_json_kind(value.get_text()); kind != expected_kind) {
    throw Error(sql_state::kInvalidParameterValue, "expected a JSON {}, but got a JSON {}",
                get_kind_name(expected_kind), get_kind_name(kind));
  }
  return value.get_text();
}

// Adds a function that returns the members of an array or object. `columns` are "key" or "value".
void add_expansion(FunctionRegistry& registry, std::string name, Oid type, JsonKind kind,
                   const std::vector<FunctionColumn>& columns) {
  const auto generate = [=](const FunctionCall& call) -> RowGenerator {
    if (kind == JsonKind::kObject || columns[0].type == kText) {
      check_unicode_escapes(call);
    }
    // A short text is inside its Value, which therefore must not move.
    const auto json = std::make_shared<const Value>(call[0]);
    return [columns, json, reader = JsonMemberReader(require_kind(*json, kind))](Row& row) mutable {
      const auto member = reader.read_member();
      if (!member) {
        return false;
      }
      row.clear();
      for (const FunctionColumn& column : columns) {
        row.push_back(column.name == "key" ? Value::from_text(member->key)
                                           : make_result(member->json, column.type));
      }
      return true;
    };
  };
  // A list of keys is named after its function.
  registry.add_function(
      {.name = std::move(name),
       .parameters = {type},
       .result_type = columns.size() == 1 ? columns[0].type : kRecord,
       .output_columns = columns.back().name == "key" ? std::vector<FunctionColumn>() : columns,
       .generate = generate});
}

// Returns a prefix of the jsonb `scalar` that is the same for equal values, such as 1 and 1.0.
std::string_view remove_fraction_zeros(std::string_view scalar) {
  if (get_json_kind(scalar) != JsonKind::kNumber || scalar.find('.') == std::string_view::npos) {
    return scalar;
  }
  const size_t last_offset = scalar.find_last_not_of('0');
  return scalar.substr(0, last_offset + (scalar[last_offset] == '.' ? 0 : 1));
}

bool contains_nested(std::string_view json, std::string_view part);

// Advances `reader` past the first member that has the key of `expected` and contains its value.
bool find_containing_member(JsonMemberReader& reader, const JsonMember& expected) {
  while (const auto member = reader.read_member()) {
    if (member->key == expected.key && contains_nested(member->json, expected.json)) {
      return true;
    }
  }
  return false;
}

bool contains_nested(std::string_view json, std::string_view part) {
  const JsonKind kind = get_json_kind(json);
  if (kind != get_json_kind(part)) {
    return false;
  }
  if (!is_json_container(json)) {
    return remove_fraction_zeros(json) == remove_fraction_zeros(part);
  }
  JsonMemberReader reader(json);
  absl::flat_hash_set<std::string_view> missing_scalars;
  for (JsonMemberReader part_reader(part); const auto expected = part_reader.read_member();) {
    // Objects have their keys in the same order, so only the search in an array starts over.
    JsonMemberReader array_reader = reader;
    if (kind == JsonKind::kArray && !is_json_container(expected->json)) {
      missing_scalars.insert(remove_fraction_zeros(expected->json));
      check_new_value_size(missing_scalars.capacity() * sizeof(std::string_view));
    } else if (!find_containing_member(kind == JsonKind::kArray ? array_reader : reader,
                                       *expected)) {
      return false;
    }
  }
  for (std::optional<JsonMember> member;
       !missing_scalars.empty() && (member = reader.read_member());) {
    missing_scalars.erase(remove_fraction_zeros(member->json));
  }
  return missing_scalars.empty();
}

// Rejects most containers without parsing them. jsonb spells each string in only one way, so the
// text between the last two quotes of `part` must occur in `json`.
bool lacks_last_string(std::string_view json, std::string_view part) {
  constexpr size_t kMaxSearchedSize = size_t{64} << 10;  // The search does not yield.
  const size_t last_offset = part.rfind('"');
  if (last_offset == std::string_view::npos || json.size() > kMaxSearchedSize) {
    return false;
  }
  const size_t offset = part.rfind('"', last_offset - 1);
  return memmem(json.data(), json.size(), &part[offset], last_offset + 1 - offset) == nullptr;
}

// Only at the top level does an array contain a scalar.
Value test_containment(const Value& container, const Value& part) {
  if (lacks_last_string(container.get_text(), part.get_text())) {
    return Value::from_bool(false);
  }
  const bool is_element_test = get_json_kind(container.get_text()) == JsonKind::kArray &&
                               !is_json_container(part.get_text());
  return Value::from_bool(
      contains_nested(container.get_text(),
                      is_element_test ? fmt::format("[{}]", part.get_text()) : part.get_text()));
}

// The string elements of an array count as its keys.
std::optional<std::string> get_member_key(const JsonMember& member, JsonKind container_kind) {
  if (container_kind == JsonKind::kObject) {
    return member.key;
  }
  return get_json_kind(member.json) == JsonKind::kString
             ? std::optional(decode_json_string(member.json))
             : std::nullopt;
}

// Omits NULL.
absl::flat_hash_set<std::string_view> make_key_set(std::span<const Value> keys) {
  absl::flat_hash_set<std::string_view> key_set;
  for (const Value& key : keys) {
    runtime::yield_if_due();
    if (!key.is_null()) {
      key_set.insert(key.get_text());
    }
  }
  return key_set;
}

// Returns the members of `json` if it has `kind`, and otherwise `json` as the only element.
Members list_members_as(JsonKind kind, std::string_view json) {
  return get_json_kind(json) == kind ? list_json_members(json) : Members{{"", json}};
}

Value test_keys(const Value& value, std::span<const Value> keys, bool requires_all) {
  const std::string_view json = value.get_text();
  const JsonKind kind = get_json_kind(json);
  auto missing_keys = make_key_set(keys);
  JsonMemberReader reader(json);
  for (auto member = is_json_container(json) ? reader.read_member() : JsonMember{"", json};
       member && !missing_keys.empty(); member = reader.read_member()) {
    const auto key = get_member_key(*member, kind);
    if (key && missing_keys.erase(*key) != 0 && !requires_all) {
      return Value::from_bool(true);
    }
  }
  return Value::from_bool(requires_all && missing_keys.empty());
}

Value concatenate_values(const FunctionCall& call) {
  const bool are_objects = get_json_kind(call[0].get_text()) == JsonKind::kObject &&
                           get_json_kind(call[1].get_text()) == JsonKind::kObject;
  const JsonKind kind = are_objects ? JsonKind::kObject : JsonKind::kArray;
  Members members = list_members_as(kind, call[0].get_text());
  std::ranges::move(list_members_as(kind, call[1].get_text()), std::back_inserter(members));
  return parse_text(format_json_container(kind, members), kJsonb);
}

std::string_view require_container(const Value& value) {
  if (!is_json_container(value.get_text())) {
    throw Error(sql_state::kInvalidParameterValue, "cannot modify a member of a JSON scalar");
  }
  return value.get_text();
}

Value delete_member(const FunctionCall& call) {
  const JsonKind kind = get_json_kind(call[0].get_text());
  Members members;
  if (const Oid key_type = call.argument_types[1].oid; key_type != kInt4) {
    members = list_json_members(require_container(call[0]));
    const auto keys =
        make_key_set(key_type == kText ? call.arguments.subspan(1) : call[1].get_array().elements);
    std::erase_if(members, [&](const JsonMember& member) {
      runtime::yield_if_due();
      const auto key = get_member_key(member, kind);
      return key && keys.contains(*key);
    });
  } else {
    members = list_json_members(require_kind(call[0], JsonKind::kArray));
    const int64_t index =
        call[1].get_integer() + (call[1].get_integer() < 0 ? std::ssize(members) : 0);
    if (is_valid_index(index, members)) {
      members.erase(members.begin() + index);
    }
  }
  return Value::from_text(format_json_container(kind, members));
}

enum class PathOperation { kReplace, kReplaceOrCreate, kInsertBefore, kInsertAfter, kDelete };

std::string modify_path(std::string_view json, std::span<const Value> path,
                        std::string_view replacement, PathOperation operation) {
  if (path[0].is_null()) {
    throw Error(sql_state::kNullValueNotAllowed, "path element is null");
  }
  if (!is_json_container(json)) {
    return std::string(json);
  }
  const JsonKind kind = get_json_kind(json);
  Members members = list_json_members(json);
  const auto index = kind == JsonKind::kObject ? find_key(path[0].get_text(), members)
                                               : parse_array_index(path[0], json);
  if (kind == JsonKind::kArray && !index) {
    throw Error(sql_state::kInvalidTextRepresentation, "path element is not an integer: \"{}\"",
                path[0].get_text());
  }
  const bool is_insertion =
      operation == PathOperation::kInsertBefore || operation == PathOperation::kInsertAfter;
  std::string child;
  if (is_valid_index(index, members) && path.size() == 1 && operation == PathOperation::kDelete) {
    members.erase(members.begin() + *index);
  } else if (is_valid_index(index, members) && path.size() == 1 && is_insertion) {
    if (kind == JsonKind::kObject) {
      throw Error(sql_state::kInvalidParameterValue, "cannot replace existing key \"{}\"",
                  path[0].get_text());
    }
    members.insert(members.begin() + *index + (operation == PathOperation::kInsertAfter ? 1 : 0),
                   {"", replacement});
  } else if (is_valid_index(index, members)) {
    child = path.size() == 1
                ? replacement
                : modify_path(members[*index].json, path.subspan(1), replacement, operation);
    members[*index].json = child;
  } else if (path.size() == 1 && (is_insertion || operation == PathOperation::kReplaceOrCreate)) {
    members.insert(index < 0 ? members.begin() : members.end(),
                   {std::string(path[0].get_text()), replacement});
  }
  return format_json_container(kind, members);
}

Value apply_path_operation(const FunctionCall& call, PathOperation operation) {
  const std::string_view json = require_container(call[0]);
  const Row& path = call[1].get_array().elements;
  const std::string_view replacement =
      operation == PathOperation::kDelete ? "" : call[2].get_text();
  const bool has_no_target =
      (json == "[]" || json == "{}") &&
      (operation == PathOperation::kDelete || operation == PathOperation::kReplace);
  return path.empty() || has_no_target
             ? call[0]
             : parse_text(modify_path(json, path, replacement, operation), kJsonb);
}

std::string strip_null_members(std::string_view json) {
  if (!is_json_container(json)) {
    return std::string(json);
  }
  const JsonKind kind = get_json_kind(json);
  Members members = list_json_members(json);
  std::erase_if(members, [&](const JsonMember& member) {
    return kind == JsonKind::kObject && get_json_kind(member.json) == JsonKind::kNull;
  });
  std::list<std::string> children;
  for (JsonMember& member : members) {
    runtime::yield_if_due();
    if (is_json_container(member.json)) {
      member.json = children.emplace_back(strip_null_members(member.json));
    }
  }
  return format_json_container(kind, members);
}

// `line_start` is a newline and the indentation of `json`.
void append_indented_json(std::string& output, std::string_view json,
                          const std::string& line_start) {
  if (!is_json_container(json)) {
    output += json;
    return;
  }
  output += json.front();
  const std::string member_line_start = line_start + "    ";
  std::string_view separator;
  for (const JsonMember& member : list_json_members(json)) {
    check_new_value_size(
        output.append(std::exchange(separator, ",")).append(member_line_start).size());
    if (get_json_kind(json) == JsonKind::kObject) {
      append_json_string(output, member.key);
      output += ": ";
    }
    append_indented_json(output, member.json, member_line_start);
  }
  output.append(line_start) += json.back();
}

void add_accessors(FunctionRegistry& registry, Oid type) {
  const std::string prefix = format_type(type);
  for (const Oid result_type : {type, kText}) {
    const std::string arrow = result_type == kText ? ">>" : ">";
    const std::string suffix = result_type == kText ? "_text" : "";
    registry.add_scalar("-" + arrow, {type, kText}, result_type, extract_member);
    registry.add_scalar("-" + arrow, {type, kInt4}, result_type, extract_member);
    registry.add_scalar("#" + arrow, {type, kTextArray}, result_type, [](const FunctionCall& call) {
      return extract_path(call, call[1].get_array().elements);
    });
    registry.add_function({.name = prefix + "_extract_path" + suffix,
                           .parameters = {type, kText},
                           .result_type = result_type,
                           .is_variadic = true,
                           .evaluate = [](const FunctionCall& call) {
                             return extract_path(call, call.arguments.subspan(1));
                           }});
    add_expansion(registry, prefix + "_array_elements" + suffix, type, JsonKind::kArray,
                  {{"value", result_type}});
    add_expansion(registry, prefix + "_each" + suffix, type, JsonKind::kObject,
                  {{"key", kText}, {"value", result_type}});
  }
  add_expansion(registry, prefix + "_object_keys", type, JsonKind::kObject, {{"key", kText}});
  registry.add_scalar(prefix + "_typeof", {type}, kText, [](const FunctionCall& call) {
    return Value::from_text(get_kind_name(get_json_kind(call[0].get_text())));
  });
  registry.add_scalar(prefix + "_array_length", {type}, kInt4, [](const FunctionCall& call) {
    return Value::from_integer(
        static_cast<int64_t>(count_json_members(require_kind(call[0], JsonKind::kArray))));
  });
}

void add_key_tests(FunctionRegistry& registry, const char* one_key_name, const char* any_key_name,
                   const char* all_keys_name) {
  registry.add_scalar(one_key_name, {kJsonb, kText}, kBool, [](const FunctionCall& call) {
    return test_keys(call[0], call.arguments.subspan(1), true);
  });
  for (const bool requires_all : {false, true}) {
    registry.add_scalar(requires_all ? all_keys_name : any_key_name, {kJsonb, kTextArray}, kBool,
                        [=](const FunctionCall& call) {
                          return test_keys(call[0], call[1].get_array().elements, requires_all);
                        });
  }
}

}  // namespace

void add_json_functions(FunctionRegistry& registry) {
  add_accessors(registry, kJson);
  add_accessors(registry, kJsonb);
  registry.add_scalar("@>", {kJsonb, kJsonb}, kBool,
                      [](const FunctionCall& call) { return test_containment(call[0], call[1]); });
  registry.add_scalar("<@", {kJsonb, kJsonb}, kBool,
                      [](const FunctionCall& call) { return test_containment(call[1], call[0]); });
  add_key_tests(registry, "?", "?|", "?&");
  // JDBC applications call these, because ? is their parameter placeholder.
  add_key_tests(registry, "jsonb_exists", "jsonb_exists_any", "jsonb_exists_all");
  registry.add_scalar("||", {kJsonb, kJsonb}, kJsonb, concatenate_values);
  registry.add_scalar("-", {kJsonb, kText}, kJsonb, delete_member);
  registry.add_scalar("-", {kJsonb, kTextArray}, kJsonb, delete_member);
  registry.add_scalar("-", {kJsonb, kInt4}, kJsonb, delete_member);
  registry.add_scalar(
      "jsonb_set",
      {kJsonb, kTextArray, kJsonb, {kBool, "create_if_missing", Value::from_bool(true)}}, kJsonb,
      [](const FunctionCall& call) {
        return apply_path_operation(
            call, call[3].get_bool() ? PathOperation::kReplaceOrCreate : PathOperation::kReplace);
      });
  registry.add_scalar("#-", {kJsonb, kTextArray}, kJsonb, [](const FunctionCall& call) {
    return apply_path_operation(call, PathOperation::kDelete);
  });
  registry.add_scalar("jsonb_strip_nulls", {kJsonb}, kJsonb, [](const FunctionCall& call) {
    return Value::from_text(strip_null_members(call[0].get_text()));
  });
  registry.add_scalar("jsonb_pretty", {kJsonb}, kText, [](const FunctionCall& call) {
    std::string text;
    append_indented_json(text, call[0].get_text(), "\n");
    return Value::from_text(text);
  });
  registry.add_scalar(
      "jsonb_insert",
      {kJsonb, kTextArray, kJsonb, {kBool, "insert_after", Value::from_bool(false)}}, kJsonb,
      [](const FunctionCall& call) {
        return apply_path_operation(
            call, call[3].get_bool() ? PathOperation::kInsertAfter : PathOperation::kInsertBefore);
      });
}

}  // namespace walshift::sql
