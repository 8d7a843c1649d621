#include <gtest/gtest.h>
#include <malloc.h>

#include "core/crypto/gcm.h"
#include "rtp/extensions.h"

namespace lanternhall {
namespace {

// What the thread of a Call in a global goes on using while the process's statics are destroyed.
Bytes use_shared_tables() {
  Bytes result(kTagBytes);
  openssl_gcm({})->seal({}, {}, {}, nullptr, std::span(result).first<kTagBytes>());
  std::ranges::copy(real_suite().derive({}, "label"), std::back_inserter(result));
  const Bytes packet{0x90, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 9, 0xbe, 0xde, 0, 1, 0x10, 20, 0, 0, 7};
  Bytes scratch;
  std::ranges::copy(rtp::ExtensionIds::usual().named(packet, scratch), std::back_inserter(result));
  return result;
}

void exit_and_use_them_again() {
  mallopt(M_PERTURB, 0xa5);
  static Bytes before;
  std::atexit([] { std::_Exit(use_shared_tables() == before ? 0 : 1); });
  before = use_shared_tables();
  std::exit(2);
}

TEST(AfterMainDeathTest, SharedTablesAreStillThere) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");  // a new process, which has used none of them
  EXPECT_EXIT(exit_and_use_them_again(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace lanternhall
