# S3: a retired tap's key could fill a node's memory and move its time

**How it showed.** One frame took a node from 256 to 1,224 MiB. Heartbeats that claimed three hosts' clocks moved a one-node cluster's time by a year.

**Cause.** The key was checked against the cluster state only after `Hello`, and a link that was turned away stayed open. Frames were decoded, and clocks passed on, before that.

**Fix.** A clock counts only from a link that has said `Hello` for a declared tap that is not retired. Until its feed is welcomed, a link gets frames of 4 KiB, 100 a second, for 10 s, and one key gets 16 such links.
A link that is turned away has its bytes discarded, and is closed within 10 s. Every node now turns away a running feed whose tap is retired, where only the leader did. TLS handshakes are limited to 1,024 at once for each host, and 16,384 in all.

**Not taken.** Waiting for the welcome before a clock counts would keep new agents out of the vote while there is no leader. Closing at once on a rejection can reset the link before an honest agent has read why.

**Cost.** A new agent that waits for a leader connects again every 10 s, and logs that.

**Tests.** `retired_key::` with real processes. The scripts that found the bug speak an older protocol, and pass with or without the fix.
