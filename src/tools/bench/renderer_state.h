#pragma once

#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/result.h"

namespace wutong::bench {

// What a renderer's process has besides the frame that it is publishing: idle threads, descriptors,
// and a file that is mapped for writing.
class RendererState {
 public:
  // Creates and removes a file in each of `directories`.
  static Result<std::unique_ptr<RendererState>> Create(const std::vector<std::string>& directories,
                                                       size_t host_index);
  RendererState(const RendererState&) = delete;
  ~RendererState();

 private:
  RendererState() = default;

  std::vector<std::jthread> threads_;
  std::vector<int> descriptors_;
  std::vector<void*> mappings_;
  std::vector<std::string> paths_;
};

}  // namespace wutong::bench
