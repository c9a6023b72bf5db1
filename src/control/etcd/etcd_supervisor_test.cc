#include "etcd/etcd_supervisor.h"

#include <gtest/gtest.h>

#include <csignal>
#include <cstdlib>

#include "host/secrets.h"
#include "real_runtime/real_event_loop.h"

namespace wutong::etcd {
namespace {

namespace fs = std::filesystem;

template <typename Predicate>
bool WaitUntil(Predicate predicate, Duration timeout = 60s) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(20ms);
  }
  return true;
}

class EtcdSupervisorTest : public testing::Test {
 protected:
  static constexpr int kMaxMemberCount = 5;

  void SetUp() override {
    std::signal(SIGPIPE, SIG_IGN);
    std::string path = testing::TempDir() + "wutong-etcd-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    root_ = path;
    addresses_ =
        host::FindFreeLoopbackAddresses(std::vector(kMaxMemberCount, kControllerPortCount)).value();
  }
  void TearDown() override {
    members_ = {};
    fs::remove_all(root_);
  }

  host::Path GetDirectory(int index) const { return root_ / std::to_string(index); }
  EtcdClient& GetClient(int index) { return *members_[index]->GetClient(); }

  void StartMember(int index) {
    members_[index] = EtcdSupervisor::Start({GetDirectory(index),
                                             {/*cluster_id=*/1, private_key_},
                                             addresses_[index],
                                             {addresses_[0], addresses_[1]},
                                             std::to_string(index),
                                             quota_bytes_})
                          .value();
  }
  void StopMemberInOrder(int index) {
    ASSERT_TRUE(WaitUntil([&] { return members_[index]->StopAndRecord().has_value(); }));
    members_[index].reset();
  }
  void BootstrapCluster(int member_count) {
    for (int index = 0; index < member_count; ++index) {
      ASSERT_TRUE(EtcdDirectory(GetDirectory(index))
                      .PrepareBootstrap({addresses_.begin(), addresses_.begin() + member_count}));
      StartMember(index);
    }
    for (int index = 0; index < member_count; ++index) ASSERT_TRUE(WaitUntilVoting(index));
  }
  bool WaitUntilVoting(int index) {
    return WaitUntil([&] { return members_[index]->IsVoting(); });
  }
  bool WriteValue(int index, const std::string& value) {
    return WaitUntil([&] { return GetClient(index).WriteKey("key", value).has_value(); });
  }
  std::string ReadValue(int index) {
    Result<std::vector<cluster::ConsensusEntry>> entries;
    if (!WaitUntil([&] { return (entries = GetClient(index).ReadPrefix("key")).has_value(); })) {
      return entries.error().message;
    }
    return entries->empty() ? "absent" : entries->front().value;
  }
  std::string GetMemberId(int index) {
    for (const EtcdMember& member : members_[index]->GetMembers()) {
      if (member.controller == addresses_[index]) return member.id;
    }
    return "";
  }
  // Restarts the members with the term value "later" on member 0, and "earlier" on the others.
  void RestoreDifferingMembers(int member_count) {
    const auto write_term = [&](const std::string& value) {
      ASSERT_TRUE(WaitUntil([&] { return GetClient(0).WriteKey(cluster::kTermKey, value); }));
    };
    const auto restart_members = [&] {
      for (int index = 0; index < member_count; ++index) StartMember(index);
      for (int index = 0; index < member_count; ++index) members_[index]->TrustData();
    };
    const auto get_backup_path = [&](int index) { return root_ / fmt::format("backup{}", index); };
    write_term("earlier");
    members_ = {};
    for (int index = 0; index < member_count; ++index) {
      fs::copy(GetDirectory(index), get_backup_path(index), fs::copy_options::recursive);
    }
    restart_members();
    ASSERT_TRUE(WaitUntilVoting(0));
    write_term("later");
    // This writes the applied entries to the database file.
    ASSERT_TRUE(WaitUntil([&] { return GetClient(0).DefragmentDatabase(); }));
    members_ = {};
    const host::Path database = "data/member/snap/db";
    fs::rename(GetDirectory(0) / database, get_backup_path(0) / database);
    for (int index = 0; index < member_count; ++index) {
      fs::remove_all(GetDirectory(index));
      fs::rename(get_backup_path(index), GetDirectory(index));
    }

    restart_members();
  }

  const std::string private_key_ = host::GenerateSecret();
  int64_t quota_bytes_ = EtcdOptions().quota_bytes;
  host::Path root_;
  std::vector<host::SocketAddress> addresses_;
  std::array<std::unique_ptr<EtcdSupervisor>, kMaxMemberCount> members_;
};

