#include <set>

#include "node/node.h"
#include "server/logical/registration.h"
#include "server/logical/slot_reader.h"
#include "server/session/deferred_advances.h"
#include "server/session/session.h"
#include "sql/functions/registry.h"
#include "transaction/database.h"
#include "types/invalid_text.h"

// pg_logical_slot_{get,peek}_[binary_]changes.
namespace walshift::server {
namespace {

using types::Value;

// A larger result is decoded in batches of this size.
constexpr size_t kMaxBufferedSize = size_t{16} << 20;

// A large row exists as queued bytes, as a value, and in the connection's buffer, for bytea in hex.
constexpr size_t kRowCopyCount = 4;
runtime::MemoryPool row_pool("a decoded change");

struct Variant {
  bool is_consuming;
  bool is_binary;
};

decoding::PluginOptions make_plugin_options(std::span<const Value> values) {
  if (values.size() % 2 != 0) {
    throw Error(sql_state::kFeatureNotSupported, "options must have an even number of elements");
  }
  decoding::PluginOptions options;
  for (size_t index = 0; index < values.size(); index += 2) {
    if (values[index].is_null() || values[index + 1].is_null()) {
      throw Error(sql_state::kNullValueNotAllowed, "options must not contain nulls");
    }
    options.push_back(
        {std::string(values[index].get_text()), std::string(values[index + 1].get_text())});
  }
  return options;
}

// Ends the statement's budget before it is throttled: like a stream, a consumer that polls must be
// able to catch up on a busy node.
void exempt_from_throttling() {
  if (runtime::Task& task = runtime::Task::get_current();
      task.get_workload_class() == runtime::WorkloadClass::kBackground) {
    task.set_workload_class(runtime::WorkloadClass::kBackground);
  }
}

class ChangeGenerator final : private decoding::MessageSink {
 public:
  ChangeGenerator(const sql::FunctionCall& call, Variant variant)
      : session_(get_session(call.session)), is_consuming_(variant.is_consuming) {
    if (call[0].is_null()) {
      throw Error(sql_state::kNullValueNotAllowed, "slot name must not be null");
    }
    // As in PostgreSQL, zero also means no limit.
    const Lsn upto_lsn =
        call[1].is_null() || call[1].get_lsn() == kInvalidLsn ? kMaxLsn : call[1].get_lsn();
    if (!call[2].is_null() && call[2].get_integer() != 0) {
      max_row_count_ = call[2].get_integer();
    }
    decoding::MessageSink& sink = *this;
    acquisition_ = session_.get_deferred_advances().acquire_slot(std::string(call[0].get_text()));
    if (acquisition_->get_slot().scope == slot::Scope::kLocal) {
      session_.record_local_slot();
    }
    start_lsn_ = acquisition_->get_slot().confirmed_lsn;
    reader_.emplace(session_, *acquisition_, kInvalidLsn,
                    session_.get_node().get_wal().get_wal_position(upto_lsn),
                    make_plugin_options(call.arguments.subspan(3)), sink);
    if (!is_consuming_) {
      reader_->mark_as_peek();
    }
    if (reader_->has_binary_output() && !variant.is_binary) {
      throw Error(sql_state::kFeatureNotSupported,
                  "logical decoding output plugin \"{}\" produces binary output, but the function "
                  "expects textual data",
                  acquisition_->get_slot().plugin)
          .with_hint(
              "Use pg_logical_slot_get_binary_changes or pg_logical_slot_peek_binary_changes.");
    }
    // A message can have any bytes, and an error would block the slot.
    if (!variant.is_binary) {
      escape_prefix_ = acquisition_->get_slot().plugin == "wal2json" ? R"(\\x)" : R"(\x)";
    }
    limit_lsn_ = session_.get_node().get_database().get_applied_watermark().get_lsn();
  }

  ~ChangeGenerator() override {
    if (!row_memory_.expired()) {
      session_.get_row_memory().reset();
    }
  }

  bool read_row(types::Row& row) {
    exempt_from_throttling();
    session_.get_row_memory().reset();
    if (unread_rows_.is_at_end()) {
      if (batch_.is_empty() && reader_) {
        decode_batch();
        end_block();
      }
      if (batch_.is_empty()) {
        *is_at_end_ = true;
        return false;
      }
      read_block_.clear();
      batch_.take_block(read_block_);
      unread_rows_ = ByteReader(read_block_);
    }
    row.resize(3);
    row[0] = Value::from_lsn(unread_rows_.read_fixed<Lsn>());
    row[1] = Value::from_integer(unread_rows_.read_fixed<uint32_t>());
    const size_t size = unread_rows_.read_varint();
    row[2] = size <= unread_rows_.get_remaining().size()
                 ? Value::from_bytes(unread_rows_.read_bytes(size))
                 : read_long_data(size);
    if (!escape_prefix_.empty()) {
      row[2] = types::escape_invalid_text(std::move(row[2]), escape_prefix_);
    }
    // A LIMIT that equals the row count does not ask for another row.
    *is_at_end_ = !reader_ && batch_.is_empty() && unread_rows_.is_at_end();
    return true;
  }

 private:
  Value read_long_data(size_t size) {
    row_memory_ = session_.get_row_memory() =
        wait_for_memory(row_pool, kRowCopyCount * size, runtime::Interrupts::kAll);
    std::string data;
    data.reserve(size);
    while (data.size() < size) {
      batch_.take_block(data);
    }
    return Value::from_bytes(data);
  }

