#include "daemon/check_commands.h"

#include <boost/beast/core/detail/base64.hpp>

#include "node/node_check_source.h"

namespace wutong {
namespace {

namespace base64 = boost::beast::detail::base64;

// A comparison reads a whole group.
constexpr Duration kCallTimeout = 24h;

template <typename T>
Json EncodeAsJson(const T& value) {
  const Buffer bytes = Encode(value);
  std::string text(base64::encoded_size(bytes.size()), '\0');
  base64::encode(text.data(), bytes.data(), bytes.size());
  return Json{{"value", std::move(text)}};
}

template <typename T>
Result<T> DecodeFromJson(const Json& message) {
  const auto value = message.find("value");
  if (value == message.end() || !value->is_string()) {
    return MakeError(ErrorCode::kInvalidArgument, "the message has no string \"value\"");
  }
  const auto& text = value->get_ref<const std::string&>();
  Buffer bytes = Buffer::Allocate(text.size());
  return Decode<T>(
      bytes.Slice(0, base64::decode(bytes.GetMutableData(), text.data(), text.size()).first));
}

Task<Result<Json>> ServeSynchronize(Node& node, Json /*request*/) {
  co_return EncodeAsJson(CO_TRY(co_await NodeCheckSource(node).Synchronize()));
}

Task<Result<Json>> ServeScan(Node& node, Json request) {
  const auto scan = CO_TRY(DecodeFromJson<ScanRequest>(request));
  co_return EncodeAsJson(CO_TRY(co_await NodeCheckSource(node).Scan(scan)));
}

Task<Result<Json>> ServeCompare(Node& node, Json request) {
  const auto comparison = CO_TRY(DecodeFromJson<ComparisonRequest>(request));
  co_return EncodeAsJson(CO_TRY(co_await NodeCheckSource(node).Compare(comparison)));
}

Task<Result<Json>> ServeMap(Node& node, Json /*request*/) {
  co_return EncodeAsJson(CO_TRY(co_await NodeCheckSource(node).GetMap()));
}

// The error is a part of the value, so that its code reaches the caller.
Task<Result<Json>> ServeMapChange(Node& node, Json request) {
  auto change = CO_TRY(DecodeFromJson<OperatorChange>(request));
  const Result<> result = co_await NodeCheckSource(node).ChangeMap(std::move(change));
  co_return EncodeAsJson(result ? std::nullopt : std::optional(result.error()));
}

Task<Result<Json>> ServeRepairs(Node& node, Json request) {
  auto repairs = CO_TRY(DecodeFromJson<std::vector<Repair>>(request));
  CO_TRY(co_await NodeCheckSource(node).ApplyRepairs(std::move(repairs)));
  co_return EncodeAsJson(true);
}

Task<Result<Json>> ListInterrupted(Node& node, Json request) {
  Json failures = Json::array();
  for (const InterruptedWrites& record :
       CO_TRY(co_await node.GetFileSystem().ListInterruptedWrites(request.contains("clear")))) {
    Json files = Json::array();
    for (const auto& [inode, path] : record.paths)
      files.push_back({{"inode", inode}, {"path", path}});
    failures.push_back({{"node", record.node_name},
                        {"recovery_time", record.recovery_time.seconds},
                        {"files", std::move(files)},
                        {"omitted_count", record.omitted_count}});
  }
  co_return failures;
}

class RemoteCheckSource final : public CheckSource {
 public:
  explicit RemoteCheckSource(Path runtime_directory)
      : runtime_directory_(std::move(runtime_directory)) {}

  Task<Result<ClusterState>> Synchronize() override {
    return Call<ClusterState>("check_synchronize", Json::object());
  }
  Task<Result<ScanPage>> Scan(ScanRequest request) override {
    return Call<ScanPage>("check_scan", EncodeAsJson(request));
  }
  Task<Result<std::vector<ReplicaDifference>>> Compare(ComparisonRequest request) override {
    return Call<std::vector<ReplicaDifference>>("check_compare", EncodeAsJson(request));
  }
  Task<Result<ClusterMap>> GetMap() override {
    return Call<ClusterMap>("check_map", Json::object());
  }
  Task<Result<>> ChangeMap(OperatorChange change) override {
    const auto error =
        CO_TRY(co_await Call<std::optional<Error>>("check_change_map", EncodeAsJson(change)));
    if (error) co_return std::unexpected(*error);
    co_return {};
  }
  Task<Result<>> ApplyRepairs(std::vector<Repair> repairs) override {
    std::ignore = CO_TRY(co_await Call<bool>("check_repair", EncodeAsJson(repairs)));
    co_return {};
  }

 private:
  template <typename T>
  Task<Result<T>> Call(std::string command, Json arguments) {
    return RunBlocking([directory = runtime_directory_, command, arguments]() -> Result<T> {
      return DecodeFromJson<T>(TRY(CallNode(directory, command, arguments, kCallTimeout)));
    });
  }

  Path runtime_directory_;
};

}  // namespace

AdminCommands MakeCheckCommands(Node& node) {
  // None is open to other users: each reveals file names or contents.
  const auto bind = [&node](auto handler) {
    return AdminCommand{.handler = std::bind_front(handler, std::ref(node))};
  };
  return {{"check_synchronize", bind(ServeSynchronize)}, {"check_scan", bind(ServeScan)},
          {"check_compare", bind(ServeCompare)},         {"check_map", bind(ServeMap)},
          {"check_change_map", bind(ServeMapChange)},    {"check_repair", bind(ServeRepairs)},
          {"interrupted", bind(ListInterrupted)}};
}

std::unique_ptr<CheckSource> ConnectCheckSource(Path runtime_directory) {
  return std::make_unique<RemoteCheckSource>(std::move(runtime_directory));
}

}  // namespace wutong
