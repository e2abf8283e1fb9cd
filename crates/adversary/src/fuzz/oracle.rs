//! Makes a value of any type out of a fuzzer's bytes, with numbers that mean something.
//!
//! Random bytes almost never name the open epoch, a real seat or a point on the curve. This
//! deserializer mostly does, and otherwise picks extremes. It knows no type of the protocol, so a
//! new message is covered from the day it is added.

use arbitrary::Unstructured;
use basin_reading::Epoch;
use serde::de::value::{Error, SeqDeserializer};
use serde::de::{DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer};
use serde::de::{MapAccess, SeqAccess, VariantAccess, Visitor};

pub struct Oracle<'a, 'bytes> {
    pub input: &'a mut Unstructured<'bytes>,
    pub epoch: Epoch,
    /// Some epoch that is over.
    pub past: Epoch,
    pub now_ms: u64,
    /// Points of prime order, which are also the members' keys.
    pub points: &'a [[u8; 32]],
}

impl Oracle<'_, '_> {
    fn byte(&mut self) -> u8 {
        self.input.arbitrary().unwrap_or(0)
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        among[usize::from(self.byte()) % among.len()]
    }

    fn number(&mut self) -> u64 {
        let Self { epoch, past, now_ms, .. } = *self;
        let near = [1, epoch, epoch, past, 2, 0, epoch / u64::from(u128::BITS), now_ms, u64::MAX];
        match self.byte() {
            0..200 => self.pick(&near).wrapping_add_signed(self.pick(&[0, 0, 0, 1, -1, -2])),
            _ => self.input.arbitrary().unwrap_or(0),
        }
    }

    fn length(&mut self) -> usize {
        self.pick(&[3, 0, 1, 2, 3, 4, 4, 5, 9])
    }
}

/// So many more elements, or entries.
struct Run<'o, 'a, 'bytes>(&'o mut Oracle<'a, 'bytes>, usize);

macro_rules! draw {
    ($($method:ident($($argument:ty),*) => $visit:ident, |$oracle:ident| $value:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, $(_: $argument,)* visitor: V) -> Result<V::Value, Error> {
            let $oracle = self;
            visitor.$visit($value)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Oracle<'_, '_> {
    type Error = Error;

    draw! {
        deserialize_bool() => visit_bool, |it| it.byte() % 2 == 1;
        deserialize_u8() => visit_u8, |it| it.pick(&[0, 1, 2, 3, 0, 1, 2, 3, 4, 63, 64, 255]);
        deserialize_u16() => visit_u16, |it| it.pick(&[1, 1, 0, 100, u16::MAX]);
        deserialize_u32() => visit_u32, |it| it.number() as u32;
        deserialize_u64() => visit_u64, |it| it.number();
        deserialize_u128() => visit_u128, |it| it.pick(&[u128::MAX, 0, 1 << (it.epoch % 128) >> 1]);
        deserialize_i32() => visit_i32, |it| it.pick(&[3400, 3412, 0, -1, i32::MIN, i32::MAX]);
        deserialize_string() => visit_str, |it| it.pick(&["r01-s01", "w1", "x:1", "", "a b\n"]);
        deserialize_newtype_struct(&'static str) => visit_newtype_struct, |it| it;
        deserialize_seq() => visit_seq, |it| { let length = it.length(); Run(it, length) };
        deserialize_map() => visit_map, |it| { let length = it.length(); Run(it, length) };
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.byte().is_multiple_of(2) { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        if len != size_of::<[u8; 32]>() {
            return visitor.visit_seq(Run(self, len));
        }
        let points = self.points;
        let point = self.pick(points);
        let word = self.pick(&[point, point, point, [0; 32], [1; 32], [0xff; 32]]);
        visitor.visit_seq(SeqDeserializer::new(word.into_iter()))
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Run(self, len))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Run(self, fields.len()))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_enum(Run(self, variants.len()))
    }

    fn deserialize_any<V: Visitor<'de>>(self, _visitor: V) -> Result<V::Value, Error> {
        Err(Error::custom("no message holds such a value"))
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i64 f32 f64 char str bytes byte_buf unit unit_struct identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> SeqAccess<'de> for Run<'_, '_, '_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> MapAccess<'de> for Run<'_, '_, '_> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

/// Here the count is that of the variants.
impl<'de> EnumAccess<'de> for Run<'_, '_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        let index = u32::from(self.0.byte()) % self.1 as u32;
        Ok((seed.deserialize(index.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Run<'_, '_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(Run(self.0, len))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(Run(self.0, fields.len()))
    }
}
