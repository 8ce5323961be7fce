//! The keys in a slice's directory.
//!
//! An address is one big-endian number in IPv4, and two in IPv6. The first is XORed with the same endpoint's in the previous
//! key of its IP version. Each is stored from its lowest byte up to its highest that is not zero, and takes at least one.
//! The port follows as it is in the key, unless it is one of [`PORTS`].
//!
//! A key begins with the *forms* of both endpoints: one byte in all for IPv4, and two for IPv6. From its lowest bits up, a
//! form has the port's class in two bits, and each number's bytes less one.

use std::hint::select_unpredictable as select;

use super::bits::window;

/// Those of classes 1 to 3. A port of class 0 is stored.
const PORTS: [u16; 3] = [443, 80, 22];

/// For any key, and a word that begins in its last byte.
pub const KEY_ROOM: usize = 48;

/// The first number of each endpoint in the previous key, which has `LEN` bytes.
#[derive(Default)]
pub struct KeyCoder<const LEN: usize>([u64; 2]);

impl<const LEN: usize> KeyCoder<LEN> {
    /// How many numbers an address is, and their bytes.
    const NUMBERS: usize = if LEN == 12 { 1 } else { 2 };
    const BYTES: usize = (LEN / 2 - 2) / Self::NUMBERS;

    /// Returns how many bytes it took.
    #[inline(always)]
    pub fn write(&mut self, out: &mut [u8; KEY_ROOM], key: &[u8; LEN]) -> usize {
        let (mut len, mut forms, mut shift) = (Self::NUMBERS, 0, 0);
        unrolled!(for side in 0..2 {
            let (address, port) = key[side * LEN / 2..][..LEN / 2].split_last_chunk().expect("it has a port");
            let is = |class: usize| class * usize::from(*port == PORTS[class - 1].to_be_bytes());
            let class = is(1) + is(2) + is(3);
            (forms, shift) = (forms | class << shift, shift + 2);
            unrolled!(for at in 0..2 {
                if at < Self::NUMBERS {
                    let mut bytes = [0; 8];
                    bytes[8 - Self::BYTES..].copy_from_slice(&address[at * Self::BYTES..][..Self::BYTES]);
                    let mut number = u64::from_be_bytes(bytes);
                    if at == 0 {
                        number ^= std::mem::replace(&mut self.0[side], number);
                    }
                    let later_bytes = (number | 1).ilog2() as usize / 8;
                    out[len..len + 8].copy_from_slice(&number.to_le_bytes());
                    len += 1 + later_bytes;
                    (forms, shift) = (forms | later_bytes << shift, shift + Self::BYTES.ilog2());
                }
            });
            out[len..len + 2].copy_from_slice(port);
            len += select(class == 0, 2, 0);
        });
        out[..Self::NUMBERS].copy_from_slice(&forms.to_le_bytes()[..Self::NUMBERS]);
        len
    }

    /// Reads the key that begins at `start`, and moves that past it.
    #[inline(always)]
    pub fn read(&mut self, slice: &[u8], start: &mut usize) -> [u8; LEN] {
        let (spare, mut key) = (&mut None, [0; LEN]);
        let room: &[u8; KEY_ROOM] = window(slice, *start, spare);
        let (mut len, mut forms) = (Self::NUMBERS, usize::from(u16::from_le_bytes([room[0], room[1]])));
        unrolled!(for side in 0..2 {
            let (address, port) =
                key[side * LEN / 2..][..LEN / 2].split_last_chunk_mut().expect("it has a port");
            let class = forms % 4;
            forms /= 4;
            unrolled!(for at in 0..2 {
                if at < Self::NUMBERS {
                    let (word, bytes) =
                        (room[len..].first_chunk().expect("it has room"), 1 + forms % Self::BYTES);
                    let mut number = u64::from_le_bytes(*word) & u64::MAX >> (64 - 8 * bytes);
                    if at == 0 {
                        self.0[side] ^= number;
                        number = self.0[side];
                    }
                    address[at * Self::BYTES..][..Self::BYTES]
                        .copy_from_slice(&number.to_be_bytes()[8 - Self::BYTES..]);
                    (len, forms) = (len + bytes, forms / Self::BYTES);
                }
            });
            let stored = u16::from_be_bytes(*room[len..].first_chunk().expect("it has room"));
            *port =
                select(class == 0, stored, const { [0, PORTS[0], PORTS[1], PORTS[2]] }[class]).to_be_bytes();
            len += select(class == 0, 2, 0);
        });
        *start += len;
        key
    }
}
