# Runs of CI that failed

None in this table failed by chance.

| Commit | Test | Cause | Fix |
|---|---|---|---|
| c4b9eda | `the_plain_demo_reports_…` | An unknown tap had become an error, and the test still expected success | 2f84234 expects the error |
| c4b9eda | `the_file_counts_until_a_setting_is_set` | The message for a huge duration had become "too large", and the test wants "too long" | 6b528b8; the test is unchanged |
| c4b9eda, f6a09d0 | `the_version_ends_in_a_digest_…` | A message had changed, and the wire's digest had not | The digest was renewed in 015ecf1 |
| f8e9b7c | `a_file_that_was_in_the_sink_…` | A node dated a file by its own retry, when only the answer had been lost | [In the product](bugs/late-for-a-second-upload.md), by 4cd2b45 |
| acb450a | `bursts_that_were_always_one_way_…` | Two fixes that were made side by side disagreed on this input | ad3abca [keeps the input as an expected failure](bugs/dark-among-short-connections.md), and tests the other fix apart |
| da61a8e | `a_tap_is_retired_only_once_…` | It tested the wait in `retire-tap`, which [had been undone](bugs/retirement-dated-in-the-past.md) | `a_tap_is_not_retired_while_the_cluster_trails_it_…` tests the refusal that is back in its place |

## On the way to 0.7.0
`bad_input_is_refused_by_name_before_anything_is_written` failed at 1dea054b, every time. To refuse a used sink before a pipe is read, the claim had been moved
ahead of the check of `--memory`, so a refused run left its folder. The sink is now claimed after the arguments and settings are checked, but still before any pipe is read.

Four of the cluster's tests failed at 90b0ac18, on 32 cores at a load average of 300.

| Test | Cause | Fix |
|---|---|---|
| `a_node_that_never_gets_the_entry_that_retires_it_…` | It restarts the only voter while the other node is stopped. Since 26dfdbc2 that voter [waits for every node that has run](seats-in-the-log.md) | The test starts it with `--force-vote`, as the manual says. Its checks are unchanged |
| `a_dark_mirror_is_missing_…`, `a_mirror_stays_dark_if_its_agent_moves_…` | Chance. The test stamps 5 s of SYNs evenly to hide its own stalls, but another thread's control frames could overtake them. A stall of over 300 ms near the middle then left no 3 s of steady traffic, so the tap was never busy | No control frames go between those SYNs. With a stall of 470 ms put in, these two and a third like them failed in the same words before, and pass now |
| `loss_a_dead_link_and_delay_show_within_30_s_…` | It holds real processes to a real deadline, and they were starved: its own links had round trips of 0.5 s, and the leader lost its office seven times in 47 s without stepping down | **None.** It passed at a load average of 100, with priority over other work. On one core beside 12 or 40 busy loops, both de6b3e10 and 877ed46c fail it, once each, and with 12 both keep losing their leader |

The last test also failed at b417d51a in another way: the dark tap behind the dead link had no gap. That was [seen once before](restored-checks.md). The test's own links [had stalled](bugs/t1-links-test.md#once-more-in-070).

890fdcf3 failed its lints, every time: a new dependency was missing from `fuzz/Cargo.lock`.

## 0.8.0

| Commit | What failed | Cause and fix |
|---|---|---|
| e6f2cedb, 63f385c7 | `check-docs.py` | The known issues lacked new expected failures. They were added |
| a6a3a572 | `the_compact_record_and_fit_equal_those_of_the_full_state`, every time | The handshake's short cut did not note a copy's second. It does now |
| e187e565 | `loss_a_dead_link_and_delay_show_within_30_s_…` | [Probably a pause in the test's traffic](bugs/t1-links-test.md#once-more-in-080) |
