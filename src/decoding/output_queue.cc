#include "decoding/output_queue.h"

#include <atomic>

#include "common/checksum.h"
#include "runtime/task.h"
#include "transaction/spill_directory.h"

namespace walshift::decoding {
namespace {

std::atomic<size_t> total_memory_size = 0;

}  // namespace

OutputQueue::~OutputQueue() {
  total_memory_size -= reservation_.get_size();
  close_file();
}

void OutputQueue::add_block(std::string_view bytes) {
  if (bytes.empty()) {
    return;
  }
  size_ += bytes.size();
  const bool fits_in_memory = total_memory_size + bytes.size() <= get_memory_budget() / 16;
  if (!fits_in_memory && !is_over_limit_ && try_write_block(bytes)) {
    blocks_.push_back({{}, bytes.size(), compute_checksum(bytes)});
    return;
  }
  is_over_limit_ |= !fits_in_memory;
  total_memory_size += bytes.size();
  reservation_.force_add_bytes(bytes.size());
  blocks_.push_back({std::string(bytes), bytes.size()});
}

// A full disk must not end a stream: the consumer's progress is what frees WAL.
bool OutputQueue::try_write_block(std::string_view bytes) {
  if (directory_ == nullptr) {
    return false;
  }
  try {
    runtime::run_blocking([&] {
      directory_->check_disk_space(bytes.size());
      if (!file_) {
        file_ = directory_->create_file();
      }
      file_->write_at(write_offset_, bytes);
    });
  } catch (const Error&) {
    return false;
  }
  write_offset_ += bytes.size();
  return true;
}

void OutputQueue::take_block(std::string& output) {
  Block& block = blocks_.front();
  if (block.bytes.empty()) {
    std::string bytes(block.size, '\0');
    runtime::run_blocking([&] {
      if (file_->read_at(read_offset_, bytes.data(), block.size) != block.size ||
          compute_checksum(bytes) != block.checksum) {
        throw Error(sql_state::kDataCorrupted, "a temporary file has a corrupt block at offset {}",
                    read_offset_);
      }
    });
    block.bytes = std::move(bytes);
    read_offset_ += block.size;
  } else {
    total_memory_size -= block.size;
    reservation_.release_bytes(block.size);
  }
  if (output.empty()) {
    output.swap(block.bytes);
  } else {
    output += block.bytes;
  }
  size_ -= block.size;
  blocks_.pop_front();
  if (blocks_.empty()) {
    is_over_limit_ = false;
    close_file();
  }
}

void OutputQueue::close_file() {
  if (file_) {
    directory_->discard_file(*std::exchange(file_, std::nullopt));
  }
  read_offset_ = write_offset_ = 0;
}

}  // namespace walshift::decoding
