# Taps that are added or retired

## Problem
A tap has gaps only while it is declared. So a connection that was open when a tap came or went had some of that tap's packets and no
mark. The checkers agreed, because their reference left out the same packets.

## Choice
Each edge is a gap. The usual rules then mark whatever could have had packets on both sides of it, later pieces
included, and nothing new is stored. Taps that begin together, or after all others have ended, have no edge, so a replay still equals `analyze`.

A new tap begins ahead of every shard, and a commit that passes that time unawares is refused. A retired tap ends at the highest committed
position, which shards have mostly passed when they learn of it. These ways to place its gap were considered, and the last was built:

| option | |
|---|---|
| at the declared end | too early: connections that begin between there and the shard's own position stay whole |
| from there on, for some seconds | nothing bounds how far a shard is ahead of its commits |
| end the tap in the future, as one is added | changes what a released log entry does |
| **where the shard's ack state turns to uncounted** | exact, and committed, so a new owner marks it only if the old one's mark was lost |

## Checks, and a wrong guess
The simulator now also fails a whole record that names a tap of which the reference left out packets on its key, near its time. With no
gaps at the edges, that failed 29 of 200 seeds of the second family.

At first an added tap's gap was one microsecond at its start, and 10 of 1,000 seeds still failed. Seven had retired a tap and added it again.
That erases the retirement from the state, maybe before a shard has reached its edge. So an added tap is missing from when a shard
learns of it until it starts, which is about 5 s. We had also left out a tap whose declared time is empty, but shards may have
counted one that is retired before the first commit.

## A shard that ends before the gap
The simulator's seed 1,900,215 retired all taps of a replay while the shards stood far apart. One shard had taken quiet time of a tap up to 0.15 s beyond its last packets. The retirement's gap
lay there, and the shard ended before it, so an open connection lacked the mark. A shard that ends now declares such a gap at its end.
