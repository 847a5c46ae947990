#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/history.h"
#include "common/identifiers.h"
#include "decoding/output_queue.h"
#include "slot/shard.h"
#include "transaction/snapshot.h"
#include "types/format.h"
#include "wal/record.h"

namespace walshift::storage {
class Store;
}

namespace walshift::wal {
class ReadLimiter;
class Wal;
}  // namespace walshift::wal

namespace walshift::decoding {

class BackfillTracker;
class SharedBatch;

// The xid of the transactions of a backfill: PostgreSQL's FrozenTransactionId, which stands for
// rows that every snapshot has.
inline constexpr Xid kBackfillXid = 2;

struct PluginOption {
  std::string name;
  std::optional<std::string> value;
};
using PluginOptions = std::vector<PluginOption>;

// Receives the output of a plugin. It may block or throw.
class MessageSink {
 public:
  virtual ~MessageSink() = default;

  // `bytes` is valid during the call. `lsn` is the same on every node and replay: a commit has its
  // record's end LSN, and other messages have an LSN inside the record. `is_metadata` marks a
  // message that only describes the next one; XLogData carries LSN 0 for it.
  virtual void write_message(Lsn lsn, Xid xid, std::string_view bytes, bool is_metadata) = 0;

  // Like write_message, for a message that consists of all of `blocks`. Empties that queue.
  virtual void write_long_message(Lsn lsn, Xid xid, OutputQueue& blocks);

  virtual size_t get_max_message_size() const { return types::kMaxValueSize; }

  virtual void report_warning(const Error& /*warning*/) {}
};

// Evaluates a publication's WHERE clause on a row that has one value per table column.
using RowFilter = std::function<bool(const types::Row&)>;

// A row filter has no result for a row, and would have none in any replay. It precedes all output
// of the row's transaction, and quotes no value.
class RowFilterError : public Error {
 public:
  explicit RowFilterError(Error error) : Error(std::move(error)) {}
};

// What decoding needs from the consumer's session.
struct DecoderEnvironment {
  types::FormatOptions format_options;
  // Required if a publication has a row filter; see sql/executor/row_filter.h.
  std::function<RowFilter(const catalog::Catalog&, const catalog::Table&, std::string_view)>
      compile_row_filter;
  const wal::Wal* wal = nullptr;          // Required for chunked transactions.
  const storage::Store* store = nullptr;  // Required for external values.
  // These select the publications for a transaction that was open while they changed.
  bool is_cluster_slot = true;
  Lsn slot_start_lsn = kInvalidLsn;
  uint64_t client_lsn_offset = 0;  // See wal/lsn_jumps.h. No valid slot spans a jump.
  slot::Shard shard;
  bool has_ddl_messages = false;  // Requires `format_default`.
  // Equal in decoders that have the same plugin, `format_options` and options, apart from those
  // that select tables. Required for a SharedBatch.
  uint64_t message_format_id = 0;
  // These bound the decoder's memory.
  wal::ReadLimiter* read_limiter = nullptr;
  transaction::SpillDirectory* spill_directory = nullptr;
  std::vector<std::string> search_path = {"public"};  // For the names of types.
  // Required for wal2json's include-default; see sql/binder/display.h.
  std::function<std::optional<std::string>(const catalog::Catalog&, const catalog::Column&)>
      format_default;
  // If set, the decoder passes it each record, and delivers the slot's backfill. That requires the
  // next two, `wal`, `store` and `spill_directory`.
  BackfillTracker* backfill = nullptr;
  std::function<transaction::SnapshotPtr()> get_snapshot;  // The node's newest.
  std::function<void(const catalog::Catalog&, const catalog::Table&)> check_select_privilege;
};

// The stream state on which the output of one transaction relies.
struct OutputDependencies {
  catalog::CatalogPtr catalog;
  std::vector<Oid> described_table_oids;  // Tables that earlier messages must have described.
};

// Throws 58P01 unless an output plugin is named `plugin_name`.
void check_plugin_exists(std::string_view plugin_name);

// Turns the WAL records of one stream into plugin messages. Not thread-safe. `history` and `sink`
// must outlive it.
class Decoder {
 public:
  // Throws for an unknown plugin or invalid `options`.
  Decoder(const catalog::History& history, std::string_view plugin_name,
          const PluginOptions& options, MessageSink& sink, DecoderEnvironment environment = {});
  ~Decoder();

  // Throws if the options do not fit the catalog, for a stream that starts at `start_lsn`.
  void check_start(Lsn start_lsn) const;

  // Emits the whole transaction of `record`, which can be a backfill request, and ignores other
  // records. Pass applied records, in log order. Throws XX000 for a lean transaction. After any
  // exception the decoder must be discarded.
  //
  // The call only begins a transaction that is chunked, has many external values or is a chunk of a
  // backfill. The caller then retains its WAL and values, and calls continue_transaction, which
  // does a bounded amount of work, until the transaction has ended.
  void decode_record(const wal::Record& record);
  void continue_transaction();
  bool is_inside_transaction() const;

  // Replaces decode_record for a record that the consumer has, but the slot has not confirmed.
  void skip_delivered_record(const wal::Record& record);

  // The next two replace decode_record for the records of a `batch` that this accepts.
  bool can_decode_batch(const SharedBatch& batch) const;

  // Passes the records from `index` on that have no output, and returns the index of the next one.
  // That can be the end of the batch. Throws the errors of that record's row filters.
  size_t skip_records(const SharedBatch& batch, size_t index);

  // For the record at which skip_records has stopped.
  void decode_record(const SharedBatch& batch, size_t index);

  // Frees the buffers that records and rows have grown. The sink must not call it.
  void release_memory();

  // Returns the dependencies of the last call's output. Returns null if its record changed the
  // stream state or gave a warning, so that every stream must decode it itself.
  const OutputDependencies* get_output_dependencies() const;

  // True if the stream may send, instead of decoding a record, the output that another decoder with
  // the same plugin, options and environment produced from it with `dependencies`.
  bool can_reuse_output(const OutputDependencies& dependencies) const;

  // True if messages are not text, so that only the *_binary_changes functions can return them.
  bool has_binary_output() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace walshift::decoding
