#pragma once

#include <algorithm>
#include <set>

#include "common/codec_fields.h"
#include "wal/record.h"

namespace walshift::wal {

// The chunked transactions that have begun and not ended at some position of the log. Each is
// identified by `begin_lsn`, the start of its begin record. Not thread-safe.
class OpenTransactions {
 public:
  // Advances the position past `record`.
  void track_record(const Record& record) {
    if (is_chunked_begin(record.type)) {
      begin_transaction(record.start_lsn);
    } else if (is_chunked_end(record.type)) {
      end_transaction(split_chunked_payload(record.payload).begin_lsn);
    } else if (record.type == RecordType::kTermStart) {
      begin_term();
    }
  }

  // The events of track_record, for a caller that has no Record.
  void begin_transaction(Lsn begin_lsn) { begin_lsns_.insert(begin_lsn); }
  void end_transaction(Lsn begin_lsn) { begin_lsns_.erase(begin_lsn); }
  void begin_term() { begin_lsns_.clear(); }

  bool is_empty() const { return begin_lsns_.empty(); }
  bool contains(Lsn begin_lsn) const { return begin_lsns_.contains(begin_lsn); }

  // Returns where a reader must start in order to have all of each transaction that ends after
  // `position_lsn`.
  Lsn get_restart_lsn(Lsn position_lsn) const {
    return is_empty() ? position_lsn : std::min(position_lsn, *begin_lsns_.begin());
  }

  auto get_fields() { return std::tie(begin_lsns_); }

 private:
  std::set<Lsn> begin_lsns_;
};

}  // namespace walshift::wal
