// Sends the replies that the kernel caches, and records them. Call these without suspending after
// the values were read or prepared. Each returns false if the reply was dropped.
#pragma once

#include "fuse/handler_context.h"

namespace wutong::fuse {

struct EntryReply {
  const EntryKey& key;
  InodePointer record;  // Null if the name is absent.
  fs::Attributes attributes;
  // Upper bounds.
  Duration attribute_timeout{};
  Duration entry_timeout{};
  const fuse_open_out* opened = nullptr;  // Set for CREATE.
};

fuse_attr ConvertAttributes(const fs::Attributes& attributes);
bool SendEntry(HandlerContext& context, Request& request, const EntryReply& entry);
bool SendAttributes(HandlerContext& context, Request& request, InodeRecord& record,
                    const fs::Attributes& attributes, Duration max_timeout);

// Call just before a reply with an ACL or its absence, which the kernel caches without a timeout.
void GrantAcl(HandlerContext& context, InodeRecord& record);

}  // namespace wutong::fuse
