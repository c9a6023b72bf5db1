#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/edits/keyring_edits.h"
#include "rpc/refusal.h"
#include "rpc/relay_directory.h"
#include "rpc/wire_format.h"
#include "runtime/combinators.h"
#include "security/cluster_client.h"
#include "security/link_session.h"
#include "security/messages.h"
#include "security/secret_authenticator.h"
#include "sim_runtime/simulator.h"

namespace wutong::security {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

constexpr const char* kPayload = "confidential payload";

template <rpc::MethodId kMethodId>
struct EchoRequest {
  static constexpr rpc::MethodId kMethod = kMethodId;
  using Response = Buffer;
  Buffer payload = Buffer::CopyFrom(kPayload);
};
using NodeRequest = EchoRequest<200>;
using ControllerRequest = EchoRequest<cluster::RegisterKeyRequest::kMethod>;
using TokenRequest = EchoRequest<TokenRegistrationRequest::kMethod>;
using EphemeralTokenRequest = EchoRequest<EphemeralRegistrationRequest::kMethod>;
using SharedKeyRequest = EchoRequest<ExchangeKeysRequest::kMethod>;

template <typename Request>
std::shared_ptr<void> ServeEcho(rpc::RpcEndpoint& endpoint, TaskScope& scope) {
  return endpoint.Serve<Request>(
      scope, [](rpc::CallHeader, Request request) -> rpc::ResponseTask<Request> {
        co_return request.payload;
      });
}

struct TestNode {
  TestNode(sim_runtime::SimulatedMachine& host, Credentials credentials, cluster::Keyring keyring,
           bool requires_encryption)
      : machine(host),
        keys(std::move(credentials), std::move(keyring)),
        authenticator(CreateNodeAuthenticator(keys, requires_encryption)) {}

  sim_runtime::SimulatedMachine& machine;
  KeyStore keys;
  std::unique_ptr<rpc::Authenticator> authenticator;
  std::unique_ptr<rpc::RpcEndpoint> endpoint =
      rpc::CreateRpcEndpoint(machine, machine.GetNetwork(), machine.GetAddress(), "",
                             authenticator.get())
          .value();
  TaskScope scope{machine};
  std::vector<std::shared_ptr<void>> registrations = {
      ServeEcho<NodeRequest>(*endpoint, scope), ServeEcho<ControllerRequest>(*endpoint, scope),
      ServeEcho<TokenRequest>(*endpoint, scope), ServeEcho<SharedKeyRequest>(*endpoint, scope),
      ServeEcho<EphemeralTokenRequest>(*endpoint, scope)};
};

// Nodes 0 and 1 are controllers. Machine kSpareIndex has no node in the keyring.
class LinkTest : public ::testing::Test {
 protected:
  static constexpr size_t kSpareIndex = 4;

  LinkTest() {
    std::vector<FoundingNode> founders;
    for (size_t index = 0; index <= kSpareIndex; ++index) {
      machines_.push_back(&simulator_.AddMachine());
      if (index < kSpareIndex)
        founders.push_back({std::to_string(index), GetAddress(index), index < 2});
    }
    keys_ = GenerateClusterKeys(founders);
    for (size_t index = 0; index < kSpareIndex; ++index) StartNode(index, keys_.credentials[index]);
  }

  Address GetAddress(size_t index) const { return machines_[index]->GetAddress(); }
  void StartNode(size_t index, const Credentials& credentials, bool requires_encryption = true) {
    nodes_[index].emplace(*machines_[index], credentials, keys_.keyring, requires_encryption);
  }
  template <typename Request = NodeRequest>
  Result<Buffer> Call(size_t client, size_t server) {
    return simulator_.RunTask(*machines_[client],
                              nodes_[client]->endpoint->Call(GetAddress(server), {}, Request{}));
  }
  // Replaces the endpoint of machine kSpareIndex.
  void StartSecretClient(std::unique_ptr<rpc::ClientAuthenticator> authenticator) {
    StartNode(kSpareIndex, GenerateCredentials(1));
    TestNode& node = *nodes_[kSpareIndex];
    node.registrations.clear();
    secret_authenticator_ = std::move(authenticator);
    node.endpoint =
        rpc::CreateRpcClient(node.machine, node.machine.GetNetwork(), secret_authenticator_.get());
  }
  void RevokeKey(size_t revoked_index, size_t informed_index) {
    cluster::Keyring keyring = keys_.keyring;
    ASSERT_TRUE(cluster::RevokeNodeKey(keyring, std::to_string(revoked_index)));
    nodes_[informed_index]->keys.RecordCommittedKeyring(keyring);
  }

