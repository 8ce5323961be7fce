"""What happens in each scenario."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Scenario:
    connections: int = 200
    # Multiples of the run's loss rate.
    loss_before: float = 0
    loss_between: float = 0
    loss_after: float = 0
    reorder: float = 0
    # The rate-limited link before the tap drops what would wait longer than this.
    queue_s: float = 10
    # Client to server: single, series, change or spray. Server to client: single, spray or none.
    c2s: str = "single"
    s2c: str = "single"
    nat: bool = False
    failures: bool = False
    idle: bool = False
    # Every connection is a long upload over a slow link, whose queue lies before the tap.
    uploads: bool = False
    # The rest alters only the files.
    mirror_ttl_drop: int | None = None
    gaps: bool = False
    gro: bool = False
    offset_b_s: float = 0
    offset_c_s: float = 0


SCENARIOS = {
    "asymmetric-clean": Scenario(failures=True),
    "loss-after-tap": Scenario(loss_after=1),
    "loss-before-tap": Scenario(loss_before=1),
    "congestion": Scenario(queue_s=0.01),
    "reorder-before-tap": Scenario(reorder=2),
    "reorder-and-loss": Scenario(reorder=1, loss_before=0.5, loss_after=0.5),
    "taps-in-series": Scenario(c2s="series", loss_between=1),
    "series-skewed": Scenario(c2s="series", loss_between=1, loss_after=0.3, offset_c_s=-0.12),
    "route-change": Scenario(c2s="change", loss_after=0.3, offset_c_s=0.004),
    "spraying": Scenario(c2s="spray", s2c="spray", loss_after=0.5),
    "nat-port-reuse": Scenario(nat=True),
    "nat-with-loss": Scenario(nat=True, loss_before=0.5, loss_after=0.5),
    "one-way": Scenario(s2c="none", failures=True, loss_after=0.5),
    "mirror-lower-ttl": Scenario(mirror_ttl_drop=1, loss_after=0.5),
    "mirror-same-ttl": Scenario(mirror_ttl_drop=0, loss_after=0.5),
    "capture-gaps": Scenario(gaps=True),
    "clock-offset": Scenario(loss_after=1, offset_b_s=-0.18),
    "idle-and-keepalive": Scenario(connections=60, idle=True),
    "upload-through-queue": Scenario(connections=24, uploads=True, queue_s=0.15),
    "offload-gro": Scenario(gro=True, loss_after=0.5),
}
