#pragma once

#include <vector>

#include "common/bytes.h"
#include "common/codec_fields.h"
#include "common/file.h"
#include "common/identifiers.h"
#include "wal/lsn_jumps.h"

namespace walshift::wal {

// The end of a log prefix. Two logs that contain the same position are equal up to it (Raft's log
// matching), and the ordering is Raft's "more up to date".
struct LogPosition {
  Term term = 0;  // Of the record that ends at `lsn`; 0 for the empty prefix.
  Lsn lsn = kInvalidLsn;

  auto operator<=>(const LogPosition&) const = default;
  auto get_fields() { return std::tie(term, lsn); }
};

// Where each term of a log begins, and a copy of each membership and cluster version record: what
// an election needs of a log whose segments may be gone. Records carry no term of their own.
class TermHistory {
 public:
  struct Entry {
    Term term = 0;
    Lsn start_lsn = kInvalidLsn;  // Of the term-start record.

    bool operator==(const Entry&) const = default;
    auto get_fields() { return std::tie(term, start_lsn); }
  };

  struct MembershipRecord {
    Lsn start_lsn = kInvalidLsn;
    std::string payload;

    bool operator==(const MembershipRecord&) const = default;
    auto get_fields() { return std::tie(start_lsn, payload); }
  };

  // Both fields must exceed those of the last entry.
  void add_term(Term term, Lsn start_lsn);

  void add_membership(Lsn start_lsn, std::string_view payload) {
    memberships_.push_back({start_lsn, std::string(payload)});
  }
  void clear_memberships() { memberships_.clear(); }
  const std::vector<MembershipRecord>& get_memberships() const { return memberships_; }

  void add_cluster_version(Lsn start_lsn, FormatVersion version) {
    cluster_versions_.emplace_back(start_lsn, version);
  }
  void add_nonce(Lsn start_lsn, uint64_t nonce) { nonces_.emplace_back(start_lsn, nonce); }
  void add_lsn_jump(Lsn start_lsn, uint64_t offset) { lsn_jumps_.add_jump(start_lsn, offset); }
  const LsnJumps& get_lsn_jumps() const { return lsn_jumps_; }

  // Returns the last nonce of a term-start or cluster version record before `end_lsn`, or 0. It
  // differs between two primaries of one term, which exist after a return to older disks.
  uint64_t get_nonce_at(Lsn end_lsn) const;

  // Returns true if a record before `end_lsn` has another nonce in `other`.
  bool has_different_nonce(const TermHistory& other, Lsn end_lsn) const;

  // Returns the cluster version of the log prefix that ends at `end_lsn`.
  FormatVersion get_cluster_version(Lsn end_lsn = kMaxLsn) const;

  // Removes the terms and records that start at or after `end_lsn`.
  void truncate(Lsn end_lsn);

  // Returns the term of the record that ends at `end_lsn`, or 0 if no record precedes it.
  Term get_term_at(Lsn end_lsn) const;

  // Returns the end of the longest common prefix of this log, which ends at `end_lsn`, and another.
  Lsn find_common_end(Lsn end_lsn, const TermHistory& other, Lsn other_end_lsn) const;

  const std::vector<Entry>& get_entries() const { return entries_; }

  // Returns the number of terms and records that start before `end_lsn`.
  size_t count_entries_before(Lsn end_lsn) const;

  // These use the file "terms" of a log's `directory`. load throws XX001 if it is missing.
  void save(const Path& directory) const;
  static TermHistory load(const Path& directory);

  // Uses the last cluster version, which any reader of this log must support.
  void encode(ByteWriter& writer) const;
  static TermHistory decode(ByteReader& reader);

  bool operator==(const TermHistory&) const = default;
  auto get_fields() {
    return std::tie(codec::version_1::kVarints, entries_, memberships_, codec::kSinceVersion2,
                    cluster_versions_, codec::kSinceVersion3, nonces_, codec::kSinceVersion4,
                    lsn_jumps_);
  }

 private:
  std::vector<Entry> entries_;
  std::vector<MembershipRecord> memberships_;
  std::vector<std::pair<Lsn, FormatVersion>> cluster_versions_;
  std::vector<std::pair<Lsn, uint64_t>> nonces_;
  LsnJumps lsn_jumps_;
};

}  // namespace walshift::wal
