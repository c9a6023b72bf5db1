// The binary encoding of messages and stored structures, derived from their C++ declarations.
//
// An aggregate is its fields in order. Integers and enumerations are LEB128 (signed ones
// zigzag-encoded). A string, Buffer, sequence, set or map is a count and its elements; an optional
// is a flag and its value; a variant is an index and its alternative. Every value thus starts with
// a minimal LEB128 integer; an aggregate without fields is the integer 0.
//
// A released aggregate takes new fields at its end, and declares how many it had at first:
//
//   struct Sample {
//     static constexpr size_t kBaseFieldCount = 1;  // Never changes.
//     uint64_t original = 0;
//     std::string added;
//   };
//
// The added fields form an extension, which precedes the base fields and is omitted while they all
// have their defaults. It starts with a non-minimal integer, so a reader that does not know it
// skips it, at any depth. Fields that the input lacks get their defaults. See docs/wire-format.md.
#pragma once

#include <array>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"

namespace wutong {
namespace codec_internal {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept TupleLike = requires { std::tuple_size<T>::value; };

template <typename T>
struct Element {
  using Type = typename T::value_type;
};
template <typename T>
  requires requires { typename T::mapped_type; }
struct Element<T> {
  using Type = std::pair<typename T::key_type, typename T::mapped_type>;
};

template <typename T>
concept HasAddedFields = requires { T::kBaseFieldCount; };

// The integer 0 in two bytes.
inline constexpr std::string_view kExtensionMarker("\x80\x00", 2);

template <typename T>
consteval size_t GetBaseFieldCount() {
  if constexpr (HasAddedFields<T>) {
    static_assert(T::kBaseFieldCount < boost::pfr::tuple_size_v<T>);
    return T::kBaseFieldCount;
  } else if constexpr (std::is_empty_v<T>) {
    return 0;
  } else {
    return boost::pfr::tuple_size_v<T>;
  }
}

// The number of nested aggregates that start at the first integer of a T. Their extensions are
// adjacent, and this number tells them apart.
template <typename T>
consteval uint64_t GetNestingLevel() {
  if constexpr (TupleLike<T>) {
    return GetNestingLevel<std::remove_cvref_t<std::tuple_element_t<0, T>>>();
  } else if constexpr (!std::is_aggregate_v<T>) {
    return 0;
  } else if constexpr (GetBaseFieldCount<T>() == 0) {
    return 1;
  } else {
    return 1 + GetNestingLevel<boost::pfr::tuple_element_t<0, T>>();
  }
}

enum class FieldKind : uint8_t { kBase, kAdded };

template <FieldKind kKind, typename T>
void VisitFields(T& value, auto visit) {
  boost::pfr::for_each_field(value, [&](auto& field, auto index) {
    constexpr bool kIsBase = decltype(index)::value < GetBaseFieldCount<std::remove_const_t<T>>();
    if constexpr (kIsBase == (kKind == FieldKind::kBase)) visit(field);
  });
}

}  // namespace codec_internal

// Buffers of at least this size are referenced instead of copied, by Encoder and by Decoder.
inline constexpr size_t kZeroCopyThreshold = 16 * kKiB;

class Encoder {
 public:
  // Only tests set this, before any thread starts. Every aggregate then gets an added field that no
  // reader knows, as if a later version had encoded it.
  static inline bool adds_unknown_fields = false;

  Encoder() { bytes_.reserve(256); }

  template <typename T>
  void Write(const T& value) {
    using codec_internal::kIsInstance;
    if constexpr (std::is_enum_v<T>) {
      Write(std::to_underlying(value));
    } else if constexpr (std::is_unsigned_v<T>) {
      WriteVarint(value);
    } else if constexpr (std::is_integral_v<T>) {
      WriteVarint((static_cast<uint64_t>(value) << 1) ^ (value < 0 ? ~uint64_t{0} : 0));
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      Write(value.count());
    } else if constexpr (std::is_same_v<T, Buffer>) {
      WriteVarint(value.size());
      AppendBytes(value);
    } else if constexpr (std::is_same_v<T, std::string>) {
      WriteVarint(value.size());
      bytes_.append(value);
    } else if constexpr (kIsInstance<T, std::optional>) {
      Write(value.has_value());
      if (value) Write(*value);
    } else if constexpr (kIsInstance<T, std::variant>) {
      WriteVarint(value.index());
      std::visit([this](const auto& alternative) { this->Write(alternative); }, value);
    } else if constexpr (codec_internal::TupleLike<T>) {
      std::apply([this](const auto&... fields) { (this->Write(fields), ...); }, value);
    } else if constexpr (requires { value.begin(); }) {
      WriteVarint(value.size());
      for (const auto& element : value) Write(element);
    } else {
      WriteAggregate(value);
    }
  }

