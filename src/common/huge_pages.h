#pragma once

// Transparent huge pages for the heap save processor time, but would multiply the memory of an idle
// or small node. A program that calls this function therefore starts without them.
namespace walshift {

// Enables huge pages for good once the process and its memory budget are large. Call it
// periodically.
void enable_huge_pages_if_large();

}  // namespace walshift
