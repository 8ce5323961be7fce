# S5: anything that looked like a tunnel was believed

**Open by default.** An operator can now close it.

## How it showed
A stranger sent UDP from its own address and port 2152 to any host behind a tap. The payload looked like GTP-U with the TCP of two
other parties, and gave a whole record with 200 retransmissions for a connection that never was.

## Cause
The parser entered every tunnel, whoever sent it. IPv6's home address option is a sibling: it replaces the source.

## Fix
`--tunnel-ends` on `tap`, `replay` and `analyze` lists the prefixes whose tunnels are believed. Both outer addresses must be listed, at
every depth, so a subscriber cannot forge a tunnel inside a real one. The list is checked before the tunnel's header is read, so a
stranger's cut tunnel makes no gap either. It is set once for the process, because clock alignment and the search for missing time parse
frames too. It is part of a recorded feed's id, since another list gives other batches.

## Why the default stays open
| default | why not |
|---|---|
| no tunnels | It skips all of a mobile core's traffic, and every ERSPAN mirror. |
| only between private addresses | Roaming, Teredo and many mirrors have public ends, and subscribers have private ones. |
| only on the destination port | A stranger picks the destination port too. |
| only tunnels that are seen both ways | A tap often sees one direction, and a mirror's tunnel has only one. |

These were reasoned, not measured.

## Cost
Without a list, one more load and branch for each packet that is not TCP. With one, a linear search of it. Neither was measured.
Frames that the list leaves out have no counter of their own.

## Tests
`tunnels::…` in `crates/cli`. `by_default_a_stranger_forges_no_record` is expected to fail.
