# L9: a tap on a narrow link was never given up

**How it showed.** One tap's path carried half of its traffic. Commits fell 43 s behind, and a healthy tap dropped 2 M packets. On the release with 2 s batches the plain case passed, and
the one whose links also break every 6 s still fell 37 s behind.

**Cause.** A tap excused its whole backlog whenever it ran out of credit, and again on each new link. But on a narrow link it is the tap's own messages, still on their way, that use up the credit.

**Fix.** Each credit says how many messages the node has read. Waiting for credit is the cluster's doing only if it has three quarters of those that count against it. The account is kept
for each node across links, in `tap_buffer/backlog.rs`, and moves second by second: nothing wipes it. Resending after a broken link earns nothing, and the time without a link is charged if the tap was
behind already. A new assignment of a shard is the cluster's doing, as before.
Steps that come in parts needed [a further rule](window-taken-for-a-narrow-link.md).

**Failed attempt.** At first excused time left the account as it was. A stalled cluster then charged a healthy tap for each resend after a broken link, 9 s in a minute. Excused time now pays the account down.

**Rejected on paper.** Excusing only a link that has drained fails with short batches and long distances, where it never drains. Charging only the time in which the node waits for the tap misses a link that
carries 80%, since the node analyses meanwhile.

**Cost.** A number more in each credit. If most nodes' own links are too narrow, their heaviest taps are now given up after `max-lag`, where all would have waited.

**Tests.** `a_narrow_link_shows_as_lag_though_it_uses_up_the_credit_or_keeps_breaking` and `a_slow_or_stalled_cluster_does_not_show_as_lag` in `crates/protocol`.
