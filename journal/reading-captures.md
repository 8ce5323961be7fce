# Reading and parsing captures

## Problem
A tap has 83 ns a packet for everything. The aim for reading and parsing was 15 ns. The first version took 76.

Method: `cargo run --release -p crosstap-capture --example read_speed FILE`, best of seven runs, file in the page
cache, one core of a shared Xeon virtual machine under other load. Repeats differ by 10%, and by more for pcapng.
"Generated" is `crosstap gen carrier,taps=1,pps=1500k,duration=2s,seed=91` (3.0 M frames of 88 bytes with their record
headers), first used after the tuning. "Random" is 3 M frames that draw IPv6 (30%), timestamps (75%), SYN and SACK (3%
each) independently, so no branch is predictable.

## pcap-file against our own framing
Nanoseconds a frame, read / read and parse. The library version is commit ee73df1. The second figure also includes the
parser's changes below.

| | random pcap | random pcapng | generated pcap | generated pcapng |
|---|---|---|---|---|
| pcap-file 3.0, raw records on our buffer | 42 / 74 | 71 / 103 | 42-44 / 76-80 | 85-88 / 116-117 |
| own framing, first version | 25 / 48 | 27 / 50 | | |
| own framing, frame kept in registers | 20 / 39 | 20 / 41 | 20-21 / 37-41 | 35-37 / 53-68 |

About 13 ns of every read figure is the kernel's copy out of the page cache (perf). So the library's path cost four
times ours in user space on pcap: a call that is not inlined, returning a large `Result` through memory, and on pcapng a
128-bit division for each timestamp. Its source also showed that it refuses files which other tools read: resolutions
finer than a nanosecond, names that are not UTF-8, and, in its checked API, a wire length below the captured length. Its
own reader takes 8 MB for each file, 1.1 GB for 140 taps. Our framing is about 400 lines and is fuzzed.

## What else was tried
- **Returning the frame from the slow path.** Both paths then met in one stack slot, written in fields and read back
  in wide loads, and that stall was half of the reader's user time. The slow path now returns a flag.
- **`parse` returning a `Packet`** has the same stall when the caller queues it. `parse_into` writes in place: 43 to
  39 ns on the random file, in alternating runs.
- **Hiding the slow path's result behind `black_box`**, to keep the fast path's packet in registers: no change.
- **Not tried:** `mmap`, which would save part of the 13 ns. A file cut while mapped kills the process, and pipes and
  gzip need the buffer anyway.
- **Inlining the general parser for the common frame** left its lengths and options on the stack. Plain frames now have
  a reader of their own at fixed offsets, and a test holds it to the general one on damaged frames. With the batcher's
  bookkeeping it takes 19 ns in `crosstap bench`, where the first took 31.

## Result
The 15 ns were missed: about 7 ns to read, 15 to parse, and 13 in the kernel for a file. The parser's profile is
now flat. gzip costs about 250 ns a frame with zlib-rs on these nearly incompressible headers, so fast work needs plain
files.

The 150 wrapped frames of the parser's tests were also given to tshark 4.0, which found the same segment in 133. It does
not decode IP in ERSPAN III (4) or pseudowires without a control word (8). The other five come from the test data: a
port pair that it had already seen carrying L2TP, and an IPv6 family number before IPv4.

## Carriers' headers and formats
The link types doubled and the tags and tunnels nearly did, with the condition that no common frame may get slower.
Nanoseconds to read and parse a frame, best of 84 alternating runs of `read_speed` on a loaded machine; repeats differ by
10%. Each file has 100,000 frames with random addresses, 20% of them IPv6.

| | ea96e91 | first version | final |
|---|---|---|---|
| plain | 17.5 | 28.6 | 17.5 |
| VLAN | 17.2 | 28.3 | 17.5 |
| plain in pcapng | 20.9 | 32.4 | 22.3 |
| two tags | 74.7 | 100.3 | 32.9 |
| MPLS | 75.0 | 97.9 | 35.9 |
| MPLS, cut by a broker | 79.7 | 116.2 | 55.7 |
| pseudowire | 70.5 | 93.0 | 36.0 |
| GTP-U | 80.7 | 111.1 | 52.0 |
| VXLAN | 76.2 | 111.0 | 46.4 |

Instructions tell a less kind story for plain frames. These are cachegrind's counts for `read_speed`, which reads each frame
twice and parses it once, as the difference between files of 40,000 and 20,000 IPv4 frames:

