#include "core/log/farewells.h"

namespace lanternhall::control {
namespace {

Bytes packed_leave(const Seat& run, uint64_t number) {
  std::array<uint8_t, kEntriesBudget> buffer;
  Writer out(buffer);
  out.blob(encode(Entry{.kind = EntryKind::kLeave, .author = run, .number = number}));
  return {out.written().begin(), out.written().end()};
}

}  // namespace

// It has no number, since this peer does not know which of its requests the log will have taken.
void Farewells::say() {
  const Bytes leave = packed_leave(replica_.seat(), 0);
  for (const Contact& contact : replica_.transport.contacts()) {
    if (contact.path != Path::kNone)
      replica_.post.send_urgently(contact.id, Submit{replica_.commit(), leave, true});
  }
}

void Farewells::on_submit(const Contact& from, const Submit& submit) {
  const std::optional<Entry> first = decode(Reader(submit.requests).blob());
  const Seat run{from.id, from.boot};
  if (!first || first->kind != EntryKind::kLeave || first->author != run) return;
  const auto kept = kept_.find(from.id);
  const bool has_room = kept == kept_.end()
                            ? kept_.size() < kMaxMembers
                            : !replica_.ledger().present({from.id, kept->second.boot});
  if (has_room || replica_.ledger().present(run)) kept_[from.id] = {from.boot, replica_.now()};
}

void Farewells::poll(Leader* leader) {
  std::erase_if(kept_, [this](const auto& each) {
    return replica_.now() - each.second.heard_at > kExpireAfter &&
           !replica_.ledger().present({each.first, each.second.boot});
  });
  if (!leader) return;
  for (const auto& [member, farewell] : kept_) {
    const Seat run{member, farewell.boot};
    if (!replica_.ledger().present(run)) continue;
    if (const Account* account = replica_.whole_ledger().present(run)) {
      const Bytes leave = packed_leave(run, account->last_request + 1);
      leader->on_submit({.id = member, .boot = farewell.boot}, {0, leave, true});
    }
  }
}

}  // namespace lanternhall::control
