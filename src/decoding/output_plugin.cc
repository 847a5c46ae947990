#include "decoding/output_plugin.h"

#include <algorithm>

namespace walshift::decoding {

bool RowChange::has_old_identity() const {
  if (old_row == nullptr) {
    return false;
  }
  const catalog::Index* index = table.find_replica_identity_index();
  if (index == nullptr) {
    return table.replica_identity == catalog::ReplicaIdentity::kFull;
  }
  return new_row == nullptr ||
         std::ranges::any_of(index->columns, [&](catalog::AttributeNumber number) {
           return (*old_row)[number - 1] != (*new_row)[number - 1];
         });
}

bool RowChange::is_selected_by(const catalog::PublishedActions& actions) const {
  if (is_backfill) {
    return true;
  }
  if (kind == ChangeKind::kUpdate || is_split_update) {
    return actions.has_update;
  }
  return kind == ChangeKind::kInsert ? actions.has_insert : actions.has_delete;
}

std::string StreamState::format_commit_time() const {
  return types::format_text(types::Value::from_integer(commit.commit_time), types::kTimestamptz,
                            environment.format_options);
}

void OutputPlugin::send_output(bool is_metadata) {
  state_.sink.write_message(state_.change_lsn, state_.commit.xid, output_, is_metadata);
  output_.clear();
}

void OutputPlugin::release_memory() {
  output_.shrink_to_fit();
  std::string().swap(value_text_);
}

void StreamState::report_warning(const Error& warning) {
  is_output_reusable = false;
  sink.report_warning(warning);
}

std::string_view OutputPlugin::format_value(const types::Value& value, Oid type) {
  if (type == types::kText || type == types::kVarchar) {
    return value.get_text();
  }
  value_text_.clear();
  types::append_text(value_text_, value, type, state_.environment.format_options);
  return value_text_;
}

bool parse_boolean_option(const PluginOption& option, SqlState error_state) {
  const std::optional<bool> value = option.value ? types::parse_bool(*option.value) : true;
  if (!value) {
    throw_invalid_option(option, error_state);
  }
  return *value;
}

void throw_invalid_option(const PluginOption& option, SqlState state) {
  throw Error(state, "could not parse value \"{}\" for parameter \"{}\"", option.value.value_or(""),
              option.name);
}

void throw_unknown_option(const PluginOption& option) {
  throw Error(sql_state::kInvalidParameterValue, "option \"{}\" = \"{}\" is unknown", option.name,
              option.value.value_or("(null)"));
}

bool is_number_type(Oid type) {
  return types::is_integer_type(type) || types::is_float_type(type) || type == types::kNumeric ||
         type == types::kOid;
}

}  // namespace walshift::decoding