TEST_F(EtcdSupervisorTest, CommitsOnlyIfGuardHolds) {
  BootstrapCluster(1);
  EtcdClient& client = GetClient(0);
  const std::string binary_value("\0\xff\n", 3);
  cluster::ConsensusTransaction transaction{"a/0", 0, {{"a/0", binary_value}, {"b", "outside"}}};
  for (int i = 1; i < 999; ++i) {
    transaction.writes.emplace_back(fmt::format("a/{}", i), std::string(4000, 'x'));
  }
  const int64_t revision = client.Commit(transaction).value();
  EXPECT_EQ(client.Commit(transaction).error().code, ErrorCode::kConflict);
  ASSERT_TRUE(client.Commit({"a/0", revision, {{"a/1", std::nullopt}}}));

  const std::vector<cluster::ConsensusEntry> entries = client.ReadPrefix("a/").value();
  ASSERT_EQ(entries.size(), 998);
  EXPECT_EQ(entries[0].value, binary_value);
  EXPECT_EQ(entries[0].revision, revision);
  EXPECT_EQ(entries[1].key, "a/10");
  EXPECT_EQ(client.ReadPrefix("").value().size(), 999);
}

TEST_F(EtcdSupervisorTest, WorksAtHighestValidPort) {
  addresses_[0] = host::ParseSocketAddress(addresses_[0].host + ":65533").value();
  BootstrapCluster(1);
  EXPECT_EQ(GetClient(0).ListMembers().value().at(0).controller, addresses_[0]);
}

TEST_F(EtcdSupervisorTest, RefusesCertificateOfAnotherCluster) {
  BootstrapCluster(1);
  const TlsFiles own = WriteCertificates(private_key_, "127.0.0.1", root_ / "own").value();
  TlsFiles foreign =
      WriteCertificates(host::GenerateSecret(), "127.0.0.1", root_ / "foreign").value();
  foreign.authority = own.authority;  // So that it is the server that refuses.
  EXPECT_TRUE(EtcdClient(own, {addresses_[0]}).ReadPrefix("key"));
  EXPECT_FALSE(EtcdClient(foreign, {addresses_[0]}).ReadPrefix("key"));
}

TEST_F(EtcdSupervisorTest, ClientAvoidsPausedMemberAndKilledMemberRestarts) {
  BootstrapCluster(3);
  const pid_t pid = members_[0]->GetProcessId();
  ASSERT_EQ(kill(pid, SIGSTOP), 0);
  ASSERT_TRUE(WriteValue(0, "during pause"));
  ASSERT_EQ(kill(pid, SIGKILL), 0);
  ASSERT_TRUE(
      WaitUntil([&] { return members_[0]->GetProcessId() != pid && members_[0]->IsVoting(); }));
  members_[1].reset();
  EXPECT_EQ(ReadValue(0), "during pause");
}

TEST_F(EtcdSupervisorTest, MemberWithOldOrMissingDataRejoinsUnderNewId) {
  BootstrapCluster(3);
  members_[2].reset();
  fs::copy(GetDirectory(2), root_ / "old", fs::copy_options::recursive);
  for (const std::string state : {"old", "missing"}) {
    StartMember(2);
    ASSERT_TRUE(WaitUntilVoting(2));
    const std::string previous_id = GetMemberId(2);
    ASSERT_TRUE(WriteValue(0, state));
    members_[2].reset();
    fs::remove_all(GetDirectory(2));
    if (state == "old") fs::rename(root_ / "old", GetDirectory(2));
    ASSERT_EQ(ReadValue(0), state);
    StartMember(2);
    ASSERT_TRUE(WaitUntilVoting(2));
    EXPECT_NE(GetMemberId(2), previous_id);
    EXPECT_EQ(ReadValue(2), state);
    members_[2].reset();
  }
}

TEST_F(EtcdSupervisorTest, RestoredMemberWithRemovedIdGivesUpItsVote) {
  BootstrapCluster(3);
  members_[2].reset();
  fs::copy(GetDirectory(2), root_ / "old", fs::copy_options::recursive);
  ASSERT_TRUE(WriteValue(0, "old"));
  StartMember(2);
  ASSERT_TRUE(WaitUntilVoting(2));
  ASSERT_TRUE(WriteValue(0, "new"));
  ASSERT_EQ(ReadValue(1), "new");
  members_ = {};
  fs::remove_all(GetDirectory(2));
  fs::rename(root_ / "old", GetDirectory(2));

  for (int index = 0; index < 3; ++index) StartMember(index);
  members_[0]->TrustData();
  ASSERT_TRUE(WaitUntil([&] {
    if (members_[2]->GetState() == cluster::VoterState::kUnproven) members_[2]->TrustData();
    return members_[2]->GetState() == cluster::VoterState::kJoining;
  }));
  members_[1]->TrustData();
  ASSERT_TRUE(WaitUntilVoting(2));
  EXPECT_EQ(ReadValue(2), "new");
}

