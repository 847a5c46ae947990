#include "server/logical/command_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <set>

#include "runtime/task.h"
#include "slot/slot.h"

namespace walshift::server {
namespace {

using Kind = ReplicationCommand::Kind;
using SnapshotAction = ReplicationCommand::SnapshotAction;

constexpr std::array<std::string_view, 10> kCommandKeywords = {
    "identify_system",        "create_replication_slot",
    "alter_replication_slot", "drop_replication_slot",
    "read_replication_slot",  "start_replication",
    "walshift_backup",        "base_backup",
    "timeline_history",       "upload_manifest"};

class Lexer {
 public:
  explicit Lexer(std::string_view text) : text_(text) { skip_characters(0); }

  // Returns the next unquoted word, number or LSN in lower case; empty if there is none.
  std::string peek_word() const {
    const auto end = std::ranges::find_if_not(text_, [](unsigned char character) {
      return absl::ascii_isalnum(character) || character == '_' || character == '$' ||
             character == '/' || character >= 0x80;
    });
    return absl::AsciiStrToLower(std::string(text_.begin(), end));
  }

  bool accept_keyword(std::string_view keyword) {
    return accept_if(peek_word() == keyword, keyword.size());
  }
  bool accept_symbol(char symbol) { return accept_if(text_.starts_with(symbol), 1); }
  bool is_at_end() const { return text_.empty(); }

  void check_syntax(bool condition) const {
    if (!condition) {
      const std::string location =
          text_.empty() ? "end of input"
                        : fmt::format("or near \"{}\"", text_.substr(0, text_.find(' ')));
      throw Error(sql_state::kSyntaxError, "syntax error at {}", location);
    }
  }

  std::string read_identifier() {
    if (text_.starts_with('"')) {
      return read_quoted();
    }
    std::string word = peek_word();
    check_syntax(accept_if(!word.empty(), word.size()));
    return word;
  }

  // Reads "(name [value], ...)" if it is present.
  decoding::PluginOptions read_options() {
    decoding::PluginOptions options;
    if (accept_symbol('(')) {
      do {
        options.push_back({.name = read_identifier()});
        if (text_.starts_with('\'')) {
          options.back().value = read_quoted();
        } else if (!text_.starts_with(',') && !text_.starts_with(')')) {
          options.back().value = read_identifier();
        }
      } while (accept_symbol(','));
      check_syntax(accept_symbol(')'));
    }
    return options;
  }

 private:
  void skip_characters(size_t count) {
    text_.remove_prefix(std::min(text_.size(), text_.find_first_not_of(" \t\n\r\f\v", count)));
  }

  bool accept_if(bool condition, size_t size) {
    if (condition) {
      skip_characters(size);
    }
    return condition;
  }

  std::string read_quoted() {
    const char quote = text_.front();
    std::string value;
    for (size_t index = 1; index < text_.size(); ++index) {
      if (text_[index] == quote && !text_.substr(++index).starts_with(quote)) {
        skip_characters(index);
        return value;
      }
      value.push_back(text_[index]);
    }
    throw Error(sql_state::kSyntaxError, "unterminated quoted string");
  }

