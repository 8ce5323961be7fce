# When a piece has enough copies

## Problem
The loss of one site out of three is within the promises, so a piece's two copies must be in two sites. Each new copy was
*aimed* at another site, but a commit *ended* at any two disks. When the own disk and the first remote one were both slow,
two spares were asked, and the own disk and a spare of the same site could answer first. A review found it with a unit test.
Repair, `status` and draining each counted disks in a way of their own, so none of them noticed.

## Options
| rule | fault |
|---|---|
| two sites, always | A cluster of one site never commits, nor does one whose other sites are down |
| two sites whenever two are up | In a cluster of two sites, one full disk in the smaller site stops every node's commits. A single fault must not do that |
| two sites, unless every disk elsewhere is slow or has failed | With three sites, a moment of congestion between sites ends commits in one site, which is when a site is likeliest to go |
| the second from three sites on, and the third for two sites | chosen |

With three sites a single bad disk always leaves two, so waiting costs nothing that is promised. With two, the loss of a site
is outside the promises anyway, since one of them holds most of the voters. A commit that was excused shows in `status` as short
of copies, and repair makes the missing one.

These are differences in safety, with nothing to measure: the bytes written are the same unless two disks are slow.

## A wrong guess
I took the fault for rare, and wrote a scenario with five slow disks to provoke it. That was not needed. Once the simulator
asserted two sites, the old rule failed in each of its three ordinary sets of seeds. It had been happening all along, unseen,
because no seed went on to destroy a site's disks.
