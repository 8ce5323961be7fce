"""Chooses the widths of a slice's lanes, and the layouts that get a number: choose.py DUMP:WEIGHT...

A dump holds the sixteen lanes of each item, as little-endian u32. A run's first item has all ones for a head. dump.patch writes them.
"""

import sys

import numpy as np
from numpy.typing import NDArray

Ints = NDArray[np.int64]
Floats = NDArray[np.float64]
# What the branch to loose lanes is worth.
LOOSE_PENALTY_BYTES = 4
# For heads and tails: how many layouts, and the widths to start from.
SETS = [
    (
        255,
        [
            [11, 16, 20, 32],
            [0, 3, 6, 16],
            [0, 2, 14, 32],
            [0, 1, 13, 32],
            [0, 2, 9, 32],
            [0, 4, 10, 32],
            [0, 1, 11, 32],
            [0, 4, 8, 17],
        ],
    ),
    (
        63,
        [
            [0, 2, 5, 8],
            [0, 11, 13, 16],
            [0, 9, 13, 18],
            [0, 4, 7, 16],
            [0, 1, 4, 16],
            [0, 1, 5, 16],
            [0, 4, 8, 16],
            [0, 11, 14, 16],
        ],
    ),
]


def choices(lengths: Ints, widths: Ints) -> Ints:
    return np.asarray((lengths[:, :, None] > widths[None]).sum(2))


def size(layouts: Ints, widths: Ints) -> Ints:
    return np.asarray((widths[np.arange(8), layouts].sum(-1) + 7) // 8)


def widen(layouts: Ints, widths: Ints, rng: np.random.Generator) -> Ints:
    """Spends each layout's spare bits at random."""
    for _ in range(24):
        wider = np.minimum(
            layouts + np.eye(8, dtype=np.int64)[rng.integers(8, size=len(layouts))], 3
        )
        layouts = np.where(
            (size(wider, widths) == size(layouts, widths))[:, None], wider, layouts
        )
    return layouts


def choose(
    lengths: Ints, weights: Floats, loose: Ints, widths: Ints, count: int, offered: int
) -> tuple[float, float, Ints]:
    """Adds whichever layout saves most, until the list is full. Returns the bytes an item and the loose share too."""
    keys, which = np.unique(
        choices(lengths, widths) @ 4 ** np.arange(8), return_inverse=True
    )
    needs, shares = keys[:, None] // 4 ** np.arange(8) % 4, np.bincount(which, weights)
    costs = fallback = np.bincount(which, weights * loose) / shares
    rng, odds = np.random.default_rng(0), shares**0.5 / (shares**0.5).sum()
    unions = np.maximum(
        needs[rng.choice(len(needs), offered, p=odds)],
        needs[rng.choice(len(needs), offered, p=odds)],
    )
    common = needs[np.argsort(-shares)[: offered // 4]]
    offers = np.unique(
        widen(np.concatenate([common, common, common, unions]), widths, rng), axis=0
    )
    offers = offers[size(offers, widths) <= 8]
    holds = np.logical_and.reduce(
        [offers[:, None, lane] >= needs[None, :, lane] for lane in range(8)]
    )
    sizes = size(offers, widths)
    listed: list[int] = []
    gains = np.full(len(offers), np.inf)
    while len(listed) < count:
        best = int(gains.argmax())
        after = np.where(holds[best], np.minimum(costs, sizes[best]), costs)
        gains[best] = (costs - after) @ shares
        if gains.argmax() == best:
            costs, gains[best] = after, -1
            listed.append(best)
    use = np.bincount(
        np.where(holds[listed], sizes[listed, None], 99).argmin(0),
        shares * (costs < fallback),
        count,
    )
    return (
        float(costs @ shares),
        float(shares[costs == fallback].sum()),
        offers[listed][np.argsort(-use, kind="stable")],
    )


def report(half: int) -> None:
    parts = []
    for argument in sys.argv[1:]:
        path, weight = argument.split(":")
        lanes = np.fromfile(path, np.uint32).reshape(-1, 2, 8)[:, half]
        lengths, counts = np.unique(
            np.frexp(lanes[lanes[:, 1] != 0xFFFFFFFF])[1], axis=0, return_counts=True
        )
        parts.append((lengths.astype(np.int64), counts * float(weight) / counts.sum()))
    lengths, weights = (np.concatenate(part) for part in zip(*parts))
    weights /= weights.sum()
    loose = (
        2 + np.array([0, 1, 2, 4, 4])[(lengths + 7) // 8].sum(1) + LOOSE_PENALTY_BYTES
    )
    count, widths = SETS[half][0], np.array(SETS[half][1])
    least = choose(lengths, weights, loose, widths, count, 4000)[0]
    for lane, at, step in [
        (lane, at, step)
        for lane in range(8)
        for at in range(3)
        for step in (-2, -1, 1, 2)
    ] * 2:
        other = widths.copy()
        other[lane, at] += step
        if widths[lane, at] > 0 and (np.diff(other[lane]) >= 0).all():
            cost = choose(lengths, weights, loose, other, count, 4000)[0]
            least, widths = (cost, other) if cost < least else (least, widths)
    cost, share, layouts = choose(lengths, weights, loose, widths, count, 30000)
    print(
        f"// {cost - share * LOOSE_PENALTY_BYTES:.2f} bytes an item, {share:.2%} loose",
        widths.tolist(),
        sep="\n",
    )
    print(
        ", ".join(
            f"{key:#06x}"
            for key in ((layouts & 1) | (layouts >> 1) << 8) @ (1 << np.arange(8))
        )
    )


report(0)
report(1)