  std::string_view text_;  // Never starts with white space.
};

bool parse_boolean_option(const decoding::PluginOption& option) {
  const std::string value = absl::AsciiStrToLower(option.value.value_or("true"));
  const bool is_true = value == "true" || value == "on" || value == "1";
  if (!is_true && value != "false" && value != "off" && value != "0") {
    throw Error(sql_state::kSyntaxError, "{} requires a Boolean value", option.name);
  }
  return is_true;
}

void apply_backup_options(const decoding::PluginOptions& options, ReplicationCommand& command) {
  for (const decoding::PluginOption& option : options) {
    if (option.name == "parallel" && !option.value) {
      command.is_parallel = true;
      continue;
    }
    if (uint64_t export_id = 0;
        option.name == "export" && option.value && absl::SimpleAtoi(*option.value, &export_id)) {
      command.export_id = export_id;
      continue;
    }
    if (option.name != "known_files" || !option.value) {
      throw Error(sql_state::kSyntaxError, "invalid WALSHIFT_BACKUP option \"{}\"", option.name);
    }
    for (const absl::string_view text : absl::StrSplit(*option.value, ',')) {
      uint64_t fingerprint = 0;
      if (!absl::SimpleAtoi(text, &fingerprint)) {
        throw Error(sql_state::kSyntaxError, "known_files requires a list of unsigned integers");
      }
      command.known_fingerprints.insert(fingerprint);
      runtime::yield_if_due();
    }
  }
}

SnapshotAction parse_snapshot_action(const std::string& value) {
  if (value == "export") {
    return SnapshotAction::kExport;
  }
  if (value == "use") {
    return SnapshotAction::kUse;
  }
  if (value == "nothing") {
    return SnapshotAction::kNothing;
  }
  throw Error(sql_state::kInvalidParameterValue,
              "unrecognized value for CREATE_REPLICATION_SLOT option \"snapshot\": \"{}\"", value);
}

void apply_slot_options(const decoding::PluginOptions& options, ReplicationCommand& command) {
  std::set<std::string_view> seen_names;
  for (const decoding::PluginOption& option : options) {
    if (!seen_names.insert(option.name).second) {
      throw Error(sql_state::kSyntaxError, "conflicting or redundant option \"{}\"", option.name);
    }
    if (option.name == "failover") {
      command.is_failover = parse_boolean_option(option);
    } else if (option.name == "two_phase") {
      command.is_two_phase = parse_boolean_option(option);
    } else if (option.name == "snapshot" && command.kind == Kind::kCreateSlot) {
      command.snapshot_action = parse_snapshot_action(option.value.value_or(""));
    } else {
      throw Error(sql_state::kSyntaxError, "unrecognized option \"{}\"", option.name);
    }
  }
}

// The keywords that preceded PostgreSQL 15's parenthesized options.
decoding::PluginOptions read_legacy_options(Lexer& lexer) {
  decoding::PluginOptions options;
  while (true) {
    if (lexer.accept_keyword("export_snapshot")) {
      options.push_back({"snapshot", "export"});
    } else if (lexer.accept_keyword("noexport_snapshot")) {
      options.push_back({"snapshot", "nothing"});
    } else if (lexer.accept_keyword("use_snapshot")) {
      options.push_back({"snapshot", "use"});
    } else if (lexer.accept_keyword("two_phase")) {
      options.push_back({"two_phase"});
    } else {
      return options;
    }
  }
}

void parse_create_slot(Lexer& lexer, ReplicationCommand& command) {
  command.is_temporary = lexer.accept_keyword("temporary");
  if (lexer.accept_keyword("physical")) {
    throw_unsupported("a physical replication slot");
  }
  lexer.check_syntax(lexer.accept_keyword("logical"));
  command.plugin = lexer.read_identifier();
  const decoding::PluginOptions options = lexer.read_options();
  apply_slot_options(options.empty() ? read_legacy_options(lexer) : options, command);
}

void parse_start_replication(Lexer& lexer, ReplicationCommand& command) {
  const bool has_slot = lexer.accept_keyword("slot");
  if (has_slot) {
    command.slot_name = lexer.read_identifier();
  }
  if (lexer.peek_word() == "physical" || parse_lsn(lexer.peek_word())) {
    throw_unsupported("physical replication");
  }
  lexer.check_syntax(has_slot && lexer.accept_keyword("logical"));
  lexer.check_syntax(parse_lsn(lexer.peek_word()).has_value());
  command.start_lsn = *parse_lsn(lexer.read_identifier());
  command.plugin_options = lexer.read_options();
}

}  // namespace

bool is_replication_command(std::string_view text) {
  return std::ranges::count(kCommandKeywords, Lexer(text).peek_word()) != 0;
}

ReplicationCommand parse_replication_command(std::string_view text) {
  Lexer lexer(text);
  ReplicationCommand command;
  if (lexer.accept_keyword("create_replication_slot")) {
    command = {Kind::kCreateSlot, lexer.read_identifier()};
    parse_create_slot(lexer, command);
  } else if (lexer.accept_keyword("alter_replication_slot")) {
    command = {Kind::kAlterSlot, lexer.read_identifier()};
    const decoding::PluginOptions options = lexer.read_options();
    lexer.check_syntax(!options.empty());
    apply_slot_options(options, command);
  } else if (lexer.accept_keyword("drop_replication_slot")) {
    command = {Kind::kDropSlot, lexer.read_identifier()};
    command.wait_if_active = lexer.accept_keyword("wait");
  } else if (lexer.accept_keyword("read_replication_slot")) {
    command = {Kind::kReadSlot, lexer.read_identifier()};
  } else if (lexer.accept_keyword("start_replication")) {
    command.kind = Kind::kStartReplication;
    parse_start_replication(lexer, command);
  } else if (lexer.accept_keyword("walshift_backup")) {
    command.kind = Kind::kBackup;
    apply_backup_options(lexer.read_options(), command);
  } else if (!lexer.accept_keyword("identify_system")) {
    throw_unsupported(absl::AsciiStrToUpper(lexer.peek_word()));
  }
  lexer.accept_symbol(';');
  lexer.check_syntax(lexer.is_at_end());
  slot::check_slot_name_length(command.slot_name);
  return command;
}

}  // namespace walshift::server
