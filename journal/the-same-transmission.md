# Is this sighting an earlier transmission?

**Problem.** Copies were known only from a mirror that copies everything. Four segments in a label loop counted as 232 retransmissions, and a
shaper between a mirror's two sightings gave 16 for none. Late originals counted as retransmissions and loss. D-SACKs were only counted, in guessed
segment sizes, so a duplicate that the network made cancelled the loss of other bytes.

**Choice.**

- A direction keeps runs of its unreported retransmissions (`sequence/dsack.rs`). A D-SACK takes out the segments that it covers. Reports
  are kept too, for clocks that show them first. The same list says whether a repeat may be the original of a retransmission.
- `same_tap/transmission.rs` decides whether a repeat is a copy. A copy that it finds is listed, so that further laps match it exactly
  even after the receiver has begun to ask.
- A mirror's copies are awaited for longer by twice their recent delay.
- A hole remembers its opener's acknowledgement and echo.
- A repeat in a range that was given up as a gap, with headers no newer, makes the record `overflow`.
- The length of a D-SACK above a hole rides in the field for a SYN's MSS. The slice format is unchanged, and older slices report at most 1,460 bytes.

**What failed.** Errors are those of the accuracy gate with seed 7101, against 0.6.0.

| Tried | Result |
|---|---|
| Any unrequested repeat in mid-flight is a copy | Tests whose duplicate ACKs no tap shows lost their retransmissions. It must be near the front too. |
| Late copies of bare packets are awaited only at a tap that has shown one, with any number of copies for a timestamp | Behind late mirrors the error in retransmissions rose from 187 to 787, and to 188 without these two. |
| A mirror's first copies may repeat without limit, like a loop's | Behind late mirrors the error in bytes rose from 51,844 to 57,556. |
| Taps in series judge overtaking behind a known mirror too | The error in `reordered` rose from 19 to 22. |
| Ignore a one-byte report until a FIN has been seen | A fast clock shows the report first. In new captures of Linux the error in `lost_after_tap` rose from 9 to 25. |
| Take a D-SACK from whichever sighting counts as a packet | Both taps in series can take a duplicate ACK for a copy: that error was still 17. The tap that times the direction is listened to. |
| Forget a run one window behind the stream | A D-SACK can trail by two flights. |

The list holds 256 runs. Sixteen were not tried: a burst that loses every other segment would pass that in one round trip.

**Result.** The gate passes. In generated traffic the error in `lost_after_tap` falls from 35 to 22, and that in spurious retransmissions rises
from 171 to 175. At taps in series the error in `reordered` falls from 12 to 0.

**What the headers do not decide.** With neither IP ID nor timestamp, a duplicate of the newest segment has the bytes of a retransmission that
queued behind it. An original after its retransmission has those of a loss and a needless second try.

**Cost.** A direction that retransmits holds a box until its stream has moved 256 KiB, and 3.6 s have passed since the acknowledgement. It had about 250 bytes,
and was [later packed](lookalikes.md#memory).
The `cost` example's lossy connections, of 690 sightings on average, have 236 bytes on the heap for 0.6.0's 106, and 132 encoded for 104. At one tap a
packet takes 27 ns for 24 to 25, in two runs each on a busy machine. These figures include the other changes to `tcp` since that release.

**Lines.** `tcp` gains about 375, against the aim of none.
