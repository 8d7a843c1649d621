#include "web/quota.h"

#include <gtest/gtest.h>

#include "runtime/net/addresses.h"
#include "web/requests.h"

namespace lanternhall::web {
namespace {

TEST(Quota, OneHomeCannotTakeEveryPlace) {
  Quota quota(10, 2);
  const Quota::Place first = quota.take_for(parse_address("[2001:db8::1]:1"));
  Quota::Place second = quota.take_for(parse_address("[2001:db8::2]:2"));
  ASSERT_TRUE(first && second);
  EXPECT_FALSE(quota.take_for(parse_address("[2001:db8::3]:3")));
  EXPECT_TRUE(quota.take_for(parse_address("[2001:db8:0:1::1]:1")));
  second.reset();
  EXPECT_TRUE(quota.take_for(parse_address("[2001:db8::3]:3")));
}

TEST(Quota, EachIpv4AddressIsAHome) {
  Quota quota(10, 1);
  const Quota::Place first = quota.take_for(parse_address("192.0.2.1:1"));
  EXPECT_FALSE(quota.take_for(parse_address("192.0.2.1:2")));
  EXPECT_TRUE(quota.take_for(parse_address("192.0.2.2:1")));
}

TEST(Quota, AClientBehindAProxyCannotNameItself) {
  Request request;
  EXPECT_EQ(forwarded_for(request), std::nullopt);
  request.insert("X-Forwarded-For", "192.0.2.1");
  request.insert("X-Forwarded-For", "192.0.2.2, 192.0.2.3");
  EXPECT_EQ(forwarded_for(request), parse_address("192.0.2.3:0"));
  request.insert("X-Forwarded-For", "unknown");
  EXPECT_EQ(forwarded_for(request), std::nullopt);
}

}  // namespace
}  // namespace lanternhall::web
