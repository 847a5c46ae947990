// Reads a pgoutput slot up to the transaction that inserts a marker, and resumes after a lost
// connection. Unlike pg_recvlogical, it buffers its output and measures the lag. Finally it prints
// the number of transactions, their digest and the number of reconnections. With
// --backfill-seconds it instead checks a backfill of parcels, and prints the number of its rows.

#include <endian.h>
#include <fmt/format.h>
#include <poll.h>
#include <xxhash.h>

#include <CLI/CLI.hpp>
#include <charconv>
#include <chrono>
#include <cstring>
#include <fstream>
#include <thread>

#include "libpq_support.h"

namespace bench {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kTimeout = 120s;
constexpr auto kRetryDelay = 50ms;
constexpr auto kStatusInterval = 1s;
constexpr int64_t kPostgresEpochSeconds = 946'684'800;
constexpr uint64_t kTransactionsPerLagSample = 16;
constexpr size_t kDataHeaderSize = 25;

struct Options {
  std::string dsn;
  std::string slot_name;
  std::string marker;
  double backfill_seconds = 0;
  std::string output_path = "/dev/null";
  std::string lag_path = "/dev/null";
};

uint64_t read_integer(std::string_view message, size_t offset) {
  uint64_t value = 0;
  message.copy(reinterpret_cast<char*>(&value), sizeof(value), offset);
  return be64toh(value);
}

// Returns the first column of an Insert, or of an Update without an old key.
uint64_t read_key(std::string_view message) {
  constexpr size_t kLengthOffset = 9;
  const std::string_view text =
      message.substr(kLengthOffset + 4, read_integer(message, kLengthOffset) >> 32);
  uint64_t key = 0;
  std::from_chars(text.data(), text.data() + text.size(), key);
  return key;
}

class Consumer {
 public:
  explicit Consumer(const Options& options)
      : options_(options),
        output_(options.output_path, std::ios::binary),
        lag_output_(options.lag_path, std::ios::binary) {}

  void run_to_end() {
    int connection_count = 0;
    while (!is_finished_) {
      if (try_start_stream()) {
        ++connection_count;
        read_messages();
      }
      if (!is_finished_ && Clock::now() > deadline_) {
        exit_with_error(fmt::format("slot {} delivered no transaction for {} s. {}",
                                    options_.slot_name, kTimeout / 1s,
                                    PQerrorMessage(connection_.get())));
      }
      std::this_thread::sleep_for(is_finished_ ? 0ms : kRetryDelay);
    }
    if (!output_.flush() || !lag_output_.flush()) {
      exit_with_error("cannot write " + options_.output_path + " or " + options_.lag_path);
    }
    if (is_backfill()) {
      fmt::print("{}\n", last_inserted_key_);
    } else {
      fmt::print("{} {} {}\n", transaction_count_, digest_, connection_count - 1);
    }
  }

 private:
  bool is_backfill() const { return options_.backfill_seconds > 0; }

  bool is_backfill_over() const {
    return is_backfill() && Clock::now() - start_time_ >= 1s * options_.backfill_seconds;
  }

  // Fails until the slot exists.
  bool try_start_stream() {
    connection_.reset(PQconnectdb((options_.dsn + " replication=database").c_str()));
    const std::string command = fmt::format(
        "START_REPLICATION SLOT {} LOGICAL {:X}/{:X} "
        "(proto_version '1', publication_names '{}')",
        options_.slot_name, end_lsn_ >> 32, end_lsn_ & UINT32_MAX,
        is_backfill() ? "parcels" : "all_tables");
    transaction_.clear();
    pending_digest_ = digest_;
    pending_inserted_key_ = last_inserted_key_;
    return PQstatus(connection_.get()) == CONNECTION_OK &&
           PQresultStatus(Result(PQexec(connection_.get(), command.c_str())).get()) ==
               PGRES_COPY_BOTH;
  }

  // Returns at the marker, the timeout or the end of the stream.
  void read_messages() {
    while (!is_finished_) {
      char* bytes = nullptr;
      const int size = PQgetCopyData(connection_.get(), &bytes, /*async=*/1);
      const std::unique_ptr<char, LibpqDeleter> owner(bytes);
      if (size < 0 || (size == 0 && !wait_for_input())) {
        return;
      }
      const std::string_view message(bytes, size);
      if (message.starts_with('w')) {
        handle_message(message.substr(kDataHeaderSize));
      } else if (message.starts_with('k') && message.back() != 0) {
        send_status();
      }
    }
  }

