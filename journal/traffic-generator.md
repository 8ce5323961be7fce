# A generator whose taps never talk

## The problem
Tests, the demo, the benchmark and the full-load run all need traffic with a known answer. At full load 140 agents on
different machines must each make 6.25 M frames a second, agree with each other on every packet, and start with 40 M
connections already open. The truth of a billion connections must be checkable without simulating them all.

## The design
A connection is a pure function of the seed and a serial number. A route names the taps of each direction, and has one
stream of arrivals for each kind of connection. A tap walks the streams of the routes that cross it, simulates both
endpoints, and keeps the packets that pass it. The truth runs the same simulation with a tally in place of the tap.

| choice | why | what it costs |
|---|---|---|
| One arrival at a random instant in each interval, instead of a Poisson process | arrival *n* can be computed without the ones before it, so the truth splits over threads and skips unsampled keys | one route's arrivals are smoother than real ones; a tap adds up about a hundred streams |
| Keys are a permutation of the serial number | no accidental collision, and no table to rule one out | serial numbers depend on the duration, so a longer run is not an extension of a shorter one |
| Connections earn packets at a Pareto rate and spend them in exchanges | the total rate is right by construction, with no calibration run | loss slows a transfer but does not shrink it |
| Lasting connections that began long ago skip to 2 s before the start | simulating from birth would mean half an hour of traffic before the first frame | under a second of start-up per tap at full load |
| One step simulates a whole window with its ACKs and repairs | no event per packet, and no sender state between windows | a sender never mixes new data with repairs |

These were reasoned, not built both ways. The two below were measured.

Measured on `full,scale=0.001,duration=60s,taps=14`, from `truth.csv`: 40,102 established at 20 s and 40,085 at 40 s
(40,000 asked), 2,886 new connections a second (2,917 asked; a SYN on a route without a tap is never seen), 90.9% without
data, 34.8% IPv6. Four taps of `full,scale=0.2,duration=40s`, with different seeds, made 0.98 to 1.02 of their rate. A
full-load tap carries about 36 Gb/s in frames of 740 B.

## The first traffic flattered the codec
In the first version (42b3458) every lasting connection sent a burst every 1 to 10 s. The totals were right, and I took
that to mean the traffic was. Counting packets per connection in a 250 ms batch (`examples/shape.rs`) showed otherwise:
that figure decides both the wire bytes and the table look-ups per packet. Connections that send little and often were
added (5cc6246). No carrier's trace was at hand to fit, so the share is a setting, and its default leans to the hard side.

| `steady` | packets a run | packets in runs of at most 10 | in runs of over 100 |
|---|---|---|---|
| 0% (the first version) | 28.0 | 6% | 49% |
| **60%** | 8.2 | 28% | 34% |
| 100% | 5.5 | 43% | 25% |

Two more faults came from reading traces beside the tracker's errors. A reused NAT port led to a server with a new TTL and
clock, a free clue that real traffic lacks. And 8% of the demo's retransmissions seemed missed, but nearly all of those
leave no trace, because nothing followed the lost original or it was sent before the start. Against the evident ones the
error was 0.3%, so the truth now has both counts.

## Speed
`examples/speed.rs` on one full-load tap, on a shared Xeon virtual machine that other builds kept busy. Each step was run
beside the one before it; figures of different rows differ by that noise too.

| step | ns a frame, before and after |
|---|---|
| a growing vector per time slot (42b3458), then reused chunks and a sort of compact keys | 100-103 to 88-99; memory 210 to 115 MB |
| steady senders, which wake more connections | 104 to 148 |
| prefetch the next place in a slot, and the next chunk of connections | 126-144 to 92-95 |
| blocks four times as long, and connections woken four times as often | 92-95 to 96-99; dropped |
| aligning the queued frame | 90-96 to 91-96; dropped |

