# A pause of a live agent put its frames out of order

**Who found it.** An outside check by a model that wrote none of the code.

**How it showed.** After a pause of 1.8 s, 39 of 1,000 flawless connections had false loss or times, in whole records.

**Cause.** A poll read the clock, and later the rings. Frames over 1 s after that reading were taken for the future's, and moved to before the pause, with no gap.

**Fix.** The clock is read again before a frame is moved. A frame that is moved by over `max-skew`, in either direction, is a gap.

**Test.** `frames_keep_their_times_if_the_reader_is_held_up_within_a_poll`.

**Cost.** None, but a clock reading for each frame of the one poll that was held up.
