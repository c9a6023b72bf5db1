#include <gtest/gtest.h>

#include <algorithm>

#include "tls/key_pair.h"
#include "tls/psk_handshake.h"

namespace wutong::tls {
namespace {

using Direction = FrameCipher::Direction;
using Side = PskHandshake::Side;

Buffer EncryptText(FrameCipher& cipher, const std::string& text) {
  Encoder body;
  body.Write(Buffer::CopyFrom(text));
  return cipher.EncryptFrame(Encoder(), body);
}

TEST(FrameCipherTest, DecryptsInPlaceAcrossKeyChanges) {
  FrameCipher sender(Direction::kEncrypt, "secret", /*max_bytes_per_key=*/kKiB);
  FrameCipher receiver(Direction::kDecrypt, "secret", /*max_bytes_per_key=*/kKiB);
  for (size_t size = 8; size <= kMiB; size *= 2) {
    const std::string text(size, 'x');
    const Buffer frame = EncryptText(sender, text);
    EXPECT_FALSE(frame.GetView().contains("xxxxxxxx"));
    const Buffer plaintext = receiver.DecryptFrame(frame).value();
    EXPECT_EQ(plaintext.data(), frame.data());
    EXPECT_EQ(Decode<std::string>(plaintext).value(), text);
  }
}

TEST(FrameCipherTest, DetachedFramesWorkInAnyOrderAcrossKeyChanges) {
  FrameCipher sender(Direction::kEncrypt, "secret", /*max_bytes_per_key=*/40);
  FrameCipher receiver(Direction::kDecrypt, "secret", /*max_bytes_per_key=*/40);
  const size_t size = Encode(std::string("text")).size();
  for (int round = 0; round < 4; ++round) {
    FrameCipher first_sender = sender.DetachFrame(size);
    const Buffer second = EncryptText(sender, "next");
    const Buffer first = EncryptText(first_sender, "text");
    EXPECT_EQ(Decode<std::string>(receiver.DecryptFrame(first).value()).value(), "text");
    const Buffer plaintext = receiver.DetachFrame(size).DecryptFrame(second).value();
    EXPECT_EQ(Decode<std::string>(plaintext).value(), "next");
  }
}

TEST(FrameCipherTest, ChangesKeyAtLimit) {
  FrameCipher sender(Direction::kEncrypt, "secret", /*max_bytes_per_key=*/1);
  FrameCipher receiver(Direction::kDecrypt, "secret");
  EXPECT_TRUE(receiver.DecryptFrame(EncryptText(sender, "first")));
  EXPECT_FALSE(receiver.DecryptFrame(EncryptText(sender, "second")));
}

TEST(FrameCipherTest, RejectsModifiedTruncatedRepeatedAndSkippedFrames) {
  FrameCipher sender(Direction::kEncrypt, "secret");
  const std::string first(EncryptText(sender, "first").GetView());
  const std::string second(EncryptText(sender, "second").GetView());
  const auto accepts_frames = [](const std::vector<std::string>& frames) {
    FrameCipher receiver(Direction::kDecrypt, "secret");
    return std::ranges::all_of(frames, [&](const std::string& frame) {
      return receiver.DecryptFrame(Buffer::CopyFrom(frame)).has_value();
    });
  };
  EXPECT_TRUE(accepts_frames({first, second}));
  EXPECT_FALSE(accepts_frames({first, first}));
  EXPECT_FALSE(accepts_frames({second}));
  for (size_t index = 0; index < first.size(); ++index) {
    std::string modified = first;
    modified[index] ^= 1;
    EXPECT_FALSE(accepts_frames({modified})) << index;
    EXPECT_FALSE(accepts_frames({first.substr(0, index)})) << index;
  }
}

TEST(PskHandshakeTest, ExportsOneSecretPerDirectionAndContext) {
  PskHandshake client(Side::kClient, "key");
  PskHandshake server(Side::kServer, "key");
  const std::string server_flight = server.ProcessFlight(client.ProcessFlight({}).value()).value();
  EXPECT_FALSE(server.ExportSecrets("context"));
  ASSERT_TRUE(server.ProcessFlight(client.ProcessFlight(server_flight).value()));
  const TrafficSecrets secrets = client.ExportSecrets("context").value();
  EXPECT_NE(secrets.send_secret, secrets.receive_secret);
  EXPECT_EQ(server.ExportSecrets("context")->receive_secret, secrets.send_secret);
  EXPECT_NE(server.ExportSecrets("other context")->receive_secret, secrets.send_secret);
}

TEST(PskHandshakeTest, RejectsWrongKeyAndReplayedFlights) {
  PskHandshake client(Side::kClient, "key");
  const std::string first = client.ProcessFlight({}).value();
  const std::string second = PskHandshake(Side::kServer, "key").ProcessFlight(first).value();
  const std::string third = client.ProcessFlight(second).value();
  EXPECT_FALSE(PskHandshake(Side::kServer, "other key").ProcessFlight(first));

  PskHandshake later_server(Side::kServer, "key");
  ASSERT_TRUE(later_server.ProcessFlight(first));
  EXPECT_FALSE(later_server.ProcessFlight(third));
  PskHandshake later_client(Side::kClient, "key");
  ASSERT_TRUE(later_client.ProcessFlight({}));
  EXPECT_FALSE(later_client.ProcessFlight(second));
}

TEST(KeyPairTest, ComputesSharedSecretOnlyWithValidKey) {
  const KeyPair first(KeyAlgorithm::kX25519, std::string(kKeySize, 'a'));
  const KeyPair second(KeyAlgorithm::kX25519, std::string(kKeySize, 'b'));
  EXPECT_EQ(first.ComputeSharedSecret(second.GetPublicKey()).value(),
            second.ComputeSharedSecret(first.GetPublicKey()).value());
  EXPECT_FALSE(first.ComputeSharedSecret("short"));
  EXPECT_FALSE(first.ComputeSharedSecret(std::string(kKeySize, '\0')));
}

}  // namespace
}  // namespace wutong::tls
