# Slice format 3

## Problem
Format 2 took 6.9 B a packet, so full load needed 392 MB/s into a node. Over a quarter of that was control bytes, flags and padding.
Its `check` walked every packet, and its reader gave whole segments, where the tracker now takes columns.
An ideal adaptive coder on slices that stand alone was estimated at 3.5 B. The aim was 4.0 B, or better 3.6, for under half the time to check and read.

## Design
[The codec](../crates/slice/src/codec/mod.rs) describes the bytes. A prototype had shown 3.79 B with three static Huffman symbols a packet and one
stream of each for the whole slice. But it could not decode a run alone, decoded a fifth slower than format 2 (two thirds with AVX2), and took twice as long for lone SYNs.

| choice | reason |
|---|---|
| pieces of up to 1,024 packets decode alone | A node groups 140 slices by key and decodes straight into a small batch. Slices join without decoding. Sizes and padding cost an estimated 0.05 B more. |
| any bits decode | `check` reads only the sizes. Damage can change values, but no count, and the reader sorts whatever it cannot prove to be in order. |
| two symbols a packet, in two streams | Their look-ups overlap. The second stream runs backwards, so it needs no offset. |
| the reader works on one packet's fields at once, and transposes | It needs no prefix sums that restart at each lane, and short lanes waste little. |
| the writer works on one field of sixteen packets | Finding classes is many comparisons, and none depends on another packet's. |
| a lane names its unit | Lengths, ACKs, jumps and SACK blocks count in segments, with no running maximum. The writer's guess is not part of the format. |
| 32 trained contexts for each part | One context for each symbol would not fit the cache. |

## Result
`bench` passes its check at 3.93, 3.91 and 3.90 wire bytes with seeds 1, 31337 and 902. None of them was trained on.

`codec_speed`, 80ce08a3 → format 3, alternately on a heavily loaded Zen 5. Times are ns a packet, the best of three runs. The worst were up to 1.6 times that, for either format.
80ce08a3 ran with AVX-512, and was timed in the same way. Its reading is decoding alone. Format 3's also groups by key and fills batches, which the tracker used to do.

| traffic | B | write: AVX-512, AVX2 | check and read: AVX-512, AVX2 |
|---|--:|--:|--:|
| `bench`, the first 4 s of one tap | 6.86 → 3.85 | 22.0 → 14.3, 16.0 | 16.2 → 13.6, 13.6 |
| `packets=60` | 7.83 → 4.89 | 23.0 → 16.2, 17.4 | 18.1 → 15.2, 14.5 |
| `packets=10` | 13.49 → 10.34 | 22.1 → 25.5, 28.8 | 20.1 → 23.8, 24.5 |
| lone SYNs | 34.72 → 31.03 | 18.8 → 18.8, 18.7 | 25.9 → 32.0, 31.8 |
| `nat` | 8.91 → 5.97 | 23.0 → 19.4, 21.7 | 23.1 → 18.0, 17.8 |
| one elephant of 10 Gb/s | 4.64 → 0.82 | 14.9 → 12.0, 13.3 | 11.3 → 7.7, 7.5 |
| slices of about 24 packets | 10.88 → 8.02 | 25.1 → 23.4, 27.1 | 19.6 → 24.0, 23.7 |
| six lab scenarios that were not trained on | 5.47 → 2.48 | 20.7 → 8.6, 10.3 | 13.9 → 9.9, 10.0 |

So 4.0 B is met. 3.6 B is not, and neither is half the time. Traffic of very short lanes is written up to 30% more slowly.

## Where it goes
Over 50 s of one `bench` tap, a packet takes 3.9 B. These parts were counted one step before the last in the table below.

| part | B a packet | bits each |
|---|--:|--:|
| later packets: raw bits | 1.80 | 15.0: time 7.5, IP ID 2.0, length 1.9, ACK 1.6, TSecr 1.0 |
| later packets: words | 0.79 | 6.6 |
| heads and lone packets | 0.75 | 175 in a first lane, 109 in a later one, 136 alone |
| keys | 0.39 | 70 in IPv4, 171 in IPv6 |
| sizes and first times | 0.11 | 30 |

**Roofline.** A core here ran at 3.3 GHz. Under load an instruction took at best 0.07 ns, and a load from the second-level cache 4.4 ns.
With AVX2 the reader's loop has 76 instructions a packet, and heads and transposing have 29: 7.5 ns, which an elephant reaches.
Mixed traffic takes more because the clocks' table and layouts miss the first-level cache, and each look-up waits for the last.
The writer has about 175: classes 64, bits and heads 60, look-ups 32, transposing 10.

## What was tried
In order, on `bench`'s first 4 s. Instructions are callgrind's, a packet.

