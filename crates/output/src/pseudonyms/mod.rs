//! Keyed, prefix-preserving pseudonyms for subscribers' addresses.
//!
//! A subscriber's address keeps the bits of its subscriber prefix and takes the rest from its encryption. So no pseudonym
//! equals an address that is shipped as it is, and two addresses share as many leading bits afterwards as before.

mod cipher;
mod form;

use std::net::IpAddr;

use anyhow::{Context, ensure};
use aws_lc_rs::hmac;
use cipher::{Cipher, CipherKey};
use crosstap_record::{End, Record, embedded_ipv4, embedded_octets};
pub(crate) use form::{FileNats, Form};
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
    /// It returns the forms of the client and the server.
    pub(crate) fn hide(&self, record: &mut Record, nats: &FileNats) -> [Form; 2] {
        let forms = [End::Client, End::Server].map(|end| nats.form(self, record, end));
        for (endpoint, form) in [&mut record.client, &mut record.server].into_iter().zip(forms) {
            endpoint.set_ip(self.in_form(endpoint.ip(), form));
        }
        forms
    }

    /// The prefix of the pseudonyms that the addresses in `prefix` have.
    pub(crate) fn translate(&self, prefix: IpNet, form: Form) -> IpNet {
        IpNet::new_assert(self.in_form(prefix.network(), form), prefix.prefix_len()).trunc()
    }

    fn in_form(&self, address: IpAddr, form: Form) -> IpAddr {
        let whole = |address: IpAddr| match form.is_forced {
            true => self.within(self.around(address.to_canonical()), address),
            false => self.of(address),
        };
        let (IpAddr::V6(own), Some(length)) = (address.to_canonical(), form.nat64) else {
            return whole(address);
        };
        let [mut octets, embedded] =
            [address, embedded_ipv4(own, length).into()].map(|part| crate::as_ipv6(whole(part)).octets());
        embedded_octets(length).into_iter().zip(&embedded[12..]).for_each(|(at, &octet)| octets[at] = octet);
        octets.into()
    }

    fn of(&self, address: IpAddr) -> IpAddr {
        self.prefix_of(address.to_canonical()).map_or(address, |prefix| self.within(prefix, address))
    }

    /// The subscribers' prefix that has the address.
    fn prefix_of(&self, plain: IpAddr) -> Option<IpNet> {
        self.neighbours(plain)[0].filter(|prefix| prefix.contains(&plain)).copied()
    }

    /// The last subscribers' prefix that begins at or before the address, and the next.
    fn neighbours(&self, plain: IpAddr) -> [Option<&IpNet>; 2] {
        let (before, after) =
            self.subscribers.split_at(self.subscribers.partition_point(|own| own.addr() <= plain));
        [before.last(), after.first()]
    }

    /// The subscribers' prefix that has the address, or else the widest prefix around it that has none of them.
    fn around(&self, plain: IpAddr) -> IpNet {
        let neighbours = || self.neighbours(plain).into_iter().flatten();
        let mut prefixes = (0..).map_while(|length| IpNet::new(plain, length).ok());
        let is_free = |prefix: &IpNet| !neighbours().any(|own| prefix.contains(&own.addr()));
        let own = neighbours().find(|own| own.contains(&plain)).copied();
        own.or_else(|| prefixes.find(is_free)).unwrap_or(plain.into()).trunc()
    }

    /// An IPv4 address that is mapped into IPv6 gets its IPv4 pseudonym, mapped likewise.
    fn within(&self, prefix: IpNet, address: IpAddr) -> IpAddr {
        let encrypted = self.cipher.encrypt(address.to_canonical());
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
