#include "server/copy/options.h"

#include <algorithm>
#include <map>

#include "common/error.h"
#include "server/settings/setting_definitions.h"
#include "sql/parser/options.h"
#include "types/text.h"

namespace walshift::server {
namespace {

using sql_state::kInvalidParameterValue;

// The options that have not been interpreted yet.
class OptionList {
 public:
  explicit OptionList(const sql::Node& definitions) : arguments_(read_options(definitions)) {}

  const sql::Node* take_argument(const std::string& name) {
    const auto entry = arguments_.extract(name);
    return entry ? entry.mapped() : nullptr;
  }

  std::string take_text(const std::string& name, const std::string& default_text) {
    const sql::Node* argument = take_argument(name);
    if (argument == nullptr) {
      return default_text;
    }
    if (!argument->has_type("String")) {
      throw Error(sql_state::kSyntaxError, "COPY option \"{}\" requires a string", name);
    }
    return argument->get_string();
  }

  char take_character(const std::string& name, char default_character) {
    const std::string text = take_text(name, {default_character});
    if (text.size() != 1) {
      throw Error(sql_state::kFeatureNotSupported, "COPY {} must be a single one-byte character",
                  name);
    }
    return text[0];
  }

  void check_empty() const {
    if (!arguments_.empty()) {
      throw_unsupported(fmt::format("COPY option \"{}\" with this format and direction",
                                    arguments_.begin()->first));
    }
  }

 private:
  std::map<std::string, const sql::Node*> arguments_;
};

CopyFormat parse_format(const std::string& name) {
  if (name != "text" && name != "csv" && name != "binary") {
    throw Error(kInvalidParameterValue, "COPY format \"{}\" not recognized", name);
  }
  return name == "text"  ? CopyFormat::kText
         : name == "csv" ? CopyFormat::kCsv
                         : CopyFormat::kBinary;
}

CopyHeader parse_header(const sql::Node* argument) {
  if (argument != nullptr && types::convert_to_lower(argument->get_string()) == "match") {
    return CopyHeader::kMatch;
  }
  return argument != nullptr && read_boolean_option("header", *argument) ? CopyHeader::kPresent
                                                                         : CopyHeader::kNone;
}

void mark_columns(const sql::Node* names, bool CopyColumn::* flag,
                  std::vector<CopyColumn>& columns) {
  if (names == nullptr) {
    return;
  }
  if (!names->has_type("A_Star") && !names->has_type("List")) {
    throw Error(kInvalidParameterValue, "a FORCE option of COPY requires a list of column names");
  }
  for (CopyColumn& column : columns) {
    column.*flag = names->has_type("A_Star");
  }
  for (const std::string& name : names->get_strings()) {
    const auto column = std::ranges::find(columns, name, &CopyColumn::name);
    if (column == columns.end()) {
      throw Error(sql_state::kInvalidColumnReference, "column \"{}\" not referenced by COPY", name);
    }
    (*column).*flag = true;
  }
}

void check_special_characters(const CopyOptions& options) {
  const std::string special_characters{options.delimiter, options.quote, options.escape};
  if ((special_characters + options.null_text).find_first_of("\r\n") != std::string::npos) {
    throw Error(kInvalidParameterValue,
                "COPY delimiter, quote, escape and null cannot contain a line break");
  }
  const bool is_csv = options.format == CopyFormat::kCsv;
  // In the text format, these characters have a meaning after a backslash.
  const std::string reserved =
      is_csv ? std::string{options.quote} : "\\.abcdefghijklmnopqrstuvwxyz0123456789";
  if (reserved.find(options.delimiter) != std::string::npos) {
    throw Error(kInvalidParameterValue, "COPY delimiter cannot be \"{}\"", options.delimiter);
  }
  if (options.null_text.find_first_of(special_characters.substr(0, is_csv ? 2 : 1)) !=
      std::string::npos) {
    throw Error(kInvalidParameterValue, "COPY null cannot contain the delimiter or the quote");
  }
}

}  // namespace

CopyOptions parse_copy_options(const sql::Node& statement,
                               const std::vector<std::string>& column_names) {
  const bool is_input = statement["is_from"].get_boolean();
  OptionList list(statement["options"]);
  CopyOptions options{.format = parse_format(list.take_text("format", "text"))};
  for (const std::string& name : column_names) {
    options.columns.push_back({name});
  }
  const std::string encoding = list.take_text("encoding", "UTF8");
  options.encoding = CopyEncoding::find_by_name(encoding);
  if (!options.encoding) {
    parse_setting_value(resolve_setting("client_encoding"), encoding);
  } else if (options.format == CopyFormat::kBinary) {
    throw_unsupported(fmt::format("encoding \"{}\" in the binary format", encoding));
  }
  if (const sql::Node* freeze = is_input ? list.take_argument("freeze") : nullptr) {
    read_boolean_option("freeze", *freeze);  // Rows have no xids, so all of them are frozen.
  }

  const bool is_csv = options.format == CopyFormat::kCsv;
  if (options.format != CopyFormat::kBinary) {
    options.delimiter = list.take_character("delimiter", is_csv ? ',' : options.delimiter);
    options.null_text = list.take_text("null", is_csv ? "" : options.null_text);
    options.header = parse_header(list.take_argument("header"));
  }
  if (is_csv) {
    options.quote = list.take_character("quote", options.quote);
    options.escape = list.take_character("escape", options.quote);
    if (is_input) {
      mark_columns(list.take_argument("force_null"), &CopyColumn::forces_null, options.columns);
      mark_columns(list.take_argument("force_not_null"), &CopyColumn::forces_not_null,
                   options.columns);
    } else {
      mark_columns(list.take_argument("force_quote"), &CopyColumn::forces_quote, options.columns);
    }
  }
  list.check_empty();
  if (!is_input && options.header == CopyHeader::kMatch) {
    throw_unsupported("HEADER MATCH in COPY TO");
  }
  check_special_characters(options);
  return options;
}

}  // namespace walshift::server
