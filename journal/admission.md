# A node gets shards once every live tap has reached it

## Problem
While a tap is given up on, a node behind a firewall [reports just what a sound one does](bugs/new-nodes-that-hear-no-tap.md). It got shards, and the tap's
packets were refused when it was back. Keeping every such node out would also keep out each that restarts during the outage.

## Choice
The difference is history, so the cluster state keeps it: `Member::admitted`. A node proposes it once its process has heard every live tap. A new address clears it.
A boot while no tap is live sets it, so a new cluster starts as before. Members of an upgraded cluster have it. `admin admit-node` sets it beside a dead tap.
The report of a tap yet to be heard is gone, and with it the exception for a cluster with no owner left.

| Option | Outcome |
|---|---|
| Admit all founding members | One that first starts late, behind a firewall, would get shards. |
| Let the leader decide from reports | Keeps the field that this was to remove. |
| Let any process speak for the node | After `add-node` the process at the old address would admit the new one. So it speaks only for its file's address, and the cluster's at its start. |

## Cost
Beside a dead tap, a new or moved node idles until the operator admits it. A firewall that closes after admission is found only by silence, as for any owner.

Net change, with [abandoning](abandon-needs-retirement.md): +154 lines of source, and +42 in files of tests.
