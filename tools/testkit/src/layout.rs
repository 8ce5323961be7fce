//! The layout of a type in serde's terms, found by making up values until every variant in it has been seen.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _, MapAccess, SeqAccess,
    VariantAccess, Visitor,
};

/// A line for each place in `T`, with the names and positions of the fields and variants that lead there.
/// Types with equal layouts have equal encodings.
///
/// # Panics
/// If `T` refuses a made-up value. It must not contain itself.
pub fn layout<T: DeserializeOwned>() -> BTreeSet<String> {
    let mut found = Found::default();
    loop {
        T::deserialize(Place { path: String::new(), found: &mut found }).expect("any value will do");
        if !found.has_unvisited("") {
            return found.lines;
        }
    }
}

#[derive(Default)]
struct Found {
    lines: BTreeSet<String>,
    /// The path of each variant that is known, and whether it has been visited.
    variants: BTreeMap<String, bool>,
}

impl Found {
    fn has_unvisited(&self, path: &str) -> bool {
        let from = self.variants.range(path.to_owned()..);
        from.take_while(|(other, _)| other.starts_with(path)).any(|(_, visited)| !visited)
    }
}

struct Place<'a> {
    path: String,
    found: &'a mut Found,
}

impl<'a> Place<'a> {
    fn enter(self, step: &str) -> Place<'a> {
        let path = format!("{}{step}/", self.path);
        self.found.lines.insert(path.clone());
        Place { path, ..self }
    }

    fn parts(self, kind: &str, names: &'static [&'static str], count: usize) -> Parts<'a> {
        Parts { whole: self.enter(kind), names, left: 0..count }
    }
}

macro_rules! leaves {
    ($($method:ident => $visit:ident($($value:expr)?),)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            self.enter(stringify!($visit));
            visitor.$visit($($value)?)
        }
    )*};
}

impl<'de> Deserializer<'de> for Place<'_> {
    type Error = Error;

    leaves! {
        deserialize_unit => visit_unit(),
        deserialize_bool => visit_bool(true),
        deserialize_u8 => visit_u8(1),
        deserialize_u16 => visit_u16(1),
        deserialize_u32 => visit_u32(1),
        deserialize_u64 => visit_u64(1),
        deserialize_i32 => visit_i32(1),
        deserialize_i64 => visit_i64(1),
        deserialize_f32 => visit_f32(1.0),
        deserialize_f64 => visit_f64(1.0),
        deserialize_str => visit_str("a"),
        deserialize_string => visit_str("a"),
        deserialize_bytes => visit_bytes(&[]),
        deserialize_byte_buf => visit_bytes(&[]),
    }

    serde::forward_to_deserialize_any!(i8 i16 i128 u128 char unit_struct identifier ignored_any);

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(Error::custom(format!("no value can be made up for {}", self.path)))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_some(self.enter("option"))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts("list", &[], 1))
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.parts("map", &[], 2))
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts("tuple", &[], len))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _: &str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.struct_variant(fields, visitor)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _: &str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let step = |at: usize| format!("variant {at} {}", variants[at]);
        let paths = Vec::from_iter((0..variants.len()).map(|at| format!("{}{}/", self.path, step(at))));
        for path in &paths {
            self.found.variants.entry(path.clone()).or_default();
        }
        let at = paths.iter().position(|path| self.found.has_unvisited(path)).unwrap_or(0);
        self.found.variants.insert(paths[at].clone(), true);
        visitor.visit_enum(Variant(at as u32, self.enter(&step(at))))
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

struct Parts<'a> {
    whole: Place<'a>,
    names: &'static [&'static str],
    left: std::ops::Range<usize>,
}

impl<'de> SeqAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        let Some(at) = self.left.next() else { return Ok(None) };
        let whole = Place { path: self.whole.path.clone(), found: self.whole.found };
        seed.deserialize(whole.enter(&format!("{at} {}", self.names.get(at).unwrap_or(&"")))).map(Some)
    }
}

impl<'de> MapAccess<'de> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value, Error> {
        Ok(self.next_element_seed(seed)?.expect("a value follows its key"))
    }
}

struct Variant<'a>(u32, Place<'a>);

impl<'a, 'de> EnumAccess<'de> for Variant<'a> {
    type Error = Error;
    type Variant = Place<'a>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Place<'a>), Error> {
        Ok((seed.deserialize(U32Deserializer::new(self.0))?, self.1))
    }
}

impl<'de> VariantAccess<'de> for Place<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value, Error> {
        seed.deserialize(self)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.parts("struct", fields, fields.len()))
    }
}

#[cfg(test)]
mod tests {
    use super::layout;

    type Deep<T> = Vec<Result<(u8, Result<bool, String>), Result<u8, Result<u8, (u8, T)>>>>;

    #[test]
    fn a_change_in_the_last_variant_of_the_last_variant_shows() {
        assert_ne!(layout::<Deep<u64>>(), layout::<Deep<Option<u64>>>());
        assert_ne!(layout::<Deep<u64>>(), layout::<Deep<i64>>());
        assert_eq!(layout::<Deep<u64>>(), layout::<Deep<Box<u64>>>());
    }
}