  // Appends `buffer` without its size.
  void AppendBytes(const Buffer& buffer);

  // Returns the encoding as one buffer.
  Buffer Finish() const;
  // Returns the encoding in pieces, without copying large buffers.
  std::vector<Buffer> FinishSegments() const;

  // Passes the pieces of the encoding, in order, to `visit_bytes(std::string_view)` and, for large
  // buffers, to `visit_buffer(const Buffer&)`. Allocates nothing.
  void VisitSegments(auto visit_bytes, auto visit_buffer) const {
    size_t position = 0;
    for (const Reference& reference : references_) {
      visit_bytes(std::string_view(bytes_).substr(position, reference.position - position));
      visit_buffer(reference.buffer);
      position = reference.position;
    }
    visit_bytes(std::string_view(bytes_).substr(position));
  }
  size_t GetSize() const {
    size_t size = bytes_.size();
    for (const Reference& reference : references_) size += reference.buffer.size();
    return size;
  }
  // Copies the encoding to `output`, and returns the end of the copy.
  char* CopyTo(char* output) const {
    const auto copy = [&output](const auto& bytes) {
      std::memcpy(output, bytes.data(), bytes.size());
      output += bytes.size();
    };
    VisitSegments(copy, copy);
    return output;
  }
  void Clear() {
    bytes_.clear();
    references_.clear();
  }

 private:
  friend class Decoder;
  using FieldKind = codec_internal::FieldKind;

  struct Reference {
    size_t position;  // The index in `bytes_` before which `buffer` belongs.
    Buffer buffer;
  };

  template <typename T>
  void WriteAggregate(const T& value) {
    if constexpr (codec_internal::HasAddedFields<T>) {
      static const std::string default_fields = [] {
        const T default_value{};
        Encoder encoder;
        encoder.WriteFields<FieldKind::kAdded>(default_value);
        return encoder.bytes_;
      }();
      const size_t start = bytes_.size();
      WriteFields<FieldKind::kAdded>(value);
      FinishExtension(start, codec_internal::GetNestingLevel<T>(), default_fields);
    } else if (adds_unknown_fields) [[unlikely]] {
      FinishExtension(bytes_.size(), codec_internal::GetNestingLevel<T>(), {});
    }
    if constexpr (codec_internal::GetBaseFieldCount<T>() == 0) {
      WriteVarint(0);
    } else {
      WriteFields<FieldKind::kBase>(value);
    }
  }

  template <FieldKind kKind>
  void WriteFields(const auto& value) {
    codec_internal::VisitFields<kKind>(value, [this](const auto& field) { this->Write(field); });
  }

  // Turns the bytes from `start` into an extension, or removes them if they are `default_fields`.
  void FinishExtension(size_t start, uint64_t nesting_level, std::string_view default_fields);

  void WriteVarint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) bytes_.push_back(static_cast<char>(value | 0x80));
    bytes_.push_back(static_cast<char>(value));
  }

  std::string bytes_;
  std::vector<Reference> references_;
};

// Accepts arbitrary input: it never reads out of bounds, and allocates in proportion to the input.
class Decoder {
 public:
  explicit Decoder(Buffer input) : input_(std::move(input)) {}
  // Decodes the output of `encoder`, sharing its large buffers.
  explicit Decoder(const Encoder& encoder)
      : input_(Buffer::CopyFrom(encoder.bytes_)),
        references_(encoder.references_.rbegin(), encoder.references_.rend()) {}

  template <typename T>
  void Read(T& value) {
    using codec_internal::kIsInstance;
    if constexpr (std::is_enum_v<T>) {
      value = static_cast<T>(ReadValue<std::underlying_type_t<T>>());
    } else if constexpr (std::is_unsigned_v<T>) {
      const uint64_t raw = ReadVarint();
      value = static_cast<T>(raw);
      if (static_cast<uint64_t>(value) != raw) SetFailed();
    } else if constexpr (std::is_integral_v<T>) {
      const uint64_t raw = ReadVarint();
      const auto wide = static_cast<int64_t>((raw >> 1) ^ -(raw & 1));
      value = static_cast<T>(wide);
      if (value != wide) SetFailed();
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      value = T(ReadValue<typename T::rep>());
    } else if constexpr (std::is_same_v<T, Buffer>) {
      value = ReadBuffer();
    } else if constexpr (std::is_same_v<T, std::string>) {
      value = ReadBytes();
    } else if constexpr (kIsInstance<T, std::optional>) {
      value.reset();
      if (ReadValue<bool>()) value = ReadValue<typename T::value_type>();
    } else if constexpr (kIsInstance<T, std::variant>) {
      ReadAlternative<0>(ReadVarint(), value);
    } else if constexpr (codec_internal::TupleLike<T>) {
      std::apply([this](auto&... fields) { (this->Read(fields), ...); }, value);
    } else if constexpr (requires { value.begin(); }) {
      value.clear();
      for (size_t count = ReadCount(); count > 0 && !has_failed_; --count) {
        value.insert(value.end(), ReadValue<typename codec_internal::Element<T>::Type>());
      }
    } else {
      ReadAggregate(value);
    }
  }