I expected the TCP simulation to be the cost, since a tap also simulates packets that pass elsewhere. The profile showed
cache misses instead: a frame is written a round trip before it is read, into one of hundreds of open slots. One connection
alone, which stays in the cache, takes 45 ns a frame.

The aim was 80 ns. The result is 91 to 108 ns, depending on the machine's load, and 144 MB: about two thirds of a core per
full-load tap. At 10 packets per connection it is 134 ns and 360 MB.

### A second pass
Full load needed over 40 machines for its taps, so the generator was trimmed again, on a busy Zen 5 with huge pages. A hash of all frames of eight profiles, 35 M in all,
stayed the same. Ranges are of runs made side by side.

| step | ns a frame, before and after |
|---|---|
| a queued frame is one cache line, without the IPv6 prefix that all share; alone it gained nothing | 84-86 to 86-87 |
| no branch on IP IDs, windows and short segments; connections run where they lie | 84-95 to 69-79 |
| blocks twice as long | 72-76 to 72-76; dropped |
| prefetch one line further | 69 to 69-70; dropped |

A live generator also passed each block of 256 µs through two other threads. It now hands 64 drafts at a time to the agent's thread, which renders them into its own cache.
Three live taps with their generators went from 130 to 109 ns a packet. On the test machines a full tap now takes 0.85 to 1.45 cores, by the machine, and two thirds of that is still the generator.
The profile is flat: each tap simulates 1.5 packets for each that it sees.

### A third pass
The aim was half the time, with the same frames and truth. `tests/generator/digests.rs` now pins both for nine profiles. **It reached 1.1 to 1.4 times the speed, not 2.**

valgrind counted 840 instructions and 3.2 mispredicted branches a frame on one of `bench`'s taps. For each frame a tap simulates 0.16 windows, most of one segment.
A window's segment or ACK needs two SplitMix draws, which are 22 instructions, and about 100 more to decide its fate. So the simulation alone cannot go much
below 250 instructions a frame in scalar code.

The times are user seconds of the whole `speed` example, with all versions sharing one core of a busy Zen 5. That treats them alike, but spoils their caches,
and flatters the slowest, which ends alone. Each row includes those above it.

| step | instructions | mispredicted | `bench`'s tap | full tap, with the burst |
|---|--:|--:|--:|--:|
| before | 840 | 3.2 | 7.72 | 7.99 |
| frames from a table of 16 layouts, without branches; one counting sort; a ring of slots | | | 6.46 | 7.19 |
| a window is one function, compiled for each sender, with a short way for segments in order | 665 | 1.7 | 6.00 | 6.83 |
| connections stay in their places, and the calendar holds their numbers | | | 5.34 | 6.85 |
| the next block is fetched line by line while this one is rendered | | | 5.23 | 6.73 |
| a push fetches three lines ahead, not one | | | 5.22 | 6.55 |
| a connection is four aligned lines; a 32-bit window | 649 | 1.6 | 5.24 | 6.63 |

| dropped | result |
|---|---|
| compiling for x86-64-v3 | 3%, which does not pay for choosing at run time |
| a window of one segment compiled by itself | within 1% |
| blocks of 0.5 to 2 ms; chunks of 256 sightings | within noise |
| chunks of 16 sightings | 20% slower |

Alternating runs of the first and last version, in ns a frame, with a load average of 70 to 120 on 32 cores:

| profile | before | after |
|---|---|---|
| `syn-burst,packets=288,duration=10s,burst-at=2s` | 125, 112, 99, 93, 106, 89 | 92, 87, 117, 69, 71, 93 |
| `full,scale=0.01,taps=14,duration=50s` | 141, 95, 86, 83, 84, 61 | 71, 50, 78, 64, 55, 52 |

The medians' ratios are 1.14 and 1.43, and the best runs' 1.29 and 1.22. A full tap gains less because it waits for memory: its sightings wait too long to stay in the cache.
Half of what is left is the window's simulation. Not built: sightings of 32 bytes that name their connection, and drawing a window's numbers with AVX-512.
