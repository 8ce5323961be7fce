//! The bytes of a slice: a header, the runs' coded segments, then a directory of the runs.
//!
//! A slice stands alone: to read it, only the start of its step is needed. Coding is lossless for every field that
//! the analysis uses, and the same packets always give the same bytes. Integers are little-endian, and varints are
//! LEB128 of at most five bytes.
//!
//! # A slice, version 1
//!
//! | bytes | content |
//! |---|---|
//! | 1 | version |
//! | 4 | the directory's offset |
//! | | each run's opening and segments, in the order of the runs' first packets |
//! | | the directory, one entry per run |
//!
//! A node checks the version and that the directory adds up. After that, any bytes decode to the stated number of segments,
//! in time order and inside the step. A slice has no checksum, because TLS and the spool each have their own.
//!
//! # Directory entry
//!
//! | bytes | content |
//! |---|---|
//! | varint | packets × 2, plus 1 for IPv6 |
//! | varint | the run's length in bytes |
//! | 12 | IPv4: the key |
//! | 5 to 37 | IPv6: a mask, then for each endpoint the non-zero ones of its four 4-byte words, and its port |
//!
//! Bits 0 to 3 of the mask are the lower endpoint's words, and bits 4 to 7 the higher's. Each address's first word is XORed
//! with the same word of the slice's previous IPv6 key.
//!
//! # Opening
//!
//! A control byte, the TTL (1 byte) and the sequence number (4) of the run's first segment, then the optional fields.
//!
//! | control bit | meaning |
//! |---|---|
//! | 0 | the higher endpoint sent it |
//! | 1 | the ACK number follows (4); otherwise it is zero |
//! | 2 | TSval and TSecr follow (8); otherwise they are zero |
//! | 3 to 7 | the run's clock starts this many times 65,536 µs into the step |
//!
//! The opening sets what is expected of its sender. The other endpoint is expected to mirror it, with sequence and ACK
//! swapped, and TSval and TSecr swapped. Both start with this TTL, the ACK flag, the timestamps mark if bit 2 is set, and
//! zero for the rest.
//!
//! # Segment
//!
//! Every segment, the first included, is coded as its difference from what is expected of its sender.
//!
//! | field | expected | difference |
//! |---|---|---|
//! | time | the run's previous segment's, in either direction | subtraction |
//! | sequence | the last one plus its length, plus 1 after SYN or FIN | subtraction |
//! | the ACK's advance | the low 16 bits of its last advance | XOR |
//! | TSval, TSecr | unchanged | subtraction |
//! | IP ID | one more if it changed last time, else unchanged | subtraction |
//! | length, flags, window, TTL, marks | unchanged | XOR |
//! | MSS, SACK block | absent | |
//!
//! A control byte and the time's low byte come first. Each further field is present only if its bit is set.
//!
//! | control bit | bytes | difference |
//! |---|---|---|
//! | 0 | | the higher endpoint sent it |
//! | 1 | 1 | time, bits 8 to 15 |
//! | 2 | 2 | ACK, low 16 bits |
//! | 3 | 2 | length, low 11 bits; above them FIN, SYN, RST, PSH and ACK |
//! | 4 | 2 | TSval and TSecr, low byte of each |
//! | 5 | 2 | IP ID |
//! | 6 | 2 | window |
//! | 7 | 1 | a second control byte, for the varints below |
//!
//! | bit | varints (signed ones are zigzag-coded) |
//! |---|---|
//! | 0 | time >> 16 |
//! | 1 | sequence, signed |
//! | 2 | ACK >> 16, signed |
//! | 3 | length >> 11 |
//! | 4 | TTL, marks << 8, and URG, ECE and CWR << 16 |
//! | 5 | MSS |
//! | 6 | TSval >> 8 and TSecr >> 8, both signed |
//! | 7 | the SACK block's start less the ACK number, signed; its length |
//!
//! # Example
//!
//! 10.0.0.1:50000 sends two 1,400-byte segments to 10.0.0.2:443, 5 and 17 µs into the step.
//!
//! ```text
//! 01 17000000                             version 1, directory at 23
//! 02 40 e8030000 d0070000                 opening: TTL 64, sequence 1000, ACK 2000
//! 48 05 7805 0002                         +5 µs, length 1400, window 512
//! 00 0c                                   +12 µs, all else as expected
//! 04 12 0a000001 c350 0a000002 01bb       2 packets in 18 bytes, and the key
//! ```

mod bytes;
mod decode;
mod directory;
mod encode;
mod model;

pub use decode::{Run, Runs, Segments, SliceError, check, runs};
pub use encode::Encoder;
pub(crate) use encode::{GROUP_PACKETS, StepEncoder};

/// The longest step whose times a slice can hold.
pub const MAX_STEP_US: u64 = u32::MAX as u64;

const VERSION: u8 = 1;
/// The version and the directory's offset.
const HEADER_BYTES: usize = 5;
