#include "transaction/apply/notification_hub.h"

#include <algorithm>

#include "transaction/notification.h"

namespace walshift::transaction {

using EntryPtr = NotificationHub::EntryPtr;

void NotificationHub::Listener::add_channel(const std::string& channel) {
  const LockGuard guard(hub_.mutex_);
  hub_.add_channel(*this, channel);
}

void NotificationHub::Listener::remove_channel(const std::string& channel) {
  const Channels::node_type removed = channels_.extract(channel);
  if (!removed) {
    return;
  }
  const LockGuard guard(hub_.mutex_);
  if (const auto entry = hub_.channels_.find(removed.value());
      entry != hub_.channels_.end() && entry->second.erase(this) > 0 && entry->second.empty()) {
    hub_.channels_.erase(entry);
  }
  if (channels_.empty()) {
    hub_.clear_backlog(*this);
    hub_.listeners_.erase(this);
  }
}

NotificationHub::Listener::~Listener() {
  while (!channels_.empty()) {
    remove_channel(*channels_.begin());
  }
}

void NotificationHub::Listener::resume_channels(const Channels& channels, Lsn lsn) {
  const LockGuard guard(hub_.mutex_);
  for (const std::string& channel : channels) {
    hub_.add_channel(*this, channel);
  }
  has_missed_entry_ = !channels_.empty() && lsn < hub_.history_start_lsn_;
  for (auto entry = std::ranges::upper_bound(hub_.history_, lsn, {}, &Entry::commit_lsn);
       entry != hub_.history_.end(); ++entry) {
    if (channels_.contains(decode_notification((*entry)->value).channel)) {
      hub_.queue_entry(*this, *entry);
    }
  }
}

std::optional<std::vector<EntryPtr>> NotificationHub::Listener::take_entries() {
  const LockGuard guard(hub_.mutex_);
  return has_missed_entry_ ? std::nullopt : std::optional(hub_.clear_backlog(*this));
}

void NotificationHub::add_channel(Listener& listener, const std::string& channel) {
  listener.channels_.insert(channel);
  listeners_.insert(&listener);
  channels_[channel].insert(&listener);
}

void NotificationHub::queue_entry(Listener& listener, const EntryPtr& entry) {
  const size_t size = get_notification_size(entry->value);
  listener.entries_.push_back(entry);
  listener.backlog_size_ += size;
  backlog_size_ += sizeof(EntryPtr) + (reference_counts_[entry.get()]++ == 0 ? size : 0);
}

std::vector<EntryPtr> NotificationHub::clear_backlog(Listener& listener) {
  for (const EntryPtr& entry : listener.entries_) {
    backlog_size_ -= sizeof(EntryPtr);
    if (const auto count = reference_counts_.find(entry.get()); --count->second == 0) {
      reference_counts_.erase(count);
      backlog_size_ -= get_notification_size(entry->value);
    }
  }
  listener.backlog_size_ = 0;
  return std::exchange(listener.entries_, {});
}

void NotificationHub::drop_backlog(Listener& listener, runtime::WakeupList& wakeups) {
  clear_backlog(listener);
  listener.has_missed_entry_ = true;
  wakeups.add_task(listener.task_);
}

void NotificationHub::add_notification(std::string_view value, Lsn commit_lsn) {
  decode_notification(value);  // A malformed entry must fail before the mutex is taken.
  new_entries_.push_back(std::make_shared<const Entry>(Entry{commit_lsn, std::string(value)}));
}

void NotificationHub::add_chunk_notification(Lsn begin_lsn, std::string_view value) {
  chunked_values_[begin_lsn].emplace_back(value);
}

void NotificationHub::commit_chunked_transaction(Lsn begin_lsn, Lsn commit_lsn) {
  if (begin_lsn < start_lsn_) {  // Its earlier chunks were applied before a restart.
    runtime::WakeupList wakeups;
    const LockGuard guard(mutex_);
    history_start_lsn_ = commit_lsn;
    for (Listener* listener : listeners_) {
      drop_backlog(*listener, wakeups);
    }
  }
  if (const auto values = chunked_values_.extract(begin_lsn)) {
    for (const std::string& value : values.mapped()) {
      add_notification(value, commit_lsn);
    }
  }
}

void NotificationHub::dispatch_entries() {
  runtime::WakeupList wakeups;
  const LockGuard guard(mutex_);
  for (EntryPtr& entry : std::exchange(new_entries_, {})) {
    if (const auto channel = channels_.find(std::string(decode_notification(entry->value).channel));
        channel != channels_.end()) {
      for (Listener* listener : channel->second) {
        if (listener->has_missed_entry_) {
          continue;
        }
        if (listener->entries_.empty()) {
          wakeups.add_task(listener->task_);
        }
        queue_entry(*listener, entry);
      }
    }
    while (backlog_size_ > limits_.backlog_size) {
      drop_backlog(**std::ranges::max_element(listeners_, {}, &Listener::backlog_size_), wakeups);
    }
    history_size_ += get_notification_size(entry->value);
    history_.push_back(std::move(entry));
    for (; history_size_ > limits_.history_size; history_.pop_front()) {
      history_size_ -= get_notification_size(history_.front()->value);
      history_start_lsn_ = std::max(history_start_lsn_, history_.front()->commit_lsn);
    }
  }
}

double NotificationHub::get_usage() const {
  const LockGuard guard(mutex_);
  return static_cast<double>(backlog_size_) / static_cast<double>(limits_.backlog_size);
}

}  // namespace walshift::transaction
