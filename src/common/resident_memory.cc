#include "common/resident_memory.h"

#include <unistd.h>

#include <fstream>

namespace walshift {

size_t read_anonymous_memory_size() {
  size_t total_pages = 0;
  size_t resident_pages = 0;
  size_t file_pages = 0;
  std::ifstream("/proc/self/statm") >> total_pages >> resident_pages >> file_pages;
  return (resident_pages - file_pages) * sysconf(_SC_PAGESIZE);
}

}  // namespace walshift
