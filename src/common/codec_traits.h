#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>

#include "common/bytes.h"
#include "common/clock.h"
#include "common/codec_fields.h"

// What both encodings of common/codec.h know about a type.
namespace walshift::codec::internal {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept List = !std::is_same_v<T, std::string> && requires(T list) { list.begin(); };

// A map whose values provide their keys, which are therefore not stored.
template <typename T>
concept SelfKeyedMap = requires(typename T::mapped_type value) { value.get_key(); };

struct Field {
  uint32_t number = 0;
  bool has_varints = false;
  version_1::Layout layout = version_1::Layout::kPlain;
};

[[noreturn]] void throw_unknown_value(uint32_t field_number, uint64_t value);
[[noreturn]] void throw_unknown_alternative(uint64_t index);

template <typename T>
auto list_fields(T& object) {
  if constexpr (std::is_same_v<T, std::monostate>) {
    return std::tie();
  } else if constexpr (kIsInstance<T, std::tuple> || kIsInstance<T, std::pair>) {
    return std::apply([](auto&... fields) { return std::tie(fields...); }, object);
  } else if constexpr (requires { object.get_fields(); }) {
    return object.get_fields();
  } else {
    return get_fields(object);
  }
}

// Calls `visit(Field, value)` for each field that `object` has in `version`.
template <typename T>
void visit_fields(const T& object, FormatVersion version, bool has_varints, auto visit) {
  Field field{.has_varints = has_varints};
  bool is_present = true;
  const auto visit_entry = [&]<typename Entry>(Entry& entry) {
    if constexpr (std::is_same_v<const Entry, const Since>) {
      is_present = entry.version <= version;
    } else if constexpr (std::is_same_v<const Entry, const version_1::Layout>) {
      if (entry == version_1::kFixedWidth || entry == version_1::kVarints) {
        field.has_varints = entry == version_1::kVarints;
      } else {
        field.layout = entry;
      }
    } else if (is_present) {
      ++field.number;
      visit(field, entry);
      field.layout = version_1::Layout::kPlain;
    }
  };
  // One list serves both directions, so it has no const overload. Encoders only read through it.
  std::apply([&](auto&... entries) { (visit_entry(entries), ...); },
             list_fields(const_cast<T&>(object)));
}

template <List T>
void visit_elements(const T& list, auto visit) {
  for (const auto& element : list) {
    if constexpr (SelfKeyedMap<T>) {
      visit(element.second);
    } else {
      visit(element);
    }
  }
}

// Adds to `list` the element that `read(element)` fills.
template <List T>
void add_element(T& list, auto read) {
  if constexpr (SelfKeyedMap<T>) {
    typename T::mapped_type value;
    read(value);
    list.emplace(typename T::key_type(value.get_key()), std::move(value));
  } else if constexpr (requires { typename T::mapped_type; }) {
    std::pair<typename T::key_type, typename T::mapped_type> entry;
    read(entry);
    list.insert(std::move(entry));
  } else {
    typename T::value_type element{};
    read(element);
    list.insert(list.end(), std::move(element));
  }
}

// Signed integers are sign-extended. Enumerations are not, because the sign of char varies.
template <FixedWidth T>
uint64_t widen_integer(T value) {
  if constexpr (std::is_enum_v<T>) {
    return static_cast<std::make_unsigned_t<T>>(value);
  } else {
    return static_cast<uint64_t>(value);
  }
}

// The inverse of widen_integer. Throws unless T has `wide_value` in `version`.
template <FixedWidth T>
T narrow_integer(uint64_t wide_value, uint32_t field_number, FormatVersion version) {
  const auto value = static_cast<T>(wide_value);
  bool is_valid = widen_integer(value) == wide_value;
  if constexpr (std::is_enum_v<T>) {
    is_valid = is_valid && is_defined(value, version);
  }
  if (!is_valid) {
    throw_unknown_value(field_number, wide_value);
  }
  return value;
}

template <typename Variant>
FormatVersion get_first_version(const Variant& variant) {
  return std::visit(
      []<typename T>(const T&) {
        if constexpr (requires { T::kFirstVersion; }) {
          return T::kFirstVersion;
        } else if constexpr (requires { T::element_type::kFirstVersion; }) {
          return T::element_type::kFirstVersion;
        } else {
          return kFormatVersion1;
        }
      },
      variant);
}

void check_alternative(const auto& variant, FormatVersion version) {
  if (get_first_version(variant) > version) {
    throw_unknown_alternative(variant.index());
  }
}

template <size_t kIndex = 0, typename Variant>
void select_alternative(Variant& variant, uint64_t index, FormatVersion version) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    throw_unknown_alternative(index);
  } else if (index == kIndex) {
    variant.template emplace<kIndex>();
    check_alternative(variant, version);
  } else {
    select_alternative<kIndex + 1>(variant, index, version);
  }
}

// Points `pointer` to a new object, and returns that object for the decoder to fill.
template <typename T>
T& create_pointee(std::shared_ptr<const T>& pointer) {
  const auto object = std::make_shared<T>();
  pointer = object;
  return *object;
}

}  // namespace walshift::codec::internal
