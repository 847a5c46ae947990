#pragma once

#include <map>
#include <string_view>

// PostgreSQL 18's keywords. Thread-safe.
namespace walshift::types {

// The values of pg_get_keywords().catcode.
enum class KeywordCategory : char {
  kUnreserved = 'U',
  kColumnName = 'C',
  kTypeOrFunctionName = 'T',
  kReserved = 'R'
};

struct Keyword {
  KeywordCategory category;
  bool is_bare_label = true;  // It can name an output column without AS.
};

const std::map<std::string_view, Keyword>& get_keywords();

}  // namespace walshift::types
