# From a link to its customers

An operator could find a lossy link, but not all links side by side, and not who lost segments on one.

**Where the addresses come from.** Summaries could keep each link's worst addresses for each minute, as they keep servers. That
would answer for open connections and to the minute, but it adds a ranking for each link to the path that books traffic, and a
format. It was not tried. `report links --link A>B --by client` reads the records instead, and asks the nodes for what is still open. The price
is a scan of the range, and that a record counts whole, on its worst link.

On `demo,taps=6,duration=5m,pps=8k,established=300,ipv6=70%,pair-loss=6%`, the clients of the worst link add up to 4,037 lost
segments, and the link's own row has 4,029.
Forty seconds into live generated traffic with 5% loss, the records alone held 28 of a link's lost segments and missed its worst client.
With the open connections the rows had 375, and 259 of them were that client's.

**A report of its own.** `report loss --by link` leaves out links that lost nothing, and programs rely on its rows. `report links`
lists all, from the same code. It ranks by segments lost and not by rate, since one loss among three segments would lead the list.
