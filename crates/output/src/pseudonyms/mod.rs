//! Keyed, prefix-preserving pseudonyms for subscribers' addresses.
//!
//! A subscriber's address keeps the bits of its subscriber prefix and takes the rest from its encryption. So no pseudonym
//! equals an address that is shipped as it is, and two addresses share as many leading bits afterwards as before.

mod cipher;

use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, ensure};
use aws_lc_rs::hmac;
use cipher::{Cipher, CipherKey};
use crosstap_record::Record;
use crosstap_report::RecordFilter;
use ipnet::{IpNet, Ipv4Net, Ipv6Net};

/// With so many, one key in 32,768 leaves all addresses of a prefix as they are. With one fewer, one in 128 does.
const FEWEST_HIDDEN_BITS: u8 = 4;

/// The word by which cursors and targets tell these pseudonyms from others, and from real addresses.
pub(crate) fn word_for(pseudonyms: Option<&Pseudonyms>) -> String {
    pseudonyms.map_or("real".into(), |pseudonyms| format!("pseudonyms-{}", pseudonyms.fingerprint))
}

pub struct Pseudonyms {
    cipher: Cipher,
    /// The prefixes whose addresses get pseudonyms. They are sorted, and none lies within another.
    subscribers: Vec<IpNet>,
    /// Tells this key and these prefixes from others, and reveals neither.
    fingerprint: String,
}

impl Pseudonyms {
    /// `key` is 64 hexadecimal digits. Without `subscribers`, every address is a subscriber's.
    pub fn new(key: &str, subscribers: &[IpNet]) -> anyhow::Result<Pseudonyms> {
        let key: CipherKey = hex::FromHex::from_hex(key.trim())
            .ok()
            .context("a key is 64 hexadecimal digits, as `openssl rand -hex 32` prints them")?;
        let cipher = Cipher::new(&key).context("a key with two equal halves hides nothing")?;

        let mut subscribers: Vec<IpNet> = match subscribers {
            [] => vec![Ipv4Net::default().into(), Ipv6Net::default().into()],
            given => given.iter().map(IpNet::trunc).collect(),
        };
        subscribers.sort_unstable();
        subscribers.dedup_by(|later, earlier| earlier.contains(&*later));

        let listed: String = subscribers.iter().map(|prefix| format!("{prefix} ")).collect();
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), listed.as_bytes());
        Ok(Pseudonyms { cipher, subscribers, fingerprint: hex::encode(&tag.as_ref()[..8]) })
    }

    /// Refuses a prefix that would itself give its addresses away, since their pseudonyms keep it.
    pub(crate) fn check_hiding(&self) -> anyhow::Result<()> {
        for prefix in &self.subscribers {
            let longest = prefix.max_prefix_len() - FEWEST_HIDDEN_BITS;
            ensure!(
                prefix.prefix_len() <= longest,
                "--subscribers has {prefix}, which is too narrow to hide an address, since a pseudonym keeps its \
                 prefix. Give {} or a wider one. A shipper that began with the narrow one needs a new table or \
                 topic for that; then delete its old folder under shippers/",
                IpNet::new_assert(prefix.addr(), longest).trunc()
            );
        }
        Ok(())
    }

    /// Targets see a record only after this, so all that they derive from its addresses comes from the pseudonyms.
    pub(crate) fn hide(&self, record: &mut Record) {
        self.hide_endpoint(&mut record.client);
        self.hide_endpoint(&mut record.server);
    }

    /// Makes a filter of real addresses find their pseudonyms.
    pub(crate) fn translate(&self, filter: &mut RecordFilter) {
        filter.endpoints.iter_mut().for_each(|endpoint| self.hide_endpoint(endpoint));
        for prefix in &mut filter.addresses {
            *prefix = IpNet::new_assert(self.of(prefix.network()), prefix.prefix_len()).trunc();
        }
    }

    fn hide_endpoint(&self, endpoint: &mut SocketAddr) {
        endpoint.set_ip(self.of(endpoint.ip()));
    }

    /// An IPv4 address that is mapped into IPv6 gets its IPv4 pseudonym, mapped likewise.
    fn of(&self, address: IpAddr) -> IpAddr {
        let plain = address.to_canonical();
        let before = &self.subscribers[..self.subscribers.partition_point(|prefix| prefix.addr() <= plain)];
        let Some(prefix) = before.last().filter(|prefix| prefix.contains(&plain)) else { return address };
        let encrypted = self.cipher.encrypt(plain);
        let pseudonym = crate::as_ipv6(prefix.addr()) | (encrypted & crate::as_ipv6(prefix.hostmask()));
        if address.is_ipv4() { pseudonym.to_canonical() } else { pseudonym.into() }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    const KEY: &str = "0123456789abcdeffedcba98765432101032547698badcfeefcdab8967452301";

    fn pseudonyms(subscribers: &[&str]) -> Pseudonyms {
        Pseudonyms::new(KEY, &Vec::from_iter(subscribers.iter().map(|text| text.parse().unwrap()))).unwrap()
    }

    /// These are ipcrypt-pfx's test vectors. Users store pseudonyms, so they must never change.
    #[test]
    fn only_subscribers_are_hidden_and_they_stay_within_their_prefix() {
        let (all, some) = (pseudonyms(&[]), pseudonyms(&["192.0.2.0/24", "192.0.0.0/16", "2001:db8::/32"]));
        for (pseudonyms, address, expected) in [
            (&all, "192.0.2.1", "100.115.72.131"),
            (&all, "::ffff:192.0.2.1", "::ffff:100.115.72.131"),
            (&all, "2001:db8::1", "c180:5dd4:2587:3524:30ab:fa65:6ab6:f88"),
            (&some, "192.0.2.1", "192.0.72.131"),
            (&some, "2001:db8::1", "2001:db8:2587:3524:30ab:fa65:6ab6:f88"),
            (&some, "192.1.0.0", "192.1.0.0"),
            (&some, "10.0.0.1", "10.0.0.1"),
            (&some, "2001:db7::1", "2001:db7::1"),
        ] {
            assert_eq!(pseudonyms.of(address.parse().unwrap()).to_string(), expected);
        }
    }

    #[test]
    fn two_addresses_share_as_many_leading_bits_as_their_pseudonyms() {
        let (pseudonyms, mut rng) = (pseudonyms(&["64.0.0.0/3", "128.0.0.0/2"]), SmallRng::seed_from_u64(1));
        let hidden = |bits: u32| crate::as_ipv6(pseudonyms.of(IpAddr::V4(bits.into()))).to_bits() as u32;
        for _ in 0..2000 {
            let one = rng.random::<u32>();
            let other = one ^ (rng.random::<u32>() >> rng.random_range(0..32));
            assert_eq!((hidden(one) ^ hidden(other)).leading_zeros(), (one ^ other).leading_zeros());
        }
    }

    #[test]
    fn a_weak_or_malformed_key_is_refused() {
        for key in ["", "password", &KEY[2..], &"0".repeat(64)] {
            assert!(Pseudonyms::new(key, &[]).is_err());
        }
    }
}
