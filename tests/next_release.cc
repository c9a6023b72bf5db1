// Linked into build/tests/wutong_next_release only, and never into the product. Makes the program
// behave as a later release would: it supports one more wire version and feature level, and every
// message and stored structure that it encodes has a field that this release does not know.

#include "base/codec.h"
#include "rpc/versions.h"

namespace {

[[gnu::constructor]] void ImitateNextRelease() {
  ++wutong::rpc::SupportedVersions::wire_versions.max;
  ++wutong::rpc::SupportedVersions::feature_levels.max;
  wutong::Encoder::adds_unknown_fields = true;
}

}  // namespace