  bool wait_for_input() {
    if (Clock::now() >= status_time_) {
      send_status();
    }
    pollfd descriptor{PQsocket(connection_.get()), POLLIN};
    poll(&descriptor, 1, kStatusInterval / 1ms);
    is_finished_ = is_backfill_over();
    return Clock::now() < deadline_ && PQconsumeInput(connection_.get());
  }

  void send_status() {
    status_time_ = Clock::now() + kStatusInterval;
    // The written, flushed and applied LSNs, and then a time and a flag that stay 0.
    std::array<char, 34> message{'r'};
    const uint64_t lsn = htobe64(end_lsn_);
    for (const size_t offset : {1, 9, 17}) {
      std::memcpy(&message[offset], &lsn, sizeof(lsn));
    }
    PQputCopyData(connection_.get(), message.data(), message.size());
    PQflush(connection_.get());
  }

  // The output has pg_recvlogical's format, but only whole transactions.
  void handle_message(std::string_view message) {
    transaction_.append(message).push_back('\n');
    if (!message.starts_with('R')) {  // Each connection repeats the Relation messages.
      pending_digest_ = XXH3_64bits_withSeed(message.data(), message.size(), pending_digest_);
    }
    if (is_backfill()) {
      check_backfill_message(message);
    }
    if (message.starts_with('C')) {
      end_lsn_ = read_integer(message, 10);
      digest_ = pending_digest_;
      output_ << transaction_;
      last_inserted_key_ = pending_inserted_key_;
      is_finished_ = is_after_marker_ || is_backfill_over();
      transaction_.clear();
      if (transaction_count_++ % kTransactionsPerLagSample == 0) {
        write_lag_sample(read_integer(message, 18));
      }
      deadline_ = Clock::now() + kTimeout;
    }
    is_after_marker_ =
        !is_backfill() && message.starts_with('I') && message.ends_with(options_.marker);
  }

  // The keys of parcels are consecutive from 1, and the workload only updates them.
  void check_backfill_message(std::string_view message) {
    if ((message.starts_with('I') && read_key(message) != ++pending_inserted_key_) ||
        (message.starts_with('U') && read_key(message) > pending_inserted_key_)) {
      exit_with_error(fmt::format("the backfill sent {} for key {} at position {}", message[0],
                                  read_key(message), pending_inserted_key_));
    }
  }

  // Two doubles: the Unix times of the commit, on the primary's clock, and of its receipt.
  void write_lag_sample(uint64_t commit_microseconds) {
    const std::array<double, 2> times = {
        static_cast<double>(commit_microseconds) / 1e6 + kPostgresEpochSeconds,
        std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count()};
    lag_output_.write(reinterpret_cast<const char*>(times.data()), sizeof(times));
  }

  const Options& options_;
  std::ofstream output_;
  std::ofstream lag_output_;
  Connection connection_;
  const Clock::time_point start_time_ = Clock::now();
  Clock::time_point deadline_ = start_time_ + kTimeout;
  Clock::time_point status_time_;
  std::string transaction_;
  uint64_t end_lsn_ = 0;
  uint64_t transaction_count_ = 0;
  uint64_t digest_ = 0;
  uint64_t pending_digest_ = 0;  // Includes transaction_.
  uint64_t last_inserted_key_ = 0;
  uint64_t pending_inserted_key_ = 0;  // Includes transaction_.
  bool is_after_marker_ = false;
  bool is_finished_ = false;
};

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  bench::Options options;
  CLI::App app("Reads the publication all_tables from a pgoutput slot, up to a marker.");
  app.add_option("--dsn", options.dsn, "A libpq connection string of keywords and values")
      ->envname("STREAM_CONSUMER_DSN")
      ->required();
  app.add_option("--slot", options.slot_name, "The slot, which may be created later")->required();
  CLI::Option_group* const end = app.add_option_group("End of the stream");
  end->add_option("--marker", options.marker, "The end of the last transaction's last insert");
  end->add_option("--backfill-seconds", options.backfill_seconds,
                  "Reads the publication parcels for this long");
  end->require_option(1);
  app.add_option("--output-file", options.output_path, "Receives the messages");
  app.add_option("--lag-file", options.lag_path, "Receives the times of commit and receipt");
  CLI11_PARSE(app, argc, argv);
  bench::Consumer(options).run_to_end();
}