  int64_t GetServedRequestCount(size_t index) const {
    return machines_[index]->GetMetrics().GetValue(
        fmt::format("rpc_method_{}_requests_total", NodeRequest::kMethod));
  }

  // Forwards the connections to machine `index` to the node `target`, through `edit_frame_`.
  void StartRelay(size_t index, size_t target) {
    nodes_[index].reset();
    machines_[index]->GetScope().Spawn(RunRelay(*machines_[index], GetAddress(target)));
  }
  Task<> RunRelay(sim_runtime::SimulatedMachine& machine, Address target) {
    const auto listener = machine.GetNetwork().Listen(machine.GetAddress()).value();
    while (true) {
      const std::unique_ptr<Connection> client = co_await listener->Accept();
      const auto server = (co_await machine.GetNetwork().Connect(target)).value();
      co_await RunUntil(ForwardFrames(*client, *server), ForwardFrames(*server, *client));
    }
  }
  Task<> ForwardFrames(Connection& source, Connection& destination) {
    while (const Result<Buffer> frame = co_await source.Receive(rpc::kMaxFrameSize)) {
      std::string bytes(frame->GetView());
      edit_frame_(bytes);
      Encoder encoder;
      encoder.AppendBytes(Buffer::CopyFrom(bytes));
      destination.Send(encoder, Encoder());
    }
  }
  // The first call learns which controller answers at the address.
  Result<Buffer> CallUnknownAddress(size_t client) {
    EXPECT_FALSE(Call(client, kSpareIndex));
    return Call(client, kSpareIndex);
  }

