#pragma once

#include <map>

#include "core/log/ledger.h"

namespace lanternhall::control {

// Each member's last mute and unmute, of those that this run has applied.
class PastMutes {
 public:
  struct Mute {
    BootId run{};  // the last that had joined by then
    Position position = 0;
  };
  struct Unmute {
    Position position = 0;
    Time at = kLongAgo;  // it was in force by then
  };

  void on_mute(const Ledger& ledger, MemberId member) {
    of(ledger, member).mute = {ledger.account(member)->boot, ledger.applied()};
  }
  void on_unmute(const Ledger& ledger, MemberId member, Time at) {
    of(ledger, member).unmute = {ledger.applied(), at};
  }
  Mute last_mute(MemberId member) const { return find(member).mute; }
  Unmute last_unmute(MemberId member) const { return find(member).unmute; }

 private:
  struct Last {
    Mute mute;
    Unmute unmute;
  };

  Last& of(const Ledger& ledger, MemberId member) {
    std::erase_if(last_, [&](const auto& each) { return !ledger.account(each.first); });
    return last_[member];
  }
  Last find(MemberId member) const {
    const auto found = last_.find(member);
    return found != last_.end() ? found->second : Last{};
  }

  std::map<MemberId, Last> last_;
};

}  // namespace lanternhall::control
