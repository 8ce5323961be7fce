//! Writes postcard's encoding, without a call for each number.

use postcard::ser_flavors::Flavor;
use serde::ser::SerializeTuple;
use serde::{Serialize, Serializer};

/// As [`postcard::to_extend`], which calls `memcpy` for each number. Most of a row's take one byte.
#[inline]
pub(super) fn append<T: Serialize + ?Sized>(value: &T, out: Vec<u8>) -> postcard::Result<Vec<u8>> {
    postcard::serialize_with_flavor(value, Appender(out))
}

/// Serde would write the same bytes one by one.
pub(super) fn at_once<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

pub(super) fn each_at_once<S: Serializer>(all: &[&[u8]], serializer: S) -> Result<S::Ok, S::Error> {
    #[derive(Serialize)]
    struct AtOnce<'a>(#[serde(serialize_with = "at_once")] &'a [u8]);
    let mut tuple = serializer.serialize_tuple(all.len())?;
    all.iter().try_for_each(|bytes| tuple.serialize_element(&AtOnce(bytes)))?;
    tuple.end()
}

struct Appender(Vec<u8>);

impl Flavor for Appender {
    type Output = Vec<u8>;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline(always)]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

pub(super) const PLAIN_DATA: &str = "numbers and strings always serialise";

pub(super) fn compress(bytes: &[u8]) -> Vec<u8> {
    const FASTEST: i32 = 1;
    zstd::bulk::compress(bytes, FASTEST).expect("any bytes can be compressed")
}