| | ea96e91 | 61b6dab |
|---|---|---|
| plain | 282 | 315 |
| VLAN | 286 | 320 |
| two MPLS labels | 783 | 701 |
| GTP-U | 912 | 844 |

By then the reader also chose between interfaces and watched for seams and silences on every frame. That is the likely
source of the 33 more, but we did not isolate it.

The first version's two losses of time were the stall described above. ERF's record came from a call, and met pcap's in one stack slot (6e3aab8).
In the general parser every header's result did the same: perf put most of its time on the loads
after each step. Inlining the loop alone won about 10 ns. What mattered was to rebuild each rare call's result field by
field (`out_of_line`), so that the common results never go through memory.

We gave the tests' 538 wrapped Ethernet frames to tshark 4.0. It found the same segment in 234 by itself, and in 494 when
told the cookie, sublayer and pseudowire type. Of the rest it does not know 0x9200, 0x9300, the congestion tag, NSH in IP,
IP in ERSPAN III, Arista's newer versions or a longer Cisco MetaData, and it takes four bytes off FabricPath for a check
sequence. The others are pseudowires that our options did not reach, and test frames on ports that it had seen
carrying L2TP. The congestion tag and the longer MetaData were checked against nothing.

Partial segmentation offload leaves the lengths of one segment on a frame of several. Trusting the wire length whenever it
is longer would count brokers' trailers as payload, so the excess must be a whole number of segments.

**Decompressors.** zstd was already linked for Parquet, and liblzma is the reference decoder. lz4_flex stops at each frame's
end and at skippable frames, which `pzstd` also starts with, so those two steps are ours. Twelve settings of the real tools
gave the records of the plain file, from a file and from a pipe, and each reported its truncation.

## Fuzzing
Ten minutes for each target, on one core of a loaded machine, with AddressSanitizer and debug assertions. None failed.

| target | inputs |
|---|---|
| `frames` | 24.9 M, and 12.4 M in five more minutes after `parse_into` |
| `capture_file` | 0.72 M |
| `slice` | 3.2 M, and 1.6 M in five more minutes after changes to the codec |
| `connection` | 2.9 M, on commit 44afdd7's inference |
| `delta` | 0.36 M, likewise. It is slow and deserves a longer run |

After the work on speed, each target ran for ten minutes at 5c2b2ad and, from that corpus, ten more at 624565d. None failed.
In the order above, the two runs together took 30.2 M, 1.7 M, 3.4 M, 4.7 M and 1.3 M inputs. The first two targets were seeded
with the public captures, and held to inputs of 8 KiB.

With the carriers' formats and the decompressors, each target ran for ten minutes on the parsers of 61b6dab and, from that
corpus, ten more at 658a40c. None failed. The two runs together took 16.7 M, 0.38 M, 3.1 M, 3.0 M and 0.94 M inputs. The seeds
were the first 4 KiB of public and made-up captures, and one compressed with each tool at hand. The machine had several times more work
than cores, so no target had a whole one. `capture_file`, `connection` and `delta` were still finding new paths, and deserve
longer runs.

After the vector parser, `frames` also holds the short way to the walk. It ran for five minutes at aa811d1 with AddressSanitizer and debug assertions,
on 5.5 M inputs of up to 2 KiB, and found nothing. Nor did five minutes each at bc20cc6, with assertions and no sanitiser: 33.8 M inputs for `frames`,
2.3 M for `capture_file` and 1.5 M for `slice`.

## Limits and special cases, at 2a82eec

| | supported |
|---|---|
| formats | pcap in microseconds or nanoseconds; pcapng with any number of sections and interfaces, and any timestamp resolution and offset; both byte orders. Also pcap before version 2.4, Kuznetzov's and Ixia's pcap, snoop, and ERF by itself or in pcap or pcapng |
| compression | gzip, zstd, xz, lz4 and bzip2, each with any number of members. zstd and xz up to 128 MiB of memory |
| joined files | files joined with `cat` read as one, also pcap with pcapng |
| limits | 1 MiB for a pcap record, 16 MiB for a pcapng block, 65,536 interfaces in a section |

They nest in any order, up to 64 headers. With an IPv6 routing header, the destination is the final one, not the next
waypoint, and a Mobile IPv6 source is its home address. A wrong checksum does not make a frame skipped.

**Lengths.** Payload is what the IP length implies, so padding and the snap length do not change it. If the IP length
is zero, as segmentation offload leaves it, the frame's wire length holds. A shorter PPPoE length overrules the IP
length.
