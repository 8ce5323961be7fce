# The scope of partial

## Problem
Any connection might have crossed a missing tap, so one gap makes every record near it partial, and reports left all of those out.
With one of 140 taps down for two minutes, every rate of those minutes was blank and no link lost anything. A gap of 250 ms
biased the next minutes, because it is the long connections that overlap it. Retiring the tap brought the numbers back, with its
asymmetric routes as `one_way` and nothing marked.

## Which records to use
`experiments/partial-scope/compare.sh` replays `carrier,pps=40k,duration=240s` with and without an outage from 60 s, and applies
each rule to the 16,000 records that ended from 60 s to 180 s. Cells are retransmitted %, established % and asymmetric %.

| rule | 1 of 140 taps, 250 ms | 1 of 140, 120 s | 1 of 4, 120 s |
|---|---|---|---|
| *nothing missing* | 1.48, 7.23, 50.7 | 1.48, 7.23, 50.7 | 1.20, 7.23, 30.6 |
| whole records only | 2.35, 6.11, 50.2 | no records | no records |
| every record | 1.48, 7.23, 50.7 | 1.48, 7.24, 50.4 | 1.45, 7.47, 22.2 |
| own taps whole, without conclusions from absence | 1.35, 8.11, 50.6 | 1.02, 23.6, 51.9 | 0.85, 23.1, 24.2 |
| **own taps whole** | 1.46, 7.23, 50.6 | 1.46, 7.23, 50.4 | 1.44, 7.10, 20.6 |

Using every record gives rates as good, but it reports the outage as faults of the mirror ports: 9 kB, 102 kB and 10 MB of capture
gaps where there are none. Dropping what is undetermined looks careful and is the worst: it triples the established share, since
failures are known only by absence. So they stay in the denominator. An established connection shows itself in either direction, and
what a missing tap leaves open is mostly *how* an attempt failed.

With a quarter of the taps down no rule is right, because nearly a third of the records and half of the packets are not seen at all.

The reports book by period, and keep handshake retries apart. For the same two minutes they give:

| | nothing missing | 250 ms | 120 s | 4 taps | 1 of 4 down |
|---|--:|--:|--:|--:|--:|
| `retransmitted_pct` | 0.678 | 0.676 | 0.673 | 0.960 | 0.932 |
| `established_pct` | 9.25 | 9.26 | 9.24 | 9.08 | 8.35 |
| `asymmetric_pct` | 50.3 | 50.2 | 50.0 | 30.6 | null |
| its bounds | | 50.2 to 57.3 | 50.0 to 76.7 | | 20.5 to 70.0 |

## Asymmetry
It is the one rate that a missing tap bends by design: its asymmetric connections become `one_way` or `no_reply`. The first plan was
an upper bound from `one_way` alone. That is no bound, since most answered connections are refused or half-open, and those become
`no_reply`. With them it holds, but lone SYNs make it wide. So the rate is still given, unless there is an open `one_way` connection for
every four asymmetric ones. That threshold is a judgement: a tenth would be near what untapped return paths alone give in this traffic.
The bias that it lets through was 11% of the value, in a minute of the four-tap run whose last 18 s touched the gap.

A retired tap makes no record partial, so the leader's samples list it, and the bounds and the threshold treat it as missing. That lasts
as long as the cluster remembers the tap.

## When the remainder is biased
Real Linux TCP, 76% of it asymmetric, with 1% loss on a link behind which a tap blinks for 50 ms every 15 s. Each blink leaves out all
that the tap saw for 36 s around it, which is exactly the asymmetric and lossy part. 0209a84 gave, for a minute each:

| connections left out | `asymmetric_pct` | its bounds | `retransmitted_pct` |
|--:|--:|--:|--:|
| 0% | 77.7 | 77.7 to 77.7 | 0.465 |
| 4% | 76.3 | 76.3 to 76.3 | 0.430 |
| 32% | 63.2 | 63.2 to 63.2 | 0.320 |
| 76% | 0.0 | 0.0 to 0.0 | 0.000 |

The error grows with the share, so rates and means are now null above a tenth. That is a judgement, like the one above. Using the
left-out records instead needs a second set of sums, and reports a gap as the mirror's loss. Rates of traffic look only at packets, or
one new connection would blank a minute of long ones. Rates of connections look at packets too, because with 90% lone SYNs a tenth
of the connections can be all that were answered. Links' rows stay: a link is one route, and it read 0.99% over this run.

The bounds forgot what was left out. They also took `symmetric` for certain, although a missing tap in series with one direction makes
that route asymmetric. With both in, the maximum is 100% whenever a tap is away throughout. That says little, but lone SYNs had
already made it wide, and the narrower figure was no bound.

## Is the record's own list of taps enough?
`partial_scope` is derived from the reasons and the lists of taps, so version 1 files have it too. We expected siblings to break that: a gap
can spoil one connection's state, which then takes another's packets. A property test compares each `other_taps` record with a run with
nothing missing and with one without the missing taps. In 5,000 seeds with heavy port reuse, each equalled one of the two, so no bit was
added. That is not a proof. A tap that saw only an earlier piece does need a mark, which is the reason `earlier_tap_gap`.

## When a tap was missing
The leader's samples are 10 s of wall time apart, which is minutes of a replay, and `analyze` takes none. The records' `missing_taps` reach an
idle timeout beyond the gap, and for a long connection hours. So gaps ride the commit as a set of seconds for each tap and minute. Sets merge by
union, so all shards may note the same gap. Minutes' rows at first named taps by their partial records too, and the console then shaded four
minutes for a gap of two.

`report gaps` kept that guess for minutes without an exact gap. But records are marked for up to a resume window, so one gap of 8 s
in `silences` was followed by six minutes of false ones at every tap. Deleted: the guess for all but version 1, the rule that hid it in
minutes' rows, and the two rules that hid it in or beside a minute with an exact gap. Those last had swallowed a real gap of version 1
just before the upgrade's. Merged sums cannot tell the two releases' partial records apart, so the guess is now made for each file as it
is read, and stored in roll-ups. That took version 3 of the summaries.

Summaries do not say that a gap has ended. Noting each commit's position would, but only in new sinks. The leader's samples already
hold it, so a spell is `ongoing` while the latest sample falls within it. `to` keeps its value, since programs subtract it.

## The column `partial`
It could count partial records, as its name says, or those that are left out, as it did in effect. It is the second, because programs add
it to `connections`. `other_taps` has the rest. New columns follow the old ones.

## Servers
A full table of 1,024 servers keeps the top 128 by each of five sums, and notes the most that a dropped row had. A row's error is those notes, less
the ones that it survived, so a server that always leads is exact. Two of the five are the rates' denominators: otherwise a server would be kept only
when it lost packets, and its rate would be too high. Rows are the other tables' sums, so there is one code for all columns.

| `crosstap-sink`'s `encode` example, ns a record, medians of three on a busy machine | lone SYNs | short connections |
|---|--:|--:|
| no servers | 237 | 608 |
| encoded whenever the pairs of taps fill up | 327 | 997 |
| **kept until the cut** | 321 | 693 |

In a profile of `analyze --out` on lone SYNs, all of the summaries take about 4%, so a cheaper table for those was not built.