  template <typename T>
  T ReadValue() {
    T value{};
    Read(value);
    return value;
  }

  // Reads a T that must extend to the end of the input. Fails with kCorrupt if this or any earlier
  // read met malformed input.
  template <typename T>
  Result<T> ReadLastValue() {
    T value = ReadValue<T>();
    if (has_failed_ || position_ != input_.size()) return MakeMalformedError();
    return value;
  }

  // Of an input that is one buffer.
  size_t GetRemainingSize() const { return input_.size() - position_; }
  bool HasFailed() const { return has_failed_; }

 private:
  using FieldKind = codec_internal::FieldKind;

  template <typename T>
  void ReadAggregate(T& value) {
    if constexpr (codec_internal::HasAddedFields<T>) {
      value = T{};
      if (const std::optional<size_t> end = EnterExtension(codec_internal::GetNestingLevel<T>())) {
        codec_internal::VisitFields<FieldKind::kAdded>(value, [&](auto& field) {
          if (GetConsumedSize() < *end) this->Read(field);
        });
        SkipUntil(*end);
      }
    }
    if constexpr (codec_internal::GetBaseFieldCount<T>() == 0) {
      if (ReadVarint() != 0) SetFailed();
    } else {
      codec_internal::VisitFields<FieldKind::kBase>(value,
                                                    [this](auto& field) { this->Read(field); });
    }
  }

  // Skips the extensions of enclosing aggregates. If that of `nesting_level` follows, moves to its
  // first field and returns the consumed size at its end.
  std::optional<size_t> EnterExtension(uint64_t nesting_level);
  void SkipUntil(size_t consumed_size);
  size_t GetConsumedSize() const { return position_ + referenced_size_; }
  bool IsAtExtension() const {
    const auto marker = codec_internal::kExtensionMarker;
    return GetRemainingSize() >= marker.size() &&
           std::memcmp(input_.data() + position_, marker.data(), marker.size()) == 0;
  }

  template <size_t kIndex, typename Variant>
  void ReadAlternative(uint64_t index, Variant& value) {
    if constexpr (kIndex == std::variant_size_v<Variant>) {
      SetFailed();
    } else if (index == kIndex) {
      Read(value.template emplace<kIndex>());
    } else {
      ReadAlternative<kIndex + 1>(index, value);
    }
  }

  // An extension at this point belongs to an aggregate that has no added fields in this program.
  uint64_t ReadVarint() {
    if (position_ < input_.size() && static_cast<uint8_t>(input_.data()[position_]) < 0x80) {
      return static_cast<uint8_t>(input_.data()[position_++]);
    }
    if (IsAtExtension()) [[unlikely]]
      EnterExtension(/*nesting_level=*/0);
    return ParseVarint();
  }
  uint64_t ParseVarint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64 && position_ < input_.size(); shift += 7) {
      const auto byte = static_cast<uint8_t>(input_.data()[position_++]);
      value |= uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) return value;
    }
    SetFailed();
    return 0;
  }
  size_t ReadCount();
  std::string_view ReadBytes();
  Buffer ReadBuffer();
  void SetFailed() { has_failed_ = true; }
  std::unexpected<Error> MakeMalformedError() const;

  Buffer input_;
  std::vector<Encoder::Reference>
      references_;  // The large buffers that `input_` omits, last first.
  size_t position_ = 0;
  size_t referenced_size_ = 0;  // Of the `references_` that have been read.
  bool has_failed_ = false;
};

template <typename... Types>
Buffer Encode(const Types&... values) {
  Encoder encoder;
  (encoder.Write(values), ...);
  return encoder.Finish();
}

template <typename T>
Result<T> Decode(Buffer input) {
  return Decoder(std::move(input)).ReadLastValue<T>();
}

// A stored structure declares `static constexpr uint8_t kFormatTag`, which identifies its type and
// format version and precedes its fields.
template <typename T>
Buffer EncodeTagged(const T& value) {
  return Encode(T::kFormatTag, value);
}

template <typename T>
Result<T> DecodeTagged(Buffer input) {
  Decoder decoder(std::move(input));
  if (const auto tag = decoder.ReadValue<uint8_t>(); tag != T::kFormatTag) {
    return MakeError(ErrorCode::kCorrupt, "unsupported format tag {}, expected {}", tag,
                     T::kFormatTag);
  }
  return decoder.ReadLastValue<T>();
}

}  // namespace wutong
