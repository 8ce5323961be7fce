//! The usual widths of each lane's numbers, in bits. They are part of the stored format.
//!
//! journal/experiments/fit-widths.py wrote this file. A poor fit costs bytes, and nothing else.

use super::code::GroupWidths;

#[rustfmt::skip]
pub(super) const WHOLE: [GroupWidths; 8] = [
    // timing: span, RTT sum, samples, highest, lowest, minimum, maximum, rare bytes
    [[26, 18, 21, 28], [18, 20, 22, 25], [4, 6, 9, 13], [17, 18, 20, 23],
     [16, 17, 19, 22], [16, 17, 19, 22], [16, 17, 19, 22], [4, 6, 9, 12]],
    // packets: packets, bytes, TSval, IP ID, hash, silence, ACK, flags
    [[7, 3, 9, 13], [12, 18, 14, 22], [32, 30, 28, 26], [18, 16, 1, 0],
     [16, 14, 12, 10], [17, 14, 19, 23], [2, 12, 17, 4], [22, 7, 13, 27]],
    // loss: counts, repeated, refilled, unexplained, rare counts, sample, awaited, age
    [[11, 19, 26, 2], [12, 14, 2, 18], [12, 15, 2, 19], [2, 4, 7, 18],
     [26, 3, 9, 11], [4, 10, 20, 6], [1, 15, 6, 20], [17, 26, 11, 19]],
    // start: high span, high sum, first, high first, handshake, two sides, kind
    [[0, 7, 14, 22], [0, 7, 14, 22], [26, 22, 27, 29], [0, 7, 14, 22],
     [16, 17, 19, 22], [15, 17, 19, 22], [15, 17, 19, 22], [0, 7, 14, 22]],
    // fixed: ISN, habits, high packets, high bytes, tap, TTL, MSS, first ACK
    [[32, 30, 28, 26], [2, 0, 4, 3], [0, 7, 14, 22], [0, 7, 14, 22],
     [4, 2, 0, 5], [8, 6, 11, 13], [5, 1, 3, 2], [0, 12, 14, 18]],
    // copies: copies, bytes, segments, unused, probe, its age, shape, joining packet
    [[2, 4, 7, 11], [12, 14, 17, 21], [4, 7, 9, 13], [0, 7, 14, 22],
     [32, 30, 28, 26], [20, 32, 12, 23], [13, 18, 20, 23], [32, 16, 18, 21]],
    // view: counts, rare counts, refilled, repeated, since, delay, missed, pending
    [[10, 27, 12, 17], [2, 4, 8, 19], [13, 15, 19, 1], [12, 15, 19, 2],
     [14, 15, 17, 20], [14, 1, 19, 3], [1, 3, 6, 10], [2, 4, 7, 11]],
    // vantage: tap and TTL, start, TSval, latest, next, ACK, fingerprint, states
    [[12, 10, 6, 7], [32, 12, 2, 17], [11, 32, 5, 16], [21, 26, 10, 13],
     [12, 14, 18, 1], [13, 1, 15, 19], [16, 19, 22, 25], [3, 7, 9, 12]],
];

#[rustfmt::skip]
pub(super) const PATCH: [GroupWidths; 8] = [
    // timing: span, RTT sum, samples, highest, lowest, minimum, maximum, rare bytes
    [[21, 22, 24, 27], [18, 20, 22, 25], [4, 6, 9, 11], [18, 14, 20, 23],
     [0, 16, 18, 22], [16, 17, 19, 22], [17, 15, 19, 22], [4, 6, 9, 13]],
    // packets: packets, bytes, TSval, IP ID, hash, silence, ACK, flags
    [[4, 6, 9, 12], [14, 16, 18, 21], [2, 4, 7, 14], [17, 7, 10, 22],
     [16, 14, 12, 10], [17, 20, 0, 23], [0, 12, 15, 18], [22, 27, 7, 13]],
    // loss: counts, repeated, refilled, unexplained, rare counts, sample, awaited, age
    [[11, 18, 25, 1], [11, 13, 17, 1], [12, 14, 1, 18], [1, 6, 15, 19],
     [3, 26, 9, 11], [4, 10, 6, 20], [0, 14, 18, 22], [12, 17, 0, 26]],
    // start: high span, high sum, first, high first, handshake, two sides, kind
    [[0, 7, 14, 22], [0, 7, 14, 22], [0, 7, 14, 22], [0, 7, 14, 22],
     [15, 13, 1, 0], [15, 17, 19, 22], [15, 17, 19, 22], [0, 7, 14, 22]],
    // fixed: ISN, habits, high packets, high bytes, tap, TTL, MSS, first ACK
    [[1, 32, 3, 6], [32, 1, 3, 7], [0, 7, 14, 22], [0, 7, 14, 22],
     [4, 2, 0, 5], [8, 6, 11, 13], [1, 6, 3, 10], [0, 12, 2, 16]],
    // copies: copies, bytes, segments, unused, probe, its age, shape, joining packet
    [[2, 6, 32, 10], [11, 13, 16, 20], [5, 7, 10, 14], [0, 7, 14, 22],
     [32, 30, 28, 26], [20, 0, 23, 11], [18, 20, 13, 24], [32, 16, 13, 21]],
    // view: counts, rare counts, refilled, repeated, since, delay, missed, pending
    [[9, 25, 11, 17], [1, 3, 25, 7], [12, 14, 18, 1], [12, 14, 17, 20],
     [14, 16, 20, 0], [13, 15, 19, 1], [0, 1, 3, 6], [2, 4, 7, 11]],
    // vantage: tap and TTL, start, TSval, latest, next, ACK, fingerprint, states
    [[8, 12, 14, 17], [32, 30, 28, 25], [11, 5, 13, 17], [21, 26, 10, 13],
     [0, 12, 14, 18], [0, 12, 15, 19], [0, 16, 19, 23], [7, 3, 9, 12]],
];
