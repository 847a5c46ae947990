#include <map>
#include <random>

#include "tests/unit/transaction/database_fixture.h"

namespace walshift::transaction {
namespace {

// Compares random statements, savepoints, commits and restarts with a map. With an odd seed, most
// transactions spill, and their overlays accumulate.
class ModelTest : public DatabaseFixture, public testing::WithParamInterface<int> {
 protected:
  int64_t draw_number(int64_t limit = 12) { return static_cast<int64_t>(random() % limit); }
  int64_t draw_nullable() { return draw_number(5) == 0 ? kNull : draw_number(); }

  bool has_duplicate(const Item& item) const {
    return std::ranges::any_of(model, [&](const auto& entry) {
      return entry.first == item[0] || (item[1] != kNull && entry.second[1] == item[1]);
    });
  }

  void run_statement(Transaction& transaction) {
    transaction.begin_statement();
    const Savepoint savepoint = transaction.create_savepoint();
    const auto saved_model = model;
    const int64_t id = draw_number();
    const Item item{draw_number(3) == 0 ? draw_number() : id, draw_nullable(), draw_nullable()};
    const auto row = transaction.get_row_locker().lock_row(table, make_key(id));
    ASSERT_EQ(row.has_value(), model.erase(id) == 1);
    SqlState state = "00000";
    if (row && draw_number(3) == 0) {
      transaction.get_writer().delete_row(table, *row);
    } else {
      state = capture_sql_state([&] {
        row ? transaction.get_writer().update_row(table, *row, make_row(item))
            : transaction.get_writer().insert_row(table, make_row(item));
      });
      ASSERT_EQ(state, has_duplicate(item) ? "23505" : "00000");
      model[item[0]] = item;
    }
    if (state != "00000" || draw_number(8) == 0) {
      transaction.rollback_to_savepoint(savepoint);
      model = saved_model;
    }
  }

  void run_subtransaction(Transaction& transaction, int64_t max_statement_count) {
    for (int64_t count = draw_number(max_statement_count); count >= 0; --count) {
      check_random_scan(transaction);
      run_statement(transaction);
      const Savepoint savepoint = transaction.create_savepoint();
      const auto saved_model = model;
      while (draw_number(8) == 0) {
        run_subtransaction(transaction, 4);
        transaction.rollback_to_savepoint(savepoint);
        model = saved_model;
      }
    }
  }

  void check_random_scan(Transaction& transaction) {
    const int64_t column = draw_number(3);
    ScanRange range{table.list_indexes()[column]};
    int64_t minimum = INT64_MIN;
    int64_t maximum = kNull;
    if (draw_number(4) == 0) {
      minimum = maximum = draw_nullable();
      range.equal_values = {make_value(minimum)};
    } else {
      if (draw_number(2) == 0) {
        minimum = draw_number();
        maximum = kNull - 1;
        const int64_t gap = draw_number(2);
        range.lower_bound = {make_value(minimum - gap), gap == 0};
      }
      if (draw_number(2) == 0) {
        maximum = draw_number();
        const int64_t gap = draw_number(2);
        range.upper_bound = {make_value(maximum + gap), gap == 0};
      }
    }
    Items expected;
    for (const auto& [id, item] : model) {
      if (item[column] >= minimum && item[column] <= maximum) {
        expected.push_back(item);
      }
    }
    std::ranges::sort(expected, {},
                      [&](const Item& item) { return std::pair(item[column], item[0]); });
    if (draw_number(2) == 0) {
      range.direction = storage::Direction::kBackward;
      std::ranges::reverse(expected);
    }
    ASSERT_EQ(scan_items(transaction, range), expected);
  }

  std::mt19937 random{static_cast<unsigned>(GetParam())};
  std::map<int64_t, Item> model;
};

TEST_P(ModelTest, MatchesModel) {
  if (GetParam() % 2 == 1) {
    set_spill_threshold(1024 + 400 * GetParam());
  }
  for (int round = 1; round <= 300 && !HasFailure(); ++round) {
    const auto committed_model = model;
    auto transaction = begin_transaction();
    run_subtransaction(*transaction, draw_number(3) == 0 ? 1 : 12);
    is_drain_paused = round % 20 >= 8 && round % 20 < 14;
    wal.set_log_logical_info(draw_number(2) == 0);
    if (draw_number(5) == 0) {
      model = committed_model;
    } else {
      transaction->commit();
    }
    transaction.reset();
    if (round % 70 == 0) {
      open_database(fmt::format("store{}", draw_number(2)));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ModelTest, testing::Range(0, 6));

}  // namespace
}  // namespace walshift::transaction
