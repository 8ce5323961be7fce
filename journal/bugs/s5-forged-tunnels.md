# S5: anything that looked like a tunnel was believed

## How it showed
A stranger sent UDP from its own address and port 2152 to any host behind a tap. The payload looked like GTP-U with the TCP of two
other parties, and gave a whole record with 200 retransmissions for a connection that never was. Ordinary traffic did harm too: four cut QUIC packets
to TZSP's port counted as `truncated`, and made all 240 records of a capture partial.

## Cause
The parser entered every tunnel, whoever sent it. IPv6's home address option is a sibling: it replaces the source. 0.6.0 had `--tunnel-ends`, but read all without it.

## Fix
A tunnel is read if `--tunnel-ends` holds both its outer addresses. Without a list, a live tap reads none, and a file is read at the least depth at which its tap has TCP.

In any other tunnel the parser walks on without changing its state, and gives only `tunnel` (well-formed TCP) or `not_tcp`. So nothing in there is a gap. Without a list, the times of
`tunnel` frames travel beside the gaps, and mark records that are `one_way` or have `gap_bytes` as `skipped_tunnel`. The ends are counted in a table of 16, in which a newcomer replaces the least.

| option | outcome |
|---|---|
| No tunnels in files either | It refuses every ERSPAN or GTP-U capture, which is how such mirrors are first tried. |
| Only between private addresses, on the destination port, or if seen both ways | Reasoned: mirrors have public ends and one direction, and a stranger picks the port. |
| Outer addresses in the key | Handovers, and mirrors from two switches, would split real connections. |
| Skipped tunnels as gaps | One stranger's packet would make all records partial. |
| Also mark `no_reply` records | They are nine tenths of all, so that is nearly the same. |
| Leave a marked record out of reports if it has `gap_bytes` | Built, and removed: a one-way record never has them. |
| The depth for each file | One quiet file of a rotation could hold only a stranger's tunnel. It is found for each tap. |
| The home address only with a list | A capture of one mobile connection gave two one-way records. It now counts as one layer, and so does its routing header. |
| Refuse at a tenth, whatever the frames hold | It refused a mirror of both sides of an access concentrator, whose plain half has every packet. Before a refusal the tap is read once more, and copies do not count. |

## Cost
With ports, the watch for dark tunnels and [ERSPAN](../erspan.md), `src` grew by 1,467 lines. `tap_speed`, three alternating runs on a busy machine with 0.1% of its time stolen, in ns a packet:

| | 0.6.0 | new |
|---|--:|--:|
| plain | 162–171 | 141–166 |
| GTP-U | 201–224 | 217–252 |

## What is left
- A connection is not marked if the packets that took an unnamed tunnel leave no gap, as its last ones do. The operator is told of the tunnel.
- Clock alignment still looks into every tunnel when there is no list. A stranger can misdate their own plain connections just as well.
- A tap with no plain TCP at all, not even a stranger's, reads a stranger's tunnels in a file.

## Tests
`tunnels::ends` and `tunnels::ports` in `crates/cli`.
