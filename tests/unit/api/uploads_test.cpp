// Uploads and their owners, with a real etcd and a real store that collects at once.
#include "api/uploads.h"

#include <gmock/gmock.h>

#include <thread>

#include "api/stored_record.h"
#include "api/user_chunks.h"
#include "base/parallel.h"
#include "net/rpc.h"
#include "unit/state/etcd_server.h"
#include "unit/store/test_cluster.h"

namespace loomsplit::api {
namespace {

class UploadsTest : public testing::Test {
 protected:
  coordinator::StoredArray send(const std::string& user, ByteView data, DType dtype = DType::int32) {
    return {{dtype, {static_cast<int64_t>(data.size()) / size_of(dtype)}}, chunks.put(user, {&data, 1})};
  }

  bool may_name(const std::string& user, const coordinator::StoredArray& array) {
    NamedChunks claim;
    claim.add(array);
    // As on another coordinator, which has seen none of the uploads.
    return UserChunks(store, etcd).missing(user, claim).empty();
  }

  Json apply(const coordinator::Write& write) {
    for (const auto& [key, value] : write.values) {
      etcd.commit({.then = {value ? state::TransactionOp::put(key, *value) : state::TransactionOp::erase(key)}});
    }
    return parse_object(write.answer);
  }

  Json add(Uploads& to, const std::string& user, const coordinator::StoredArray& array, const std::string& name,
           std::optional<double> keep_seconds) {
    return apply(to.addition(user, array, name, keep_seconds));
  }

  void collect() {
    store::Maintenance(store).run([&] {
      std::vector<store::ChunkRef> live;
      for (const auto& [user, own] : Uploads(store, etcd, clock, {}).live_chunks().by_user)
        live.insert(live.end(), own.begin(), own.end());
      return live;
    });
  }