TEST_F(EtcdSupervisorTest, MemberWithoutDataWaitsForQuorumAndSurvivorCanTakeOver) {
  BootstrapCluster(3);
  ASSERT_TRUE(WriteValue(0, "before takeover"));
  members_ = {};
  fs::remove_all(GetDirectory(0));
  StartMember(0);
  StartMember(1);
  EXPECT_FALSE(WaitUntil([&] { return GetClient(0).ReadPrefix("key").has_value(); }, 2s));
  EXPECT_EQ(members_[0]->GetProcessId(), 0);

  members_[1].reset();
  ASSERT_TRUE(EtcdDirectory(GetDirectory(1)).PrepareTakeover());
  StartMember(1);
  // The controller trusts a store that is not empty, so a prefix of the old history must not
  // remain.
  EXPECT_EQ(ReadValue(0), "absent");
  ASSERT_TRUE(WaitUntilVoting(1));
  EXPECT_TRUE(fs::exists(GetDirectory(1) / "data-before-takeover/member/wal"));

  ASSERT_TRUE(WriteValue(1, "restored"));
  members_[1].reset();
  StartMember(1);
  members_[1]->TrustData();  // As VoterAdmission does for the only member.
  EXPECT_EQ(ReadValue(0), "restored");
}

TEST_F(EtcdSupervisorTest, TakeoverIsIgnoredIfOtherMembersHaveQuorum) {
  BootstrapCluster(3);
  ASSERT_TRUE(WriteValue(0, "kept"));
  members_[2].reset();
  ASSERT_EQ(ReadValue(0), "kept");
  ASSERT_TRUE(EtcdDirectory(GetDirectory(2)).PrepareTakeover());
  StartMember(2);
  ASSERT_TRUE(WaitUntilVoting(2));
  EXPECT_EQ(ReadValue(2), "kept");
}

TEST_F(EtcdSupervisorTest, RecordedStopProvesDataOnlyUntilMemberRunsAgain) {
  BootstrapCluster(3);
  const std::string id = GetMemberId(2);
  ASSERT_TRUE(WriteValue(0, "first"));
  StopMemberInOrder(2);
  std::filesystem::copy(GetDirectory(2), root_ / "old", std::filesystem::copy_options::recursive);
  StartMember(2);
  ASSERT_TRUE(WaitUntilVoting(2));
  EXPECT_EQ(GetMemberId(2), id);

  StopMemberInOrder(2);
  ASSERT_EQ(ReadValue(0), "first");
  members_[1].reset();
  StartMember(2);
  members_[2]->SetStopRecordSufficient(true);  // As VoterAdmission does.
  ASSERT_TRUE(WaitUntilVoting(2) && WriteValue(0, "second"));

  members_[2].reset();
  std::filesystem::remove_all(GetDirectory(2));
  std::filesystem::rename(root_ / "old", GetDirectory(2));
  StartMember(2);
  members_[2]->SetStopRecordSufficient(true);
  EXPECT_FALSE(WaitUntil([&] { return members_[2]->GetProcessId() != 0; }, 2s));
  EXPECT_EQ(members_[2]->GetState(), cluster::VoterState::kUnproven);
}

// A live backup can copy the database after the log. The member then skips entries of the others.
TEST_F(EtcdSupervisorTest, MemberWithOtherContentsRejoins) {
  BootstrapCluster(3);
  const std::string id = GetMemberId(0);
  ASSERT_NO_FATAL_FAILURE(RestoreDifferingMembers(3));
  ASSERT_TRUE(WaitUntilVoting(0) && WaitUntilVoting(1) && WaitUntilVoting(2));
  EXPECT_NE(GetMemberId(0), id);
  EtcdClient member(WriteCertificates(private_key_, "127.0.0.1", root_ / "client").value(),
                    {addresses_[0]});
  Result<cluster::ConsensusEntry> entry;
  ASSERT_TRUE(WaitUntil([&] { return entry = member.ReadKey(cluster::kTermKey); }));
  EXPECT_EQ(entry->value, "earlier");
}

TEST_F(EtcdSupervisorTest, OneOfTwoVotersWithOtherContentsLeaves) {
  BootstrapCluster(2);
  ASSERT_NO_FATAL_FAILURE(RestoreDifferingMembers(2));
  ASSERT_TRUE(WaitUntil([&] { return members_[0]->GetMemberCount() == 1; }, 120s));
  ASSERT_TRUE(WaitUntilVoting(0));
  Result<cluster::ConsensusEntry> entry;
  ASSERT_TRUE(WaitUntil([&] { return entry = GetClient(0).ReadKey(cluster::kTermKey); }));
  EXPECT_EQ(entry->value, "later");

  StartMember(2);
  ASSERT_TRUE(WaitUntil([&] { return members_[0]->GetMemberCount() == 3; }));
  EXPECT_TRUE(WaitUntilVoting(1) && WaitUntilVoting(2));
}

