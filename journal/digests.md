# A week's report

## The problem

A week's report at full load's cardinality must take under 2 s. Reports read one roll-up for each minute, and listed its 630 summaries and 630 record files.
An hour costs 0.4 to 2.0 CPU-seconds that way, so a week would cost 70 to 340. That is scaled, not run.

Merging sums is easy. But reports also follow things from minute to minute: gaps to the second, the feeds' running totals, each link's worst minute, and a state machine for dead links.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Roll-ups of hours, with sums only | A long report would lose its gaps and dead links, and disagree with a short one. |
| The same, with every minute's health and links kept | 8.5 M samples a week, and 60 steps for each link and minute. |
| Store each follower's result | Each would need a second form that merges, and stored files would freeze today's rules. |
| List the minutes to verify a digest | 6 M names a week. |
| Keep the events that change something, and give them to the same followers | Chosen. Of a run of equal samples, or of minutes in which a link is plainly alive, the first and the last stay. |

With hours and days alone, a week's ends could be 133 single minutes. With spans of 10 minutes and six hours they are 33 at most, and about 20 digests lie between.

The price is that a long report trusts a digest. The leader goes back over them, and compares a checksum of their files' names. Until it has, a late file is not in a long report, unless [a node wrote it](last-rows.md).
Ranges of up to three hours use no digest, so incidents, alerts and the fault test read the sink as before.

## Results

`cargo run --release -p crosstap-report --example week`, at 033a3c6d without LTO. It ran on 12 shared cores of a Zen 5 virtual machine with a load of about 100 on its 32, three times each.
A minute has 19,723 pairs and 7,215 links, and a day's digest 3.2 MB.

| a week's | directory | CPU-s | SeaweedFS on loopback |
|---|---|---|---|
| `asymmetry` | 0.48 to 0.60 s | 1.1 to 1.3 | 1.44 to 1.75 s |
| `loss` | 0.53 to 0.68 s | 1.1 | 1.00 to 1.25 s |
| `rtt` | 0.19 to 0.23 s | 0.3 to 0.4 | 0.58 to 0.75 s |
| `taps` | 0.41 to 0.45 s | 0.8 to 0.9 | 0.81 to 1.15 s |
| `links` | 0.60 to 0.69 s | 1.1 to 1.2 | 1.49 to 1.89 s |
| `loss --by hour` | 0.46 to 0.57 s | 1.4 to 1.5 | 1.29 to 1.90 s |
| all twelve questions | 0.17 to 0.77 s | | 0.58 to 1.90 s |
| the same for one hour, minute by minute | 0.25 to 1.12 s | 0.4 to 2.0 | 1.06 to 3.30 s |

So a week is now quicker than an hour, and an hour from SeaweedFS missed 2 s on that busy machine.

The example fills only one minute of each inner hour. Digests have all their rows, but smaller numbers, and the week has no gap or stall. A tap that is missing or a link that flaps adds a
small summary for each such minute. A week `--by minute` still reads every minute.
