# W11: a connection's times wrapped every 71.6 minutes

**How it showed.** A tap that joined a route just as the connection's age passed 2³² µs was taken to have been there from the start, and its healthy
link was given 429 earlier losses. Under a long `idle-timeout`, an RTT could wrap too.

**Cause.** The state keeps 32 bits of each time: the first packet's, each direction's and vantage's latest, and those of samples, holes, probes,
stalls and recent packets. Any of them can grow old while the connection lives on.

**Fix.** `connection/ageing.rs`. With a connection's first packet after each multiple of 2²⁸ µs, every time that is over 25 minutes old is moved up to
that age, and a sample so old times nothing. The first packet's time is limited alike. `fit` runs before that, and works out silences in 64 bits.

**A wrong guess.** The first test passed on the old code. Since 0209a84, a handshake shows by itself that a tap has joined late, so only a connection
that was picked up midway still had the bug.

**What was turned down.** Comparing the age in 64 bits at the one place would have left the other times. Keeping all in 64 bits would have grown
every connection and every hole.

**Cost.** One comparison for each packet. A stall that outlasts 25 minutes within one record is dated later than it began.

**Tests.** `no_record_depends_on_how_many_hours_a_silence_lasts` puts silences of up to three days into random connections. `bounds.rs` has the joining tap,
at 72 minutes and two days, and an acknowledgement that shows 72 minutes late.
