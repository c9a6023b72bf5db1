#include "sim_runtime/simulator.h"

namespace wutong::sim_runtime {

Simulator::~Simulator() {
  for (size_t i = machines_.size(); i-- > 0;) machines_[i]->Kill();
  DiscardEvents();
}

SimulatedMachine& Simulator::AddMachine(std::string name) {
  if (name.empty()) name = fmt::format("machine{}", machines_.size());
  return *machines_.emplace_back(
      std::make_unique<SimulatedMachine>(*this, network_, std::move(name)));
}

void Simulator::Partition(SimulatedMachine& first, SimulatedMachine& second) {
  PartitionOneWay(first, second);
  PartitionOneWay(second, first);
}

void Simulator::PartitionOneWay(SimulatedMachine& source, SimulatedMachine& destination) {
  network_.SetBlocked(source.GetNetwork(), destination.GetNetwork(), true);
}

Task<> Simulator::RunInTurn(Task<> task) {
  co_await Sleep(0ns);
  co_await task;
}

}  // namespace wutong::sim_runtime
