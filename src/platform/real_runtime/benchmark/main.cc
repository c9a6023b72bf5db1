// Measures RPC between two event loops over loopback TCP, or durable writes to a new file.
#include <algorithm>
#include <thread>

#include "real_runtime/direct_disk.h"
#include "real_runtime/tcp_network.h"
#include "security/node_authenticator.h"

namespace wutong::real_runtime {
namespace {

constexpr Duration kCaseDuration = 400ms;

struct UploadRequest {
  static constexpr rpc::MethodId kMethod = 200;
  using Response = uint64_t;
  Buffer payload;
};

struct BenchmarkCase {
  size_t size;
  int concurrency;
};

using Operation = std::function<Task<>(const Buffer&)>;

Task<> RepeatOperation(const Operation& operation, Buffer payload,
                       std::vector<Duration>& latencies) {
  const EventLoop& loop = co_await GetCurrentLoop();
  for (TimePoint start = loop.GetTime(), end = start + kCaseDuration; start < end;) {
    co_await operation(payload);
    const TimePoint now = loop.GetTime();
    latencies.push_back(now - std::exchange(start, now));
  }
}

void MeasureCases(RealEventLoop& loop, std::string_view label, std::vector<BenchmarkCase> cases,
                  const Operation& operation) {
  for (const auto [size, concurrency] : cases) {
    Buffer payload = Buffer::AllocateAligned(size);
    std::memset(payload.GetMutableData(), 1, size);
    std::vector<Duration> latencies;
    std::vector<Task<>> tasks;
    tasks.reserve(concurrency);
    for (int i = 0; i < concurrency; ++i) {
      tasks.push_back(RepeatOperation(operation, payload, latencies));
    }
    const TimePoint start = loop.GetTime();
    loop.RunTask(WhenAll(std::move(tasks)));
    const double rate = latencies.size() / ((loop.GetTime() - start) / 1.0s);
    std::ranges::sort(latencies);
    fmt::print(
        "{:<12} {:>8} B x {:<3} {:>9.0f}/s {:>6.0f} MiB/s  p50 {:>7.1f} us  p99 {:>7.1f} us\n",
        label, size, concurrency, rate, rate * size / kMiB, latencies[latencies.size() / 2] / 1.0us,
        latencies[latencies.size() * 99 / 100] / 1.0us);
  }
}

rpc::ResponseTask<UploadRequest> HandleUpload(rpc::CallHeader /*header*/, UploadRequest request) {
  co_return request.payload.size();
}

struct BenchmarkNode {
  BenchmarkNode(RealEventLoopOptions options, bool is_encrypted)
      : loop(options), authenticator(CreateNodeAuthenticator(keys, is_encrypted)) {}

  Task<> Upload(const Address& address, const Buffer& payload) const {
    CHECK((co_await endpoint->Call(address, {}, UploadRequest{payload})).value() == payload.size());
  }
  cluster::KeyRecord MakeKeyRecord() const {
    return keys.GetCredentials().MakeKeyRecord(endpoint->GetAddress(), /*is_controller=*/false);
  }

  RealEventLoop loop;
  security::KeyStore keys{security::GenerateCredentials(/*cluster_id=*/1), {}};
  std::unique_ptr<rpc::Authenticator> authenticator;
  std::unique_ptr<Network> network = CreateTcpNetwork(loop);
  std::unique_ptr<rpc::RpcEndpoint> endpoint =
      rpc::CreateRpcEndpoint(loop, *network, "127.0.0.1:0", "", authenticator.get()).value();
  TaskScope scope{loop};
  std::shared_ptr<void> registration = endpoint->Serve<UploadRequest>(scope, HandleUpload);
};

void MeasureRpc(const std::string& label, RealEventLoopOptions options, bool is_encrypted,
                bool is_local) {
  BenchmarkNode server(options, is_encrypted);
  BenchmarkNode client(options, is_encrypted);
  const cluster::Keyring keyring{
      1, {{"server", server.MakeKeyRecord()}, {"client", client.MakeKeyRecord()}}};
  server.keys.MergeKeyring(keyring);
  client.keys.MergeKeyring(keyring);
  const Address address = (is_local ? client : server).endpoint->GetAddress();
  const std::jthread server_thread([&] { server.loop.Run(); });
  MeasureCases(client.loop, label, {{128, 1}, {64 * kKiB, 1}, {128, 64}, {kMiB, 8}},
               [&](const Buffer& payload) { return client.Upload(address, payload); });
  if (!is_local) {
    MeasureCases(client.loop, "  reconnect", {{128, 1}}, [&](const Buffer& payload) {
      client.endpoint->Disconnect(address);
      return client.Upload(address, payload);
    });
  }
  server.loop.Stop();
}

// With `is_mixed`, each durable write follows one that is not, and so needs a separate flush.
Task<> WriteNextRange(Disk& disk, uint64_t& next_offset, const Buffer& payload, bool is_mixed) {
  for (const bool is_durable : {false, true}) {
    if (!is_durable && !is_mixed) continue;
    if (next_offset + payload.size() > disk.GetSize()) next_offset = 0;
    const uint64_t offset = std::exchange(next_offset, next_offset + payload.size());
    CHECK((co_await disk.Write(offset, {payload}, is_durable)).has_value());
  }
}

int MeasureDisk(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) {
    fmt::print(stderr, "{} exists; name a file that the benchmark can create\n", path.string());
    return 1;
  }
  RealEventLoop loop;
  const Result<std::unique_ptr<Disk>> opened = OpenDirectDisk(loop, path, 256 * kMiB);
  if (!opened) {
    fmt::print(stderr, "{}\n", opened.error().message);
    return 1;
  }
  std::filesystem::remove(path);
  uint64_t next_offset = 0;
  bool is_mixed = false;
  const Operation write = [&](const Buffer& payload) {
    return WriteNextRange(**opened, next_offset, payload, is_mixed);
  };
  MeasureCases(loop, "sparse", {{4 * kKiB, 1}, {kMiB, 8}}, write);
  next_offset = 0;
  MeasureCases(loop, "overwrite", {{4 * kKiB, 1}, {64 * kKiB, 1}, {4 * kKiB, 16}}, write);
  is_mixed = true;
  MeasureCases(loop, "mixed", {{4 * kKiB, 1}}, write);
  return 0;
}

}  // namespace
}  // namespace wutong::real_runtime

int main(int argc, char** argv) {
  using namespace wutong;
  using namespace wutong::real_runtime;
  const std::vector<std::string_view> arguments(argv + 1, argv + argc);
  if (arguments.size() == 2 && arguments[0] == "disk") return MeasureDisk(arguments[1]);
  if (arguments.size() != 1 || arguments[0] != "rpc") {
    fmt::print(stderr, "usage: runtime_benchmark rpc | runtime_benchmark disk NEW_FILE\n");
    return 2;
  }
  MeasureRpc("default", {}, /*is_encrypted=*/true, /*is_local=*/false);
  MeasureRpc("no polling", {.max_poll_duration = 0ns}, /*is_encrypted=*/true, /*is_local=*/false);
  MeasureRpc("unencrypted", {}, /*is_encrypted=*/false, /*is_local=*/false);
  MeasureRpc("local", {}, /*is_encrypted=*/true, /*is_local=*/true);
}
