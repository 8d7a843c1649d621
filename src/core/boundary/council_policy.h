#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "core/base/ids.h"

namespace lanternhall {

// Who must store an event before it is acknowledged. journal/council-policies.md compares them.
enum class CouncilPolicy : uint8_t {
  // Three or five members. The call acknowledges events with every server down, but waits for good
  // if most of those members are lost, which is why it is not the default. Choose it where the
  // rendezvous is less reliable than the members are.
  kMembers,
  // The rendezvous servers. Events outlive every member and anyone may host next, but none is
  // acknowledged while the servers are down.
  kServers,
};

inline constexpr CouncilPolicy kDefaultCouncilPolicy = CouncilPolicy::kServers;
inline constexpr std::array<std::string_view, 2> kCouncilPolicyWords{"members", "servers"};

constexpr std::string_view word_for(CouncilPolicy policy) {
  return kCouncilPolicyWords[static_cast<size_t>(policy)];
}

// Stands for the rendezvous servers in a council, where together they hold one seat.
inline constexpr MemberId kKeeperId{UINT64_MAX};

}  // namespace lanternhall
