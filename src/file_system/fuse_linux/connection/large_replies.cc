#include "fuse_linux/connection/large_replies.h"

#include "fuse_linux/connection/device.h"
#include "runtime/bulk_work.h"

namespace wutong::fuse {

Task<> LargeReplies::SendReply(int device_fd, uint64_t unique, std::vector<Buffer> pieces) {
  size_t size = 0;
  for (const Buffer& piece : pieces) size += piece.size();
  ++*pending_count_;
  const int error = co_await RunBulkWork(
      size, [device_fd, unique, pieces = std::move(pieces), pending_count = pending_count_] {
        std::vector<iovec> segments;
        segments.reserve(pieces.size());
        for (const Buffer& piece : pieces) segments.push_back(MakeByteSegment(piece.GetView()));
        const int result = WriteMessage(device_fd, unique, 0, segments);
        if (--*pending_count == 0) pending_count->notify_all();
        return result;
      });
  ReportReplyError(unique, error);
}

void LargeReplies::WaitForWrites() const {
  while (const int count = *pending_count_) pending_count_->wait(count);
}

}  // namespace wutong::fuse
