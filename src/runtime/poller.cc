#include "runtime/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <system_error>

#include "common/check.h"

namespace walshift::runtime {
namespace {

constexpr size_t kMaxEventCount = 256;

int check_result(int result, std::string_view function_name) {
  if (result < 0) {
    throw Error(sql_state::kConnectionFailure, "{} failed: {}", function_name,
                std::generic_category().message(errno))
        .mark_fatal();
  }
  return result;
}

void add_to_epoll(int epoll_descriptor, int descriptor, uint32_t events) {
  epoll_event event{.events = events | EPOLLET, .data = {.fd = descriptor}};
  check_result(::epoll_ctl(epoll_descriptor, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

}  // namespace

Poller::Poller()
    : epoll_descriptor_(check_result(::epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      interrupt_descriptor_(check_result(::eventfd(0, EFD_CLOEXEC), "eventfd")) {
  add_to_epoll(epoll_descriptor_, interrupt_descriptor_, EPOLLIN);
}

Poller::~Poller() {
  ::close(interrupt_descriptor_);
  ::close(epoll_descriptor_);
}

void Poller::collect_events(TimePoint deadline, WakeupList& wakeups) {
  timespec timeout{};
  if (deadline != kNoDeadline) {
    const Duration remaining = std::max(deadline - get_monotonic_time(), Duration::zero());
    timeout = {remaining / 1s, remaining % 1s / 1ns};
  }
  std::array<epoll_event, kMaxEventCount> events;
  const int event_count = ::epoll_pwait2(epoll_descriptor_, events.data(), events.size(),
                                         deadline == kNoDeadline ? nullptr : &timeout, nullptr);
  if (event_count <= 0) {
    WALSHIFT_CHECK(event_count == 0 || errno == EINTR);
    return;
  }
  std::array<PolledDescriptor*, kMaxEventCount> targets;
  const LockGuard lock(mutex_);
  for (int index = 0; index < event_count; ++index) {
    const auto found = descriptors_.find(int{events[index].data.fd});
    targets[index] = found != descriptors_.end() ? found->second : nullptr;
    prefetch_object(targets[index]);
  }
  for (int index = 0; index < event_count; ++index) {
    if (targets[index] != nullptr) {
      targets[index]->handle_events(events[index].events, wakeups);
    }
  }
}

// Each write is a new edge, so the counter is never read. It has 64 bits.
void Poller::interrupt() { ::eventfd_write(interrupt_descriptor_, 1); }

PolledDescriptor::PolledDescriptor(std::shared_ptr<Poller> poller, int number)
    : poller_(std::move(poller)), number_(number) {
  // Under the mutex, so that the first event finds the entry.
  const LockGuard lock(poller_->mutex_);
  try {
    add_to_epoll(poller_->epoll_descriptor_, number_, EPOLLIN | EPOLLRDHUP);
  } catch (const Error&) {
    ::close(number_);
    throw;
  }
  poller_->descriptors_[number_] = this;
}

PolledDescriptor::~PolledDescriptor() {
  {
    const LockGuard lock(poller_->mutex_);
    poller_->descriptors_.erase(number_);
  }
  ::close(number_);
}

void PolledDescriptor::handle_events(uint32_t events, WakeupList& wakeups) {
  constexpr uint32_t kFailureEvents = EPOLLERR | EPOLLHUP;
  if ((events & (kFailureEvents | EPOLLRDHUP)) != 0) {
    has_input_ended_ = true;
  }
  const LockGuard lock(mutex_);
  for (const Direction direction : {kRead, kWrite}) {
    if ((events & (kFailureEvents | (direction == kRead ? EPOLLIN | EPOLLRDHUP : EPOLLOUT))) != 0) {
      is_ready_[direction] = true;
      if (waiters_[direction]) {
        wakeups.add_task(std::move(waiters_[direction]));
      }
    }
  }
}

bool PolledDescriptor::wait_until_ready(Direction direction, TimePoint deadline,
                                        Interrupts interrupts) {
  const Alarm alarm(*this, direction);
  const WaitScope scope(direction == kRead ? WaitEvent::kClientRead : WaitEvent::kClientWrite);
  return Task::get_current().wait_until([&] { return is_ready(direction); }, deadline, interrupts);
}

PolledDescriptor::Alarm::Alarm(PolledDescriptor& descriptor, Direction direction)
    : descriptor_(descriptor), direction_(direction) {
  const LockGuard lock(descriptor_.mutex_);
  descriptor_.waiters_[direction_] = Task::get_current().shared_from_this();
  // Not earlier, because a Unix-domain socket has this event whenever its peer has read.
  if (direction == kWrite && !std::exchange(descriptor_.has_write_events_, true)) {
    epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET,
                      .data = {.fd = descriptor_.number_}};
    WALSHIFT_CHECK(::epoll_ctl(descriptor_.poller_->epoll_descriptor_, EPOLL_CTL_MOD,
                               descriptor_.number_, &event) == 0);
  }
}

PolledDescriptor::Alarm::~Alarm() {
  const LockGuard lock(descriptor_.mutex_);
  descriptor_.waiters_[direction_] = nullptr;
}

}  // namespace walshift::runtime
