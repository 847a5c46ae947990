#include "catalog/enum_values.h"

#include <algorithm>
#include <vector>

#include "types/enum.h"

namespace walshift::catalog {

types::Value update_enum_labels(const types::Value& value, const Enum& type) {
  if (value.is_null()) {
    return value;
  }
  if (value.get_kind() == types::Value::Kind::kArray) {
    std::vector<types::Value> elements = value.get_array().elements;
    for (types::Value& element : elements) {
      element = update_enum_labels(element, type);
    }
    return types::Value::from_array(std::move(elements), value.get_array().lower_bound);
  }
  const std::string_view name = types::get_enum_label(value);
  const std::string_view bytes = value.get_bytes();
  const std::string_view sort_key = bytes.substr(0, bytes.size() - name.size() - 1);
  const auto label = std::ranges::lower_bound(type.labels, sort_key, {}, &EnumLabel::sort_key);
  return label != type.labels.end() && label->sort_key == sort_key && label->name != name
             ? types::make_enum_value(sort_key, label->name)
             : value;
}

}  // namespace walshift::catalog