  sim_runtime::Simulator simulator_;
  std::vector<sim_runtime::SimulatedMachine*> machines_;
  ClusterKeys keys_;
  std::unique_ptr<rpc::ClientAuthenticator> secret_authenticator_;
  std::array<std::optional<TestNode>, kSpareIndex + 1> nodes_;
  std::function<void(std::string&)> edit_frame_ = [](std::string&) {};
};

TEST_F(LinkTest, EncryptsUnlessBothSidesTurnItOff) {
  StartRelay(kSpareIndex, 0);
  for (const bool client_requires : {false, true}) {
    for (const bool server_requires : {false, true}) {
      std::string traffic;
      edit_frame_ = [&](std::string& frame) { traffic += frame; };
      StartNode(0, keys_.credentials[0], server_requires);
      StartNode(2, keys_.credentials[2], client_requires);
      EXPECT_EQ(CallUnknownAddress(2).value().GetView(), kPayload);
      EXPECT_EQ(traffic.contains(kPayload), !client_requires && !server_requires);
    }
  }
}

TEST_F(LinkTest, EveryModifiedByteFailsTheCall) {
  StartRelay(kSpareIndex, 0);
  ASSERT_TRUE(CallUnknownAddress(2));
  for (size_t position = 0;; ++position) {
    StartNode(2, keys_.credentials[2]);
    edit_frame_ = [](std::string&) {};
    ASSERT_FALSE(Call(2, kSpareIndex));
    size_t byte_count = 0;
    edit_frame_ = [&](std::string& frame) {
      if (position - byte_count < frame.size()) frame[position - byte_count] ^= 1;
      byte_count += frame.size();
    };
    const bool has_succeeded = Call(2, kSpareIndex).has_value();
    ASSERT_EQ(has_succeeded, position == byte_count) << "position=" << position;
    if (has_succeeded) break;
  }
}

TEST_F(LinkTest, RefusesUnknownClientAndServer) {
  StartNode(3, GenerateCredentials(keys_.credentials[3].cluster_id));
  EXPECT_EQ(rpc::GetRefusal(Call(3, 2).error()), rpc::Refusal::kUnknownKey);
  EXPECT_EQ(Call(2, 3).error().code, ErrorCode::kUnavailable);
  EXPECT_FALSE(Call(2, 3));
}

TEST_F(LinkTest, RefusesAnotherNodeAtTheDialedAddress) {
  StartNode(1, keys_.credentials[3]);
  StartRelay(3, 0);
  for (int attempt = 0; attempt < 3; ++attempt) {
    EXPECT_FALSE(Call(2, 1));
    EXPECT_FALSE(Call(2, 3));
  }
}

TEST_F(LinkTest, AcceptsControllersThatHaveSwappedAddresses) {
  StartNode(0, keys_.credentials[1]);
  StartNode(1, keys_.credentials[0]);
  EXPECT_FALSE(Call(2, 0));
  EXPECT_TRUE(Call(2, 0));
}

TEST_F(LinkTest, SendsNoCallToClientThatClaimsAnotherAddress) {
  StartNode(1, keys_.credentials[3]);
  ASSERT_TRUE(Call(1, 2));
  EXPECT_FALSE(Call(2, 1));
}

TEST_F(LinkTest, RevocationEndsOpenConnections) {
  ASSERT_TRUE(Call(3, 0));
  ASSERT_TRUE(Call(1, 3));
  for (const size_t server : {0, 1}) {
    RevokeKey(3, server);
    EXPECT_TRUE(rpc::IsConnectionLoss(Call(3, server).error()));
    EXPECT_EQ(rpc::GetRefusal(Call(3, server).error()), rpc::Refusal::kUnknownKey);
  }
}

TEST_F(LinkTest, OnlyALaterKeyringReportsAnEphemeralKeyAsRevoked) {
  const Credentials credentials = GenerateCredentials(keys_.credentials[0].cluster_id);
  cluster::KeyRecord& record = keys_.keyring.records["4"] =
      credentials.MakeKeyRecord(GetAddress(kSpareIndex), /*is_controller=*/false);
  record.is_ephemeral = true;
  ++keys_.keyring.version;
  StartNode(kSpareIndex, credentials);
  EXPECT_EQ(rpc::GetRefusal(Call(kSpareIndex, 0).error()), rpc::Refusal::kInvalidHandshake);
  RevokeKey(kSpareIndex, 0);
  EXPECT_EQ(rpc::GetRefusal(Call(kSpareIndex, 0).error()), rpc::Refusal::kUnknownKey);
}

TEST_F(LinkTest, OnlyAControllerWithALaterKeyringProvesARevocation) {
  const KeyStore& keys = nodes_[3]->keys;
  RevokeKey(3, 2);
  EXPECT_FALSE(Call(3, 2));
  EXPECT_FALSE(keys.HasRevocationProof());

  cluster::Keyring earlier_keyring = keys_.keyring;
  earlier_keyring.records.erase("3");
  nodes_[1]->keys.ReplaceKeyring(earlier_keyring);
  EXPECT_EQ(rpc::GetRefusal(Call(3, 1).error()), rpc::Refusal::kUnknownKey);
  EXPECT_FALSE(keys.HasRevocationProof());

  RevokeKey(3, 0);
  EXPECT_FALSE(Call(3, 0));
  EXPECT_TRUE(keys.HasRevocationProof());
}

TEST_F(LinkTest, RefusalProvesNothingWithoutTheClusterId) {
  Credentials credentials = keys_.credentials[3];
  ++credentials.cluster_id;
  StartNode(3, credentials);
  RevokeKey(3, 0);
  EXPECT_EQ(rpc::GetRefusal(Call(3, 0).error()), rpc::Refusal::kUnknownKey);
  EXPECT_FALSE(nodes_[3]->keys.HasRevocationProof());
}

TEST_F(LinkTest, ReplayedOrAlteredRefusalProvesNoRevocation) {
  RevokeKey(3, 0);
  const auto exchange_messages = [&](const std::function<void(ServerMessage&)>& edit_answer) {
    const auto client = nodes_[3]->authenticator->CreateClientSession(GetAddress(0));
    std::string request;
    std::string answer;
    EXPECT_TRUE(client->ProcessMessage({}, request));
    EXPECT_FALSE(nodes_[0]
                     ->authenticator->CreateServerSession(GetAddress(0))
                     ->ProcessMessage(request, answer));
    ServerMessage message = Decode<ServerMessage>(Buffer::CopyFrom(answer)).value();
    edit_answer(message);
    nodes_[3]->keys.SetRevocationProof(false);
    std::ignore = client->ProcessMessage(Encode(message).GetView(), request);
    return nodes_[3]->keys.HasRevocationProof();
  };
  ServerMessage earlier_message;
  EXPECT_TRUE(exchange_messages([&](ServerMessage& message) { earlier_message = message; }));
  EXPECT_FALSE(exchange_messages([&](ServerMessage& message) { message = earlier_message; }));
  EXPECT_FALSE(exchange_messages([](ServerMessage& message) { ++message.masked_keyring_version; }));
  EXPECT_FALSE(exchange_messages([](ServerMessage& message) { message.refusal_proof.clear(); }));
}

TEST_F(LinkTest, SendsNoRequestToRevokedNodeOnOpenConnection) {
  ASSERT_TRUE(Call(3, 0));
  ASSERT_TRUE(Call(1, 3));
  for (const size_t client : {0, 1}) {
    RevokeKey(3, client);
    EXPECT_TRUE(rpc::IsConnectionLoss(Call(client, 3).error()));
  }
  EXPECT_EQ(GetServedRequestCount(3), 1);
}

TEST_F(LinkTest, SendsNoRequestToRevokedControllerThatHadMoved) {
  StartNode(kSpareIndex, keys_.credentials[1]);
  ASSERT_TRUE(CallUnknownAddress(2));
  RevokeKey(1, 2);
  for (int attempt = 0; attempt < 3; ++attempt) EXPECT_FALSE(Call(2, kSpareIndex));
  EXPECT_EQ(GetServedRequestCount(kSpareIndex), 1);
}

TEST_F(LinkTest, RefusesConnectionThatIsRelayedToItsClient) {
  StartRelay(kSpareIndex, 2);
  for (int attempt = 0; attempt < 3; ++attempt) EXPECT_FALSE(Call(2, kSpareIndex));
  EXPECT_EQ(GetServedRequestCount(2), 0);
}

TEST_F(LinkTest, OnlyControllersRegisterKeysAndIssueTokens) {
  EXPECT_TRUE(Call<ControllerRequest>(1, 0));
  EXPECT_FALSE(Call<ControllerRequest>(2, 0));
  EXPECT_FALSE(Call<TokenRequest>(2, 0));
  EXPECT_FALSE(Call<SharedKeyRequest>(2, 0));
  EXPECT_THAT(IssueJoinToken(nodes_[2]->keys, GetUnixTime() + 1h).error().message,
              HasSubstr("only a controller"));
}

// The relay is a controller, and still has the caller's key after the receiver has revoked it.
TEST_F(LinkTest, RelayedConnectionIsAuthenticatedByItsEnds) {
  struct ControllerRelaySource final : rpc::RelaySource {
    const rpc::RelayDirectory& GetDirectory() override { return directory; }
    rpc::RelayDirectory directory;
  };
  const auto source = std::make_shared<ControllerRelaySource>();
  source->directory = {{GetAddress(0), GetAddress(1), GetAddress(2)}, {GetAddress(1)}};
  for (const size_t index : {0, 1, 2}) nodes_[index]->endpoint->SetRelaySource(source);
  simulator_.Partition(*machines_[0], *machines_[2]);
  EXPECT_FALSE(Call(2, 0));
  const NodeRequest request{Buffer::CopyFrom(std::string(rpc::kMaxMessageSize - 4, 'x'))};
  EXPECT_EQ(
      simulator_.RunTask(*machines_[2], nodes_[2]->endpoint->Call(GetAddress(0), {}, request)),
      request.payload);
  EXPECT_FALSE(Call<ControllerRequest>(2, 0));
  ASSERT_TRUE(Call(2, 0));
  RevokeKey(2, 0);
  EXPECT_TRUE(rpc::IsConnectionLoss(Call(2, 0).error()));
  EXPECT_EQ(rpc::GetRefusal(Call(2, 0).error()), rpc::Refusal::kUnknownKey);
  EXPECT_EQ(GetServedRequestCount(1), 0);
}

TEST_F(LinkTest, TokenOnlyRegistersAndEndsWithItsIssuer) {
  StartSecretClient(
      CreateTokenAuthenticator(IssueJoinToken(nodes_[0]->keys, GetUnixTime() + 1h).value()));
  EXPECT_FALSE(Call<NodeRequest>(kSpareIndex, 0));
  EXPECT_FALSE(Call<ControllerRequest>(kSpareIndex, 0));
  EXPECT_TRUE(Call<TokenRequest>(kSpareIndex, 0));
  EXPECT_TRUE(Call<TokenRequest>(kSpareIndex, 1));
  RevokeKey(0, 1);
  EXPECT_FALSE(Call<TokenRequest>(kSpareIndex, 1));
  EXPECT_THAT(Call<TokenRequest>(kSpareIndex, 1).error().message, HasSubstr("issuer"));
}

TEST_F(LinkTest, EphemeralTokenCannotBeWidened) {
  JoinToken token =
      IssueJoinToken(nodes_[0]->keys, GetUnixTime() + 1h, /*is_ephemeral=*/true).value();
  StartSecretClient(CreateTokenAuthenticator(ParseJoinToken(FormatJoinToken(token)).value()));
  EXPECT_TRUE(Call<EphemeralTokenRequest>(kSpareIndex, 1));
  EXPECT_FALSE(Call<TokenRequest>(kSpareIndex, 1));
  EXPECT_FALSE(Call<NodeRequest>(kSpareIndex, 1));
  token.claim.is_ephemeral = false;
  StartSecretClient(CreateTokenAuthenticator(token));
  EXPECT_FALSE(Call<TokenRequest>(kSpareIndex, 1));
}

TEST_F(LinkTest, ExpiredTokenCannotBeExtended) {
  JoinToken token = IssueJoinToken(nodes_[0]->keys, GetUnixTime() - 1min).value();
  StartSecretClient(CreateTokenAuthenticator(token));
  EXPECT_THAT(Call<TokenRequest>(kSpareIndex, 0).error().message, HasSubstr("expired"));
  token.claim.expiry_time += 1h;
  StartSecretClient(CreateTokenAuthenticator(token));
  EXPECT_THAT(Call<TokenRequest>(kSpareIndex, 0).error().message, Not(HasSubstr("expired")));
}

TEST_F(LinkTest, SharedKeyOnlyReportsKeysUntilEveryNodeHasOne) {
  keys_.credentials[0].shared_key = {"shared key"};
  StartNode(0, keys_.credentials[0]);
  StartSecretClient(CreateSharedKeyAuthenticator({"wrong key"}));
  EXPECT_FALSE(Call<SharedKeyRequest>(kSpareIndex, 0));
  StartSecretClient(CreateSharedKeyAuthenticator({"shared key"}));
  keys_.keyring.records["3"].link_key.clear();
  nodes_[0]->keys.RecordCommittedKeyring(keys_.keyring);
  EXPECT_FALSE(Call<NodeRequest>(kSpareIndex, 0));
  EXPECT_FALSE(Call<TokenRequest>(kSpareIndex, 0));
  EXPECT_TRUE(Call<SharedKeyRequest>(kSpareIndex, 0));
  RevokeKey(3, 0);
  EXPECT_FALSE(nodes_[0]->keys.GetCredentials().shared_key);
  EXPECT_FALSE(Call<SharedKeyRequest>(kSpareIndex, 0));
}

TEST_F(LinkTest, SharedKeyExpires) {
  keys_.credentials[0].shared_key = {"shared key", GetUnixTime() - 1min};
  StartNode(0, keys_.credentials[0]);
  StartSecretClient(CreateSharedKeyAuthenticator({"shared key"}));
  EXPECT_THAT(Call<SharedKeyRequest>(kSpareIndex, 0).error().message, HasSubstr("retired"));
}

TEST(TcpLinkTest, EchoesConcurrentMessagesOfAllSizes) {
  real_runtime::RealEventLoop loop;
  KeyStore keys(GenerateCredentials(1), {});
  const auto network = real_runtime::CreateTcpNetwork(loop);
  const auto authenticator = CreateNodeAuthenticator(keys, /*requires_encryption=*/true);
  const auto server =
      rpc::CreateRpcEndpoint(loop, *network, "127.0.0.1:0", "", authenticator.get()).value();
  const Address address = server->GetAddress();
  keys.MergeKeyring({1, {{"node", keys.GetCredentials().MakeKeyRecord(address, false)}}});
  TaskScope scope(loop);
  const auto registration = ServeEcho<NodeRequest>(*server, scope);
  const ClusterClient client(loop, keys);

  Random random(1);
  std::vector<Buffer> payloads;
  std::vector<rpc::ResponseTask<NodeRequest>> calls;
  for (int index = 0; index < 1000; ++index) {
    const size_t size = index == 500 ? rpc::kMaxMessageSize - 16
                                     : random.GenerateIndex(size_t{1} << random.GenerateIndex(19));
    payloads.push_back(Buffer::CopyFrom(random.GenerateBytes(size)));
    calls.push_back(client.GetEndpoint().Call(address, {}, NodeRequest{payloads.back()}));
  }
  EXPECT_TRUE(loop.RunTask(WhenAllSucceed(std::move(calls))).value() == payloads);
}

}  // namespace
}  // namespace wutong::security
