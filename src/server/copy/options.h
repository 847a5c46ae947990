#pragma once

#include <string>
#include <vector>

#include "server/copy/encoding.h"
#include "sql/parser/node.h"

namespace walshift::server {

enum class CopyFormat { kText, kCsv, kBinary };
enum class CopyHeader { kNone, kPresent, kMatch };

struct CopyColumn {
  std::string name;
  bool forces_quote = false;
  bool forces_null = false;
  bool forces_not_null = false;
};

struct CopyOptions {
  CopyFormat format = CopyFormat::kText;
  CopyHeader header = CopyHeader::kNone;
  char delimiter = '\t';
  char quote = '"';
  char escape = '"';
  std::string null_text = "\\N";
  std::vector<CopyColumn> columns;
  std::shared_ptr<CopyEncoding> encoding;  // Null for UTF-8.
};

// Validates the options of a CopyStmt node.
CopyOptions parse_copy_options(const sql::Node& statement,
                               const std::vector<std::string>& column_names);

}  // namespace walshift::server
