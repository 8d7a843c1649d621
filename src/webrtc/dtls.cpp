#include "webrtc/dtls.h"

#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>

#include <string_view>

namespace lanternhall::webrtc {
namespace {

constexpr long kDaySeconds = 86'400;
constexpr size_t kLargestDatagram = 1150;
constexpr size_t kRecordHeaderBytes = 13;
// OpenSSL would wait a second.
constexpr unsigned kFirstRepeatMicroseconds = 100'000;

}  // namespace

DtlsContext::DtlsContext() : context_(SSL_CTX_new(DTLS_method()), SSL_CTX_free) {
  const std::unique_ptr<EVP_PKEY, void (*)(EVP_PKEY*)> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  const std::unique_ptr<X509, void (*)(X509*)> owner(X509_new(), X509_free);
  LANTERNHALL_REQUIRE(context_ && key && owner);
  X509* const certificate = owner.get();
  // Firefox refuses a second certificate with the same issuer and serial number.
  uint64_t serial = 0;
  RAND_bytes(reinterpret_cast<uint8_t*>(&serial), sizeof serial);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -kDaySeconds);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 365 * kDaySeconds);
  X509_NAME* const name = X509_get_subject_name(certificate);
  X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>("WebRTC"),
                             -1, -1, 0);
  X509_set_issuer_name(certificate, name);
  X509_set_pubkey(certificate, key.get());
  X509_sign(certificate, key.get(), EVP_sha256());
  X509_digest(certificate, EVP_sha256(), fingerprint_.data(), nullptr);

  SSL_CTX* const context = context_.get();
  SSL_CTX_use_certificate(context, certificate);
  SSL_CTX_use_PrivateKey(context, key.get());
  SSL_CTX_set_min_proto_version(context, DTLS1_2_VERSION);
  SSL_CTX_set_tlsext_use_srtp(context, "SRTP_AEAD_AES_128_GCM");
  SSL_CTX_set_options(context, SSL_OP_NO_QUERY_MTU | SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  // The other end's ticket authenticates its certificate, and may come after the handshake.
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT,
                     [](int, X509_STORE_CTX*) { return 1; });
}

Dtls::Dtls(const DtlsContext& context, Role role, Send send)
    : ssl_(SSL_new(context.context_.get()), SSL_free), send_(std::move(send)) {
  SSL* const ssl = ssl_.get();
  LANTERNHALL_REQUIRE(ssl != nullptr);
  SSL_set_bio(ssl, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_mtu(ssl, kLargestDatagram);
  DTLS_set_timer_cb(ssl, [](SSL*, unsigned last) {
    return last == 0 ? kFirstRepeatMicroseconds : last + last / 2;
  });
  role == Role::kServer ? SSL_set_accept_state(ssl) : SSL_set_connect_state(ssl);
}

// Reading also carries the handshake on, and repeats its last flight if that is asked for.
void Dtls::receive(ByteView datagram) {
  BIO* const incoming = SSL_get_rbio(ssl_.get());
  BIO_write(incoming, datagram.data(), static_cast<int>(datagram.size()));
  std::array<uint8_t, kLargestDatagram> unwanted;
  while (SSL_read(ssl_.get(), unwanted.data(), unwanted.size()) > 0) {
  }
  BIO_reset(incoming);
  flush();
}

void Dtls::poll() {
  SSL_do_handshake(ssl_.get());
  DTLSv1_handle_timeout(ssl_.get());
  flush();
}

void Dtls::close() {
  SSL_shutdown(ssl_.get());
  flush();
}

// A memory BIO joins datagrams, so they are parted again between records.
void Dtls::flush() {
  ERR_clear_error();
  BIO* const outgoing = SSL_get_wbio(ssl_.get());
  Bytes flight(BIO_ctrl_pending(outgoing));
  if (!flight.empty()) BIO_read(outgoing, flight.data(), static_cast<int>(flight.size()));
  size_t begin = 0;
  for (size_t end = 0; end + kRecordHeaderBytes <= flight.size();) {
    const size_t body = end + kRecordHeaderBytes;
    const size_t next = body + (flight[body - 2] << 8 | flight[body - 1]);
    if (next - begin > kLargestDatagram && end > begin) {
      send_(ByteView(flight).subspan(begin, end - begin));
      begin = end;
    }
    end = next;
  }
  if (begin < flight.size()) send_(ByteView(flight).subspan(begin));
}

std::optional<SrtpKeys> Dtls::keys_shared_with(const Fingerprint& other) const {
  SSL* const ssl = ssl_.get();
  const X509* const certificate = SSL_get0_peer_certificate(ssl);
  if (SSL_is_init_finished(ssl) == 0 || certificate == nullptr ||
      SSL_get_selected_srtp_profile(ssl) == nullptr) {
    return std::nullopt;
  }
  Fingerprint shown{};
  X509_digest(certificate, EVP_sha256(), shown.data(), nullptr);
  constexpr std::string_view kLabel = "EXTRACTOR-dtls_srtp";
  std::array<uint8_t, sizeof(SrtpKeys)> material{};
  if (shown != other ||
      SSL_export_keying_material(ssl, material.data(), material.size(), kLabel.data(),
                                 kLabel.size(), nullptr, 0, 0) != 1) {
    return std::nullopt;
  }
  // RFC 5764, section 4.2.
  Reader in(material);
  SrtpKey client;
  SrtpKey server;
  for (SrtpKey* one : {&client, &server}) one->key = in.fixed<decltype(SrtpKey::key)>();
  for (SrtpKey* one : {&client, &server}) one->salt = in.fixed<decltype(SrtpKey::salt)>();
  return SSL_is_server(ssl) != 0 ? SrtpKeys{server, client} : SrtpKeys{client, server};
}

bool Dtls::is_closed() const { return (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0; }

}  // namespace lanternhall::webrtc
