# Runs of CI that failed

None failed by chance.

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
