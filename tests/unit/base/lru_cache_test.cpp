#include "base/lru_cache.h"

#include <gtest/gtest.h>

namespace loomsplit {
namespace {

TEST(LruCache, EvictsWhatWasUsedLongestAgoAndRefusesWhatCannotFit) {
  LruCache<int, int> cache(10);
  cache.insert(1, std::make_shared<int>(1), 4);
  cache.insert(2, std::make_shared<int>(2), 4);
  cache.find(1);
  cache.insert(3, std::make_shared<int>(3), 4);
  EXPECT_EQ(*cache.insert(4, std::make_shared<int>(4), 11), 4);
  EXPECT_TRUE(cache.find(1) && cache.find(3));
  EXPECT_FALSE(cache.find(2) || cache.find(4));
}

TEST(LruCache, ErasingMakesRoom) {
  LruCache<int, int> cache(2);
  cache.insert(1, std::make_shared<int>(10), 1);
  cache.insert(2, std::make_shared<int>(20), 1);
  cache.erase(2);
  cache.erase(7);
  cache.insert(3, std::make_shared<int>(30), 1);
  EXPECT_EQ(*cache.find(1), 10);
  EXPECT_EQ(cache.find(2), nullptr);
}

}  // namespace
}  // namespace loomsplit
