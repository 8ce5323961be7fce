# W12: a `lost` spool held packets that were in records

**How it showed.** A new agent started beside the old one. Its first packets were refused and spooled as lost, although the old agent had delivered them. After `abandon`, packets that were
counted but not yet acknowledged were refused too.

**Cause.** A shard that first meets a feed refuses all the time that it has covered, and does not know how it covered it.

**Fix.** Such a refusal is the only one that reaches back to time zero. If the feed took over from another, or had sent the slice to an earlier owner, the slice goes to a spool of a third kind,
`doubtful`. The books still call it refused.

**Not taken.** The shard could store which time a predecessor covered. That would not tell whether both agents saw the same packets, and an abandoned shard has no state to ask.

**Cost.** Some packets that are in no record are called doubtful: all that a new agent has refused before a shard first takes its time.

**Test.** `a_refusal_is_doubtful_if_a_predecessor_or_a_lost_state_may_have_counted_the_packets` in `crates/protocol`.

The script that found it hits the overlap only by chance. With 250 ms batches it did so in 2 of 12 takeovers, and both went to `doubtful` spools.