  void decode_batch() {
    while (batch_.get_size() < kMaxBufferedSize && !batch_.is_over_limit()) {
      exempt_from_throttling();
      block_size_ = DecodingMemory::get_buffer_size();
      runtime::check_interrupts();
      const bool is_at_limit = row_count_ >= max_row_count_;
      if ((is_at_limit && !reader_->is_inside_transaction()) || !reader_->decode_step(limit_lsn_)) {
        if (continue_backfill()) {
          continue;
        }
        // The slot is further back if an earlier call was undone between two batches.
        if (is_consuming_ && acquisition_->get_slot().confirmed_lsn == start_lsn_) {
          runtime::check_interrupts();
          session_.get_deferred_advances().advance_slot(
              acquisition_, reader_->get_position(), reader_->confirm_backfill(reader_->get_lsn()),
              /*is_caught_up=*/reader_->get_lsn() >= limit_lsn_, /*has_rows=*/row_count_ != 0,
              DeferredAdvances::Receiver{lifetime_, is_at_end_});
        }
        reader_.reset();
        acquisition_.reset();
        return;
      }
    }
    reader_->release_memory();
  }

  // A call has chunks logged until it has a row of one, so that an empty result means that the copy
  // is complete, and a repeated peek returns the same chunks. Returns false if it logged none.
  bool continue_backfill() {
    if (has_backfill_rows_ || !reader_->request_backfill()) {
      return false;
    }
    node::Node& node = session_.get_node();
    node.get_slot_service().synchronize_slots();
    limit_lsn_ = node.get_database().get_applied_watermark().get_lsn();
    return true;
  }

  void write_message(Lsn lsn, Xid xid, std::string_view bytes, bool) override {
    write_row_header(lsn, xid, bytes.size());
    if (bytes.size() <= block_size_) {
      write_block_ += std::exchange(bytes, {});
    }
    if (!bytes.empty() || write_block_.size() >= block_size_) {
      end_block();
    }
    batch_.add_block(bytes);
  }

  void write_long_message(Lsn lsn, Xid xid, decoding::OutputQueue& blocks) override {
    write_row_header(lsn, xid, blocks.get_size());
    for (end_block(); !blocks.is_empty(); end_block()) {
      blocks.take_block(write_block_);
    }
  }

  // A message is returned as one value, and the session copies that.
  size_t get_max_message_size() const override {
    return std::min(types::kMaxValueSize, get_work_memory_limit() / 2);
  }

  void write_row_header(Lsn lsn, Xid xid, size_t data_size) {
    // Before the slot is advanced past the message.
    types::check_value_size(data_size);
    ByteWriter writer(write_block_);
    writer.write_fixed(lsn + reader_->get_client_lsn_offset());
    writer.write_fixed(static_cast<uint32_t>(xid));
    writer.write_varint(data_size);
    ++row_count_;
    has_backfill_rows_ |= xid == decoding::kBackfillXid;
  }

  void end_block() {
    batch_.add_block(write_block_);
    write_block_.clear();
  }

  // Notices are buffered until the batch ends, and a plugin can repeat one for each row.
  void report_warning(const Error& warning) override {
    if (sent_warnings_.insert(warning.get_message()).second) {
      session_.send_notice(sql::NoticeSeverity::kWarning, warning);
    }
  }

  Session& session_;
  const bool is_consuming_;
  std::string_view escape_prefix_;  // Empty if the result is binary.
  Lsn start_lsn_ = kInvalidLsn;
  Lsn limit_lsn_ = kInvalidLsn;
  int64_t max_row_count_ = std::numeric_limits<int64_t>::max();
  int64_t row_count_ = 0;
  bool has_backfill_rows_ = false;
  std::set<std::string> sent_warnings_;
  // The LSN, xid, data size and data of each row. Long data has blocks of its own.
  decoding::OutputQueue batch_{&session_.get_node().get_database().get_spill_directory()};
  size_t block_size_ = 0;
  std::string write_block_;
  std::string read_block_;
  ByteReader unread_rows_{read_block_};
  std::weak_ptr<void> row_memory_;
  // See DeferredAdvances::Receiver.
  const std::shared_ptr<const void> lifetime_ = std::make_shared<bool>();
  const std::shared_ptr<bool> is_at_end_ = std::make_shared<bool>(false);
  DeferredAdvances::AcquisitionPtr acquisition_;
  std::optional<SlotReader> reader_;  // Empty after the last batch.
};

}  // namespace

void register_change_functions(sql::FunctionRegistry& registry) {
  for (const Variant variant :
       {Variant{true, false}, {true, true}, {false, false}, {false, true}}) {
    registry.add_function({
        .name = fmt::format("pg_logical_slot_{}_{}changes", variant.is_consuming ? "get" : "peek",
                            variant.is_binary ? "binary_" : ""),
        .parameters = {{types::kName, "slot_name"},
                       {types::kPgLsn, "upto_lsn"},
                       {types::kInt4, "upto_nchanges"},
                       {types::kText, "options", Value::from_array({})}},
        .output_columns = {{"lsn", types::kPgLsn},
                           {"xid", types::kXid},
                           {"data", variant.is_binary ? types::kBytea : types::kText}},
        .volatility = sql::Volatility::kVolatile,
        .effect = variant.is_consuming ? sql::Effect::kConsumesChanges : sql::Effect::kUnspecified,
        .is_strict = false,
        .is_variadic = true,
        .generate = [variant](const sql::FunctionCall& call) -> sql::RowGenerator {
          return std::bind_front(&ChangeGenerator::read_row,
                                 std::make_shared<ChangeGenerator>(call, variant));
        },
    });
  }
}

}  // namespace walshift::server
