#include "wal/term_history.h"

#include <algorithm>

#include "common/check.h"
#include "common/codec.h"

namespace walshift::wal {

constexpr std::string_view kHistoryFileName = "terms";

void TermHistory::add_term(Term term, Lsn start_lsn) {
  WALSHIFT_CHECK(entries_.empty() ||
                 (term > entries_.back().term && start_lsn > entries_.back().start_lsn));
  entries_.push_back({term, start_lsn});
}

void TermHistory::truncate(Lsn end_lsn) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.start_lsn >= end_lsn; });
  std::erase_if(memberships_, [&](const auto& record) { return record.start_lsn >= end_lsn; });
  std::erase_if(cluster_versions_, [&](const auto& record) { return record.first >= end_lsn; });
  std::erase_if(nonces_, [&](const auto& record) { return record.first >= end_lsn; });
  lsn_jumps_.truncate(end_lsn);
}

uint64_t TermHistory::get_nonce_at(Lsn end_lsn) const {
  const auto next = std::ranges::lower_bound(nonces_, std::pair(end_lsn, uint64_t{0}));
  return next == nonces_.begin() ? 0 : std::prev(next)->second;
}

bool TermHistory::has_different_nonce(const TermHistory& other, Lsn end_lsn) const {
  const auto [nonce, other_nonce] = std::ranges::mismatch(nonces_, other.nonces_);
  return nonce != nonces_.end() && other_nonce != other.nonces_.end() &&
         std::max(nonce->first, other_nonce->first) < end_lsn;
}

FormatVersion TermHistory::get_cluster_version(Lsn end_lsn) const {
  const auto next =
      std::ranges::lower_bound(cluster_versions_, std::pair(end_lsn, FormatVersion{}));
  return next == cluster_versions_.begin() ? kFormatVersion1 : std::prev(next)->second;
}

Term TermHistory::get_term_at(Lsn end_lsn) const {
  const auto next = std::ranges::lower_bound(entries_, end_lsn, {}, &Entry::start_lsn);
  return next == entries_.begin() ? 0 : std::prev(next)->term;
}

Lsn TermHistory::find_common_end(Lsn end_lsn, const TermHistory& other, Lsn other_end_lsn) const {
  // Within their last common term, one log is a prefix of the other.
  const auto [entry, other_entry] = std::ranges::mismatch(entries_, other.entries_);
  return std::min({end_lsn, other_end_lsn, entry == entries_.end() ? kMaxLsn : entry->start_lsn,
                   other_entry == other.entries_.end() ? kMaxLsn : other_entry->start_lsn});
}

size_t TermHistory::count_entries_before(Lsn end_lsn) const {
  const auto count_entries = [&](const auto& entries, auto start_lsn) {
    return std::ranges::lower_bound(entries, end_lsn, {}, start_lsn) - entries.begin();
  };
  return count_entries(entries_, &Entry::start_lsn) +
         count_entries(memberships_, &MembershipRecord::start_lsn) +
         count_entries(cluster_versions_, &std::pair<Lsn, FormatVersion>::first);
}

// The version of this file is what makes an older binary refuse the directory.
void TermHistory::save(const Path& directory) const {
  std::string payload;
  ByteWriter writer(payload);
  encode(writer);
  write_state_file(directory / kHistoryFileName, get_cluster_version(), payload);
}

TermHistory TermHistory::load(const Path& directory) {
  const Path path = directory / kHistoryFileName;
  const auto payload = read_state_file(path, kNewestFormatVersion);
  if (!payload) {
    throw Error(sql_state::kDataCorrupted, "term history \"{}\" is missing", path.native());
  }
  ByteReader reader(*payload);
  return decode(reader);
}

void TermHistory::encode(ByteWriter& writer) const {
  writer.write_bytes(codec::encode(*this, get_cluster_version()));
}

TermHistory TermHistory::decode(ByteReader& reader) {
  TermHistory history;
  codec::read_value(reader, history, "a term history");
  return history;
}

}  // namespace walshift::wal