  state::EtcdServer etcd_server;
  state::Etcd etcd{etcd_server.options()};
  store::TestCluster nodes{1, {.lasting_grace = {}}};
  store::Client store{nodes.refs, nodes.credentials};
  UserChunks chunks{store, etcd};
  double age = 1000;
  const std::function<double()> clock = [this] { return age; };
  Uploads uploads{store, etcd, clock, std::chrono::hours(1)};
};

TEST_F(UploadsTest, OnlyTheSenderMayNameAChunkAndOnlyWhileItIsThere) {
  const auto array = send("ada", "abcd");
  EXPECT_TRUE(may_name("ada", array));
  EXPECT_FALSE(may_name("grace", array));
  EXPECT_TRUE(may_name("ada", send("ada", "\1\1", DType::boolean)));
  EXPECT_THROW(may_name("ada", {{DType::boolean, {4}}, array.blob}), Error);
  collect();
  EXPECT_FALSE(may_name("ada", array));
}

TEST_F(UploadsTest, AFullStoreKeepsAnUploadUntilItsRequestLooksForTheLastTime) {
  const store::TestCluster hasty{1, {.named_grace = {}}};
  store::Client client{hasty.refs, hasty.credentials};
  UserChunks sent(client, etcd, {});
  const Bytes data(1 << 20, 'x');
  const ByteView piece = data;
  NamedChunks claim{.is_final = false};
  claim.add(sent.put("ada", {&piece, 1}));
  const auto removed_after_looking = [&] {
    EXPECT_TRUE(sent.missing("ada", claim).empty());
    return store::Maintenance(client)
        .run([] { return std::vector<store::ChunkRef>(); }, {}, [] { return true; }, {},
             [] { return std::vector<store::Claim>(); })
        .copies_removed;
  };
  EXPECT_EQ(removed_after_looking(), 0);
  claim.is_final = true;
  EXPECT_EQ(removed_after_looking(), 1);
}

TEST_F(UploadsTest, SendingChunksAddsNothingToEtcdAndAnUploadsOwnerIsRemembered) {
  const auto array = send("ada", "abcd");
  const size_t keys = etcd.count(state::KeyRange::with_prefix(""));
  send("grace", "efgh");
  EXPECT_EQ(etcd.count(state::KeyRange::with_prefix("")), keys);
  add(uploads, "ada", array, "", {});
  collect();
  EXPECT_TRUE(may_name("ada", array));
  EXPECT_THAT(uploads.live_chunks().by_user, testing::ElementsAre(testing::Key("ada")));
}

TEST_F(UploadsTest, AnArrayWhoseListOfChunksIsLostIsNamed) {
  const std::string id = add(uploads, "ada", send("ada", "abcd"), "", {}).at("id");
  store::Maintenance(store).run([] { return std::vector<store::ChunkRef>(); });
  EXPECT_THAT(Uploads(store, etcd, clock, {}).live_chunks().unreadable, testing::ElementsAre("ada/" + id));
}

TEST_F(UploadsTest, WhatTheStoreHasJustConfirmedForAUserIsNotAskedAgain) {
  const auto array = send("ada", "abcd"), borrowed = send("ada", "efgh");
  const std::map<store::ChunkRef, Bytes> enclosed{{store::chunk_of("ijkl"), "ijkl"}};
  NamedChunks claim, as_booleans;
  claim.add(array);
  as_booleans.add({{DType::boolean, {4}}, array.blob});
  const auto submit = [&](UserChunks& through) {
    EXPECT_TRUE(through.missing("ada", claim).empty());
    through.keep("ada", {borrowed.blob.chunks[0]});
    through.put_enclosed("ada", enclosed);
  };
  UserChunks trusting(store, etcd, std::chrono::hours(1)), forgetful(store, etcd, {});
  submit(trusting);
  submit(forgetful);
  EXPECT_EQ(trusting.missing("grace", claim), array.blob.chunks);
  EXPECT_THROW(trusting.missing("ada", as_booleans), Error);

  nodes.stop(0);
  EXPECT_NO_THROW(submit(trusting));
  EXPECT_THROW(trusting.put_enclosed("grace", enclosed), Error);
  EXPECT_THROW(submit(forgetful), Error);
}

TEST_F(UploadsTest, ALargeChunkIsAlwaysAskedForAgain) {
  NamedChunks claim;
  claim.add(send("ada", Bytes(store::kMaxChunkBytes, 'x')));
  UserChunks trusting(store, etcd, std::chrono::hours(1));
  EXPECT_TRUE(trusting.missing("ada", claim).empty());
  std::filesystem::remove(nodes.file(0, *claim.chunks.begin()));
  EXPECT_EQ(trusting.missing("ada", claim).size(), 1);
}

TEST_F(UploadsTest, AnAnswerThatCameLateIsNotTrustedBeyondTheGraceThatItBegan) {
  static constexpr auto kTrustedFor = std::chrono::milliseconds(300);
  net::RpcClient node(nodes.refs[0].address, nodes.credentials);
  const net::RpcServer slow_link({.address = {"127.0.0.1", 0}, .credentials = nodes.credentials},
                                 [&](ByteView request) {
                                   Bytes reply = node.call(request, std::chrono::minutes(1));
                                   std::this_thread::sleep_for(kTrustedFor);
                                   return reply;
                                 });
  store::Client far({{nodes.refs[0].name, slow_link.address()}}, nodes.credentials);
  UserChunks late(far, etcd, kTrustedFor);

  const store::ChunkRef borrowed = send("ada", "efgh").blob.chunks[0];
  late.keep("ada", {borrowed});
  collect();
  EXPECT_THROW(late.keep("ada", {borrowed}), Error);

  NamedChunks claim;
  claim.add(send("ada", "abcd"));
  EXPECT_TRUE(late.missing("ada", claim).empty());
  collect();
  EXPECT_EQ(late.missing("ada", claim).size(), 1);
}

TEST_F(UploadsTest, RequestsThatWaitForTheSecretAllFailWithoutEtcdAndLaterOnesSucceed) {
  state::EtcdOptions options = etcd_server.options();
  options.timeout = std::chrono::milliseconds(500);
  state::Etcd impatient(options);
  UserChunks fresh(store, impatient);
  NamedChunks claim;
  claim.add(send("ada", "abcd"));
  etcd_server.pause();
  parallel_for(8, 8, [&](size_t) { EXPECT_THROW(fresh.missing("ada", claim), Error); });
  etcd_server.resume();
  EXPECT_TRUE(eventually([&] {
    try {
      return fresh.missing("ada", claim).empty();
    } catch (const Error&) {
      return false;
    }
  }));
}

TEST_F(UploadsTest, AChunkThatIsGoneIsNotRememberedAsThere) {
  NamedChunks claim;
  claim.add(send("ada", "abcd"));
  collect();
  UserChunks trusting(store, etcd, std::chrono::hours(1));
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(trusting.missing("ada", claim).size(), 1);
    EXPECT_THROW(trusting.keep("ada", claim.chunks), Error);
  }
}

TEST_F(UploadsTest, ACrowdedEtcdTakesNoNewArray) {
  const auto old = send("ada", "abcd"), fresh = send("ada", "efgh");
  const std::string id = add(uploads, "ada", old, "", {}).at("id");
  Uploads crowded(store, etcd, clock, std::chrono::hours(1), /*max_etcd_bytes=*/1);
  EXPECT_THAT([&] { add(crowded, "ada", fresh, "", {}); },
              testing::Throws<Error>(testing::Property(&Error::kind, ErrorKind::refused)));
  EXPECT_EQ(add(crowded, "ada", old, "", {}).at("id"), id);
  apply(Uploads::removal("ada", id));
  EXPECT_TRUE(crowded.list("ada").empty());
}

TEST_F(UploadsTest, AnArraySurvivesCollectionUntilItsLastOwnerDeletesIt) {
  const auto array = send("ada", "abcd");
  const std::string id = add(uploads, "ada", array, "", {}).at("id");
  add(uploads, "grace", send("grace", "abcd"), "", {});
  apply(Uploads::removal("ada", id));
  collect();
  EXPECT_EQ(store.read(Uploads(store, etcd, clock, {}).get("grace", id).blob), "abcd");
  apply(Uploads::removal("grace", id));
  collect();
  EXPECT_THROW(store.read(array.blob), Error);
}

TEST_F(UploadsTest, OneLookFindsOnlyTheUsersOwnLiveArrays) {
  std::set<std::string> ids;
  const auto used = [&](const std::string& user, const char* data) {
    const std::string id = add(uploads, user, send(user, data), "", 60).at("id");
    uploads.get(user, id);
    return *ids.insert(id).first;
  };
  const std::string kept = used("ada", "abcd"), expired = "api/arrays/ada/" + used("ada", "efgh");
  apply(Uploads::removal("ada", used("ada", "ijkl")));
  used("adam", "mnop");
  Json record = decode_record(etcd.get(expired).value().value);
  record["expires_at"] = 3600.0;
  etcd.put(expired, encode_record(record));
  const auto found = uploads.get_some("ada", ids);
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(store.read(found.at(kept).blob), "abcd");
}

TEST_F(UploadsTest, AWrongDateEndsNoArray) {
  const std::string id = add(uploads, "ada", send("ada", "abcd"), "", 60).at("id"), key = "api/arrays/ada/" + id;
  Json record = decode_record(etcd.get(key).value().value);
  record["expires_at"] = 3600.0;  // As a coordinator would write it whose clock says 1970.
  etcd.put(key, encode_record(record));
  age += 60;
  EXPECT_THAT(uploads.expired(std::nullopt), testing::IsEmpty());
  apply(uploads.removal_if_expired("ada", id));
  collect();
  EXPECT_EQ(store.read(uploads.get("ada", id).blob), "abcd");
  age += 1;
  EXPECT_THROW(uploads.get("ada", id), Error);
}

TEST_F(UploadsTest, AnExpiredArrayIsHiddenAtOnceAndCountsAsItsOwnersUntilItIsErased) {
  const auto array = send("ada", "abcd");
  const std::string id = add(uploads, "ada", array, "", 1e-6).at("id");
  age += 1;
  collect();
  EXPECT_TRUE(uploads.list("ada").empty());
  EXPECT_THAT(uploads.live_chunks().by_user, testing::ElementsAre(testing::Key("ada")));
  EXPECT_EQ(store.read(array.blob), "abcd");

  EXPECT_THAT(uploads.expired("grace"), testing::IsEmpty());
  EXPECT_THAT(uploads.expired(std::nullopt), testing::ElementsAre(testing::Pair("ada", id)));
  apply(uploads.removal_if_expired("ada", id));
  collect();
  EXPECT_THROW(store.read(array.blob), Error);
}

TEST_F(UploadsTest, AnArrayThatIsAddedAgainAtOnceKeepsItsRecord) {
  const auto array = send("ada", "abcd");
  const auto changes_record = [&] {
    const coordinator::Write write = uploads.addition("ada", array, "mesh", 100'000);
    apply(write);
    return write.values != write.expected;
  };
  EXPECT_TRUE(changes_record());
  age += 59;
  EXPECT_FALSE(changes_record());
  age += 2;
  EXPECT_TRUE(changes_record());
}

}  // namespace
}  // namespace loomsplit::api
