//! Encryption by ipcrypt-pfx (draft-denis-ipcrypt): each bit of an address is flipped or not, by a keyed function of the
//! bits before it.
//!
//! Those are bits of the plain address, so AES can take all of an address's blocks at once. The `ipcrypt-rs` crate, which the
//! test compares this with, takes them one by one, and would cost more than all the rest of shipping (`journal/shipping.md`).

use std::net::{IpAddr, Ipv6Addr};

use aes::cipher::{BlockCipherEncrypt, KeyInit};
use aes::{Aes128Enc, Block};

pub type CipherKey = [u8; 32];

pub struct Cipher {
    halves: [Aes128Enc; 2],
}

impl Cipher {
    /// Sets up the cipher. `None` if the key's halves are equal, since they would cancel out.
    pub fn new(key: &CipherKey) -> Option<Cipher> {
        let halves = key.as_chunks::<16>().0;
        (halves[0] != halves[1])
            .then(|| Cipher { halves: [0, 1].map(|half| Aes128Enc::new(&halves[half].into())) })
    }

    /// An IPv4 address's result is mapped into IPv6.
    pub fn encrypt(&self, address: IpAddr) -> Ipv6Addr {
        let bits = crate::as_ipv6(address).to_bits();
        let flips = if address.is_ipv4() { self.flips::<32>(bits) } else { self.flips::<128>(bits) };
        Ipv6Addr::from_bits(bits ^ flips)
    }

    /// Which of the address's last `BITS` bits to flip.
    fn flips<const BITS: usize>(&self, address: u128) -> u128 {
        // For each of them, a one followed by all the bits before it.
        let mut first: [Block; BITS] = std::array::from_fn(|bit| {
            let dropped = (BITS - bit) as u32;
            (1 << (u128::BITS - dropped) | address.unbounded_shr(dropped)).to_be_bytes().into()
        });
        let mut second = first;
        self.halves[0].encrypt_blocks(&mut first);
        self.halves[1].encrypt_blocks(&mut second);
        first
            .iter()
            .zip(&second)
            .fold(0, |flips, (first, second)| flips << 1 | u128::from((first[15] ^ second[15]) & 1))
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn it_agrees_with_the_ipcrypt_crate() {
        let mut rng = SmallRng::seed_from_u64(1);
        for _ in 0..50 {
            let key = rng.random();
            for address in [IpAddr::from(rng.random::<[u8; 4]>()), IpAddr::from(rng.random::<[u8; 16]>())] {
                let expected = ipcrypt_rs::IpcryptPfx::new(key).encrypt_ipaddr(address);
                assert_eq!(Cipher::new(&key).unwrap().encrypt(address).to_canonical(), expected);
            }
        }
    }
}
