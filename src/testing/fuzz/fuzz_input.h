#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/block.h"
#include "base/codec.h"

namespace wutong::fuzz {

// Interprets a fuzzer's bytes as choices. Past the end, every choice is 0, which changes nothing.
class FuzzInput {
 public:
  explicit FuzzInput(std::string_view bytes) : bytes_(bytes) {}

  bool IsEmpty() const { return bytes_.empty(); }
  uint8_t ReadByte();
  size_t ReadIndex(size_t count) { return ReadByte() % count; }
  // Up to 255 bytes.
  std::string ReadString();
  std::string ReadRemainder() { return std::string(std::exchange(bytes_, {})); }

  // Makes `value` a likely result of mutating an integer, as for a block number that exists.
  void AddKnownValue(uint64_t value) { known_values_.push_back(value); }

  // Changes some fields of a value of any type that the codec supports. This reaches the code
  // behind checksums and decoders, which raw bytes rarely pass.
  template <typename T>
  void MutateValue(T& value) {
    using codec_internal::kIsInstance;
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(MutateInteger(std::to_underlying(value)));
    } else if constexpr (std::is_integral_v<T>) {
      value = static_cast<T>(MutateInteger(value));
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      value = T(MutateInteger(value.count()));
    } else if constexpr (std::is_same_v<T, Buffer>) {
      if (ShouldChange()) value = ReadBuffer();
    } else if constexpr (std::is_same_v<T, std::string>) {
      if (ShouldChange()) value = ReadString();
    } else if constexpr (kIsInstance<T, std::optional>) {
      if (ShouldChange()) value = value ? T() : T(typename T::value_type{});
      if (value) MutateValue(*value);
    } else if constexpr (kIsInstance<T, std::variant>) {
      value = Decoder(Encode(ReadIndex(std::variant_size_v<T>))).ReadValue<T>();
      std::visit([this](auto& alternative) { this->MutateValue(alternative); }, value);
    } else if constexpr (codec_internal::TupleLike<T>) {
      std::apply([this](auto&... fields) { (this->MutateValue(fields), ...); }, value);
    } else if constexpr (requires { value.begin(); }) {
      std::vector<typename codec_internal::Element<T>::Type> elements(value.begin(), value.end());
      if (ShouldChange()) elements.resize(ReadIndex(elements.size() + 4));
      for (auto& element : elements) MutateValue(element);
      value = T(elements.begin(), elements.end());
    } else if constexpr (!std::is_empty_v<T>) {
      boost::pfr::for_each_field(value, [this](auto& field) { this->MutateValue(field); });
    }
    if constexpr (std::is_same_v<T, Block>) {
      if (!ShouldChange()) value.checksums = ComputeChunkChecksums(value.data);
    }
  }

  template <typename T>
  T GenerateValue() {
    T value{};
    MutateValue(value);
    return value;
  }

 private:
  bool ShouldChange() { return ReadByte() >= 128; }
  uint64_t MutateInteger(uint64_t value);
  Buffer ReadBuffer();

  std::string_view bytes_;
  std::vector<uint64_t> known_values_{0};
};

}  // namespace wutong::fuzz
