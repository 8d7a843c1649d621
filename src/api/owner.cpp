#include "lanternhall/owner.h"

#include "runtime/session/errand.h"
#include "runtime/state/identity.h"
#include "session/translation.h"

namespace lanternhall {

OwnedCall create_call(const NewCall& wishes) { return create_as_owner(wishes); }

void give_order(const std::string& owner, const std::string& invite, Action action,
                std::string_view argument) {
  if (action == Action::kReplaceInvite)
    throw std::runtime_error("refused: nobody would learn the new invite, so use replace_invite");
  order_as_owner(owner, invite, request_for(action, argument));
}

OwnedCall replace_invite(const std::string& owner, const std::string& invite) {
  return order_as_owner(owner, invite, {.kind = RequestKind::kReplaceInvite});
}

void give_order_on_account(const std::string& owner, const std::string& invite, Action action,
                           std::string_view account) {
  if (account.empty()) throw std::runtime_error("the account is empty");
  Request order = request_for(action, "");
  order.account = account;
  order_as_owner(owner, invite, order);
}

std::string device_key(const std::string& identity) { return device_of(load_identity(identity)); }

}  // namespace lanternhall
