#pragma once

#include <map>

#include "core/log/ledger.h"

namespace lanternhall::control {

// An application may switch its devices off for a mute. So at the host a mute outlasts its unmute,
// until the target has said that its log has it.
class UnconfirmedMutes {
 public:
  void on_mute(const Account& target, Position position, bool leading) {
    mutes_[target.member.id] = {target.boot, position, leading};
  }
  // A host takes nobody for behind who has not said so, or else each new one would cut off everyone
  // who was ever muted. True if that changes binds().
  bool on_report(MemberId member, Position commit, bool leading) {
    const auto found = mutes_.find(member);
    if (found == mutes_.end()) return false;
    const bool bound = found->second.binds;
    found->second.binds = leading;
    if (commit >= found->second.position) mutes_.erase(found);
    return bound != binds(member);
  }
  // A new run sends nothing until it has applied its join.
  void forget_ended_runs(const Ledger& ledger) {
    std::erase_if(mutes_, [&](const auto& each) {
      const Account* account = ledger.account(each.first);
      return !account || account->boot != each.second.boot;
    });
  }
  // Members report only to the host.
  void on_step_down() {
    for (auto& [member, mute] : mutes_) mute.binds = false;
  }
  bool binds(MemberId member) const {
    const auto found = mutes_.find(member);
    return found != mutes_.end() && found->second.binds;
  }

 private:
  struct Mute {
    BootId boot{};
    Position position = 0;
    bool binds = false;
  };

  std::map<MemberId, Mute> mutes_;  // each member's last
};

}  // namespace lanternhall::control
