//! Writes postcard's encoding. Its own writers call `memcpy` for every number, and most of a summary's take one byte.

use postcard::ser_flavors::Flavor;
use serde::Serialize;

pub(super) fn append<T: Serialize>(value: &T, out: Vec<u8>) -> postcard::Result<Vec<u8>> {
    postcard::serialize_with_flavor(value, Appender(out))
}

struct Appender(Vec<u8>);

impl Flavor for Appender {
    type Output = Vec<u8>;

    #[inline(always)]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}