TEST_F(EtcdSupervisorTest, HungMemberRestartsWithItsData) {
  BootstrapCluster(3);
  const std::string id = GetMemberId(0);
  const pid_t pid = members_[0]->GetProcessId();
  ASSERT_EQ(kill(pid, SIGSTOP), 0);
  ASSERT_TRUE(WaitUntil([&] { return !members_[0]->HasVotedRecently(); }));
  ASSERT_TRUE(WaitUntil(
      [&] { return members_[0]->GetProcessId() != pid && members_[0]->HasVotedRecently(); }));
  EXPECT_EQ(GetMemberId(0), id);
}

// The only member has no transferee, like a leader whose entries reach no follower.
TEST_F(EtcdSupervisorTest, ForcedHandOverRestartsMemberThatStaysLeader) {
  BootstrapCluster(1);
  ASSERT_TRUE(WriteValue(0, "before restart"));
  real_runtime::RealEventLoop loop;
  const std::unique_ptr<cluster::ConsensusStore> store = members_[0]->CreateStore();
  const pid_t pid = members_[0]->GetProcessId();
  loop.RunTask(store->HandOverLeadership(/*is_forced=*/false));
  ASSERT_EQ(ReadValue(0), "before restart");
  ASSERT_EQ(members_[0]->GetProcessId(), pid);

  // A controller repeats the call too, because the status request can time out.
  ASSERT_TRUE(WaitUntil([&] {
    loop.RunTask(store->HandOverLeadership(/*is_forced=*/true));
    return members_[0]->GetProcessId() != pid;
  }));
  EXPECT_EQ(ReadValue(0), "before restart");
}

TEST_F(EtcdSupervisorTest, RepeatedReadDoesNotWaitForPausedMember) {
  BootstrapCluster(3);
  EtcdClient client(WriteCertificates(private_key_, "127.0.0.1", root_ / "client").value(),
                    {addresses_[0]});
  // Concurrent calls leave idle connections, on which a paused member accepts requests.
  std::vector<std::jthread> readers(16);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      for (int i = 0; i < 10; ++i) std::ignore = client.ReadPrefix("key");
    });
  }
  readers.clear();
  ASSERT_EQ(kill(members_[0]->GetProcessId(), SIGSTOP), 0);
  ASSERT_TRUE(WriteValue(1, "during pause"));

  // Stands for other threads' failed calls, which move the working member to the end.
  const std::jthread reorderer([&](const std::stop_token& stop) {
    std::this_thread::sleep_for(100ms);
    for (; !stop.stop_requested(); std::this_thread::sleep_for(100us)) {
      client.SetControllers({addresses_[0], addresses_[1]});
    }
  });
  const TimePoint start_time = std::chrono::steady_clock::now();
  std::ignore = client.ReadPrefix("key");
  EXPECT_LT(std::chrono::steady_clock::now() - start_time, 4s);
}

TEST_F(EtcdSupervisorTest, ClearsSpaceAlarm) {
  quota_bytes_ = 2 << 20;
  BootstrapCluster(3);
  ASSERT_TRUE(WaitUntil([&] {
    const Result<> result = GetClient(0).WriteKey("key", std::string(400'000, 'x'));
    return !result && result.error().message.contains("space exceeded");
  }));
  EXPECT_TRUE(WriteValue(0, "after the alarm"));
}

TEST_F(EtcdSupervisorTest, GrowsToOddSizesAndReplacesMember) {
  BootstrapCluster(1);
  ASSERT_TRUE(WriteValue(0, "kept"));
  StartMember(1);
  EXPECT_FALSE(WaitUntil([&] { return members_[1]->GetProcessId() != 0; }, 1s));
  StartMember(2);
  ASSERT_TRUE(WaitUntilVoting(1) && WaitUntilVoting(2));

  const EtcdMember dead_member{GetMemberId(2)};
  members_[2].reset();
  ASSERT_TRUE(WaitUntil([&] { return GetClient(0).RemoveMember(dead_member).has_value(); }));
  StartMember(3);
  ASSERT_TRUE(WaitUntilVoting(3));

  StartMember(2);
  StartMember(4);
  ASSERT_TRUE(WaitUntilVoting(2) && WaitUntilVoting(4));
  members_[0].reset();
  members_[1].reset();
  EXPECT_EQ(ReadValue(4), "kept");
}

}  // namespace
}  // namespace wutong::etcd
