#include "core/membership/grant.h"

#include <nlohmann/json.hpp>

#include "core/boundary/config.h"
#include "core/crypto/spelling.h"

namespace lanternhall {
namespace {

using nlohmann::json;

constexpr double kLatestSecond = 1e11;  // a time in milliseconds is beyond it

json object_in(std::string_view part) {
  const Bytes bytes = from_base64url(part).value_or(Bytes{});
  json value =
      json::parse(std::string(bytes.begin(), bytes.end()), nullptr, /*allow_exceptions=*/false);
  return value.is_object() ? value : json();
}

std::string text_in(const json& object, const char* key) {
  const auto field = object.find(key);
  return field != object.end() && field->is_string() ? field->get<std::string>() : "";
}

// 0 unless it is a time. Some libraries write fractions.
Duration time_in(const json& object, const char* key) {
  const auto field = object.find(key);
  const double seconds = field != object.end() && field->is_number() ? field->get<double>() : 0;
  return seconds > 0 && seconds < kLatestSecond ? Duration{static_cast<int64_t>(seconds * 1e6)}
                                                : Duration{};
}

bool is_label(std::string_view text) {
  return !text.empty() && text.size() <= kMaxNameBytes &&
         std::ranges::none_of(text, [](unsigned char letter) { return letter < ' '; });
}

Failure bad(std::string_view claim, std::string_view must_be) {
  return {"the grant's `" + std::string(claim) + "` must be " + std::string(must_be)};
}

}  // namespace

Result<Grant> read_grant(std::string_view token) {
  if (token.size() > kMaxGrantBytes)
    return Failure{"the grant is longer than " + std::to_string(kMaxGrantBytes) +
                   " bytes. Its JSON should have no escapes or spaces"};
  const Failure no_token{"the grant is no JSON Web Token, or was cut short"};
  if (std::ranges::count(token, '.') != 2) return no_token;
  const size_t first = token.find('.');
  const size_t second = token.rfind('.');
  const json header = object_in(token.substr(0, first));
  json claims = object_in(token.substr(first + 1, second - first - 1));
  if (header.is_null() || claims.is_null()) return no_token;
  // RFC 9864 has given the algorithm a second name.
  if (const std::string algorithm = text_in(header, "alg");
      (algorithm != "EdDSA" && algorithm != "Ed25519") || header.contains("crit"))
    return Failure{"the grant must be signed with EdDSA"};
  Grant grant{.account = text_in(claims, "sub"),
              .name = text_in(claims, "name"),
              .moderates = text_in(claims, "role") == "moderator",
              .expires = time_in(claims, "exp"),
              .issued = time_in(claims, "iat"),
              .signed_text = std::string(token.substr(0, second))};
  if (!fill(grant.signature, from_base64url(token.substr(second + 1)))) return no_token;
  // Several libraries write even one audience as a list.
  if (json& audience = claims["aud"]; audience.is_array() && audience.size() == 1)
    audience = json(audience[0]);
  if (!fill(grant.call, from_hex(text_in(claims, "aud")))) return bad("aud", "the call's id");
  if (!fill(grant.device, from_base64url(text_in(claims, "device"))))
    return bad("device", "the device's key");
  if (!is_label(grant.account)) return bad("sub", "the account, as text of 1 to 96 bytes");
  if (!is_label(grant.name)) return bad("name", "text of 1 to 96 bytes");
  if (grant.expires == Duration{}) return bad("exp", "a Unix time in seconds");
  if (claims.contains("role") && !grant.moderates && text_in(claims, "role") != "guest")
    return bad("role", "`guest` or `moderator`");
  // No member would wait for that time, so the grant must not seem to promise it.
  if (time_in(claims, "nbf") > grant.issued) return bad("nbf", "left out, or no later than `iat`");
  return grant;
}

std::string sign_grant(const CipherSuite& suite, const SigningKey& owner, const Grant& grant) {
  const json claims{{"aud", to_hex(grant.call)}, {"device", to_base64url(grant.device)},
                    {"sub", grant.account},      {"name", grant.name},
                    {"exp", grant.expires / 1s}, {"role", grant.moderates ? "moderator" : "guest"},
                    {"iat", grant.issued / 1s}};
  const std::string payload = claims.dump(-1, ' ', false, json::error_handler_t::replace);
  const std::string text = to_base64url(bytes_of_text(R"({"alg":"EdDSA"})")) + '.' +
                           to_base64url(bytes_of_text(payload));
  return text + '.' + to_base64url(suite.sign(owner, bytes_of_text(text)));
}

}  // namespace lanternhall
