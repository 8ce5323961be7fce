# S4: unfinished HTTP requests used up a node

**How it showed.** Connections to the metrics port that sent half a request stayed open for ever. Enough of them took the node's
memory and descriptors, and its exports stopped. The console held them too.

**Cause.** `axum::serve` has no time limit for a request's head, and no limit on connections.

**Fix.** Both servers go through `crosstap_http::serve`: 10 s and 64 KiB for a head, and 64 connections, of which a further one ends
the oldest.

**What was turned down.** Refusing the 65th connection would have let 64 idle strangers lock Prometheus out.

**Cost.** An idle keep-alive connection is closed after 10 s. A stranger who opens 64 connections while one scrape is being answered
can end that scrape, but takes nothing from the node.

**Tests.** The three in `crates/http`.
