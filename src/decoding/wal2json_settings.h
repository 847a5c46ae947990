#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "decoding/decoder.h"

namespace walshift::decoding {

// The options of the wal2json plugin.
struct Wal2jsonSettings {
  // The parts of a name in a list option. nullopt is the wildcard "*".
  using Pattern = std::vector<std::optional<std::string>>;

  struct NameFilter {
    std::optional<std::vector<Pattern>> included;  // nullopt includes every name.
    std::vector<Pattern> excluded;

    bool accepts_name(std::initializer_list<std::string_view> parts) const;
  };

  // Throws 22023, 42602 or 0A000 for an invalid option.
  explicit Wal2jsonSettings(const PluginOptions& options);

  int format_version = 1;
  bool includes_transaction = true;
  bool includes_xids = false;
  bool includes_timestamp = false;
  bool includes_origin = false;
  bool includes_lsn = false;
  bool includes_schemas = true;
  bool includes_types = true;
  bool includes_typmod = true;
  bool includes_type_oids = false;
  bool includes_positions = false;
  bool includes_not_null = false;
  bool includes_defaults = false;
  bool includes_primary_key = false;
  bool has_numbers_as_strings = false;
  bool uses_partition_root = false;
  bool is_pretty = false;
  bool writes_in_chunks = false;
  catalog::PublishedActions actions{true, true, true, true};
  NameFilter tables;
  NameFilter message_prefixes;
  std::set<uint32_t> omitted_origin_ids;
};

}  // namespace walshift::decoding
