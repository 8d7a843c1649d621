#pragma once

#include <string>

#include "lanternhall/call.h"

#pragma GCC visibility push(default)

// What a backend does with its calls, with no process that stays in them. Each function joins for a
// moment and returns when it is done, or throws std::runtime_error after at most 33 s. Give one
// call one order at a time, since a second takes the place of the first.
namespace lanternhall {

struct NewCall {
  std::string rendezvous;  // as in CallOptions
  std::string owner;       // the key's file, created if missing unless it demands grants
  bool demands_grants = false;
  std::string title;
  std::string token;
};

struct OwnedCall {
  std::string id;  // which grants name. It is no secret
  std::string invite;
  std::string link;  // empty unless a rendezvous serves the page
};

OwnedCall create_call(const NewCall& wishes);

// `invite` may be any that the call has had, or its link.
void give_order(const std::string& owner, const std::string& invite, Action action,
                std::string_view argument = {});
// The same, for an order about whoever has that account's grant.
void give_order_on_account(const std::string& owner, const std::string& invite, Action action,
                           std::string_view account);
// give_order() refuses this order, since its caller must learn the new invite and link.
OwnedCall replace_invite(const std::string& owner, const std::string& invite);

// The public key of that identity file, which is created if missing, as a grant names a device.
std::string device_key(const std::string& identity);

}  // namespace lanternhall

#pragma GCC visibility pop
