# H13: a huge duration aborted the console and the commands

**How it showed.** One request with `from=18446744073709551615s1000ms` ended the console. Every option that takes a duration, the
configuration and `AWS_TIMEOUT` could do the same.

**Cause.** humantime 2.4 carries nanoseconds into seconds only when they exceed 10^9. At exactly 10^9 it leaves the carry to
`Duration::new`, which panics if the seconds are at their maximum.

**Fix.** All durations go through `crosstap_duration::parse_duration`. It refuses text whose numbers add up to more than 10^11, which in
any unit is far below 2^64 s, and any result over 1,000 years, so that later sums in microseconds cannot overflow either.

**What did not work.** Parsing the text with a part added before or after it only moves the point of the panic. A limit on all digits
together would have refused `29days 23h 59m 59s 999ms`, which `init` can write.

**Test.** `a_huge_duration_is_refused_without_a_panic` in `crates/duration`.
