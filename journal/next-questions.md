# An operator's next questions

After an alert, an operator asks whose side is slow, whether it was so yesterday, who is flooded, and whether the loss is only a mirror's. Summaries could not say.
They are written by the workers, and all of this was allowed 3% of `bench`. Options that have no figure were rejected on paper.

## Percentiles

A histogram has eight buckets for each doubling, and merges exactly. In each `Aggregate` it would have multiplied 20,000 pairs and 1,024 servers. So histograms are tables of their own, for the total, taps, sites and
groups. A worker keeps them until the cut, while pairs fill and flush the other tables many times.

Leaving out sides that two clocks timed would have dropped 45% of generated traffic's, and all on a wholly asymmetric network. They count, and `two_clocks_pct` says so.

## Victims

A flood over a /20 showed 2,681 of 200,064 attempts, since the table of servers keeps only its leaders. A second such table for prefixes would double that cost. This one has a single counter for each /24, and only failed
handshakes touch it. The reader joins halves that are hit alike, so nobody has to guess the length. In the test, 20,000 SYNs to a /20 beside 40,000 others are one row of exactly 20,000.

## A mirror's own loss

`capture_gaps` counts what no tap showed, so a lossy mirror in series with a sound one had none. Each vantage already knew what it had skipped. Booking that when a record closes needs no state, but puts a long
download's loss into its last minute. So a link's entry remembers what was booked, which costs nothing until a mirror drops something.

With 3.01% of one of six generated captures' payload removed at random, that tap read 2.52%, and the others 0. The gaps alone were 7.5 of the 11.5 MB, and with the new count it is 9.6 MB.
The rest is mostly in the 14% of its bytes whose records have a null `gap_bytes`.

## Autonomous systems

| option | verdict |
|---|---|
| Raise the limit on groups | Every name would be in every file, and rows would be flushed with the pairs. |
| Keep the leaders, as for servers | A small customer's system would have no row. |
| Short rows with a few counters | The counters that reports need are a third of a whole row, and every column's rules would exist twice. |
| Search the MMDB file for each booking | Text would need a second way. |
| Whole rows by number, kept until the cut and compressed; both forms read into sorted ranges with an index | Chosen. |

A made-up table of 1.2 M prefixes and 75,000 systems takes 0.63 to 0.72 s of user time to read. `analyze` of `carrier,taps=14,pps=1M,packets=20,duration=8s` took 2.51 to 2.75 s without it and 3.29 to 3.62 s with it, reading included.
That leaves about 0.1 s, which is within the noise. Its summaries grew from 57 to 160 kB. But generated addresses fall into few systems, and real ones will cost more. That was not measured.
The MMDB reader was tried only on a file from `mmdb-writer`.

## Plain words

They are made in one place from the record, for the console and the command line. A record has its taps' order only where something was lost between them, and only windows of zero. More would need new columns
in every record, so the words say what is not known.

## The login proxy

Believing a header from loopback would let any local user give any name. The console already had a password, so the proxy proves itself with that. The log is off without a proxy: it would hold subscribers' addresses, and no name.

## What it costs

`perf` over `bench` at 033a3c6d, without LTO, had about 106,000 samples in agents and nodes. The histograms had 191, the bare connections' prefixes 43, and the mirrors 36. With all of every function that new code
is inlined into or shares, it is 958, or 0.9%. The machine was too busy for two runs to show a difference of that size.
