#include "web/certificate.h"

#include <fmt/format.h>
#include <openssl/err.h>

#include <fstream>
#include <sstream>

#include "runtime/os/event_loop.h"

namespace lanternhall::web {
namespace {

// Null if the file does not hold a certificate and its key, and `cause` is then OpenSSL's.
std::shared_ptr<SSL_CTX> context_from(const std::filesystem::path& file, std::string& cause) {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* const raw = context.get();
  // Every browser that can run the page has TLS 1.3. Resuming a session would save only a
  // signature, which costs less than issuing the tickets for it.
  SSL_CTX_set_min_proto_version(raw, TLS1_3_VERSION);
  SSL_CTX_set_num_tickets(raw, 0);
  SSL_CTX_set_session_cache_mode(raw, SSL_SESS_CACHE_OFF);
  // OpenSSL would otherwise ask at the terminal for an encrypted key's password.
  SSL_CTX_set_default_passwd_cb(raw, [](char*, int, int, void*) { return 0; });
  const bool is_whole = SSL_CTX_use_certificate_chain_file(raw, file.c_str()) == 1 &&
                        SSL_CTX_use_PrivateKey_file(raw, file.c_str(), SSL_FILETYPE_PEM) == 1 &&
                        SSL_CTX_check_private_key(raw) == 1;
  if (const char* reason = ERR_reason_error_string(ERR_peek_error())) cause = reason;
  ERR_clear_error();
  return is_whole ? context : nullptr;
}

}  // namespace

Certificate::Certificate(std::filesystem::path file, Tell tell)
    : file_(std::move(file)), tell_(std::move(tell)) {
  refresh();
}

// The machine's date may be wrong, so an expired certificate is only reported.
void Certificate::refresh() {
  read_if_changed();
  const bool has_expired = expiry().value_or(Duration::max()) < unix_time();
  if (!std::exchange(has_expired_, has_expired) && has_expired)
    tell_("by this machine's date the certificate has expired, so browsers refuse the page");
}

std::optional<Duration> Certificate::expiry() const {
  const std::lock_guard lock(mutex_);
  const X509* own = context_ ? SSL_CTX_get0_certificate(context_.get()) : nullptr;
  std::tm date{};
  if (own == nullptr || ASN1_TIME_to_tm(X509_get0_notAfter(own), &date) != 1) return std::nullopt;
  return std::chrono::seconds(timegm(&date));
}

void Certificate::read_if_changed() {
  std::ostringstream text;
  text << std::ifstream(file_).rdbuf();
  const std::optional<std::string> before = std::exchange(text_, text.str());
  if (before == text_) return;
  std::string cause = "no reason given";
  std::shared_ptr<SSL_CTX> context = context_from(file_, cause);
  if (!context) {
    return tell_(fmt::format(
        "{} {}, so {}", file_.string(),
        text_->empty()
            ? "is missing, empty or not readable by this user"
            : "does not hold a certificate chain and its unencrypted key in PEM (" + cause + ")",
        context_ ? "HTTPS goes on with the last certificate"
                 : "HTTPS is refused until it is mended"));
  }
  if (before) tell_("HTTPS now uses the new certificate in " + file_.string());
  const std::lock_guard lock(mutex_);
  context_ = std::move(context);
}

TlsSession Certificate::new_session() const {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<SSL_CTX> context = context_;
  lock.unlock();
  TlsSession session(context ? SSL_new(context.get()) : nullptr);
  if (session) SSL_set_accept_state(session.get());
  return session;
}

}  // namespace lanternhall::web
