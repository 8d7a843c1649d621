#include "core/log/farewells.h"

namespace lanternhall::control {
namespace {

Bytes packed_leave(const RunId& run, uint64_t number) {
  std::array<uint8_t, kEntriesBudget> buffer;
  Writer out(buffer);
  out.blob(encode(Entry{.kind = EntryKind::kLeave, .author = run, .number = number}));
  return {out.written().begin(), out.written().end()};
}

}  // namespace

// The host comes first, since a closing tab may be able to send only a few messages.
void Farewells::send_to_all(const auto& message) {
  const MemberId host = replica_.leader.id();
  if (host != kNobody && host != replica_.id()) replica_.post.send_urgently(host, message);
  for (const Contact& contact : replica_.transport.contacts()) {
    if (contact.path != Path::kNone && contact.id != host)
      replica_.post.send_urgently(contact.id, message);
  }
}

// The leave has no number, since this peer does not know which of its requests the log will have
// taken.
void Farewells::say() {
  const Bytes leave = packed_leave(replica_.run(), 0);
  send_to_all(Submit{replica_.commit(), leave, true});
  const Ledger& ledger = replica_.ledger();
  if (ledger.present(replica_.run()) && !ledger.is_owed_goodbyes() && have_all_others_gone())
    replica_.store.note_all_left_at(ledger.applied());
}

bool Farewells::have_all_others_gone() const {
  const Ledger& ledger = replica_.ledger();
  const auto has_gone = [&](const Member& member) {
    if (member.id == replica_.id() || member.is_service) return true;
    const BootId run = ledger.device(member.id)->boot;
    // It may have come back since, in a run that no host has admitted.
    const Contact* contact = replica_.transport.find(member.id);
    if (contact && contact->boot != run) return false;
    const auto farewell = kept_.find(member.id);
    return ledger.has_said_goodbye(member.id) ||
           (farewell != kept_.end() && farewell->second.boot == run);
  };
  return std::ranges::all_of(ledger.roster().members(), has_gone);
}

void Farewells::say_closing() {
  // There is no time to wait for an answer, so a second copy takes the place of a repeat.
  for (int copy = 0; copy < 2; ++copy) send_to_all(Closing{});
  on_closing(replica_.run());
}

void Farewells::on_submit(const Contact& from, const Submit& submit) {
  const std::optional<Entry> first = decode(Reader(submit.requests).blob());
  const RunId run{from.id, from.boot};
  if (first && first->kind == EntryKind::kLeave && first->author == run) keep(run, false);
}

void Farewells::keep(const RunId& run, bool may_reload) {
  const auto kept = kept_.find(run.member);
  const bool has_room = kept == kept_.end()
                            ? kept_.size() < kMaxMembers
                            : !replica_.ledger().present({run.member, kept->second.boot});
  if (has_room || replica_.ledger().present(run))
    kept_[run.member] = {run.boot, replica_.now(), may_reload};
}

void Farewells::poll(Leader* leader) {
  std::erase_if(kept_, [this](const auto& each) {
    return replica_.now() - each.second.heard_at > kExpireAfter &&
           !replica_.ledger().present({each.first, each.second.boot});
  });
  if (!leader) return;
  for (const auto& [member, farewell] : kept_) {
    const RunId run{member, farewell.boot};
    if (!replica_.ledger().present(run)) continue;
    if (farewell.may_reload) {
      leader->on_goodbye(run);
    } else if (const Device* device = replica_.whole_ledger().present(run)) {
      const Bytes leave = packed_leave(run, device->last_request + 1);
      leader->on_submit({.id = member, .boot = farewell.boot}, {0, leave, true});
    }
  }
}

}  // namespace lanternhall::control