| change | result |
|---|---|
| first version (64560965) | 3.874 B; 118 instructions in the reader's loop and 92 in the writer's; lone SYNs took 47 ns to write and 78 to check and read |
| flat tables, and a loop that calls nothing | reader's loop 118 → 87, and later 76 |
| sizes apart from keys | `check` of a lone SYN 16 → 4.6 ns |
| whole bytes for lone packets and for keys, and floods of SYNs bypass the vectors | +0.01 B; lone SYNs 19 ns to write and 28 to read, for 2.7 B more each |
| transposing by portable code | 116 instructions for eight packets, and about 170 written with indices. One AVX2 intrinsic saves 16 a packet on the latter |
| the writer looks up a whole block, and then writes packets in pairs | 114 → 91 instructions, but little time |
| words of at most 7, 8, 9 or 11 bits, with 16, 16, 32 or 32 contexts | 3.974, 3.947, 3.882 or 3.872 B; reading 12.3, 11.8, 12.9 or 18.1 ns |
| listing symbols with 32 raw bits or more | −0.02 B; `nat` 6.69 → 5.99 B, and its reading 21 → 18 ns |
| one class an octave for long pauses, more for TSecr, shorter units and TTLs, training on steady traffic (not measured singly) | −0.01 B; clocks without a word 2.5% → 1.8% |
| words of 7 and 8 bits in place of 8 and 9 | +0.014 B, and no faster: the mispredicted branches cost what the cache saves. Not kept |
| the writer's words ordered by context; floats in place of division for wide symbols | both within the noise. The first is kept, as it is simpler |

I had guessed 60 instructions and 4 ns for the reader. The compiler's copies and spills, and the loaded machine, doubled that.

Not built, only estimated: a reader in columns, with codes apart from raw bits, might save 2 ns. Huffman codes for the heads' classes would save 0.04 B, and the
phase of a host's millisecond clock as much. Going much below 3.8 B needs names for connections that outlast a slice, and then slices no longer stand alone.

## The reader beside a tracker
In the `tracker` example the reader's loop had 19% of the analysing thread's samples, and the next function 7%. A quarter of the loop's samples
followed the look-up of the clocks' word, an eighth the first load of their layout, and 8% the loads of the slice's bytes. So these changes aim at the cache.

The versions ran at once on one core, with AVX-512, 6 or 9 times. Single ratios scatter by about 3%, so **no row is proved by itself**.

    tracker load full,taps=14,scale=0.0004,duration=24s --shards 4 --step 2s --warm-up 6s --threads 1

| change | time of `Tracker::analyse` |
|---|--:|
| a word is found through a table of bytes, of 24 KiB for 96, at the price of one more load | −1.5% |
| a piece is fetched ahead at both ends, up to 256 B each | −1% |
| the three rare columns are stored only where a vector needs them | −0.5% |
| these three together; then again on a quieter machine | −3%; 0% |
| the next word comes from the bits left over, and does not wait for a load | −0.5% |
| layouts of four vectors for six, which is one cache line for the clocks | −1% |

All are kept. Together, as medians of six ratios with `seed=4711`:

| traffic | AVX-512 | the reader with AVX2 |
|---|--:|--:|
| as above | 0.97 | 1.00 |
| `scale=0.0002,packets=60` | 0.97 | 1.00 |
| `scale=0.0001,packets=10` | 1.00 | 0.97 |

That is far less than the samples suggested. Not built: decoding two pieces in turn, which would hide the look-ups' latency rather than shorten it.

## Limits
- A step is at most 2^24 µs. No release has allowed a batch over 10 s.
- Only the five marks that have a meaning are stored.
- A key that is too long for a batch has each tap's last piece decoded again for the next. From about 14 taps on it is sorted as whole segments instead. Neither case was timed.

## Training
`$C` is the folder of captures. The same command gives the same files.

    P=full,taps=14
    cargo run --release -p crosstap-slice --example train_codes -- crates/slice/src/codec \
      1 $P,scale=0.0005,duration=40s,seed={75,76,77} $P,scale=0.01,duration=2s,seed=78,packets=60 \
      0.2 nat,pps=3M,taps=14,duration=4s,seed=79 elephant,elephant={40G,20G,5G},pps=1k,taps=1,duration=250ms,seed=80 \
      4 $C/lab/{asymmetric-clean,clock-offset,idle-and-keepalive,loss-after-tap,mirror-duplicates,offload-gro,reorder-before-tap}/tap-*.gz \
      $C/public/*.{pcap,pcapng,gz}

The rows of the result come from `codec_speed` with these arguments, in order:

    2000 96 $P,scale=0.01,duration=4s
    2000 96 $P,scale=0.01,duration=2s,packets=60
    2000 96 $P,scale=0.003,duration=4s,packets=10
    2000 96 lone-syns,pps=1M,taps=14,duration=4s
    2000 96 nat,pps=3M,taps=14,duration=4s
    2000 96 elephant,elephant=10G,pps=1k,taps=1,duration=1s
    250 1024 $P,scale=0.0015,duration=4s
    2000 1 $C/lab/{capture-gaps,loss-before-tap,nat-port-reuse,one-way,route-change,taps-in-series}/tap-*.gz
