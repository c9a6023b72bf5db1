#pragma once

#include <unistd.h>

#include <cstdint>

namespace wutong::host {

inline uint64_t GetPhysicalMemoryBytes() { return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE); }

}  // namespace wutong::host
