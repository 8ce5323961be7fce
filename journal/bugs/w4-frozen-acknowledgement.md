# W4: one loss froze the acknowledgement of a large flight

**How it showed.** With 50 MB in flight, a transfer that the taps saw whole had 8.6 GB of gaps.

**Cause.** An acknowledgement that moved by over 16 MiB was believed only within 16 MiB of the stream's end. The one that ends a recovery moves by
a whole flight, and can be as far from the end. Every later one was then far from the frozen one too.

**Fix.** One that covers more of what was sent is believed. Two more windows were too small for such flights:

- On an early clock, the acknowledgements stay far ahead of the stream. Now a second one near the first confirms the jump.
- A D-SACK over 64 MiB from the acknowledgement made all D-SACKs count as false, and so every spurious retransmission as loss. It may now be as
  far as TCP's largest window, if that much was sent and a retransmission accounts for it or may be yet to show.

**Failed attempt.** The first rule alone cures the case as it was found. The other two showed once the test had clock offsets and needless retransmissions.

**Cost.** None measured.

**Test.** `a_flight_of_any_size_leaves_the_causes_of_retransmissions_right`, up to 27 Gb/s over 300 ms, which fills the largest window.
